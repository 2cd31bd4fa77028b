package io.cutline.harness.bench;

import io.cutline.harness.history.Answer;
import io.cutline.harness.history.Replay;
import io.cutline.harness.history.Totals;
import io.cutline.harness.history.Verdict;
import io.cutline.harness.report.Recording;
import io.cutline.harness.report.Report;
import io.cutline.harness.report.ReportPrinter;
import io.cutline.harness.report.SampleFile;
import io.cutline.harness.workload.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** How a run is checked and reported. */
final class ReportOptions {
    private static final Duration CHECK_TIME = Duration.ofSeconds(30);
    private static final int VOID = 1;
    private static final int NOT_OFFERED = 4;

    @Option(
            names = "--check-seconds",
            paramLabel = "SECONDS",
            description =
                    "Time for replaying answers; 0 checks none (default: as long as all take for small, otherwise 30).")
    Optional<Integer> checkSeconds;

    /**
     * Gains a check of every answer, at 7 CPU-ms each at most against DuckDB's 211. It is off because it adds time, 88
     * s for 106,200 answers, and the loops do not run the SQL. Turn it on for any run with a fault. See
     * journal/fault-check.md.
     */
    @Option(
            names = "--check-all",
            description = "After that time, holds every answer against handwritten loops, which are much faster.")
    boolean checkAll;

    /**
     * Lets many machines share the check. It is off because the run then ends unchecked. Turn it on to rehearse a run
     * of {@code full} on a smaller profile. See journal/full-size.md.
     */
    @Option(
            names = "--check-later",
            description = "Keeps the answers for 'bench parts' instead. On full, it always does.")
    boolean checkLater;

    @Option(names = "--json", paramLabel = "FILE", description = "Where the report goes.")
    Path json = Path.of("bench.json");

    @Option(names = "--samples", paramLabel = "FILE", description = "Lists every request there, as CSV.")
    Optional<Path> samples;

    /** DuckDB would need the whole of {@code full} on one machine. */
    boolean checksLater(Profile profile) {
        return checkLater || profile.isFull();
    }

    /** Checks the answers, writes and prints the report, and gives the exit code. */
    int conclude(Recording run, List<Answer> answers, Totals totals, Records records) throws IOException, SQLException {
        // First, since the check may take minutes.
        if (samples.isPresent()) {
            SampleFile.write(run, samples.get());
        }
        Report report = Report.of(run, check(run, answers, totals, records));
        report.write(json);
        new ReportPrinter(System.out).print(report);
        if (!report.verdict().wrong().isEmpty()) {
            return VOID;
        }
        return report.starvedItsWriter() ? NOT_OFFERED : 0;
    }

    private Verdict check(Recording run, List<Answer> answers, Totals totals, Records records)
            throws IOException, SQLException {
        boolean all = run.setup().profile().equals(Profile.SMALL);
        Duration allowed =
                checkSeconds.map(Duration::ofSeconds).orElse(all ? ChronoUnit.FOREVER.getDuration() : CHECK_TIME);
        if (checksLater(run.setup().profile())
                || ((answers.isEmpty() || allowed.isZero()) && totals.equals(Totals.NONE))) {
            return Verdict.unchecked(answers);
        }
        System.out.println("Replaying the writes in DuckDB");
        try (var replay = new Replay(records.dataset(), records.writeLogs())) {
            Verdict verdict = Verdict.of(answers, replay, allowed);
            return (checkAll ? verdict.completed(answers, replay) : verdict).withWrong(totals.faults(replay));
        }
    }
}

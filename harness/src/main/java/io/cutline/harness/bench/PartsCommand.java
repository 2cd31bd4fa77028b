package io.cutline.harness.bench;

import io.cutline.harness.history.Answer;
import io.cutline.harness.history.Loops;
import io.cutline.harness.history.Partial;
import io.cutline.harness.history.Parts;
import io.cutline.harness.history.Verdict;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Share;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The three steps of a check that is spread over many machines. Whoever runs them copies the parts' folders to and fro. */
@Command(
        name = "parts",
        description = "Checks the answers that were kept with --check-later, a part of the data on each machine.")
final class PartsCommand {
    private static final int WRONG_SHOWN = 3;
    private static final int VOID = 1;
    private static final Duration JUST_AFTER = Duration.ofMillis(600);

    @Option(
            names = "--records",
            required = true,
            paramLabel = "DIR",
            description = "The records, or for answer a copy of parts/I in them.")
    Path folder;

    @Command(description = "Chooses answers, and divides the write logs into the folders parts/0 and so on.")
    void divide(
            @Parameters(paramLabel = "N", description = "How many parts.") int count,
            @Parameters(paramLabel = "ANSWERS", description = "The most to check. The kinds of query take turns.")
                    int most,
            @Option(
                            names = "--fault-at",
                            paramLabel = "TIME",
                            description = "An instant. The answers that came just after it are chosen first.")
                    List<Instant> faults)
            throws IOException {
        var records = new Records(folder);
        Dataset data = records.dataset();
        Predicate<Answer> metFault = answer -> faults != null
                && faults.stream()
                        .map(fault -> Duration.between(fault, answer.received()))
                        .anyMatch(since -> since.isPositive() && since.compareTo(JUST_AFTER) < 0);
        List<Answer> chosen = Verdict.inTurns(records.keptAnswers()).stream()
                .sorted(Comparator.comparing(answer -> !metFault.test(answer)))
                .limit(most)
                .toList();
        System.out.printf(
                "Chose %d answers, of which %d came within %d ms of a fault%n",
                chosen.size(), chosen.stream().filter(metFault).count(), JUST_AFTER.toMillis());
        List<Records> parts = IntStream.range(0, count).mapToObj(records::part).toList();
        for (Records part : parts) {
            part.noteLoad(data);
            part.keep(chosen);
        }
        new Parts(data, count)
                .divide(
                        records.writeLogs(),
                        parts.stream().map(Records::writeLogs).toList());
    }

    @Command(description = "Works out what one part adds to each answer, and leaves that in the file 'partials'.")
    void answer(@Parameters(paramLabel = "I/N", description = "Which part, from 0.") Share share) throws IOException {
        var part = new Records(folder);
        List<Answer> answers = part.keptAnswers();
        long start = System.nanoTime();
        var loops = new Loops(
                part.dataset(),
                part.writeLogs(),
                share,
                answers.stream().map(Answer::query).toList());
        System.out.printf("Generated the part after %.0f s%n", (System.nanoTime() - start) / 1e9);
        part.save(answers.parallelStream()
                .map(answer -> loops.partial(answer.query(), answer.seqNos()))
                .toList());
        System.out.printf("Answered after %.0f s%n", (System.nanoTime() - start) / 1e9);
    }

    @Command(description = "Adds up every part's 'partials', and compares them with the cluster's answers.")
    int judge(@Parameters(paramLabel = "N", description = "How many parts.") int count) throws IOException {
        var records = new Records(folder);
        List<List<Partial>> parts = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            parts.add(records.part(number).partials());
        }
        Verdict verdict = Partial.judge(records.part(0).keptAnswers(), parts);
        verdict.wrong().stream().limit(WRONG_SHOWN).forEach(wrong -> System.out.println("WRONG ANSWER: " + wrong));
        System.out.printf(
                "Checked %d of %d answers by loops, and %d were wrong: %s%n",
                verdict.checked(), records.keptAnswers().size(), verdict.wrong().size(), verdict.checkedByKind());
        return verdict.wrong().isEmpty() ? 0 : VOID;
    }
}

package io.cutline.harness.report;

import io.cutline.harness.history.Verdict;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;

/** Prints a report for people, and last a headline of {@code name=value} pairs for programs. */
public final class ReportPrinter {
    private static final int WRONG_SHOWN = 3;

    private final PrintStream out;

    public ReportPrinter(PrintStream out) {
        this.out = out;
    }

    public void print(Report report) {
        timeline(report.timeline());
        latencies(report.timed());
        faultWindows(report.aroundFault());
        for (Outage outage : report.outages()) {
            outage.greenAfterSeconds()
                    .ifPresent(seconds ->
                            out.printf("node %d was green %.1f s after its start%n", outage.node(), seconds));
        }
        surgeWindows(report.aroundSurge());
        out.println();
        report.errors().forEach((error, count) -> out.printf("failed %d times: %s%n", count, error));
        verdict(report.verdict());
        headline(report);
    }

    private void timeline(List<Report.Step> steps) {
        out.printf(
                "%nsecond  joins/s  p50 ms   p99 ms  writes/s  bulk p99  cut age p99  cores  RSS MB  open files  disk MB%n");
        for (Report.Step step : steps) {
            Window window = step.window();
            Usage usage = step.usage();
            out.printf(
                    "%6d %8.1f %7.1f %8.1f %9.0f %9.1f %12.0f %6.1f %7d %11d %8d%n",
                    usage.second(),
                    window.joinsPerSecond(),
                    window.joins().p50(),
                    window.joins().p99(),
                    window.writesPerSecond(),
                    window.bulks().p99(),
                    window.cutAge().p99(),
                    step.cores(),
                    usage.rssMb(),
                    usage.openFiles(),
                    usage.diskMb());
        }
    }

    private void latencies(Window timed) {
        out.printf("%n%-16s %8s %9s %9s %9s %9s%n", "ms", "count", "p50", "p99", "p99.9", "max");
        spread("all joins", timed.joins());
        timed.byQuery().forEach((kind, spread) -> spread("  " + kind, spread));
        spread("on the victim", timed.onVictim());
        spread("cut age", timed.cutAge());
        spread("bulks", timed.bulks());
        spread("sent late by", timed.lateness());
    }

    private void spread(String name, Spread spread) {
        if (spread.count() > 0) {
            out.printf(
                    "%-16s %8d %9.1f %9.1f %9.1f %9.1f%n",
                    name, spread.count(), spread.p50(), spread.p99(), spread.p999(), spread.max());
        }
    }

    private void faultWindows(Map<String, Window> windows) {
        if (windows.isEmpty()) {
            return;
        }
        out.printf(
                "%nwindow     seconds   p99 ms  slowest light  failed  on victim  cut age max  write stall  writes saved%n");
        windows.forEach((name, window) -> out.printf(
                "%-8s %4.0f-%-4.0f %8.1f %14.1f %7d %10d %12.0f %12.0f %12.2f%%%n",
                name,
                window.fromSecond(),
                window.toSecond(),
                window.joins().p99(),
                window.slowestLightMillis(),
                window.failedJoins(),
                window.onVictim().count(),
                window.cutAge().max(),
                window.writeStallMillis(),
                100 * window.acknowledgedShare()));
    }

    private void surgeWindows(Map<String, Window> windows) {
        if (windows.isEmpty()) {
            return;
        }
        out.printf(
                "%nwindow   answers/s   p50 ms   p99 ms  refused  their p99  failed  writes/s within 2 s  refused/s  saved  cut age max%n");
        windows.forEach((name, window) -> {
            Shedding shed = window.shedding();
            out.printf(
                    "%-8s %9.0f %8.1f %8.1f %8d %10.0f %7d %20.0f %10.0f %5.1f%% %12.0f%n",
                    name,
                    window.joinsPerSecond(),
                    shed.answered().p50(),
                    shed.answered().p99(),
                    shed.refused().count(),
                    shed.refused().p99(),
                    shed.otherFailures(),
                    shed.promptWritesPerSecond(),
                    shed.refusedWritesPerSecond(),
                    100 * window.acknowledgedShare(),
                    window.cutAge().max());
        });
        out.print("answers a second in the surge:");
        windows.get("surge").shedding().answersPerSecond().forEach((kind, rate) -> out.printf(" %s %.1f", kind, rate));
        out.println();
    }

    private void verdict(Verdict verdict) {
        verdict.wrong().stream().limit(WRONG_SHOWN).forEach(wrong -> out.println("WRONG ANSWER: " + wrong));
        out.printf(
                "Checked %d of %d answers by replay: %s%n",
                verdict.checked(), verdict.answers(), verdict.checkedByKind());
    }

    private void headline(Report report) {
        Setup setup = report.setup();
        Window timed = report.timed();
        Report.Cost cost = report.cost();
        Verdict verdict = report.verdict();
        if (!verdict.wrong().isEmpty()) {
            out.printf(
                    "VOID seed=%d checked=%d wrong=%d%n",
                    setup.seed(), verdict.checked(), verdict.wrong().size());
            return;
        }
        if (report.starvedItsWriter()) {
            out.println(
                    "The generator could not send its bulks in time. Give it more cores, or share the load with --generator.");
            out.printf(
                    "VOID seed=%d bulks_sent_late_p99_ms=%.0f%n",
                    setup.seed(), report.bulkLateness().p99());
            return;
        }
        out.printf("RESULT profile=%s seed=%d cache=%s", setup.profile(), setup.seed(), setup.cache() ? "on" : "off");
        out.printf(
                " load_s=%.1f offered_joins=%.1f",
                setup.loadSeconds(), setup.joinRate().steady());
        out.printf(" joins_per_s=%.1f writes_per_s=%.0f", timed.joinsPerSecond(), timed.writesPerSecond());
        out.printf(
                " bulk_p99_ms=%.1f cut_age_p99_ms=%.0f",
                timed.bulks().p99(), timed.cutAge().p99());
        out.printf(" cpu_s=%.1f node_cores=%.2f", cost.cpuSeconds(), cost.cores());
        out.printf(" peak_rss_mb=%d generator_cores=%.2f", cost.peakRssMb(), cost.generatorCores());
        out.printf(
                " failed=%d resent=%d checked=%d/%d",
                timed.failedJoins(), timed.resentJoins(), verdict.checked(), verdict.answers());
        out.printf(
                " join_p50_ms=%.2f join_p99_ms=%.2f%n",
                timed.joins().p50(), timed.joins().p99());
    }
}

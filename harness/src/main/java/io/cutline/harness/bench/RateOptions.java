package io.cutline.harness.bench;

import io.cutline.harness.load.Rate;
import io.cutline.harness.workload.Profile;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;

/** How much to offer the cluster, and for how long, in any workload. */
class RateOptions {
    private static final double JOIN_RATE = 300;
    private static final double EXPLOSION_JOIN_RATE = 0.25;

    enum Switch {
        ON,
        OFF
    }

    @Option(
            names = "--join-rate",
            paramLabel = "N",
            description = "Joins a second; 0 for writes only (default: 300; 0.25 for explosion).")
    Optional<Double> joinRate;

    @Option(names = "--write-rate", paramLabel = "N", description = "Writes a second; 0 for joins only.")
    double writeRate = 20_000;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The timed part.")
    int seconds = 60;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "The same load before it, untimed.")
    int warmUpSeconds = 30;

    @Option(names = "--surge-joins", paramLabel = "N", description = "Joins a second during a surge of load.")
    Optional<Double> surgeJoins;

    @Option(names = "--surge-writes", paramLabel = "N", description = "Writes a second during it.")
    Optional<Double> surgeWrites;

    @Option(
            names = "--surge-margin",
            paramLabel = "SECONDS",
            description = "How much of the timed part comes before the surge, and after.")
    int surgeMarginSeconds = 15;

    @Option(names = "--connections", paramLabel = "N", description = "SQL connections.")
    int connections = 900;

    /** Only nodes that keep answers, as ba9da66c does, heed it. It is off so that joins are timed. See journal/deleting-views.md. */
    @Option(names = "--cache", paramLabel = "on|off", description = "The setting of cutline.cache.")
    Switch cache = Switch.OFF;

    @Option(
            names = "--dashboards",
            paramLabel = "N",
            description = "Repeats N queries drawn from the mix by the seed, in place of fresh parameters.")
    Optional<Integer> dashboards;

    /**
     * Finds the shapes that fall off the fast paths. It is off because the targets and the earlier figures are of the
     * usual mix. Turn it on after a change to the planner or to scans. See journal/wide-mix.md.
     */
    @Option(names = "--wide", description = "Runs the wide mix, of what BI tools send, in place of the usual one.")
    boolean wide;

    double joinRate(Profile profile) {
        return joinRate.orElse(profile.equals(Profile.EXPLOSION) ? EXPLOSION_JOIN_RATE : JOIN_RATE);
    }

    boolean surges() {
        return surgeJoins.isPresent() || surgeWrites.isPresent();
    }

    Rate withSurge(double steady, Optional<Double> surge) {
        return new Rate(
                steady,
                surge.orElse(steady),
                TimeUnit.SECONDS.toNanos(surgeMarginSeconds),
                TimeUnit.SECONDS.toNanos(seconds - surgeMarginSeconds));
    }
}

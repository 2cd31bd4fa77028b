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

    /**
     * With 200 dashboards on {@code large}, the cache cut a join from 89 to 98 CPU-ms to 9 to 14. It is off here,
     * though on in a node, so that the benchmark times joins and not their reuse. Turn it on together with {@code
     * --dashboards}. See journal/reuse-across-cuts.md.
     */
    @Option(names = "--cache", paramLabel = "on|off", description = "The setting of cutline.cache.")
    Switch cache = Switch.OFF;

    @Option(
            names = "--dashboards",
            paramLabel = "N",
            description = "Repeats N queries drawn from the mix by the seed, in place of fresh parameters.")
    Optional<Integer> dashboards;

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

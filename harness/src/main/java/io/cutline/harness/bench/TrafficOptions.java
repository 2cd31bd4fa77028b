package io.cutline.harness.bench;

import io.cutline.harness.load.QueryLoad;
import io.cutline.harness.load.Rate;
import io.cutline.harness.load.WriteLoad;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Share;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** What to offer the cluster, and for how long. */
final class TrafficOptions {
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

    @Option(names = "--bulk-size", paramLabel = "N", description = "Writes in each bulk (default: 100 to 1,000).")
    Optional<Integer> bulkSize;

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

    @Option(
            names = "--idle-cursors",
            paramLabel = "N",
            description = "First opens this many exports, and leaves them unread.")
    int idleCursors;

    @Option(names = "--connections", paramLabel = "N", description = "SQL connections.")
    int connections = 900;

    @Option(names = "--cache", paramLabel = "on|off", description = "The setting of cutline.cache.")
    Switch cache = Switch.OFF;

    @Option(names = "--inline", description = "Writes parameters into the SQL as literals instead of binding them.")
    boolean inline;

    @Option(
            names = "--query",
            split = ",",
            mapFallbackValue = "1",
            paramLabel = "NAME[=SHARE]",
            description =
                    "Runs these queries instead of the mix: latest, spend, top, buyer, search, threeway, idle, export, aggregate.")
    Map<QueryKind, Double> queries = new EnumMap<>(QueryKind.class);

    @Option(
            names = "--dashboards",
            paramLabel = "N",
            description = "Repeats N queries drawn from the mix by the seed, in place of fresh parameters.")
    Optional<Integer> dashboards;

    @Option(
            names = "--generator",
            paramLabel = "I/N",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Offers the I-th of N equal parts of the load, from 0, and leaves the report to 'bench merge'.")
    Share share = Share.ALL;

    @Option(
            names = "--start-at",
            paramLabel = "INSTANT",
            description = "When the warm-up begins, as in 2030-01-31T12:00:00Z.")
    Optional<Instant> startAt;

    double joinRate(Profile profile) {
        return joinRate.orElse(profile == Profile.EXPLOSION ? EXPLOSION_JOIN_RATE : JOIN_RATE);
    }

    WriteLoad.BulkSizes bulkSizes() {
        return bulkSize.map(size -> new WriteLoad.BulkSizes(size, size)).orElse(WriteLoad.BulkSizes.USUAL);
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

    QueryMix mix(Dataset data, long seed) {
        QueryMix fresh = queries.isEmpty() ? new QueryMix(data) : new QueryMix(data, queries);
        return dashboards
                .map(count -> fresh.repeating(count, new SplittableRandom(seed)))
                .orElse(fresh);
    }

    QueryLoad.Settings settings() {
        int own = joinRate.equals(Optional.of(0.0)) ? 0 : Math.ceilDiv(connections, share.of());
        return new QueryLoad.Settings(own, cache == Switch.ON, inline);
    }
}

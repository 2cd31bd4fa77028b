package io.cutline.harness.bench;

import io.cutline.harness.load.QueryLoad;
import io.cutline.harness.load.WriteLoad;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Share;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** What to offer of Harborline. */
final class TrafficOptions extends RateOptions {
    @Option(names = "--bulk-size", paramLabel = "N", description = "Writes in each bulk (default: 100 to 1,000).")
    Optional<Integer> bulkSize;

    @Option(
            names = "--supplier-changes",
            paramLabel = "N",
            description = "First changes so many suppliers, as fast as it can. An hour's worth is 3600000.")
    long supplierChanges;

    @Option(
            names = "--idle-cursors",
            paramLabel = "N",
            description = "First opens this many exports, and leaves them unread.")
    int idleCursors;

    /**
     * Sends queries as dashboards do, which tests the plan cache: a hit took 11 µs, and planning 170 to 870. No whole
     * run's difference is recorded. It is off because the benchmark's queries are defined with bound parameters. Turn
     * it on to time planning. See journal/planner.md.
     */
    @Option(names = "--inline", description = "Writes parameters into the SQL as literals instead of binding them.")
    boolean inline;

    @Option(
            names = "--query",
            split = ",",
            mapFallbackValue = "1",
            paramLabel = "NAME[=SHARE]",
            description =
                    "Runs these queries instead of the mix: latest, spend, top, buyer, search, threeway, idle, export, aggregate,"
                            + " or any of the wide mix.")
    Map<QueryKind, Double> queries = new EnumMap<>(QueryKind.class);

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

    @Option(
            names = "--ramp",
            paramLabel = "SECONDS",
            description = "The load rises to its full rate over so much of the warm-up.")
    int rampSeconds;

    /**
     * Shows early that a run has gone wrong, which is nothing to measure. It is off because the report has a timeline.
     * Turn it on for a long warm-up. See journal/benchmark.md.
     */
    @Option(names = "--progress", description = "Prints a line every ten seconds, from the start of the warm-up.")
    boolean progress;

    /**
     * Shows what joins cost when writes undo the join index's order. It is off because the targets and the earlier
     * figures are of the usual writes. Turn it on after a change to the join index's upkeep. See journal/wide-mix.md.
     */
    @Option(
            names = "--unkind",
            description =
                    "Writes change old orders and their suppliers, new orders have old dates, and a tenth of the suppliers change every 30 s.")
    boolean unkind;

    boolean hasWideQueries() {
        return wide || queries.keySet().stream().anyMatch(QueryKind::isWide);
    }

    WriteLoad.BulkSizes bulkSizes() {
        return bulkSize.map(size -> new WriteLoad.BulkSizes(size, size)).orElse(WriteLoad.BulkSizes.USUAL);
    }

    QueryMix mix(Dataset data, long seed) {
        QueryMix fresh =
                !queries.isEmpty() ? new QueryMix(data, queries) : wide ? QueryMix.wide(data) : new QueryMix(data);
        return dashboards
                .map(count -> fresh.repeating(count, new SplittableRandom(seed)))
                .orElse(fresh);
    }

    QueryLoad.Settings settings() {
        int own = joinRate.equals(Optional.of(0.0)) ? 0 : Math.ceilDiv(connections, share.of());
        return new QueryLoad.Settings(own, cache == Switch.ON, inline);
    }
}

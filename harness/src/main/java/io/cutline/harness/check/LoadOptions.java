package io.cutline.harness.check;

import io.cutline.harness.check.probe.Extra;
import io.cutline.harness.load.Loader;
import io.cutline.harness.workload.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The load under which the faults are dealt. */
final class LoadOptions {
    enum Cache {
        OFF,
        ON,
        BOTH
    }

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description = "The Harborline data: small, standard or explosion.")
    Profile profile = Profile.SMALL;

    @Option(
            names = "--term-cap",
            paramLabel = "N",
            description = "Its indices' max_terms_count. A low one makes the joins' keys exceed it.")
    int termCap = Loader.USUAL_TERM_CAP;

    @Option(names = "--write-rate", paramLabel = "N", description = "Harborline writes a second.")
    double writeRate = 2_000;

    @Option(names = "--join-rate", paramLabel = "N", description = "Harborline joins a second.")
    double joinRate = 20;

    @Option(names = "--connections", paramLabel = "N", description = "SQL connections for those joins.")
    int connections = 60;

    /** Gains nothing but on nodes that keep answers, as ba9da66c does, so it is off. See journal/deleting-views.md. */
    @Option(
            names = "--cache",
            paramLabel = "on|off|both",
            description =
                    "Sets cutline.cache. With it on, joins repeat a pool of queries. With both, half of them have it off.")
    Cache cache = Cache.OFF;

    @Option(names = "--pool", paramLabel = "N", description = "How many queries that pool has.")
    int pool = 40;

    /**
     * Gains a check of long transactions, or of indices that come and go, which is nothing to measure. They are off
     * because more clients would change what the recorded seeds mean. Add them to any new seed. See
     * journal/fault-check.md.
     */
    @Option(
            names = "--beside",
            split = ",",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description =
                    "More clients, which run beside the faults: transactions, cursors, versions, schema, tools, lines, cuts, snapshots, reshapes.")
    List<Extra> extras = new ArrayList<>();

    @Option(
            names = "--probe-shards",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "The shards of each probe index (default: one for each node).")
    Optional<Integer> probeShards = Optional.empty();

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Load before the first fault, in which timing is not judged.")
    int warmUpSeconds = 10;

    @Option(
            names = "--replay-seconds",
            paramLabel = "SECONDS",
            description = "The most time for replaying joins in DuckDB. If some are left, loops replay them all.")
    int replaySeconds = 300;

    /**
     * Keeps a busy machine's delays from counting as broken promises. How often they would was not measured. It is off
     * because three promises then go partly unjudged. Turn it on only where the cores are shared or few. See
     * journal/fault-check.md.
     */
    @Option(
            names = "--no-timing",
            description = "Leaves the times in promises 4, 6 and 9 unjudged, for a machine that is slow or busy.")
    boolean noTiming;
}

package io.cutline.harness.bench;

import io.cutline.harness.dashboards.Audit;
import io.cutline.harness.dashboards.Company;
import io.cutline.harness.dashboards.CutlineStore;
import io.cutline.harness.dashboards.Feed;
import io.cutline.harness.dashboards.Helpdesk;
import io.cutline.harness.dashboards.PostgresStore;
import io.cutline.harness.dashboards.Rides;
import io.cutline.harness.dashboards.Store;
import io.cutline.harness.dashboards.Traffic;
import io.cutline.harness.load.Schedule;
import io.cutline.harness.local.LocalPostgres;
import io.cutline.harness.local.Processes;
import io.cutline.harness.report.Outage;
import io.cutline.harness.workload.Profile;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a workload other than Harborline, on Cutline or on PostgreSQL. */
abstract class DashboardsCommand implements Callable<Integer> {
    private static final double REAL_SHARD_DOCUMENTS = 8_333_333;

    /** PostgreSQL has a process for each connection, so its users put a pool in front of it. */
    private static final int POSTGRES_POOL = 100;

    @Command(name = "rides", description = "Runs a taxi company's dashboards.")
    static final class OfRides extends DashboardsCommand {
        @Override
        Company company(double scale) {
            return new Rides(scale, seed);
        }
    }

    @Command(name = "helpdesk", description = "Runs the dashboards of a helpdesk service with many tenants.")
    static final class OfHelpdesk extends DashboardsCommand {
        @Override
        Company company(double scale) {
            return new Helpdesk(scale, seed);
        }
    }

    @Spec
    CommandSpec spec;

    /**
     * Gains a peer's figures for the same traffic. It is off because Cutline is what is measured. Turn it on for a
     * comparison. See journal/dashboard-workloads.md.
     */
    @Option(names = "--postgres", description = "Runs on a PostgreSQL server that it starts, in place of Cutline.")
    boolean onPostgres;

    /**
     * Shows the costs that tiny shards hide. It is off because it leaves out those of many shards. Turn it on to check
     * that a gain holds at real size. See journal/dashboard-workloads.md.
     */
    @Option(
            names = "--real-shard",
            description = "Gives each index one shard, and the largest 8.3 million documents, times --scale.")
    boolean realShard;

    @Option(
            names = "--scale",
            paramLabel = "SHARE",
            description = "Of the usual size, which is about 4 million documents.")
    double scale = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Decides the data and the traffic.")
    long seed = 1;

    @Option(names = "--replicas", paramLabel = "N", description = "Copies of each shard, beyond the first.")
    int replicas = 2;

    /**
     * This and the next let several runs share one load. The time saved was not measured. They are off so that one
     * command does a whole run. Use them for a series of runs. See journal/benchmark.md.
     */
    @Option(names = "--load-only", description = "Stops after the load.")
    boolean loadOnly;

    /**
     * The other half of {@link #loadOnly}, which says when to use it.
     */
    @Option(
            names = "--skip-load",
            description = "Carries on with the data of an earlier run of the same size and seed.")
    boolean skipLoad;

    /**
     * Saves the time of the check, which was not measured for these schemas. It is off because a time means nothing if
     * the answers are wrong. Use it only to repeat a run that was checked. See journal/benchmark.md.
     */
    @Option(names = "--skip-check", description = "Does not check answers against DuckDB afterwards.")
    boolean skipCheck;

    @Option(
            names = "--generator-cores",
            paramLabel = "LIST",
            description = "Pins this process with taskset, as in 24-31.")
    Optional<String> generatorCores;

    @Mixin
    RateOptions traffic;

    @Mixin
    TargetOptions cluster;

    @Mixin
    FaultOptions fault;

    @Mixin
    PostgresOptions postgres;

    abstract Company company(double scale);

    @Override
    public Integer call() throws IOException, SQLException {
        // The other engines hold times in UTC with no zone, and pgjdbc gives a session its JVM's.
        TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
        if (!fault.kinds.isEmpty() && (onPostgres || !cluster.startsCluster())) {
            throw new ParameterException(spec.commandLine(), "--fault needs a cluster that bench starts itself");
        }
        if (onPostgres) {
            // The parameters are skewed, so no one plan suits them all.
            try (LocalPostgres server = postgres.start(cluster.nodeCores, "plan_cache_mode=force_custom_plan")) {
                traffic.connections = Math.min(traffic.connections, POSTGRES_POOL);
                return run(new PostgresStore(server), server::cpuSeconds, _ -> List.of());
            }
        }
        try (Target target = cluster.open(Profile.STANDARD, fault.cutsLinks());
                var router = new Router(target.nodes())) {
            router.node(0).rest().awaitGreen(Duration.ofMinutes(5));
            return run(
                    new CutlineStore(router, replicas, realShard, traffic.cache == RateOptions.Switch.ON),
                    new Meter(target::nodes)::nodeCpuSeconds,
                    schedule -> fault.inject(target, schedule, new SplittableRandom(seed)));
        }
    }

    private int run(Store store, DoubleSupplier cpuSeconds, Function<Schedule, List<Outage>> faults)
            throws IOException, SQLException {
        generatorCores.ifPresent(Processes::pinSelf);
        Company company =
                company(realShard ? scale * REAL_SHARD_DOCUMENTS / company(1).largestTable() : scale);
        if (traffic.wide) {
            company.widen();
        }
        if (!skipLoad) {
            long start = System.nanoTime();
            store.load(company);
            System.out.printf("Loaded in %.1f s%n", (System.nanoTime() - start) / 1e9);
        }
        if (loadOnly) {
            return 0;
        }
        var random = new SplittableRandom(seed);
        Feed feed = Feed.after(store, company);
        try (var offered = new Traffic(store, company, feed, traffic.connections)) {
            var schedule = new Schedule(Duration.ofSeconds(traffic.warmUpSeconds), Duration.ofSeconds(traffic.seconds));
            List<Outage> outages = new ArrayList<>();
            var cores = new StringBuilder();
            Threads.runAll(List.of(
                    () -> offered.run(
                            schedule,
                            traffic.withSurge(traffic.joinRate(Profile.STANDARD), traffic.surgeJoins),
                            traffic.withSurge(traffic.writeRate, traffic.surgeWrites),
                            traffic.dashboards.orElse(0),
                            random),
                    () -> outages.addAll(faults.apply(schedule)),
                    () -> cores.append(coresUsed(schedule, cpuSeconds))));
            offered.report(-traffic.warmUpSeconds, traffic.seconds, outages);
            System.out.println(cores);
        }
        return skipCheck || Audit.passes(store, company, feed, random) ? 0 : 1;
    }

    /** Blocks through the timed part. It looks every second, since a node that is killed can no longer be asked. */
    private String coresUsed(Schedule schedule, DoubleSupplier cpuSeconds) {
        schedule.sleepUntil(0);
        double before = cpuSeconds.getAsDouble();
        double ownBefore = Meter.ownCpuSeconds();
        double after = before;
        for (int second = 1; second <= traffic.seconds; second++) {
            schedule.sleepUntil(Duration.ofSeconds(second).toNanos());
            after = cpuSeconds.getAsDouble();
        }
        return "Cores used: %.1f by the servers on this machine, %.1f by the generator"
                .formatted((after - before) / traffic.seconds, (Meter.ownCpuSeconds() - ownBefore) / traffic.seconds);
    }
}

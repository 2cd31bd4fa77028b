package io.cutline.harness.bench;

import io.cutline.harness.history.Answer;
import io.cutline.harness.history.Totals;
import io.cutline.harness.load.IdleCursors;
import io.cutline.harness.load.Loader;
import io.cutline.harness.local.Processes;
import io.cutline.harness.peers.RaceCommand;
import io.cutline.harness.report.Recording;
import io.cutline.harness.report.Setup;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.Table;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Loads a profile, runs the workload on it, checks the answers and reports. */
@Command(
        name = "bench",
        subcommands = {
            FillCommand.class,
            AloneCommand.class,
            PartsCommand.class,
            MergeCommand.class,
            DashboardsCommand.OfRides.class,
            DashboardsCommand.OfHelpdesk.class,
            BankCommand.class,
            CompareCommand.class,
            RaceCommand.class
        },
        description = "Runs the Harborline workload and checks its answers. See docs/internals/benchmark.md.")
public final class BenchCommand implements Callable<Integer> {
    private static final int NO_RATE_PASSED = 3;
    private static final Duration GREEN_PATIENCE = Duration.ofMinutes(5);

    @Spec
    CommandSpec spec;

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description = "small, standard, large, explosion, slice, half or full.")
    Profile profile = Profile.STANDARD;

    @Option(
            names = "--order-shards",
            paramLabel = "N",
            description = "How many of its shards of orders full or standard has (default: all 480).")
    Optional<Integer> orderShards;

    @Option(
            names = "--seed",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "Decides the data and the traffic (default: a new one).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(names = "--replicas", paramLabel = "N", description = "Copies of each shard, beyond the first.")
    int replicas = 2;

    @Option(
            names = "--groups",
            split = ",",
            paramLabel = "INDEX=N",
            showDefaultValue = Visibility.NEVER,
            description = "The number_of_groups of some indices, as in orders=20,suppliers=1 (default: auto).")
    Map<String, Integer> groups = new LinkedHashMap<>();

    /**
     * Lets each node load its own shards, so that no document crosses the network. That was not timed against one
     * client. It is off because it loads nothing. Use it for {@code full}. See journal/full-size.md.
     */
    @Option(
            names = "--create-only",
            description = "Stops before the load, which is left to 'bench fill' beside each node.")
    boolean createOnly;

    /**
     * This and the next let several runs share one load, which took 137 to 233 s for {@code large}. They are off so
     * that one command does a whole run, on data that no earlier run has changed. Use them for a series of runs on a
     * large profile. See journal/real-size.md.
     */
    @Option(names = "--load-only", description = "Stops after the load.")
    boolean loadOnly;

    /** The other half of {@link #loadOnly}, which says when to use it. */
    @Option(names = "--skip-load", description = "Carries on with the data, and the profile, of an earlier run.")
    boolean skipLoad;

    @Option(
            names = "--records",
            paramLabel = "DIR",
            description =
                    "Keeps the data's seed and its writes for later runs (default: bench, beside cluster.json; without one, ./bench-records).")
    Optional<Path> recordsFolder;

    @Option(
            names = "--find-rate",
            paramLabel = "P99_MS",
            description = "Searches, from --join-rate, for the highest rate with this p99.")
    Optional<Double> p99Limit;

    @Option(names = "--find-runs", paramLabel = "N", description = "The most rates that the search tries.")
    int mostRuns = 12;

    @Option(
            names = "--find-among",
            split = ",",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "The search tries these rising rates in turn, and no others.")
    List<Double> ladder = new ArrayList<>();

    @Option(
            names = "--generator-cores",
            paramLabel = "LIST",
            description = "Pins this process with taskset, as in 24-31.")
    Optional<String> generatorCores;

    /**
     * Finds a lost write that no checked join happened to read. It is off because it adds a read of every index, whose
     * time was not measured. Turn it on for a run with faults. See journal/benchmark.md.
     */
    @Option(
            names = "--check-writes",
            description = "After the run, holds sums over each whole index against all the acknowledged writes.")
    boolean checkWrites;

    @Mixin
    TrafficOptions traffic;

    @Mixin
    FaultOptions fault;

    @Mixin
    TargetOptions cluster;

    @Mixin
    ReportOptions reporting;

    /** The run to report, and the answers of all the runs that it took to find it. */
    private record Outcome(Optional<Recording> run, List<Answer> answers) {}

    @Override
    public Integer call() throws IOException, SQLException {
        validate();
        orderShards.ifPresent(shards -> profile = profile.withOrderShards(shards));
        try (Target target = cluster.open(profile, fault.cutsLinks());
                var router = new Router(target.nodes())) {
            Optional<String> allCores =
                    generatorCores.isPresent() ? Optional.of(Processes.ownCores()) : Optional.empty();
            generatorCores.ifPresent(Processes::pinSelf);
            var records = new Records(recordsFolder.orElseGet(target::recordsFolder));
            double loadSeconds = skipLoad ? Double.NaN : load(router, records);
            if (createOnly || loadOnly) {
                return 0;
            }
            boolean checksLater = reporting.checksLater(records.dataset().profile());
            require(
                    !checksLater || !traffic.hasWideQueries() || reporting.checkSeconds.equals(Optional.of(0)),
                    "the wide mix cannot be checked on full: give --check-seconds 0 to run it unchecked");
            require(!checkWrites || !checksLater, "--check-writes needs the check in DuckDB");
            Outcome outcome = measure(target, router, records, loadSeconds);
            // The loops that check the kept answers know no wide query.
            if (checksLater && !traffic.hasWideQueries()) {
                records.keep(outcome.answers());
            }
            if (outcome.run().isEmpty()) {
                System.out.println("No rate that was tried met the limit.");
                return NO_RATE_PASSED;
            }
            if (traffic.share.of() > 1) {
                records.save(traffic.share.index(), outcome.run().get());
                return 0;
            }
            Totals totals = checkWrites
                    ? Totals.read(
                            router.node(router.choose(0)),
                            records.dataset().profile().tables())
                    : Totals.NONE;
            // The nodes are idle while their answers are checked.
            allCores.ifPresent(Processes::pinSelf);
            return reporting.conclude(outcome.run().get(), outcome.answers(), totals, records);
        }
    }

    private void validate() {
        require(
                orderShards.stream()
                        .allMatch(shards -> (profile.isFull() || profile.equals(Profile.STANDARD))
                                && shards > 0
                                && shards <= profile.orderShards()),
                "--order-shards is for the profiles full and standard, and from 1 to 480");
        require(
                traffic.seconds > 0 && traffic.warmUpSeconds >= 0,
                "--duration must be positive, and --warmup not negative");
        require(
                !traffic.surges() || traffic.seconds > 2 * traffic.surgeMarginSeconds,
                "--duration must exceed twice --surge-margin");
        require(
                profile.tables().stream().map(Table::index).toList().containsAll(groups.keySet()),
                "--groups names an index that the profile lacks");
        require(groups.isEmpty() || !skipLoad, "--groups applies to the load, so it cannot go with --skip-load");
        require(!checkWrites || traffic.share.of() == 1, "--check-writes cannot go with --generator");
        require(
                traffic.rampSeconds >= 0 && traffic.rampSeconds <= traffic.warmUpSeconds,
                "--ramp must lie within --warmup");
        require(ladder.isEmpty() || p99Limit.isPresent(), "--find-among needs --find-rate");
        require(!traffic.wide || traffic.queries.isEmpty(), "--wide cannot go with --query");
        require(
                !traffic.hasWideQueries() || !(reporting.checkAll || reporting.checkLater),
                "no loops answer the wide mix, so it cannot go with --check-all or --check-later: raise --check-seconds");
        require(traffic.connections > 0, "--connections must be positive");
        require(traffic.writeRate >= 0 && traffic.joinRate(profile) >= 0, "a rate cannot be negative");
        require(fault.kinds.isEmpty() || cluster.startsCluster(), "--fault needs a cluster that bench starts itself");
        require(
                traffic.share.of() == 1 || (skipLoad && traffic.startAt.isPresent()),
                "--generator needs --skip-load and --start-at");
        require(
                p99Limit.isEmpty() || (traffic.startAt.isEmpty() && traffic.joinRate(profile) > 0),
                "--find-rate needs a join rate, and no --start-at");
    }

    private void require(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    private double load(Router router, Records records) throws IOException {
        System.out.printf(
                "Loading %s, seed %d, into %d nodes%n",
                profile, seed, router.nodes().size());
        var data = new Dataset(profile, seed);
        long start = System.nanoTime();
        var loader = new Loader(router, data, Loader.USUAL_TERM_CAP, groups);
        loader.createIndices(replicas);
        System.out.printf("The indices are green after %.1f s%n", (System.nanoTime() - start) / 1e9);
        if (createOnly) {
            records.noteLoad(data);
            records.noteLeaders(loader.leaders());
            return Double.NaN;
        }
        loader.fill(_ -> {});
        double seconds = (System.nanoTime() - start) / 1e9;
        records.noteLoad(data);
        System.out.printf("Loaded %,d documents in %.1f s%n", profile.documents(), seconds);
        System.out.printf("The groups after %.1f s: %s%n", (System.nanoTime() - start) / 1e9, loader.currentGroups());
        return seconds;
    }

    private Outcome measure(Target target, Router router, Records records, double loadSeconds) throws IOException {
        Dataset data = records.dataset();
        double joinRate = traffic.joinRate(data.profile());
        long startNanos = System.nanoTime();
        router.node(0).rest().awaitGreen(GREEN_PATIENCE);
        long greenNanos = System.nanoTime();
        if (joinRate > 0) {
            new Loader(router, data).awaitCut();
        }
        long cutNanos = System.nanoTime();
        List<Answer> answers = new ArrayList<>();
        try (var _ = new IdleCursors(router.nodes(), traffic.idleCursors);
                var generator = new Generator(target, router, records, traffic, fault, seed)) {
            System.out.printf(
                    "Ready: %.1f s until green, %.1f s for a cut, %.1f s to connect%n",
                    (greenNanos - startNanos) / 1e9,
                    (cutNanos - greenNanos) / 1e9,
                    (System.nanoTime() - cutNanos) / 1e9);
            DoubleFunction<Recording> runAt = rate -> {
                System.out.printf(
                        "Offering %.1f joins/s and %.0f writes/s: %d s of warm-up, then %d s timed%n",
                        rate, traffic.writeRate, traffic.warmUpSeconds, traffic.seconds);
                Recording run = generator.run(new Setup(
                        data.profile(),
                        seed,
                        router.nodes().size(),
                        traffic.settings().cache(),
                        traffic.inline,
                        traffic.withSurge(rate, traffic.surgeJoins),
                        traffic.withSurge(traffic.writeRate, traffic.surgeWrites),
                        traffic.seconds,
                        loadSeconds));
                answers.addAll(run.answers());
                return run;
            };
            if (p99Limit.isEmpty()) {
                return new Outcome(Optional.of(runAt.apply(joinRate)), answers);
            }
            var search = new RateSearch(p99Limit.get(), mostRuns, runAt);
            return new Outcome(ladder.isEmpty() ? search.from(joinRate) : search.among(ladder), answers);
        }
    }
}

package io.cutline.sql.session;

import io.cutline.core.access.Caller;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.settings.NodeSetting;
import io.cutline.cut.Cuts;
import io.cutline.exec.Engine;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.sql.Accounts;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.cutline.sql.ViewStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** SQL for one node. It holds no resource but idle threads, which end by themselves. */
public final class SqlService implements Sessions {
    /** What a node's sessions share, as one caller may see it. */
    record Host(
            MetadataView catalog,
            HeldAliases aliases,
            Cuts cuts,
            Engine engine,
            Scheduler scheduler,
            InstantSource clock,
            Compiler compiler,
            RecentQueries recent,
            Activity activity,
            ClusterActivity everywhere,
            CutKeys cutKeys,
            KeptByUsers kept,
            Caller caller) {
        Host seenBy(Caller other) {
            return seenBy(other, catalog);
        }

        Host seenBy(Caller other, MetadataView whole) {
            HeldAliases own = new HeldAliases(whole);
            MetadataView readable = new ReadableCatalog(own, other);
            return new Host(
                    readable,
                    own,
                    cuts,
                    engine,
                    scheduler,
                    clock,
                    compiler.over(
                            readable,
                            own,
                            new NodeTables(cuts, activity, clock, other, List.of(), List.of(), List.of()),
                            everywhere),
                    recent,
                    activity,
                    everywhere,
                    cutKeys,
                    kept,
                    other);
        }
    }

    private final Host host;

    public SqlService(
            MetadataView catalog,
            Cuts cuts,
            Engine engine,
            Transport transport,
            Scheduler scheduler,
            InstantSource clock) {
        Activity activity = new Activity(scheduler::nanoTime, clock);
        this.host = new Host(
                catalog,
                new HeldAliases(catalog),
                cuts,
                engine,
                scheduler,
                clock,
                new Compiler(catalog, engine.pool().child(MemoryUse.PLANS), engine::newAccount),
                new RecentQueries(clock, NodeSetting.KEEP_RECENT_QUERIES.time()),
                activity,
                new ClusterActivity(transport, catalog, activity),
                new CutKeys(transport, scheduler, () -> keepersIn(catalog.state())),
                new KeptByUsers(engine.pool().child(MemoryUse.QUERIES)),
                Caller.UNRESTRICTED);
    }

    private static KeeperLineage.KeeperSet keepersIn(ClusterState state) {
        return new KeeperLineage.KeeperSet(state.version(), state.metadata().members());
    }

    /** For every node of a cluster, whether it takes queries or not. */
    public void keepCutKeys() {
        Cuts.Wanted next = new Cuts.Wanted(List.of(), 0, true, CutKeys.LONGEST_WINDOW);
        host.cutKeys()
                .keep(() -> host.cuts().acquire(next).thenApply(lease -> {
                    try (lease) {
                        return lease.cut().id();
                    }
                }));
    }

    @Override
    public Session open(Map<String, String> startup, Caller caller) {
        return with(Accounts.NONE, ViewStore.NONE).open(startup, caller);
    }

    /** Sessions in which admins can manage these users, roles and views. */
    public Sessions with(Accounts accounts, ViewStore views) {
        return (startup, caller) -> new SqlSession(host.seenBy(caller), new Settings(startup, caller), accounts, views);
    }

    public Activity activity() {
        return host.activity();
    }

    public ClusterActivity everywhere() {
        return host.everywhere();
    }

    public RecentQueries recentQueries() {
        return host.recent();
    }

    /**
     * Runs a {@link QueryReplay} of the recent queries, and says how many were answered. The door learns from them what load is usual.
     *
     * @param isReady is asked after each answer whether the node has what it had saved for its queries
     */
    public int replay(Duration limit, BooleanSupplier isReady) {
        RecentQueries.Samples samples = host.recent().samples();
        Set<Integer> shapes = samples.all().stream()
                .map(sample -> Shape.hash(sample.tokens()))
                .collect(Collectors.toSet());
        host.engine().admission().noteEarlierLoad(samples.perSecond(), shapes);
        return replay(host, samples, limit, isReady);
    }

    /** The same for these queries, whose names mean what that catalog says. */
    public int replayOn(MetadataView catalog, RecentQueries.Samples samples) {
        return replay(host.seenBy(Caller.UNRESTRICTED, catalog), samples, QueryReplay.LONGEST, () -> true);
    }

    private static int replay(Host host, RecentQueries.Samples samples, Duration limit, BooleanSupplier isReady) {
        // Replayed queries are not noted, or they would never grow old.
        Host unnoted = new Host(
                host.catalog(),
                host.aliases(),
                host.cuts(),
                host.engine(),
                host.scheduler(),
                host.clock(),
                host.compiler(),
                new RecentQueries(host.clock(), Duration.ZERO),
                new Activity(host.scheduler()::nanoTime, host.clock()),
                host.everywhere(),
                host.cutKeys(),
                host.kept(),
                host.caller());
        return new QueryReplay(unnoted, samples, limit, isReady).run();
    }
}

package io.cutline.sql.session;

import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.IndexSettings;
import io.cutline.core.access.Caller;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.settings.NodeSetting;
import io.cutline.cut.Cuts;
import io.cutline.exec.Engine;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Lexer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** SQL for one node. It holds no resource but idle threads, which end by themselves. */
public final class SqlService implements Sessions {
    /** What a node's sessions share, as one caller may see it. */
    record Host(
            Catalog catalog,
            Cuts cuts,
            Engine engine,
            Scheduler scheduler,
            InstantSource clock,
            Compiler compiler,
            RecentQueries recent,
            Activity activity,
            Caller caller) {
        Host seenBy(Caller other) {
            Catalog readable = new ReadableCatalog(catalog, other);
            return new Host(
                    readable,
                    cuts,
                    engine,
                    scheduler,
                    clock,
                    compiler.over(readable, new NodeTables(cuts, activity, clock, other)),
                    recent,
                    activity,
                    other);
        }
    }

    /** A few rounds load the planner, and the rest get it compiled, for which a single core has no time while it starts. */
    private static final int WARM_UP_ROUNDS = Runtime.getRuntime().availableProcessors() > 1 ? 100 : 3;

    /** Between them they reach most of the planner. */
    private static final List<String> WARM_UP_QUERIES = List.of(
            "SELECT a._id, b.k FROM t a, t b WHERE a.k = b.k AND b.x >= 1.5 AND a.n = 1 ORDER BY a.at DESC, 1 LIMIT 5",
            "SELECT b.k, count(*), sum(a.n) FROM t a LEFT JOIN t b USING (n) WHERE a.at > '2020-01-01' GROUP BY 1 HAVING b.k > ''",
            "SELECT (SELECT max(x) FROM t WHERE n = a.n) FROM t a WHERE k NOT IN (SELECT k FROM t) UNION SELECT 1 ORDER BY 1");

    private final Host host;

    public SqlService(Catalog catalog, Cuts cuts, Engine engine, Scheduler scheduler, InstantSource clock) {
        this.host = new Host(
                catalog,
                cuts,
                engine,
                scheduler,
                clock,
                new Compiler(catalog, engine.pool().child(MemoryUse.PLANS)),
                new RecentQueries(clock, NodeSetting.KEEP_RECENT_QUERIES.time()),
                new Activity(scheduler::nanoTime),
                Caller.UNRESTRICTED);
    }

    @Override
    public Session open(Map<String, String> startup, Caller caller) {
        return new SqlSession(host.seenBy(caller), new Settings(startup));
    }

    public Activity activity() {
        return host.activity();
    }

    public RecentQueries recentQueries() {
        return host.recent();
    }

    /** Runs a {@link QueryReplay} of the recent queries, and says how many were answered. */
    public int replay(Duration limit) {
        // Replayed queries are not noted, or they would never grow old.
        Host unnoted = new Host(
                host.catalog(),
                host.cuts(),
                host.engine(),
                host.scheduler(),
                host.clock(),
                host.compiler(),
                new RecentQueries(host.clock(), Duration.ZERO),
                new Activity(host.scheduler()::nanoTime),
                host.caller());
        return new QueryReplay(unnoted, host.recent().samples(), limit).run();
    }

    /** Plans some queries over an imaginary index, so that no client waits for the planner to load. */
    public void warmUp() {
        Mapping mapping = new Mapping(List.of(
                new Mapping.Field("k", FieldType.KEYWORD),
                new Mapping.Field("n", FieldType.LONG),
                new Mapping.Field("x", FieldType.DOUBLE),
                new Mapping.Field("at", FieldType.DATE)));
        IndexInfo index = new IndexInfo("t", new UUID(0, 0), 0, true, IndexSettings.DEFAULT, mapping, List.of());
        ClusterState state = new ClusterState(0, Map.of(), Map.of(index.name(), index));
        for (int round = 0; round < WARM_UP_ROUNDS; round++) {
            WARM_UP_QUERIES.forEach(query ->
                    Compiled.of(Lexer.statements(query).getFirst(), List.of(), Zone.UTC, state, BaseTables.NONE));
        }
    }
}

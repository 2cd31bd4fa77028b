package io.cutline.sql.session;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.cutline.core.access.Caller;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.cut.Cuts;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.User;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.catalog.Relation;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The catalog's base tables, from what this node has in memory.
 *
 * @param listings what the nodes are running, once they have been asked
 * @param histories what they have run, likewise
 * @param costs what each kind of statement has cost them, likewise
 */
record NodeTables(
        Cuts cuts,
        Activity activity,
        InstantSource clock,
        Caller caller,
        List<ClusterActivity.Listing> listings,
        List<ClusterActivity.History> histories,
        List<List<Object>> costs)
        implements BaseTables {
    /** The tables that say what exists. The others say how this node is, which it can tell while it is out of touch too. */
    static final Set<String> SCHEMA = Set.of("indices", "fields", "tables", "columns", "keys", "views");

    /** It names indices, and yet must tell what holds cuts back during an election. So it goes by the lease. */
    static final String CUTS = "cuts";

    private static final String ACTIVITY = "activity";
    private static final String STATEMENTS = "statements";
    private static final String RECENT = "recent_queries";

    /** The tables for which other nodes must be asked. */
    static final Set<String> REMOTE = Set.of(ACTIVITY, RECENT, STATEMENTS);

    /** PostgreSQL keeps lower oids for itself. */
    static final long FIRST_OID = 16_384;

    /** With the rows of those {@link #REMOTE} tables that are among these. */
    CompletableFuture<BaseTables> asking(ClusterActivity everywhere, Collection<String> tables) {
        CompletableFuture<List<ClusterActivity.Listing>> running =
                tables.contains(ACTIVITY) ? everywhere.list(caller) : CompletableFuture.completedFuture(List.of());
        CompletableFuture<List<ClusterActivity.History>> ended =
                tables.contains(RECENT) ? everywhere.history(caller) : CompletableFuture.completedFuture(List.of());
        CompletableFuture<List<List<Object>>> spent =
                tables.contains(STATEMENTS) ? everywhere.costs(caller) : CompletableFuture.completedFuture(List.of());
        return CompletableFuture.allOf(running, ended, spent)
                .thenApply(
                        _ -> new NodeTables(cuts, activity, clock, caller, running.join(), ended.join(), spent.join()));
    }

    @Override
    public Optional<Table> find(String name, ClusterState readable) {
        return Optional.ofNullable(
                switch (name) {
                    case "indices" -> new SchemaTables(readable).indices();
                    case "fields" -> new SchemaTables(readable).fields();
                    case "tables" -> new SchemaTables(readable).tables();
                    case "columns" -> new SchemaTables(readable).columns();
                    case "keys" -> new SchemaTables(readable).keys();
                    case "views" -> ViewTables.views(readable);
                    case CUTS -> standings(readable);
                    case "queries" -> queries();
                    case "settings" ->
                        new Table(
                                List.of(text("name"), text("setting")),
                                Lists.map(
                                        List.of(Setting.values()),
                                        setting -> row(setting.spelling, new SettingValue(setting.key))));
                    case "catalog_relations" ->
                        new Table(
                                List.of(integer("oid"), text("nspname"), text("relname")),
                                Relation.all().stream()
                                        .map(relation -> row(relation.oid(), relation.schema(), relation.name()))
                                        .toList());
                    case ACTIVITY -> everywhere();
                    case RECENT -> recent();
                    case STATEMENTS -> new Table(CostTotals.COLUMNS, costs);
                    case "roles" -> roles(readable);
                    case "members" -> members(readable);
                    default -> null;
                });
    }

    private Table standings(ClusterState state) {
        boolean vouched = CpuScheduler.await(
                cuts.checkClock().outcome(Duration.ofSeconds(1)).handle((_, failure) -> failure == null));
        List<List<Object>> rows = new ArrayList<>();
        for (IndexInfo index : new TreeMap<>(state.indices()).values()) {
            Cuts.Standing standing = vouched ? cuts.standingOf(index) : cuts.unvouchedStandingOf(index);
            rows.add(row(
                    index.name(),
                    standing.newest().map(Cuts.Age::cutId).orElse(null),
                    standing.newest().map(Cuts.Age::millis).orElse(null),
                    standing.trouble().orElse(null)));
        }
        return new Table(List.of(text("index_name"), bigint("cut_id"), bigint("age_ms"), text("trouble")), rows);
    }

    private Table queries() {
        Instant now = clock.instant();
        return new Table(
                List.of(bigint("id"), text("user_name"), new Column("started", Type.TIMESTAMPTZ), text("query")),
                Lists.map(
                        activity.running(caller),
                        query -> row(
                                query.id(),
                                query.user(),
                                ChronoUnit.MICROS.between(Instant.EPOCH, now.minus(query.elapsed())),
                                query.sql())));
    }

    /** A node whose queries are not all there has a row that says so. */
    private Table everywhere() {
        long now = ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
        List<List<Object>> rows = new ArrayList<>();
        for (ClusterActivity.Listing listing : listings) {
            listing.gap().ifPresent(gap -> rows.add(row(listing.node(), gap, null, null, null, null, null)));
            listing.queries()
                    .forEach(query -> rows.add(row(
                            listing.node(),
                            "active",
                            (long) query.processId(),
                            query.user(),
                            query.application(),
                            now - query.elapsedMicros(),
                            query.sql())));
        }
        return new Table(
                List.of(
                        text("node"),
                        text("state"),
                        integer("pid"),
                        text("user_name"),
                        text("application"),
                        new Column("started", Type.TIMESTAMPTZ),
                        text("query")),
                rows);
    }

    private Table recent() {
        List<List<Object>> rows = new ArrayList<>();
        for (ClusterActivity.History history : histories) {
            if (!history.answered()) {
                rows.add(row(history.node(), ClusterActivity.SILENT, null, null, null, null, null, null, null, null));
            }
            for (Activity.Ended ended : history.queries()) {
                Activity.Running query = ended.query();
                rows.add(row(
                        history.node(),
                        ended.state(),
                        (long) query.processId(),
                        query.user(),
                        query.application(),
                        1000 * ended.endMillis(),
                        query.elapsed().toMillis(),
                        ended.sqlState(),
                        Strings.emptyToNull(ended.error()),
                        query.sql()));
            }
        }
        return new Table(
                List.of(
                        text("node"),
                        text("state"),
                        integer("pid"),
                        text("user_name"),
                        text("application"),
                        new Column("ended", Type.TIMESTAMPTZ),
                        bigint("elapsed_ms"),
                        text("sqlstate"),
                        text("error"),
                        text("query")),
                rows);
    }

    /** A row for each role and each other user that the caller may know of, with a role's limits as PostgreSQL lists settings. */
    private Table roles(ClusterState state) {
        List<List<Object>> rows = new ArrayList<>();
        knownUsers(state).forEach((name, user) -> {
            if (!name.equals(caller.name())) {
                rows.add(row(oidOf(name), name, true, null));
            }
        });
        boolean seesAll = caller.isClusterAdmin();
        Set<String> own = Optional.ofNullable(state.users().get(caller.name()))
                .map(User::roles)
                .orElse(Set.of());
        state.roles().forEach((name, role) -> {
            if (seesAll || own.contains(name)) {
                String limits = role.limits().entrySet().stream()
                        .map(limit ->
                                limit.getKey().label() + "=" + limit.getKey().print(limit.getValue()))
                        .collect(Collectors.joining(","));
                rows.add(row(oidOf(name), name, false, Strings.emptyToNull(limits)));
            }
        });
        return new Table(
                List.of(integer("oid"), text("role_name"), new Column("can_login", Type.BOOLEAN), text("limits")),
                rows);
    }

    private Table members(ClusterState state) {
        List<List<Object>> rows = new ArrayList<>();
        knownUsers(state).forEach((name, user) -> user.roles().forEach(role -> rows.add(row(role, name))));
        return new Table(List.of(text("role_name"), text("user_name")), rows);
    }

    private Map<String, User> knownUsers(ClusterState state) {
        return caller.isClusterAdmin() ? state.users() : Maps.filterKeys(state.users(), caller.name()::equals);
    }

    static long oidOf(String name) {
        return FIRST_OID
                + Math.floorMod(
                        Hashing.murmur3_32_fixed().hashUnencodedChars(name).asInt(), 1 << 30);
    }

    /** One user's statement or error may have a zero byte, which must not keep another from listing them. */
    static List<Object> row(Object... values) {
        return Arrays.stream(values)
                .map(value -> value instanceof String text ? text.replace('\0', '\uFFFD') : value)
                .toList();
    }

    static Column text(String name) {
        return new Column(name, Type.TEXT);
    }

    static Column integer(String name) {
        return new Column(name, Type.INTEGER);
    }

    static Column bigint(String name) {
        return new Column(name, Type.BIGINT);
    }
}

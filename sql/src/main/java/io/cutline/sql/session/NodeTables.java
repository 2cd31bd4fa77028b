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
import io.cutline.metadata.SavedView;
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
import java.util.LinkedHashMap;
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
 */
record NodeTables(
        Cuts cuts,
        Activity activity,
        InstantSource clock,
        Caller caller,
        List<ClusterActivity.Listing> listings,
        List<ClusterActivity.History> histories)
        implements BaseTables {
    /** The tables that say what exists. The others say how this node is, which it can tell while it is out of touch too. */
    static final Set<String> SCHEMA = Set.of("indices", "fields", "tables", "columns", "views");

    /** It names indices, and yet must tell what holds cuts back during an election. So it goes by the lease. */
    static final String CUTS = "cuts";

    private static final String ACTIVITY = "activity";
    private static final String RECENT = "recent_queries";

    /** The tables for which other nodes must be asked. */
    static final Set<String> REMOTE = Set.of(ACTIVITY, RECENT);

    /** PostgreSQL keeps lower oids for itself. */
    private static final long FIRST_OID = 16_384;

    /** With the rows of those {@link #REMOTE} tables that are among these. */
    CompletableFuture<BaseTables> asking(ClusterActivity everywhere, Collection<String> tables) {
        CompletableFuture<List<ClusterActivity.Listing>> running =
                tables.contains(ACTIVITY) ? everywhere.list(caller) : CompletableFuture.completedFuture(List.of());
        CompletableFuture<List<ClusterActivity.History>> ended =
                tables.contains(RECENT) ? everywhere.history(caller) : CompletableFuture.completedFuture(List.of());
        return running.thenCombine(ended, (now, lately) -> new NodeTables(cuts, activity, clock, caller, now, lately));
    }

    @Override
    public Optional<Table> find(String name, ClusterState readable) {
        return Optional.ofNullable(
                switch (name) {
                    case "indices" -> indices(readable);
                    case "fields" -> columns(Maps.filterValues(byOid(readable), Listed::isIndex), "index", "field");
                    case "tables" -> tables(readable);
                    case "columns" -> columns(byOid(readable), "table", "column");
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
                    case "roles" -> roles(readable);
                    case "members" -> members(readable);
                    default -> null;
                });
    }

    private static Table indices(ClusterState state) {
        List<List<Object>> rows = new ArrayList<>();
        Maps.filterValues(byOid(state), Listed::isIndex)
                .forEach((oid, table) -> rows.add(row(oid, table.name(), table.shards(), table.width())));
        return new Table(List.of(integer("oid"), text("index_name"), integer("shards"), integer("fields")), rows);
    }

    private static Table tables(ClusterState state) {
        List<List<Object>> rows = new ArrayList<>();
        byOid(state)
                .forEach((oid, table) -> rows.add(
                        row(oid, table.name(), table.width(), table.sql().orElse(null))));
        return new Table(List.of(integer("oid"), text("table_name"), integer("columns"), text("definition")), rows);
    }

    private static Table columns(Map<Long, Listed> tables, String owner, String part) {
        List<List<Object>> rows = new ArrayList<>();
        tables.forEach((oid, table) -> {
            long number = 0;
            for (SavedView.Attribute column : table.columns()) {
                rows.add(row(
                        oid,
                        table.name(),
                        ++number,
                        column.name(),
                        column.type().sqlName()));
            }
        });
        return new Table(
                List.of(
                        integer(owner + "_oid"),
                        text(owner + "_name"),
                        integer("number"),
                        text(part + "_name"),
                        text("data_type")),
                rows);
    }

    /** @param sql present for a view */
    private record Listed(String name, long shards, List<SavedView.Attribute> columns, Optional<String> sql) {
        boolean isIndex() {
            return sql.isEmpty();
        }

        long width() {
            return columns.size();
        }
    }

    /** An oid comes from an index's uuid or a view's name, so nodes agree on it. It moves only when a table that it collides with comes or goes. */
    private static Map<Long, Listed> byOid(ClusterState state) {
        Map<Long, Listed> tables = new LinkedHashMap<>();
        for (IndexInfo index : new TreeMap<>(state.indices()).values()) {
            for (var table : index.mapping().tables()) {
                List<SavedView.Attribute> columns = Lists.map(
                        table.fields(), field -> new SavedView.Attribute(field.nameInTable(), field.sqlType()));
                place(
                        new Listed(table.nameIn(index.name()), index.settings().shards(), columns, Optional.empty()),
                        FIRST_OID
                                + Math.floorMod(
                                        index.uuid().hashCode()
                                                + table.nameIn("").hashCode(),
                                        1 << 30),
                        tables);
            }
        }
        state.views()
                .forEach((name, view) ->
                        place(new Listed(name, 0, view.columns(), Optional.of(view.sql())), oidOf(name), tables));
        return tables;
    }

    private static void place(Listed table, long wanted, Map<Long, Listed> tables) {
        long oid = wanted;
        while (tables.putIfAbsent(oid, table) != null) {
            oid++;
        }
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

    private static long oidOf(String name) {
        return FIRST_OID
                + Math.floorMod(
                        Hashing.murmur3_32_fixed().hashUnencodedChars(name).asInt(), 1 << 30);
    }

    /** One user's statement or error may have a zero byte, which must not keep another from listing them. */
    private static List<Object> row(Object... values) {
        return Arrays.stream(values)
                .map(value -> value instanceof String text ? text.replace('\0', '\uFFFD') : value)
                .toList();
    }

    private static Column text(String name) {
        return new Column(name, Type.TEXT);
    }

    private static Column integer(String name) {
        return new Column(name, Type.INTEGER);
    }

    private static Column bigint(String name) {
        return new Column(name, Type.BIGINT);
    }
}

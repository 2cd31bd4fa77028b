package io.cutline.sql.session;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.access.Caller;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.cut.Cuts;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.catalog.BaseTables;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The catalog's base tables, from what this node has in memory. */
record NodeTables(Cuts cuts, Activity activity, InstantSource clock, Caller caller) implements BaseTables {
    /** The tables that say what exists. The others say how this node is, which it can tell while it is out of touch too. */
    static final Set<String> SCHEMA = Set.of("indices", "fields");

    /** PostgreSQL keeps lower oids for itself. */
    private static final long FIRST_OID = 16_384;

    @Override
    public Optional<Table> find(String name, ClusterState readable) {
        return Optional.ofNullable(
                switch (name) {
                    case "indices" -> indices(readable);
                    case "fields" -> fields(readable);
                    case "cuts" -> standings(readable);
                    case "queries" -> queries();
                    default -> null;
                });
    }

    private static Table indices(ClusterState state) {
        List<List<Object>> rows = new ArrayList<>();
        byOid(state)
                .forEach((oid, index) ->
                        rows.add(row(oid, index.name(), (long) index.settings().shards())));
        return new Table(List.of(integer("oid"), text("index_name"), integer("shards")), rows);
    }

    private static Table fields(ClusterState state) {
        List<List<Object>> rows = new ArrayList<>();
        byOid(state).forEach((oid, index) -> {
            long number = 0;
            for (Mapping.Field field : index.mapping().fields()) {
                rows.add(row(
                        oid,
                        index.name(),
                        ++number,
                        field.name(),
                        field.column().type().sqlName()));
            }
        });
        return new Table(
                List.of(
                        integer("index_oid"),
                        text("index_name"),
                        integer("number"),
                        text("field_name"),
                        text("data_type")),
                rows);
    }

    /** An oid comes from the uuid, so nodes agree on it. It moves only when an index that it collides with comes or goes. */
    private static Map<Long, IndexInfo> byOid(ClusterState state) {
        Map<Long, IndexInfo> indices = new LinkedHashMap<>();
        for (IndexInfo index : new TreeMap<>(state.indices()).values()) {
            long oid = FIRST_OID + Math.floorMod(index.uuid().hashCode(), 1 << 30);
            while (indices.putIfAbsent(oid, index) != null) {
                oid++;
            }
        }
        return indices;
    }

    private Table standings(ClusterState state) {
        List<List<Object>> rows = new ArrayList<>();
        for (IndexInfo index : byOid(state).values()) {
            Cuts.Standing standing = cuts.standingOf(index);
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

    private static List<Object> row(Object... values) {
        return Arrays.asList(values);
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

package io.cutline.sql.session;

import static io.cutline.sql.session.NodeTables.integer;
import static io.cutline.sql.session.NodeTables.row;
import static io.cutline.sql.session.NodeTables.text;

import com.google.common.collect.Maps;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Token;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The catalog's base tables that say which tables, columns and keys there are. */
final class SchemaTables {
    private enum Kind {
        INDEX,
        ALIAS,
        VIEW
    }

    /** @param places those of a decimal, or null */
    private record Attribute(String name, Type type, Long places) {}

    /**
     * @param key the columns that tell its rows apart, which are listed after its fields. Empty unless its index has nested tables
     * @param parent the table whose rows hold those of a nested one
     * @param sql null unless it is a view
     */
    private record Listed(
            Kind kind,
            String name,
            long shards,
            List<Attribute> fields,
            List<Attribute> key,
            Optional<String> parent,
            String sql) {
        /** Those of the first columns of its key. */
        SqlArray numbers(int count) {
            return SqlArray.of(
                    Type.SMALLINT,
                    LongStream.rangeClosed(fields.size() + 1L, fields.size() + (long) count)
                            .<Object>mapToObj(Long::valueOf)
                            .toList());
        }

        SqlArray names(int count) {
            return SqlArray.of(Type.TEXT, Lists.map(key.subList(0, count), attribute -> (Object) attribute.name()));
        }
    }

    /** The oids of keys lie above those of tables. */
    private static final long FIRST_KEY_OID = 3L << 29;

    private static final int KEY_OIDS = 1 << 27;

    /** An oid comes from an index's uuid or another table's name, so nodes agree on it. It moves only when a table that it collides with comes or goes. */
    private final Map<Long, Listed> byOid = new LinkedHashMap<>();

    SchemaTables(ClusterState state) {
        Collection<IndexInfo> indices = new TreeMap<>(state.indices()).values();
        indices.forEach(index -> add(Kind.INDEX, index.name(), index));
        state.views().forEach((name, view) -> {
            List<Attribute> columns =
                    Lists.map(view.columns(), column -> new Attribute(column.name(), column.type(), null));
            place(
                    new Listed(Kind.VIEW, name, 0, columns, List.of(), Optional.empty(), view.sql()),
                    NodeTables.oidOf(name));
        });
        Map<String, List<IndexInfo>> byAlias = new TreeMap<>();
        indices.forEach(index -> index.aliases()
                .keySet()
                .forEach(alias ->
                        byAlias.computeIfAbsent(alias, _ -> new ArrayList<>()).add(index)));
        Maps.filterValues(byAlias, named -> named.size() == 1)
                .forEach((alias, named) -> add(Kind.ALIAS, alias, named.getFirst()));
    }

    private void add(Kind kind, String name, IndexInfo index) {
        List<Table> tables = index.mapping().tables();
        for (Table table : tables) {
            List<String> nesting = table.nesting();
            List<Attribute> key = table.hidden().stream()
                    .filter(column ->
                            tables.size() > 1 && (column.isId() || column.name().endsWith(Table.POSITION)))
                    .map(column -> new Attribute(Table.nameOf(column), column.type(), null))
                    .toList();
            Optional<String> parent = nesting.isEmpty()
                    ? Optional.empty()
                    : Optional.of(Table.nameOf(name, nesting.subList(0, nesting.size() - 1)));
            place(
                    new Listed(
                            kind,
                            table.nameIn(name),
                            index.settings().shards(),
                            Lists.map(table.fields(), SchemaTables::attributeOf),
                            key,
                            parent,
                            null),
                    kind == Kind.ALIAS
                            ? NodeTables.oidOf(table.nameIn(name))
                            : NodeTables.FIRST_OID
                                    + Math.floorMod(
                                            index.uuid().hashCode()
                                                    + table.nameIn("").hashCode(),
                                            1 << 30));
        }
    }

    private static Attribute attributeOf(Mapping.Field field) {
        boolean isDecimal = field.scale().isPresent() && field.sqlType() == Type.NUMERIC;
        return new Attribute(
                field.nameInTable(),
                field.sqlType(),
                isDecimal ? Long.valueOf(field.scale().getAsInt()) : null);
    }

    private void place(Listed table, long wanted) {
        long oid = wanted;
        while (byOid.putIfAbsent(oid, table) != null) {
            oid++;
        }
    }

    private Map<Long, Listed> ofIndices() {
        return Maps.filterValues(byOid, table -> table.kind() == Kind.INDEX);
    }

    BaseTables.Table indices() {
        List<List<Object>> rows = new ArrayList<>();
        ofIndices()
                .forEach((oid, table) -> rows.add(row(
                        oid, table.name(), table.shards(), (long) table.fields().size())));
        return new BaseTables.Table(
                List.of(integer("oid"), text("index_name"), integer("shards"), integer("fields")), rows);
    }

    BaseTables.Table fields() {
        List<List<Object>> rows = new ArrayList<>();
        ofIndices().forEach((oid, table) -> {
            long number = 0;
            for (Attribute field : table.fields()) {
                rows.add(row(
                        oid, table.name(), ++number, field.name(), field.type().sqlName()));
            }
        });
        return new BaseTables.Table(
                List.of(
                        integer("index_oid"),
                        text("index_name"),
                        integer("number"),
                        text("field_name"),
                        text("data_type")),
                rows);
    }

    BaseTables.Table tables() {
        List<List<Object>> rows = new ArrayList<>();
        byOid.forEach((oid, table) -> rows.add(row(
                oid,
                table.name(),
                (long) table.fields().size() + table.key().size(),
                table.sql(),
                !table.key().isEmpty(),
                table.kind() == Kind.ALIAS)));
        return new BaseTables.Table(
                List.of(
                        integer("oid"),
                        text("table_name"),
                        integer("columns"),
                        text("definition"),
                        new Column("has_key", Type.BOOLEAN),
                        new Column("is_alias", Type.BOOLEAN)),
                rows);
    }

    BaseTables.Table columns() {
        List<List<Object>> rows = new ArrayList<>();
        byOid.forEach((oid, table) -> {
            long number = 0;
            for (Attribute column : Lists.concat(table.fields(), table.key())) {
                number++;
                rows.add(row(
                        oid,
                        table.name(),
                        number,
                        column.name(),
                        column.type().sqlName(),
                        column.places(),
                        number > table.fields().size()));
            }
        });
        return new BaseTables.Table(
                List.of(
                        integer("table_oid"),
                        text("table_name"),
                        integer("number"),
                        text("column_name"),
                        text("data_type"),
                        integer("places"),
                        new Column("is_key", Type.BOOLEAN)),
                rows);
    }

    /** Each table's primary key, and a nested table's foreign key. */
    BaseTables.Table keys() {
        Map<Long, Listed> keyed = Maps.filterValues(byOid, table -> !table.key().isEmpty());
        Map<String, Long> oids = new HashMap<>();
        Map<Long, Long> tablesByKey = new HashMap<>();
        Map<Long, Long> keyOids = new HashMap<>();
        keyed.forEach((oid, table) -> {
            oids.put(table.name(), oid);
            // Each takes three: of its key's index, of that key, and of its foreign key.
            long first = FIRST_KEY_OID + oid % KEY_OIDS * 3;
            while (tablesByKey.putIfAbsent(first, oid) != null) {
                first += 3;
            }
            keyOids.put(oid, first);
        });
        List<List<Object>> rows = new ArrayList<>();
        keyed.forEach((oid, table) -> {
            int size = table.key().size();
            long first = keyOids.get(oid);
            rows.add(row(
                    first + 1,
                    table.name() + "_pkey",
                    "p",
                    oid,
                    table.name(),
                    first,
                    table.numbers(size),
                    table.names(size),
                    "PRIMARY KEY " + listed(table.names(size)),
                    null,
                    null,
                    null,
                    null));
            table.parent().map(oids::get).ifPresent(parentOid -> {
                Listed parent = byOid.get(parentOid);
                int shared = size - 1;
                String definition = "FOREIGN KEY %s REFERENCES %s%s ON DELETE CASCADE"
                        .formatted(
                                listed(table.names(shared)),
                                Token.quotedName(parent.name()),
                                listed(parent.names(shared)));
                rows.add(row(
                        first + 2,
                        table.name() + "_fkey",
                        "f",
                        oid,
                        table.name(),
                        keyOids.get(parentOid),
                        table.numbers(shared),
                        table.names(shared),
                        definition,
                        parentOid,
                        parent.name(),
                        parent.numbers(shared),
                        parent.names(shared)));
            });
        });
        return new BaseTables.Table(
                List.of(
                        integer("oid"),
                        text("key_name"),
                        text("kind"),
                        integer("table_oid"),
                        text("table_name"),
                        integer("index_oid"),
                        new Column("numbers", Type.SMALLINT_ARRAY),
                        new Column("names", Type.TEXT_ARRAY),
                        text("definition"),
                        integer("parent_oid"),
                        text("parent_name"),
                        new Column("parent_numbers", Type.SMALLINT_ARRAY),
                        new Column("parent_names", Type.TEXT_ARRAY)),
                rows);
    }

    private static String listed(SqlArray names) {
        return names.stream()
                .map(String.class::cast)
                .map(name -> name.contains(".") ? Token.quotedName(name) : name)
                .collect(Collectors.joining(", ", "(", ")"));
    }
}

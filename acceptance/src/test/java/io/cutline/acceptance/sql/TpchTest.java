package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The 22 queries of TPC-H, with decimals loaded as doubles. */
@ExtendWith(Twins.Shared.class)
class TpchTest {
    private static final double SCALE = Double.parseDouble(System.getProperty("cutline.sql.tpchScale", "0.01"));

    @Test
    void everyAnswerEqualsPostgres(Twins twins) throws SQLException {
        twins.load(TpchTable.getTables().stream().<Table>map(TpchTest::table).toList(), Layout.ORDINARY);
        // Without it PostgreSQL scans the line items once for each outer row of queries 17 and 20.
        twins.postgres().execute("CREATE INDEX ON lineitem (l_partkey)");
        List<Query> queries =
                IntStream.rangeClosed(1, 22).mapToObj(TpchTest::query).toList();

        new Report("TPC-H at scale " + SCALE, twins.compare(queries))
                .expect(Verdict.WRONG, 0)
                .expect(Verdict.REFUSED, 0)
                .expect(Verdict.SAME_ROWS, 22);
    }

    /** Query 15 creates a view, which becomes a WITH. */
    private static Query query(int number) {
        return Query.of(Resources.read("io/trino/tpch/queries/q" + number + ".sql")
                .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)"));
    }

    private static <E extends TpchEntity> Table table(TpchTable<E> table) {
        SequencedMap<String, String> fields = new LinkedHashMap<>();
        table.getColumns().forEach(column -> fields.put(column.getColumnName(), mappingType(column)));
        List<List<Object>> rows = new ArrayList<>();
        for (E entity : table.createGenerator(SCALE, 1, 1)) {
            rows.add(table.getColumns().stream()
                    .map(column -> value(column, entity))
                    .toList());
        }
        return new Table(table.getTableName(), fields, rows);
    }

    private static String mappingType(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case INTEGER -> "integer";
            case IDENTIFIER -> "long";
            case DATE -> "date";
            case DOUBLE -> "double";
            case VARCHAR -> "keyword";
        };
    }

    private static <E extends TpchEntity> Object value(TpchColumn<E> column, E entity) {
        return switch (column.getType().getBase()) {
            case INTEGER -> column.getInteger(entity);
            case IDENTIFIER -> column.getIdentifier(entity);
            case DATE -> LocalDate.ofEpochDay(column.getDate(entity)).toString();
            case DOUBLE -> column.getDouble(entity);
            case VARCHAR -> column.getString(entity);
        };
    }
}

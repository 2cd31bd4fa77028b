package io.cutline.acceptance.sql;

import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.column.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * TPC-DS's tables at scale 0.01, with the dimensions of fixed size cut down. Decimals are doubles, rounded to quarters so that
 * their sums are exact in any order, and ranks by them have the same ties in both systems.
 */
final class TpcdsTables {
    private static final Session SESSION = Session.getDefaultSession().withScale(0.01);
    private static final int DEMOGRAPHICS = 2800;
    private static final int SECONDS_PER_TIME = 300;

    /** One in so many tickets and orders is kept. */
    private static final int THINNING = Integer.getInteger("cutline.sql.tpcdsThinning", 5);

    private TpcdsTables() {}

    static List<Table> generate() {
        return io.trino.tpcds.Table.getBaseTables().parallelStream()
                .filter(table -> !table.getName().equals("dbgen_version"))
                .map(TpcdsTables::table)
                .toList();
    }

    private static Table table(io.trino.tpcds.Table table) {
        List<Column> columns = Stream.of(table.getColumns())
                .sorted(Comparator.comparingInt(Column::getPosition))
                .toList();
        SequencedMap<String, String> fields = new LinkedHashMap<>();
        columns.forEach(column -> fields.put(column.getName(), mappingType(column)));
        Results generated = table.getName().equals("customer_demographics")
                ? Results.constructResults(table, 1, DEMOGRAPHICS, SESSION)
                : Results.constructResults(table, SESSION);
        List<List<Object>> rows = new ArrayList<>();
        for (List<List<String>> family : generated) {
            List<String> row = family.getFirst();
            if (columns.stream().allMatch(column -> isKept(column.getName(), row.get(column.getPosition())))) {
                rows.add(columns.stream()
                        .map(column -> value(column, row.get(column.getPosition())))
                        .toList());
            }
        }
        return new Table(table.getName(), fields, rows);
    }

    private static boolean isKept(String column, String value) {
        return switch (column) {
            case "d_year" -> Math.abs(Integer.parseInt(value) - 2000) <= 3;
            case "t_time_sk" -> Long.parseLong(value) % SECONDS_PER_TIME == 0;
            case "inv_item_sk" -> Long.parseLong(value) % (2L * THINNING) == 1;
            default ->
                (!column.endsWith("_order_number") && !column.endsWith("_ticket_number"))
                        || Long.parseLong(value) % THINNING == 0;
        };
    }

    private static String mappingType(Column column) {
        return switch (column.getType().getBase()) {
            case INTEGER -> "integer";
            case IDENTIFIER -> "long";
            case DATE -> "date";
            case DECIMAL -> "double";
            case VARCHAR, CHAR, TIME -> "keyword";
        };
    }

    private static Object value(Column column, String text) {
        if (text == null) {
            return null;
        } else if (column.getName().endsWith("cdemo_sk")) {
            return Long.parseLong(text) % DEMOGRAPHICS + 1;
        } else if (column.getName().equals("wp_char_count")) {
            // Query 90 divides by the sales from pages of about this length, and there are only two pages.
            return 5100;
        } else if (column.getName().endsWith("time_sk")) {
            return Long.parseLong(text) / SECONDS_PER_TIME * SECONDS_PER_TIME;
        }
        return switch (column.getType().getBase()) {
            case INTEGER, IDENTIFIER -> Long.valueOf(text);
            case DECIMAL -> Math.round(4 * Double.parseDouble(text)) / 4.0;
            default -> text;
        };
    }
}

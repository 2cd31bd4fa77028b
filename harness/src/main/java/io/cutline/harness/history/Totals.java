package io.cutline.harness.history;

import io.cutline.harness.workload.Table;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Counts and sums over each whole index, read after the last write. An answer is replayed at its own cut, which would not show
 * that a shard has lost its last writes. These are held against every write that was acknowledged.
 */
public record Totals(Map<Table, Digest> byTable) {
    public static final Totals NONE = new Totals(Map.of());

    public static Totals read(Node node, List<Table> tables) throws SQLException {
        Map<Table, Digest> digests = new EnumMap<>(Table.class);
        try (Connection connection = node.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.cache = off");
            statement.execute("SET cutline.freshness = latest");
            for (Table table : tables) {
                try (ResultSet rows = statement.executeQuery(query(table))) {
                    digests.put(table, Digest.of(rows, false));
                }
            }
        }
        return new Totals(digests);
    }

    /** Every kind of write that the workload makes changes one of these groups. */
    static String query(Table table) {
        return switch (table) {
            case ORDERS -> "SELECT status, count(*), sum(amount_cents), sum(buyer_id) FROM orders GROUP BY 1";
            case SUPPLIERS ->
                "SELECT country, rating, count(*), sum(employees), sum(length(domain)) FROM suppliers GROUP BY 1, 2";
            case BUYERS -> "SELECT region, tier, count(*), sum(buyer_id) FROM buyers GROUP BY 1, 2";
        };
    }

    /** Describes each index that does not hold what the history says. */
    public List<String> faults(Replay replay) throws SQLException {
        List<String> faults = new ArrayList<>();
        for (Map.Entry<Table, Digest> read : byTable.entrySet()) {
            Table table = read.getKey();
            String end = Json.write(Map.of(table.index(), Collections.nCopies(replay.shards(table), Long.MAX_VALUE)));
            Digest right = replay.answer(query(table), false, end);
            if (!right.equals(read.getValue())) {
                faults.add("%s does not hold what was written: got %s, expected %s%n%s"
                        .formatted(table.index(), read.getValue(), right, query(table)));
            }
        }
        return faults;
    }
}

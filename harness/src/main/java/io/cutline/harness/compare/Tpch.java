package io.cutline.harness.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** TPC-H's tables and its 22 queries, both from Trino's generator. Money is doubles and dates are timestamps, in every engine. */
public record Tpch(double scale) implements Suite {
    private static final int QUERIES = 22;
    private static final Map<String, Integer> SHARDS =
            Map.of("lineitem", 24, "orders", 12, "partsupp", 6, "part", 3, "customer", 3);

    /** Primary keys, foreign keys and dates, which is what the specification allows. */
    private static final String INDEXES = """
            ALTER TABLE region ADD PRIMARY KEY (r_regionkey); ALTER TABLE nation ADD PRIMARY KEY (n_nationkey);
            ALTER TABLE part ADD PRIMARY KEY (p_partkey); ALTER TABLE supplier ADD PRIMARY KEY (s_suppkey);
            ALTER TABLE customer ADD PRIMARY KEY (c_custkey); ALTER TABLE orders ADD PRIMARY KEY (o_orderkey);
            ALTER TABLE partsupp ADD PRIMARY KEY (ps_partkey, ps_suppkey);
            ALTER TABLE lineitem ADD PRIMARY KEY (l_orderkey, l_linenumber);
            CREATE INDEX ON nation (n_regionkey); CREATE INDEX ON supplier (s_nationkey); CREATE INDEX ON customer (c_nationkey);
            CREATE INDEX ON partsupp (ps_suppkey); CREATE INDEX ON orders (o_custkey); CREATE INDEX ON orders (o_orderdate);
            CREATE INDEX ON lineitem (l_partkey, l_suppkey); CREATE INDEX ON lineitem (l_suppkey);
            CREATE INDEX ON lineitem (l_shipdate)""";

    @Override
    public void create(Connection postgres) throws IOException, SQLException {
        try (Statement statement = postgres.createStatement()) {
            for (TpchTable<?> table : TpchTable.getTables()) {
                String name = table.getTableName();
                String columns = table.getColumns().stream().map(Tpch::column).collect(Collectors.joining(", "));
                statement.execute("CREATE TABLE %s (%s)".formatted(name, columns));
                statement.execute("COMMENT ON TABLE %s IS '%d'".formatted(name, SHARDS.getOrDefault(name, 1)));
                var copy = new PGCopyOutputStream(
                        postgres.unwrap(PGConnection.class), "COPY " + name + " FROM STDIN (DELIMITER '|')");
                try (var out = new BufferedWriter(new OutputStreamWriter(copy, UTF_8))) {
                    for (TpchEntity row : table.createGenerator(scale, 1, 1)) {
                        String line = row.toLine();
                        out.append(line, 0, line.length() - "|".length()).append('\n');
                    }
                }
            }
            statement.execute(INDEXES);
        }
    }

    private static String column(TpchColumn<?> column) {
        return column.getColumnName()
                + switch (column.getType().getBase()) {
                    case IDENTIFIER -> " bigint";
                    case INTEGER -> " integer";
                    case DOUBLE -> " double precision";
                    case DATE -> " timestamp";
                    case VARCHAR -> " text";
                };
    }

    @Override
    public Map<String, String> queries() throws IOException {
        Map<String, String> queries = new LinkedHashMap<>();
        for (int number = 1; number <= QUERIES; number++) {
            try (InputStream file = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
                String sql = new String(file.readAllBytes(), UTF_8)
                        .replaceAll("--.*", "")
                        .replaceFirst("CREATE OR REPLACE VIEW (\\w+) AS([^;]*);", "WITH $1 AS ($2)")
                        .replace(";", "");
                // The specification divides this query's threshold by the scale.
                String threshold = BigDecimal.valueOf(0.0001 / scale).toPlainString();
                queries.put("q" + number, number == 11 ? sql.replace("0.0001", threshold) : sql);
            }
        }
        return queries;
    }
}

package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class CatalogTest {
    private final LocalCluster cluster;
    private final Connection connection;

    CatalogTest(LocalCluster cluster) throws SQLException {
        this.cluster = cluster;
        connection = cluster.connect(1);
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
    }

    @Test
    void jdbcListsTablesAndColumns() throws SQLException {
        DatabaseMetaData about = connection.getMetaData();
        assertThat(rows(about.getTables(null, null, "%", new String[] {"TABLE"}), "TABLE_SCHEM", "TABLE_NAME"))
                .containsSubsequence("public makers", "public parts");
        assertThat(rows(about.getColumns(null, "public", "parts", "%"), "ORDINAL_POSITION", "COLUMN_NAME", "TYPE_NAME"))
                .containsExactly(
                        "1 n int4",
                        "2 name text",
                        "3 maker text",
                        "4 price float8",
                        "5 added timestamptz",
                        "6 active bool");
        assertThat(rows(about.getColumns(null, null, "%", "country"), "TABLE_NAME", "ORDINAL_POSITION", "DATA_TYPE"))
                .contains("makers 2 " + Types.VARCHAR);
        assertThat(rows(about.getSchemas(), "TABLE_SCHEM"))
                .containsExactly("information_schema", "pg_catalog", "public");
        assertThat(rows(about.getCatalogs(), "TABLE_CAT")).containsExactly("cutline");
        assertThat(rows(about.getPrimaryKeys(null, null, "parts"))).isEmpty();
    }

    /** Each call that the driver implements, once about everything and once about one table. */
    @Test
    void everyCallOfJdbcMetadataIsAnswered() throws Exception {
        List<String> failures = new ArrayList<>();
        int listings = 0;
        for (Method method : DatabaseMetaData.class.getDeclaredMethods()) {
            for (String name : List.of("%", "parts")) {
                Class<?>[] types = method.getParameterTypes();
                Map<Class<?>, Object> values = Map.of(int.class, 0, boolean.class, false, String.class, name);
                // A catalog and a schema come before each table.
                Object[] arguments = IntStream.range(0, types.length)
                        .mapToObj(i -> types[i] == String.class && i % 3 < 2 ? null : values.get(types[i]))
                        .toArray();
                try {
                    if (method.invoke(connection.getMetaData(), arguments) instanceof ResultSet result) {
                        rows(result);
                        listings++;
                    }
                } catch (InvocationTargetException e) {
                    if (!(e.getCause() instanceof SQLFeatureNotSupportedException)) {
                        failures.add(method.getName() + ": " + e.getCause());
                    }
                }
            }
        }
        assertThat(failures).isEmpty();
        assertThat(listings).isGreaterThanOrEqualTo(2 * 22);
    }

    @Test
    void jdbcListsTypes() throws SQLException {
        assertThat(rows(connection.getMetaData().getTypeInfo(), "TYPE_NAME", "DATA_TYPE"))
                .contains("int8 " + Types.BIGINT, "interval " + Types.OTHER, "_int8 " + Types.ARRAY);
    }

    @Test
    void aQueryThatBeginsLikeOneOfTheDriversGetsItsOwnAnswer() throws SQLException {
        String query = "SELECT pg_type.oid, typname FROM pg_catalog.pg_type WHERE typname = ?";
        try (var statement = connection.prepareStatement(query)) {
            statement.setString(1, "int8");
            assertThat(rows(statement.executeQuery(), "oid", "typname")).containsExactly("20 int8");
        }
    }

    @Test
    void anObjectThatIsJoinedToTextGivesItsName() throws SQLException {
        String query = """
            SELECT 'in ' || oid::regclass AS a, 20::regtype || '!' AS b, concat(oid::regclass, '.') AS c, concat_ws('/', 1, oid::regclass) AS d
            FROM pg_class WHERE relname = 'parts'""";
        try (var statement = connection.createStatement()) {
            assertThat(rows(statement.executeQuery(query), "a", "b", "c", "d"))
                    .containsExactly("in parts bigint! parts. 1/parts");
        }
    }

    @Test
    void anObjectThatIsNamedLikeAKeywordIsWrittenInQuotes() throws SQLException {
        cluster.rest(1).put("/order", "{}").require();
        try (var statement = connection.createStatement()) {
            assertThat(rows(statement.executeQuery("SELECT '\"order\"'::regclass AS a"), "a"))
                    .containsExactly("\"order\"");
        } finally {
            cluster.rest(1).delete("/order").require();
        }
    }

    /** From its fifth run the driver keeps the statement on the server. */
    @Test
    void aPreparedStatementSeesNewIndices() throws SQLException {
        try (var listing = connection.prepareStatement("SELECT count(*) FROM pg_class WHERE relname LIKE 'listed%'")) {
            for (int run = 0; run < 7; run++) {
                assertThat(rows(listing.executeQuery(), "count")).containsExactly("0");
            }
            cluster.rest(1).put("/listed", "{}").require();
            assertThat(rows(listing.executeQuery(), "count")).containsExactly("1");
        }
    }

    @Test
    void operatorsSeeRunningQueriesAndCuts() throws SQLException {
        String own = "select state, query from pg_stat_activity";
        try (var statement = connection.createStatement()) {
            assertThat(rows(statement.executeQuery(own), "state", "query")).contains("active " + own);
            String cuts = "SELECT cut_id > 0 AND age_ms >= 0 AS has_cut FROM cutline.cuts WHERE index_name = 'parts'";
            assertThat(rows(statement.executeQuery(cuts), "has_cut")).containsExactly("t");
        }
    }

    private static List<String> rows(ResultSet result, String... columns) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (result) {
            while (result.next()) {
                StringJoiner row = new StringJoiner(" ");
                for (String column : columns) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }
}

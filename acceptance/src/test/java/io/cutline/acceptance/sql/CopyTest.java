package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGConnection;

/** {@code COPY TO STDOUT} through pgjdbc gives PostgreSQL's text, count and errors. */
@ExtendWith(Twins.Shared.class)
class CopyTest {
    private static final String TABLES = """
            CREATE TABLE awkward (id int, s varchar, d float8, b boolean, t timestamp);
            INSERT INTO awkward SELECT i, s, nullif(i, 2) / 7.0, i % 2 = 0, timestamp '2024-02-29 10:00:00.25' + i * interval '1 day'
            FROM unnest(ARRAY['', NULL, 'a,b', 'say "x"', E'a\\nb\\rc', E'\\t\\b\\f\\013\\001', '\\.', '\\N', 'NULL', 'a|b;', ' é😀 '])
              WITH ORDINALITY AS v(s, i);
            CREATE TABLE one AS SELECT 1 AS n, 'x'::varchar AS s""";

    private static final List<String> SOURCES = List.of(
            "(SELECT * FROM awkward ORDER BY id)",
            "(SELECT s AS \"\\.\" FROM awkward ORDER BY id)",
            "(SELECT id AS \"a,\"\"b\", id * 1.50 AS n, t - t AS i, t::date FROM awkward WHERE id < 3 ORDER BY 1)",
            "(SELECT a.s, b.s, repeat('x', 900) FROM awkward a, awkward b ORDER BY a.id, b.id)",
            "(SELECT id FROM awkward WHERE false)",
            "((SELECT 1 AS n) UNION ALL (SELECT 1))",
            "(SELECT 1 / (id - 5) FROM awkward)",
            "(SELECT nothing FROM awkward)",
            "(SELECT 1 FROM)",
            "one",
            "one (s, n)");

    private static final List<String> OPTIONS = List.of(
            "",
            "CSV",
            "WITH CSV HEADER",
            "WITH DELIMITER AS ';' NULL AS 'NULL' CSV",
            "DELIMITER '|'",
            "(FORMAT csv, HEADER, DELIMITER '.', NULL '\\N')",
            "WITH (FORMAT 'csv', HEADER false, DELIMITER E'\\t')",
            "(HEADER 1, NULL '', DELIMITER ':')",
            "(FORMAT json)",
            "(HEADER maybe)",
            "(DELIMITER 'ab')",
            "(DELIMITER 'a')",
            "(DELIMITER E'\\n')",
            "(FORMAT csv, NULL ',')",
            "CSV DELIMITER '\"'",
            "CSV CSV",
            "BINARY",
            "(FORMAT binary)",
            "(FORMAT binary, HEADER)",
            "(FORMAT binary, NULL '')",
            "(COLOUR 'red')");

    @Test
    void everyCopyEqualsPostgres(Twins twins) throws SQLException, IOException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        try (Connection ours = twins.connect();
                Connection theirs = twins.postgres().connect()) {
            for (String source : SOURCES) {
                // Which of two errors comes first is not promised.
                boolean fails = copy(theirs, "COPY " + source + " TO STDOUT").startsWith("error");
                for (String options : fails ? List.of("CSV") : OPTIONS) {
                    String sql = "COPY " + source + " TO STDOUT " + options;
                    assertThat(copy(ours, sql)).as(sql).isEqualTo(copy(theirs, sql));
                }
            }
            for (String rest : List.of("FROM STDIN", "TO '/tmp/x'", "TO STDOUT (QUOTE '|')")) {
                assertThat(copy(ours, "COPY one " + rest)).isEqualTo("error 0A000");
            }
        }
        assertThat(twins.overHttp(Query.of("COPY one TO STDOUT"))).contains("COPY needs the PostgreSQL protocol");
    }

    private static String copy(Connection connection, String sql) throws IOException {
        try {
            var data = new ByteArrayOutputStream();
            long rows = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, data);
            return rows + " rows\n" + data.toString(StandardCharsets.ISO_8859_1);
        } catch (SQLException e) {
            return "error " + e.getSQLState();
        }
    }
}

package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * The system catalog has PostgreSQL's columns. To add a relation, put its schema and name on a line of {@code relations.txt}, and
 * run this with {@code -Dcutline.rewrite=true}.
 */
@ExtendWith(Twins.Shared.class)
class CatalogColumnsTest {
    private static final Path FILE =
            Path.of(System.getProperty("cutline.home"), "sql/src/main/resources/io/cutline/sql/catalog/relations.txt");
    private static final int WIDTH = 130;

    /** PostgreSQL fixes only the oids below this. Others get the next free one, from here on. */
    private static final int FIRST_LOOSE_OID = 12_000;

    /** Each of the types that Cutline lacks is given the nearest that it has. */
    private static final String COLUMNS = """
            SELECT attname || ':' || CASE WHEN base.typname IN ('bool', 'int2', 'int4', 'int8', 'oid', 'float4', 'float8', 'timestamptz',
                                                               'regproc', '_int2', '_oid', '_float4') THEN base.typname::text
                                          WHEN base.typname = 'xid' THEN 'int8'
                                          WHEN base.typname = 'regtype' THEN 'oid'
                                          WHEN base.typname = 'int2vector' THEN '_int2'
                                          WHEN base.typname = 'oidvector' THEN '_oid'
                                          WHEN base.typcategory = 'A' THEN '_text'
                                          ELSE 'text' END || CASE WHEN attnotnull THEN '!' ELSE '' END, attrelid
            FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_type base ON base.oid = coalesce(nullif(t.typbasetype, 0), t.oid)
            WHERE attrelid = ?::text::regclass AND attnum > 0 ORDER BY attnum""";

    @Test
    void theListOfColumnsIsPostgresOwn(Twins twins) throws SQLException, IOException {
        StringBuilder expected = new StringBuilder();
        Files.readAllLines(FILE).stream()
                .filter(line -> line.startsWith("#"))
                .forEach(line -> expected.append(line).append('\n'));
        int nextOid = FIRST_LOOSE_OID;
        try (Connection theirs = twins.postgres().connect();
                var statement = theirs.prepareStatement(COLUMNS)) {
            for (String relation : relations()) {
                statement.setString(1, relation);
                StringBuilder columns = new StringBuilder("\n ");
                long oid = 0;
                for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                    boolean full = columns.length()
                                    - columns.lastIndexOf("\n")
                                    + rows.getString(1).length()
                            > WIDTH;
                    columns.append(full ? "\n  " : " ").append(rows.getString(1));
                    oid = rows.getLong(2);
                }
                expected.append(relation.replace('.', ' '))
                        .append(' ')
                        .append(oid < FIRST_LOOSE_OID ? oid : nextOid++)
                        .append(columns)
                        .append('\n');
            }
        }
        // Saves editing the file by hand, which is nothing to measure. It is off because the test then checks nothing.
        // Turn it on after adding a relation. See journal/catalog.md.
        if (Boolean.getBoolean("cutline.rewrite")) {
            Files.writeString(FILE, expected);
        }
        assertThat(Files.readString(FILE)).isEqualTo(expected.toString());
    }

    @Test
    void everyRelationCanBeRead(Twins twins) throws SQLException, IOException {
        twins.load(Fixture.tables(twins.postgres(), "CREATE TABLE t AS SELECT 1 AS n, 'x' AS s"), Layout.ORDINARY);
        try (Connection ours = twins.connect();
                Connection theirs = twins.postgres().connect()) {
            for (String relation : relations()) {
                assertThat(names(ours, relation))
                        .as(relation)
                        .startsWith(names(theirs, relation).toArray(String[]::new));
            }
        }
    }

    private static List<String> relations() throws IOException {
        return Files.readAllLines(FILE).stream()
                .filter(line -> line.matches("[a-z].*"))
                .map(line -> line.replaceFirst("(\\w+) (\\w+).*", "$1.$2"))
                .sorted()
                .toList();
    }

    private static List<String> names(Connection connection, String relation) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            var columns = statement.executeQuery("TABLE " + relation).getMetaData();
            List<String> names = new ArrayList<>();
            for (int i = 1; i <= columns.getColumnCount(); i++) {
                names.add(columns.getColumnName(i));
            }
            return names;
        }
    }
}

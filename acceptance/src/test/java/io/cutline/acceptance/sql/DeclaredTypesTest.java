package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.util.PGobject;

/** Parameters of the types that no field has. Each {@code ?} of a case gets the same value. */
@ExtendWith(Twins.Shared.class)
class DeclaredTypesTest {
    private static final String TABLES = """
            CREATE TABLE offers (id int, i int, d float8, k varchar);
            INSERT INTO offers VALUES (0, 1, 4.8, 'DE'), (1, 16777217, 4.8::real, 'DE '), (2, 3, 0.1, repeat('x', 70))""";

    private static Twins twins;

    @BeforeAll
    static void load(Twins shared) throws SQLException {
        twins = shared;
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            float4; 4.8; d = ?
            float4; 4.8; d > -? AND i < ? AND ? IS NOT NULL
            float4; 4.8; d * ? + i / ? + sqrt(?)
            float4; 4.8; d IN (?, ?) OR d BETWEEN ? AND ?
            float4; 4.8; coalesce(?, d)
            float4; 4.8; ?::float8 * ?::float8 + ?::int
            float4; 4.8; ?
            float4; 1e6; ?::text
            float4; 4.8; d >= ?::numeric
            float4; 4.8; 'v' || ?
            float4; 4.8; ? = '4.8'
            float4; 4.8; ? * ?
            float4; 4.8; abs(?)::text
            float4; 4.8; coalesce(i, ?)
            float4; 4.8; ? IN (4.8, 1)
            float4; 4.8; (SELECT min(x) FROM (SELECT ? AS x UNION SELECT 0.1) AS s)
            float4; 4.8; pg_typeof(?)
            float4; 1.5; ?
            float4; 1.5; 'v' || ? || ?::numeric
            float4; 1.00000017881393432617187499; ?::float8
            bpchar; "DE "; k::text = ?
            bpchar; "DE "; k::text IN (?, ?)
            bpchar; "DE "; ? = 'DE' AND k LIKE ?
            bpchar; "DE "; ? LIKE 'DE_' AND ? ~ ' $'
            bpchar; "DE "; length(?) * 10 + octet_length(?)
            bpchar; "DE "; concat(?, '|') || ? || concat_ws(?, 'a', ?)
            bpchar; "DE "; ?
            varchar; "DE "; k = ? OR k IN (?, ?)
            name; DE; k = ?
            oid; 3; i = ?
            """)
    void theUsesThatConvertItGivePostgresAnswer(String type, String value, String use) throws SQLException {
        assertThat(answer(twins.connect(), type, value, use))
                .isEqualTo(answer(twins.postgres().connect(), type, value, use))
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            bpchar; DE; ? = 'DE '
            bpchar; DE; k::varchar = ?
            bpchar; DE; length(CASE WHEN id = 1 THEN k ELSE ? END)
            varchar; DE; pg_typeof(?)
            name; DE; greatest(?, k)
            name; xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx; length(?)
            oid; -1; ?
            """)
    void theOthersAreRefused(String type, String value, String use) throws SQLException {
        assertThat(answer(twins.connect(), type, value, use)).containsExactly("0A000");
    }

    /** The values, or the SQLSTATE. */
    private static List<String> answer(Connection connection, String type, String value, String use) {
        try (connection;
                PreparedStatement statement =
                        connection.prepareStatement("SELECT " + use + " FROM offers ORDER BY id")) {
            PGobject parameter = new PGobject();
            parameter.setType(type);
            parameter.setValue(value);
            for (int i = 1; i <= use.chars().filter(c -> c == '?').count(); i++) {
                statement.setObject(i, parameter);
            }
            List<String> values = new ArrayList<>();
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    values.add(rows.getString(1));
                }
            }
            return values;
        } catch (SQLException e) {
            return List.of(e.getSQLState());
        }
    }
}

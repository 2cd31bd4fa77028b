package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.acceptance.sql.Comparison.Verdict;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/** Time zones, against PostgreSQL. */
@ExtendWith(Twins.Shared.class)
class TimeZonesTest {
    /** Every half hour around the days of 2024 on which the tested zones changed their clocks. */
    private static final String TABLES = """
            CREATE TABLE ticks (id int, at timestamp, local varchar, zone varchar);
            INSERT INTO ticks
            SELECT row_number() OVER (ORDER BY t) - 1, t, t::text, (ARRAY['Europe/Berlin', 'America/New_York', 'EST', 'UTC+3',
                   'Australia/Lord_Howe', 'CET-1CEST,M3.5.0,M10.5.0/3', 'AAA3BBB,J69,300/1:30', NULL])[1 + n % 8]
            FROM unnest(ARRAY['2024-03-10', '2024-03-31', '2024-04-07', '2024-09-08', '2024-10-06', '2024-10-27',
                              '2024-11-03']::timestamp[]) AS day,
                 generate_series(0, 120) AS n, LATERAL (SELECT day + (n - 48) * interval '30 minutes' AS t) AS tick""";

    private static final Instant NOON = Instant.parse("2024-03-31T12:00:00Z");

    private static Twins twins;

    private final TimeZone machineZone = TimeZone.getDefault();

    @BeforeAll
    static void load(Twins shared) throws SQLException {
        twins = shared;
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
    }

    @AfterEach
    void restoreTheMachinesZone() {
        TimeZone.setDefault(machineZone);
    }

    /** pgjdbc sends its JVM's zone as it connects. One cluster answers all zones, so its caches must tell them apart. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UTC",
                "Europe/Berlin",
                "America/New_York",
                "Australia/Lord_Howe",
                "America/Santiago",
                "Asia/Kathmandu",
                "GMT-03:30"
            })
    void everyCaseEndsAsItSays(String zone) throws SQLException {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        List<String> differences = new ArrayList<>();
        try (Connection ours = twins.connect();
                Connection theirs = twins.postgres().connect()) {
            for (String line : Resources.read("sql/zones.sql").lines().toList()) {
                if (!line.isBlank() && !line.startsWith("--")) {
                    String sql = line.replaceFirst("^error ", "");
                    Query query = Query.of(sql);
                    var result = new Comparison(query, query.run(ours), query.run(theirs));
                    if (result.verdict() != (sql.equals(line) ? Verdict.SAME_ROWS : Verdict.SAME_ERROR)) {
                        differences.add(result.toString());
                    }
                }
            }
        }
        assertThat(String.join("\n", differences)).isEmpty();
    }

    @Test
    void everyFormOfSetEndsAsInPostgres() throws SQLException, IOException {
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        List<String> commands = """
                SET TIME ZONE 'europe/berlin'; SET TIME ZONE LOCAL; SET timezone TO "America/Denver"; RESET timezone;
                SET TIME ZONE utc; SET TIME ZONE DEFAULT; SET TIME ZONE 5; SET TIME ZONE -3.5; SET TIME ZONE +2; RESET TIME ZONE;
                SET TIME ZONE '+05:30'; SET TIME ZONE '-8'; SET TIME ZONE 0; SET TIME ZONE 'utc+3'; SET TIME ZONE 'Etc/GMT+3';
                SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE; SET TIME ZONE INTERVAL '-08:30' HOUR TO MINUTE;
                SET TIME ZONE INTERVAL '2' HOUR; SET TIME ZONE INTERVAL '90 minutes'; SET TIME ZONE 'CET'; SET TIME ZONE 'EST';
                SET TIME ZONE 'PST8PDT'; SET TIME ZONE 'abc5def'; SET TIME ZONE '<+10>-10<+11>,M10.1.0,M4.1.0/3'; RESET ALL;
                SET TIME ZONE 'Europe/Atlantis'; SET TIME ZONE 'PST'; SET TIME ZONE ''; SET TIME ZONE 200;
                SET TIME ZONE INTERVAL '1 day'; SET TIME ZONE 'a1b,M13.1.0,M1.1.0';
                BEGIN; SET LOCAL TIME ZONE 'Asia/Kolkata'; COMMIT; BEGIN; SET TIME ZONE 'Africa/Cairo'; ROLLBACK;
                SET SESSION TIME ZONE 'Pacific/Chatham'; DISCARD ALL""".lines()
                .flatMap(line -> Pattern.compile("; ?").splitAsStream(line))
                .toList();
        try (Connection ours = twins.connect();
                Connection theirs = twins.postgres().connect()) {
            for (String command : commands) {
                assertThat(after(command, ours)).as(command).isEqualTo(after(command, theirs));
            }
        }
    }

    /** The command's error, the zone as it is reported and shown, and times in that zone. */
    private static List<Object> after(String command, Connection connection) throws SQLException, IOException {
        List<Object> seen = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.execute(command);
        } catch (SQLException e) {
            seen.add(e.getSQLState());
        }
        PGConnection driver = connection.unwrap(PGConnection.class);
        StringWriter copied = new StringWriter();
        driver.getCopyAPI()
                .copyOut(
                        "COPY (SELECT timestamptz '2024-01-01 12:00', to_timestamp(1720000000)::text) TO STDOUT",
                        copied);
        seen.add(copied.toString());
        seen.add(driver.getParameterStatus("TimeZone"));
        seen.add(Query.of("SHOW TIME ZONE").run(connection).toString());
        return seen;
    }

    /** From its fifth run, pgjdbc names the statement and asks for binary results. */
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Europe/Berlin", "America/New_York"})
    void aParameterFindsTheSameDocumentInEveryZone(String zone) throws SQLException {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        List<Object> forms = List.of(
                Timestamp.from(NOON),
                NOON.atOffset(ZoneOffset.ofHours(9)),
                LocalDateTime.ofInstant(NOON, ZoneId.of(zone)));
        try (Connection connection = twins.connect()) {
            for (Object form : forms) {
                try (PreparedStatement find = connection.prepareStatement("SELECT at FROM ticks WHERE at = ?")) {
                    for (int run = 0; run < 7; run++) {
                        find.setObject(1, form);
                        ResultSet rows = find.executeQuery();
                        assertThat(rows.next()).isTrue();
                        assertThat(rows.getObject(1, OffsetDateTime.class).toInstant())
                                .isEqualTo(NOON);
                        assertThat(rows.getTimestamp(1).toInstant()).isEqualTo(NOON);
                    }
                }
            }
            try (PreparedStatement find =
                    connection.prepareStatement("SELECT at::timestamp FROM ticks WHERE at IN (?, ?) ORDER BY 1")) {
                find.getParameterMetaData();
                find.setDate(1, Date.valueOf("2024-03-31"));
                find.setTimestamp(2, Timestamp.from(NOON));
                assertThat(values(find))
                        .isEqualTo("2024-03-31 00:00:00, 2024-03-31 %tT".formatted(NOON.atZone(ZoneId.of(zone))));
            }
        }
    }

    @Test
    void aPreparedStatementFollowsTheZone() throws SQLException {
        try (Connection connection = twins.connect();
                Statement set = connection.createStatement();
                PreparedStatement hour = connection.prepareStatement(
                        "SELECT extract(hour FROM max(at::timestamptz)) FROM ticks WHERE at <= timestamptz '2024-03-31 12:00Z'")) {
            for (int east : List.of(0, 3, -5, 3)) {
                set.execute("SET TIME ZONE " + east);
                for (int run = 0; run < 7; run++) {
                    assertThat(values(hour)).isEqualTo(String.valueOf(12 + east));
                }
            }
        }
    }

    @Test
    void aPreparedStatementKeepsTheInstantsOfItsLiterals() throws SQLException {
        for (String query : List.of(
                "SELECT timestamptz '2024-03-31 12:00'::text",
                "SELECT timestamp '2024-03-31 12:00'::timestamptz::text",
                "SELECT date_trunc('day', '2024-03-31 01:00'::timestamptz)::text",
                "SELECT count(*) FROM ticks WHERE at <= '2024-03-31 12:00'",
                "SELECT count(*) FROM ticks WHERE at <= date '2024-03-31'",
                "SELECT count(*) FROM ticks WHERE at <= ANY ('{2024-03-31 12:00}')")) {
            try (Connection ours = twins.connect();
                    Connection theirs = twins.postgres().connect()) {
                assertThat(inChangingZones(query, ours)).as(query).isEqualTo(inChangingZones(query, theirs));
            }
        }
    }

    private static List<String> inChangingZones(String query, Connection connection) throws SQLException {
        List<String> answers = new ArrayList<>();
        try (Statement set = connection.createStatement();
                PreparedStatement prepared = connection.prepareStatement(query)) {
            prepared.unwrap(PGStatement.class).setPrepareThreshold(1);
            for (int east : List.of(9, -5, 0, 9)) {
                set.execute("SET TIME ZONE " + east);
                answers.add(values(prepared));
                // The same text, planned afresh, must not find the prepared one's plan.
                try (PreparedStatement fresh = connection.prepareStatement(query + " ")) {
                    fresh.unwrap(PGStatement.class).setPrepareThreshold(0);
                    answers.add(values(fresh));
                }
            }
        }
        return answers;
    }

    @Test
    void overHttpARangeOfInstantsStillReachesTheShards() throws SQLException {
        twins.connect().close();
        JsonNode reply = twins.rest().post("/_sql", """
                        {"query": "SELECT at FROM ticks WHERE at >= $1 AND at < $2::timestamptz + interval '1 day' AND at < now()",
                         "params": ["2024-03-31T21:00:00+09:00", "2024-03-30 14:30"], "time_zone": "Europe/Berlin", "freshness": "latest"}""").require();
        assertThat(reply.get("rows").toString()).isEqualTo("[[\"2024-03-31T14:00:00+02:00\"]]");
        JsonNode plan = twins.rest().post("/_sql", """
                        {"query": "EXPLAIN SELECT id FROM ticks WHERE at >= timestamptz '2024-03-30 14:00' + interval '1 day'",
                         "time_zone": "Europe/Berlin"}""").require();
        assertThat(plan.get("rows").toString())
                .contains("at >= '2024-03-31 12:00:00+00'")
                .doesNotContain("CAST");
    }

    @Test
    void overHttpOnlyAnInstantHasAnOffset() throws SQLException {
        twins.connect().close();
        JsonNode reply = twins.rest().post("/_sql", """
                        {"query": "SELECT max(at), max(at)::timestamptz::timestamp FROM ticks WHERE at = '2024-03-31 12:00Z'",
                         "time_zone": "Asia/Tokyo", "freshness": "latest"}""").require();
        assertThat(reply.get("rows").toString()).isEqualTo("[[\"2024-03-31T21:00:00+09:00\",\"2024-03-31T21:00:00\"]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ticks WHERE at = (SELECT ?::timestamptz)",
                "ticks WHERE at IN (SELECT max(?::timestamptz) UNION SELECT NULL)",
                "ticks JOIN (VALUES (?::timestamptz)) wanted (at) USING (at)",
                "(SELECT at FROM ticks INTERSECT SELECT ?::timestamptz) found"
            })
    void aParameterKeepsItsOffsetOnItsWayToAField(String from) throws SQLException {
        try (Connection connection = twins.connect();
                PreparedStatement find = connection.prepareStatement("SELECT at AT TIME ZONE 'UTC' FROM " + from)) {
            find.setObject(1, "2024-03-31 21:00+09", Types.OTHER);
            assertThat(values(find)).isEqualTo("2024-03-31 12:00:00");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"$1", "$1::date", "$1::timestamp", "$1::timestamptz", "$1::date + interval '0'"})
    void aShardComparesItsStoredValuesWithAnyKindOfTime(String time) throws SQLException {
        twins.connect().close();
        for (boolean inlined : List.of(false, true)) {
            JsonNode plan = twins.rest()
                    .post("/_sql", """
                    {"query": "EXPLAIN SELECT id FROM ticks WHERE at >= %s", "params": [%s], "time_zone": "Europe/Berlin"}""".formatted(
                            inlined ? time.replace("$1", "'2024-03-31'") : time, inlined ? "" : "\"2024-03-31\""))
                    .require();
            assertThat(plan.get("rows").toString())
                    .contains("at >= '2024-03-30 23:00:00+00'")
                    .doesNotContain("CAST");
        }
    }

    @Test
    void anUnknownZoneAtConnectionIsAnError() {
        TimeZone.setDefault(new SimpleTimeZone(0, "Europe/Atlantis"));
        assertThatThrownBy(twins::connect).hasMessageContaining("Europe/Atlantis");
    }

    private static String values(PreparedStatement statement) throws SQLException {
        return ((Answer.Rows) Answer.read(statement.executeQuery()))
                .rows().stream().map(row -> row.getFirst().toString()).collect(Collectors.joining(", "));
    }
}

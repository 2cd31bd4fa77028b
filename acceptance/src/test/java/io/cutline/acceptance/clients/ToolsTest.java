package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.cutline.harness.local.LocalCluster;
import io.r2dbc.spi.ConnectionFactories;
import io.zonky.test.db.postgres.embedded.EmbeddedPostgres;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jooq.codegen.GenerationTool;
import org.jooq.impl.DSL;
import org.jooq.meta.jaxb.Configuration;
import org.jooq.meta.jaxb.Database;
import org.jooq.meta.jaxb.Generator;
import org.jooq.meta.jaxb.Logging;
import org.jooq.meta.jaxb.OnError;
import org.jooq.meta.jaxb.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reactor.core.publisher.Flux;

/**
 * Analysts' own tools, each of which connects, lists tables and columns, and runs a join. A test is skipped without its
 * tool, except in CI, where it fails.
 */
@ExtendWith(SharedCluster.class)
class ToolsTest {
    /** Debian's packages serve the system's Python, which need not be the first on the path. */
    private static final String PYTHON = "/usr/bin/python3";

    private static final String PGBOUNCER = "/usr/sbin/pgbouncer";
    private static final Path SCRIPTS = Program.HOME.resolve("acceptance/src/test");
    private static final String JOIN =
            "SELECT count(*) FROM parts JOIN makers USING (maker) WHERE country = ? AND n < ?";

    private final String host;
    private final String port;
    private final Map<String, String> environment;

    ToolsTest(LocalCluster cluster) {
        String address = cluster.node(2).sql();
        host = address.substring(0, address.indexOf(':'));
        port = address.substring(host.length() + 1);
        environment = Map.of("PGHOST", host, "PGPORT", port, "PGUSER", "cutline", "PGDATABASE", "cutline", "TZ", "UTC");
    }

    @ParameterizedTest
    @CsvSource({
        "asyncpg, import asyncpg",
        "sqlalchemy, import sqlalchemy; import pandas; import psycopg2",
        "odbc, import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()",
        "pgcli, import pgcli"
    })
    void python(String tool, String probe) throws IOException {
        needs(succeeds(PYTHON, "-c", probe), tool);
        runs(PYTHON, SCRIPTS.resolve("python/with_" + tool + ".py").toString());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sequelize",
                "typeorm",
                "kysely",
                "knex",
                "postgres",
                "pg-cursor",
                "@cubejs-backend/postgres-driver",
                "drizzle-kit",
                "@malloydata/db-postgres"
            })
    void node(String library) throws IOException {
        needs(Program.isInstalled("node") && Files.exists(SCRIPTS.resolve("node/node_modules/" + library)), library);
        runs("node", SCRIPTS.resolve("node/orms.js").toString(), library);
    }

    @Test
    void dbplyr() throws IOException {
        needs(
                succeeds(
                        "Rscript",
                        "-e",
                        "stopifnot(nzchar(system.file(package = 'RPostgreSQL')), nzchar(system.file(package = 'dbplyr')))"),
                "dbplyr");
        runs("Rscript", SCRIPTS.resolve("r/dbplyr.R").toString());
    }

    @Test
    void postgresFdwAndDblink() throws IOException, SQLException {
        try (EmbeddedPostgres postgres = EmbeddedPostgres.builder()
                        .setLocaleConfig("locale", "C")
                        .setPGStartupWait(Duration.ofMinutes(2))
                        .start();
                Connection connection = postgres.getPostgresDatabase().getConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    CREATE EXTENSION postgres_fdw;
                    CREATE SERVER cutline FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '%s', port '%s', dbname 'cutline');
                    CREATE USER MAPPING FOR current_user SERVER cutline OPTIONS (user 'cutline');
                    IMPORT FOREIGN SCHEMA public LIMIT TO (parts, makers) FROM SERVER cutline INTO public""".formatted(host, port));
            assertThat(join(connection)).isEqualTo(50);
            // Here the join is PostgreSQL's, which declares a cursor with a parameter for each maker.
            ResultSet rows = statement.executeQuery(
                    "SELECT (SELECT count(*) FROM parts p WHERE p.maker = m.maker) FROM makers m");
            assertThat(rows.next() && rows.getInt(1) == 2500 && rows.next() && rows.getInt(1) == 2500)
                    .isTrue();

            statement.execute("CREATE EXTENSION dblink");
            rows = statement.executeQuery(
                    "SELECT * FROM dblink('host=%s port=%s user=cutline', 'SELECT count(*) FROM parts JOIN makers USING (maker)') AS t (n bigint)"
                            .formatted(host, port));
            assertThat(rows.next() ? rows.getInt(1) : 0).isEqualTo(SharedCluster.PARTS);
        }
    }

    @Test
    void hikari() throws SQLException {
        try (HikariDataSource pool = new HikariDataSource()) {
            pool.setJdbcUrl("jdbc:postgresql://" + host + ":" + port + "/cutline?user=cutline");
            pool.setMaximumPoolSize(1);
            pool.setReadOnly(true);
            pool.setAutoCommit(false);
            for (int loan = 0; loan < 2; loan++) {
                try (Connection connection = pool.getConnection()) {
                    assertThat(connection
                                    .getMetaData()
                                    .getColumns(null, null, "makers", "country")
                                    .next())
                            .isTrue();
                    assertThat(join(connection)).isEqualTo(50);
                }
            }
        }
    }

    @Test
    void r2dbc() {
        var factory = ConnectionFactories.get("r2dbc:postgresql://cutline@" + host + ":" + port + "/cutline");
        List<String> counts = Flux.usingWhen(
                        factory.create(),
                        connection -> Flux.from(connection
                                        .createStatement(
                                                "SELECT count(*) FROM parts JOIN makers USING (maker) WHERE country = $1 AND n < $2")
                                        .bind(0, "DE")
                                        .bind(1, 100)
                                        .execute())
                                .flatMap(result -> result.map(row -> String.valueOf(row.get(0)))),
                        connection -> connection.close())
                .collectList()
                .block();
        assertThat(counts).containsExactly("50");
    }

    @Test
    void jooq(@TempDir Path dir) throws Exception {
        try (Connection connection =
                DriverManager.getConnection("jdbc:postgresql://" + host + ":" + port + "/cutline?user=cutline")) {
            GenerationTool generator = new GenerationTool();
            generator.setConnection(connection);
            generator.run(new Configuration()
                    .withOnError(OnError.FAIL)
                    .withLogging(Logging.WARN)
                    .withGenerator(new Generator()
                            .withDatabase(
                                    new Database().withInputSchema("public").withIncludes("parts|makers"))
                            .withTarget(new Target().withPackageName("made").withDirectory(dir.toString()))));
            assertThat(dir.resolve("made/tables/Parts.java"))
                    .content()
                    .contains("Double> PRICE", "OffsetDateTime> ADDED");
            var joined = DSL.using(connection)
                    .selectCount()
                    .from("parts")
                    .join("makers")
                    .using(DSL.field("maker"))
                    .where("country = ? AND n < ?", "DE", 100);
            assertThat(joined.fetchSingle().value1()).isEqualTo(50);
        }
    }

    /** Two clients in different zones take turns on one connection. */
    @Test
    void pgbouncer(@TempDir Path dir) throws IOException, SQLException {
        needs(Program.isInstalled(PGBOUNCER), "PgBouncer");
        int listening;
        try (ServerSocket free = new ServerSocket(0)) {
            listening = free.getLocalPort();
        }
        Path config = Files.writeString(dir.resolve("pgbouncer.ini"), """
                [databases]
                cutline = host=%s port=%s user=cutline
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = any
                pool_mode = transaction
                default_pool_size = 1
                ignore_startup_parameters = extra_float_digits
                user = %s
                """.formatted(
                        host, port, listening, System.getProperty("user.name").replaceFirst("^root$", "nobody")));
        Process pooler = new ProcessBuilder(PGBOUNCER, config.toString())
                .redirectErrorStream(true)
                .start();
        try {
            BufferedReader log = pooler.inputReader(StandardCharsets.UTF_8);
            assertThat(log.lines().anyMatch(line -> line.contains("process up")))
                    .as("PgBouncer started")
                    .isTrue();
            String url = "jdbc:postgresql://127.0.0.1:" + listening + "/cutline?user=cutline&prepareThreshold=0";
            try (Connection berlin = DriverManager.getConnection(url);
                    Connection tokyo = DriverManager.getConnection(url)) {
                berlin.createStatement().execute("SET TIME ZONE 'Europe/Berlin'");
                tokyo.createStatement().execute("SET TIME ZONE 'Asia/Tokyo'");
                for (Connection client : List.of(berlin, tokyo, berlin)) {
                    ResultSet time =
                            client.createStatement().executeQuery("SELECT min(added)::timestamptz::text FROM parts");
                    assertThat(time.next() ? time.getString(1) : "").endsWith(client.equals(berlin) ? "+01" : "+09");
                    assertThat(client.getMetaData()
                                    .getColumns(null, null, "makers", "country")
                                    .next())
                            .isTrue();
                    assertThat(join(client)).isEqualTo(50);
                }
            }
        } finally {
            pooler.destroyForcibly();
        }
    }

    private static int join(Connection connection) throws SQLException {
        try (var join = connection.prepareStatement(JOIN)) {
            join.setString(1, "DE");
            join.setInt(2, 100);
            ResultSet rows = join.executeQuery();
            return rows.next() ? rows.getInt(1) : -1;
        }
    }

    private boolean succeeds(String... command) throws IOException {
        return Program.isInstalled(command[0])
                && Program.run(environment, command).exitCode() == 0;
    }

    private void runs(String... command) throws IOException {
        assertThat(Program.run(environment, command).require()).endsWith("ok\n");
    }
}

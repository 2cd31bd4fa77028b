package io.cutline.harness.history;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.Share;
import io.cutline.harness.workload.Table;
import io.cutline.tools.client.Json;
import io.cutline.tools.util.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBConnection;

/**
 * Answers queries at any cut, from the data set and the logged writes, in DuckDB. Thread-safe.
 *
 * <p>Each version of a document is a row that is valid from its own sequence number up to that of the next write to
 * its id. A loaded document is valid from the start, so only cuts that hold the whole load can be replayed.
 */
public final class Replay implements Oracle, AutoCloseable {
    private static final int BEFORE_ALL = -1;

    private final Dataset data;
    private final Path logs;
    private final Path scratch = Folders.temporary();
    private final DuckDBConnection database;

    /** @param logs a folder of {@link WriteLog}s, which must hold every write since the load */
    public Replay(Dataset data, Path logs) throws IOException, SQLException {
        this.data = data;
        this.logs = logs;
        database = DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
        try (Statement statement = database.createStatement()) {
            WriteLog.requireWhole(logs);
            statement.execute("SET temp_directory = " + quoted(scratch.resolve("spill")));
            statement.execute("SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc'");
            // Enough for the workload, whose texts are lower-case words between single spaces.
            statement.execute("CREATE MACRO has_word(text, word) AS list_contains(string_split(text, ' '), word)");
            Path loaded = logLoad();
            for (Table table : data.profile().tables()) {
                statement.execute(createVersions(table, csv(loaded, table), csv(logs, table)));
            }
            Folders.delete(loaded);
            // Many answers side by side cost less than each spread over the cores.
            statement.execute("SET threads = 1");
        } catch (IOException | SQLException | RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public Digest answer(Query query, String seqNos) throws SQLException {
        return answer(query.inlined(), query.kind().isOrdered(), seqNos);
    }

    /** The same for any query that both engines read alike. */
    public Digest answer(String query, boolean ordered, String seqNos) throws SQLException {
        String sql = tablesAt(Json.parse(seqNos)) + query.replace("match(", "has_word(");
        try (Connection connection = database.duplicate();
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return Digest.of(result, ordered);
        }
    }

    int shards(Table table) {
        return data.profile().shards(table);
    }

    /** The same history, for the handwritten loops. */
    Loops loops(List<Answer> answers) throws IOException {
        return new Loops(
                data, logs, Share.ALL, answers.stream().map(Answer::query).toList());
    }

    private String tablesAt(JsonNode cut) throws SQLException {
        List<String> tables = new ArrayList<>();
        for (Table table : data.profile().tables()) {
            JsonNode seqNos = cut.get(table.index());
            if (seqNos == null) {
                continue;
            }
            if (seqNos.size() != data.profile().shards(table)) {
                throw new SQLException("the cut has %d shards of %s".formatted(seqNos.size(), table.index()));
            }
            tables.add("""
                    %1$s AS NOT MATERIALIZED (
                        SELECT * FROM %1$s_versions
                        WHERE (%2$s::BIGINT[])[shard + 1] BETWEEN first_seq_no AND last_seq_no)
                    """.formatted(table.index(), seqNos));
        }
        return "WITH " + String.join(", ", tables);
    }

    /** Logs the loaded documents as if they were writes, on all cores. */
    private Path logLoad() {
        Path folder = scratch.resolve("loaded");
        int parts = Runtime.getRuntime().availableProcessors();
        IntStream.range(0, parts).parallel().forEach(part -> {
            try (var log = new WriteLog(folder)) {
                for (Table table : data.profile().tables()) {
                    for (long id = part; id < data.profile().documents(table); id += parts) {
                        log.applied(data.document(table, id), 0, BEFORE_ALL);
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return folder;
    }

    /** A loaded document's shard matters, and is known, only once a write supersedes it. */
    private static String createVersions(Table table, String loaded, String written) {
        String fields = table.fields().stream()
                .map(field ->
                        field.type().equals("date") ? "epoch_ms(%1$s) AS %1$s".formatted(field.name()) : field.name())
                .collect(Collectors.joining(", "));
        return """
                CREATE TABLE %1$s_versions AS
                WITH written AS (FROM %3$s),
                firsts AS (SELECT id, any_value(shard) AS shard, min(seq_no) AS seq_no FROM written GROUP BY id)
                SELECT id::VARCHAR AS _id, coalesce(firsts.shard, 0) AS shard,
                    loaded.seq_no AS first_seq_no, coalesce(firsts.seq_no - 1, %5$d) AS last_seq_no, %4$s
                FROM %2$s loaded LEFT JOIN firsts USING (id)
                UNION ALL
                SELECT id::VARCHAR, shard, seq_no,
                    coalesce(lead(seq_no) OVER (PARTITION BY id ORDER BY seq_no) - 1, %5$d) AS last_seq_no, %4$s
                FROM written QUALIFY last_seq_no >= seq_no AND NOT deleted
                """.formatted(table.index(), loaded, written, fields, Long.MAX_VALUE);
    }

    private static String csv(Path folder, Table table) throws IOException {
        String files =
                WriteLog.finished(folder, table).stream().map(Replay::quoted).collect(Collectors.joining(", "));
        String fields = table.fields().stream()
                .map(field -> field.name() + ": '" + sqlType(field) + "'")
                .collect(Collectors.joining(", "));
        return "read_csv([%s], auto_detect = false, header = false, columns = {%s, %s})"
                .formatted(files, "id: 'BIGINT', shard: 'INTEGER', seq_no: 'BIGINT', deleted: 'BOOLEAN'", fields);
    }

    private static String quoted(Path path) {
        return "'" + path.toString().replace("'", "''") + "'";
    }

    private static String sqlType(Table.Field field) {
        return switch (field.type()) {
            case "keyword", "text" -> "VARCHAR";
            case "long", "date" -> "BIGINT";
            default -> field.type();
        };
    }

    @Override
    public void close() throws SQLException {
        database.close();
        Folders.delete(scratch);
    }
}

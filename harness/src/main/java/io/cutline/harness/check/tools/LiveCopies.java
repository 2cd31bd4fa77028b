package io.cutline.harness.check.tools;

import io.cutline.harness.check.probe.Probes;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Folders;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Backs up and copies two indices while they are written to. Documents go to them in turn, each only after the one before it was
 * acknowledged. So what one cut holds is exactly the first so many, and anything else is torn, short or doubled.
 */
final class LiveCopies {
    private static final List<String> INDICES = List.of("check_even", "check_odd");
    private static final int AT_FIRST = 40_000;
    private static final int BULK = 2_000;
    private static final int CONFLICT = 409;
    private static final int ROWS_PER_PAUSE = 500;
    private static final Duration GAP = Duration.ofMillis(20);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private volatile int acknowledged = AT_FIRST;

    LiveCopies(RestClient rest) {
        INDICES.forEach(index -> Probes.createIndex(rest, index, 3, 2));
        for (int first = 0; first < AT_FIRST; first += BULK) {
            String bulk = IntStream.range(first, first + BULK)
                    .mapToObj(n -> "{\"create\": {\"_index\": \"%s\", \"_id\": \"%d\"}}\n%s\n"
                            .formatted(INDICES.get(n % 2), n, Tools.source(n)))
                    .collect(Collectors.joining());
            if (rest.bulk(bulk).require().path("errors").asBoolean()) {
                throw new IllegalStateException("could not fill " + INDICES);
            }
        }
    }

    /** For one thread only. A conflict means that an earlier attempt was applied. */
    void write(Tools tools) {
        int next = acknowledged;
        RestClient.Response reply = tools.anyNode()
                .rest()
                .withTimeout(TIMEOUT)
                .attempt("PUT", "/%s/_create/%d".formatted(INDICES.get(next % 2), next), Tools.source(next));
        if (reply.ok() || reply.status() == CONFLICT) {
            acknowledged = next + 1;
        }
        tools.notebook().sleep(GAP);
    }

    /** It reads slowly, so that faults strike in the middle. */
    void copy(Tools tools) {
        int before = acknowledged;
        List<String> sources = new ArrayList<>();
        try (Connection connection = tools.anyNode().connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.freshness = latest");
            CopyOut copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut(
                            "COPY (SELECT _source FROM check_even UNION ALL SELECT _source FROM check_odd) TO STDOUT CSV");
            for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
                // Each line is one cell in quotes.
                sources.add(new String(line, 1, line.length - 3, StandardCharsets.UTF_8).replace("\"\"", "\""));
                if (sources.size() % ROWS_PER_PAUSE == 0) {
                    tools.notebook().sleep(GAP.multipliedBy(3));
                }
            }
            judge(tools, "copies", sources, before);
        } catch (SQLException e) {
            tools.note(
                    sources.isEmpty() ? "copies refused" : "copies broken off",
                    Optional.of(e.toString())
                            .filter(_ ->
                                    e.getSQLState() == null || e.getSQLState().startsWith("XX")));
            tools.notebook().sleep(Tools.BACK_OFF);
        }
    }

    void backUp(Tools tools) throws IOException {
        int before = acknowledged;
        Optional<Path> folder = tools.backUp(INDICES.toArray(String[]::new));
        if (folder.isPresent()) {
            List<String> sources = new ArrayList<>();
            try (var files = Files.newDirectoryStream(folder.get(), "*.ndjson.gz")) {
                for (Path file : files) {
                    try (var lines = new BufferedReader(new InputStreamReader(
                            new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
                        lines.lines()
                                .filter(line -> !line.startsWith("{\"create\""))
                                .forEach(sources::add);
                    }
                }
            }
            judge(tools, "backups", sources, before);
            Folders.delete(folder.get().getParent());
        }
    }

    /** It must hold all that was acknowledged before it began, and nothing that has not been sent by now. */
    private void judge(Tools tools, String unit, List<String> sources, int before) {
        tools.note(unit, Tools.differences(sources, 0, Math.clamp(sources.size(), before, acknowledged + 1)));
    }
}

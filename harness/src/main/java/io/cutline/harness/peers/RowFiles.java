package io.cutline.harness.peers;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The benchmark's rows and writes as the files that peers load fastest. */
final class RowFiles {
    private static final int ROWS_PER_FILE = 500_000;
    private static final Map<String, String> TYPES = Map.of(
            "keyword", "text", "text", "text", "long", "int8", "date", "int8", "double", "float8", "integer", "int4",
            "boolean", "bool");

    private RowFiles() {}

    /** Gives a folder of Parquet files below this one, which it writes unless an earlier run has. */
    static Path parquet(Dataset data, Path work) throws IOException {
        Path whole = work.resolve("rows-" + data.profile() + "-" + data.seed());
        if (!Files.exists(whole)) {
            Path draft = Files.createTempDirectory(work, "rows");
            for (Table table : Table.values()) {
                LongStream.range(0, Math.max(1, Math.ceilDiv(data.profile().documents(table), ROWS_PER_FILE)))
                        .parallel()
                        .forEach(part -> writePart(data, table, part, draft));
            }
            Files.move(draft, whole);
        }
        return whole;
    }

    private static void writePart(Dataset data, Table table, long part, Path folder) {
        Path csv = folder.resolve("%s-%03d".formatted(table.index(), part));
        long end = Math.min(data.profile().documents(table), (part + 1) * ROWS_PER_FILE);
        String columns = table.fields().stream()
                .map(field -> "%s: '%s'".formatted(field.name(), TYPES.get(field.type())))
                .collect(Collectors.joining(", "));
        try (var duck = new JdbcSession(DriverManager.getConnection("jdbc:duckdb:"))) {
            try (Writer out = Files.newBufferedWriter(csv)) {
                for (long id = part * ROWS_PER_FILE; id < end; id++) {
                    out.append(line(data.document(table, id)).append('\n'));
                }
            }
            duck.run("""
                    SET threads = 1;
                    COPY (FROM read_csv('%s', auto_detect = false, columns = {id: 'int8', %s}))
                    TO '%1$s.parquet' (COMPRESSION zstd, COMPRESSION_LEVEL 1)""".formatted(csv, columns), null);
            Files.delete(csv);
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A file for each table, whose rows end in the version and a mark for deletes. A delete has the row's old values, as change capture can. */
    static void writeBatch(Dataset data, List<Write> writes, int version, Path folder) {
        for (Table table : List.of(Table.ORDERS, Table.SUPPLIERS)) {
            var csv = new StringBuilder();
            for (Write write : writes) {
                if (write.table() == table) {
                    csv.append(line(write.isDelete() ? data.document(table, write.id()) : write));
                    csv.append(',').append(version).append(write.isDelete() ? ",1\n" : ",0\n");
                }
            }
            try {
                Files.writeString(folder.resolve(table.index() + ".csv"), csv);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static StringBuilder line(Write row) {
        var csv = new StringBuilder().append(row.id());
        row.values().forEach(value -> csv.append(',').append(value == null ? "" : value));
        return csv;
    }
}

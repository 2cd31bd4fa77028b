package io.cutline.harness.history;

import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A history on disk: for each table a CSV file of id, shard, sequence number, whether deleted, and the fields. A folder
 * collects the logs of all runs and all generators since the data was loaded. A log gets its final name on closing,
 * so that one with writes missing is never taken for whole.
 */
public final class WriteLog implements History, AutoCloseable {
    private static final String FINISHED = ".csv";
    private static final String UNFINISHED = ".unfinished";

    private final Path folder;
    private final String name = UUID.randomUUID().toString();
    private final Map<Table, Writer> files = new EnumMap<>(Table.class);
    private final StringBuilder line = new StringBuilder();

    /** Receives a logged order. */
    public interface OrderVisitor {
        void visit(int id, boolean deleted);
    }

    public WriteLog(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        for (Table table : Table.values()) {
            files.put(table, Files.newBufferedWriter(file(table, UNFINISHED)));
        }
    }

    @Override
    public synchronized void applied(Write write, int shard, long seqNo) {
        line.setLength(0);
        line.append(write.id())
                .append(',')
                .append(shard)
                .append(',')
                .append(seqNo)
                .append(',')
                .append(write.isDelete());
        for (int i = 0; i < write.table().fields().size(); i++) {
            line.append(',')
                    .append(
                            write.isDelete()
                                    ? ""
                                    : Objects.toString(write.values().get(i), ""));
        }
        try {
            files.get(write.table()).append(line.append('\n'));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (Table table : Table.values()) {
            files.get(table).close();
            Files.move(file(table, UNFINISHED), file(table, FINISHED));
        }
    }

    /** Visits the writes to orders in a folder's finished logs, in no particular order. */
    public static void forEachOrder(Path folder, OrderVisitor visitor) throws IOException {
        for (Path file : finished(folder, Table.ORDERS)) {
            try (Stream<String> lines = Files.lines(file)) {
                lines.map(line -> line.split(",", 5))
                        .forEach(cells -> visitor.visit(Integer.parseInt(cells[0]), Boolean.parseBoolean(cells[3])));
            }
        }
    }

    static List<Path> finished(Path folder, Table table) throws IOException {
        return list(folder, table, FINISHED);
    }

    /** Throws if a log in the folder was never closed. */
    static void requireWhole(Path folder) throws IOException {
        if (!list(folder, Table.ORDERS, UNFINISHED).isEmpty()) {
            throw new IOException("a run has not finished its log in " + folder
                    + ", so answers cannot be checked; if it was interrupted, load the data afresh");
        }
    }

    private static List<Path> list(Path folder, Table table, String suffix) throws IOException {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(table.index())
                            && file.toString().endsWith(suffix))
                    .toList();
        }
    }

    private Path file(Table table, String suffix) {
        return folder.resolve(table.index() + "-" + name + suffix);
    }
}

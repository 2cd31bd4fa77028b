package io.cutline.harness.history;

import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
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
        void visit(long id, boolean deleted);
    }

    /** One line of a log. */
    record Entry(Write write, int shard, long seqNo) {
        private static final int FIRST_FIELD = 4;

        static Entry parse(Table table, String line) {
            String[] cells = line.split(",", -1);
            List<Object> values = new ArrayList<>();
            for (int i = 0;
                    !Boolean.parseBoolean(cells[3]) && i < table.fields().size();
                    i++) {
                values.add(value(table.fields().get(i), cells[FIRST_FIELD + i]));
            }
            return new Entry(
                    new Write(table, Long.parseLong(cells[0]), values),
                    Integer.parseInt(cells[1]),
                    Long.parseLong(cells[2]));
        }

        private static Object value(Table.Field field, String cell) {
            return cell.isEmpty()
                    ? null
                    : switch (field.type()) {
                        case "long", "date" -> Long.valueOf(cell);
                        case "integer" -> Integer.valueOf(cell);
                        case "double" -> Double.valueOf(cell);
                        case "boolean" -> Boolean.valueOf(cell);
                        default -> cell;
                    };
        }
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
                        .forEach(cells -> visitor.visit(Long.parseLong(cells[0]), Boolean.parseBoolean(cells[3])));
            }
        }
    }

    /** Visits all the writes to a table in a folder's logs, from many threads. */
    static void forEach(Path folder, Table table, Consumer<Entry> visitor) throws IOException {
        requireWhole(folder);
        for (Path file : finished(folder, table)) {
            try (Stream<String> lines = Files.lines(file)) {
                lines.parallel().map(line -> Entry.parse(table, line)).forEach(visitor);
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

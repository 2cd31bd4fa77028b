package io.cutline.shard.store;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.util.IORunnable;

/**
 * What one shard takes on disk, and the CPU time of one thread to write and read it. Its arguments are a folder and the fields, as
 * {@code name:type}. Each line of its input is an id, a tab and a source, or an id alone to delete, or empty for a checkpoint five
 * minutes after the last. It needs GNU {@code dd}, to drop the shard's files from the page cache.
 */
final class StorageBenchmark {
    private static final int BULK = 1000;
    private static final int SAMPLED_ONE_IN = 41;
    private static final int COLD_READS = 300;

    private final ManualBackground background = new ManualBackground();
    private final Map<String, Long> nanos = new LinkedHashMap<>();
    private final Map<String, byte[]> sample = new HashMap<>();
    private final Path folder;
    private final Mapping mapping;
    private LuceneShardStore store;
    private Shard shard;
    private long wallMillis;

    private StorageBenchmark(Path folder, Mapping mapping) throws IOException {
        this.folder = folder;
        this.mapping = mapping;
        open();
    }

    private void open() throws IOException {
        Limits limits = new Limits(2L << 30, 1L << 30, 256 << 20, Duration.ofDays(1));
        store = TestStores.create(limits, background::nanoTime, background, LuceneShardStore::map);
        shard = OneShard.open(store, folder);
    }

    public static void main(String[] arguments) throws Exception {
        Mapping mapping = new Mapping(Arrays.stream(arguments, 1, arguments.length)
                .map(field -> field.split(":"))
                .map(field -> new Mapping.Field(field[0], FieldType.valueOf(field[1].toUpperCase(Locale.ROOT))))
                .toList());
        StorageBenchmark benchmark = new StorageBenchmark(Path.of(arguments[0]), mapping);
        benchmark.write(new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)));
        benchmark.read();
        benchmark.store.close();
    }

    private void write(BufferedReader input) throws IOException {
        List<Write> writes = new ArrayList<>();
        long count = 0;
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            if (!line.isEmpty()) {
                writes.add(writeOf(line.split("\t", 2)));
                count++;
            }
            if (line.isEmpty() || writes.size() == BULK) {
                time("apply", () -> apply(writes));
                writes.clear();
            }
            if (line.isEmpty() || count % (80 * BULK) == 0) {
                checkpoint(line.isEmpty() ? 300 : 0);
            }
        }
        time("apply", () -> apply(writes));
        checkpoint(1);
        report("a write", count);
    }

    private Write writeOf(String[] line) {
        byte[] source = line.length == 1 ? null : line[1].getBytes(StandardCharsets.UTF_8);
        if (line[0].hashCode() % SAMPLED_ONE_IN == 0) {
            sample.compute(line[0], (_, _) -> source);
        }
        return source == null
                ? new Write.Delete(line[0], Optional.empty())
                : new Write.Index(line[0], source, Optional.empty());
    }

    private void apply(List<Write> writes) throws IOException {
        shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, wallMillis), mapping, writes);
    }

    private void checkpoint(int seconds) throws IOException {
        for (int second = 0; second < seconds; second++) {
            wallMillis += 1000;
            apply(List.of());
            background.pass(1);
        }
        time("flush", shard::commit);
        time("merge", background::runAll);
        shard.commit();
        if (seconds > 0) {
            long bytes = Arrays.stream(folder.toFile().listFiles())
                    .mapToLong(File::length)
                    .sum();
            System.out.printf(
                    "minute %d: %.1f bytes each for %d documents%n",
                    wallMillis / 60_000, (double) bytes / shard.count(), shard.count());
        }
    }

    private void read() throws Exception {
        List<String> ids = sample.keySet().stream().limit(50_000).toList();
        for (int round = 0; round < 10; round++) {
            nanos.clear();
            time("get", () -> get(ids));
        }
        byte[] patch = "{}".getBytes(StandardCharsets.UTF_8);
        for (int round = 0; round < 5; round++) {
            nanos.keySet().retainAll(List.of("get"));
            // Neither changes anything, so each finds its document in a segment again.
            time(
                    "find",
                    () -> apply(ids.stream()
                            .<Write>map(id -> new Write.Create(id, patch))
                            .toList()));
            time(
                    "update",
                    () -> apply(ids.stream()
                            .<Write>map(id -> new Write.Update(id, patch, Optional.empty(), Optional.empty(), true))
                            .toList()));
        }
        report("each", ids.size());
        store.close();
        time("open", this::open);
        evict();
        long start = System.nanoTime();
        get(ids.subList(0, COLD_READS));
        System.out.printf("cold get, by the clock: %d us%n", (System.nanoTime() - start) / 1000 / COLD_READS);
        start = System.nanoTime();
        scan(Column.SOURCE, Expr.TRUE);
        System.out.printf(
                "cold scan of _source, by the clock: %d ns a row%n", (System.nanoTime() - start) / shard.count());
        for (Column column : List.of(Column.SOURCE, Column.ID)) {
            time(column.name(), () -> scan(column, Expr.TRUE));
        }
        for (Mapping.Field field : mapping.fields()) {
            Expr isNull = Exprs.call(
                    Op.IS_NULL, Type.BOOLEAN, new Expr.Ref(0, field.column().type()));
            time(field.name(), () -> scan(field.column(), isNull));
        }
        report("a row", shard.count());
    }

    private void get(List<String> ids) throws IOException {
        for (String id : ids) {
            if (!Arrays.equals(((Lookup.Found) shard.get(id)).source(), sample.get(id))) {
                throw new AssertionError("the source of " + id + " differs");
            }
        }
    }

    private void scan(Column column, Expr filter) {
        try (ShardReader reader = ((Shard.Opened.Ready) shard.openReader(shard.maxSeqNo())).reader()) {
            store.scanner(OneShard.INDEX, new ScanSpec(List.of(column), filter, List.of(), List.of(0)))
                    .scan(reader, -1, (_, _) -> true);
        }
    }

    private void evict() throws Exception {
        for (File file : folder.toFile().listFiles()) {
            new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0")
                    .start()
                    .waitFor();
        }
    }

    private void time(String name, IORunnable work) throws IOException {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        nanos.merge(name, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before, Long::sum);
    }

    private void report(String unit, long count) {
        System.out.print("CPU-ns " + unit + ":");
        nanos.forEach((name, total) -> System.out.printf("  %s %d", name, total / Math.max(1, count)));
        System.out.println();
        nanos.clear();
    }
}

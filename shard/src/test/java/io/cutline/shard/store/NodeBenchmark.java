package io.cutline.shard.store;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.settings.NodeSettings;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;

/**
 * CPU time of one node's shards of orders, under the write mix and then under each kind of scan. Time is simulated and
 * everything runs on one thread, so the figures leave out garbage collection but little else disturbs them.
 *
 * <p>Arguments: an empty folder, shards, documents a shard, distinct keys, seconds of writes, seconds between flushes.
 * {@code -DlistScale=10} makes the lists of keys ten times as long.
 */
final class NodeBenchmark {
    private static final int LIST_SCALE = Integer.getInteger("listScale", 1);
    private static final int WRITES_PER_SECOND = 9_500;
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final UUID INDEX = new UUID(1, 1);
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("domain", FieldType.KEYWORD),
            new Mapping.Field("buyer", FieldType.LONG),
            new Mapping.Field("status", FieldType.KEYWORD),
            new Mapping.Field("amount", FieldType.LONG),
            new Mapping.Field("created", FieldType.DATE),
            new Mapping.Field("description", FieldType.TEXT)));
    private static final List<Column> COLUMNS = Stream.concat(
                    MAPPING.fields().stream().map(Mapping.Field::column), Stream.of(Column.ID))
            .toList();

    private final RandomGenerator random = new SplittableRandom(1);
    private final ManualBackground background = new ManualBackground();
    private final List<Shard> shards = new ArrayList<>();
    private final List<List<String>> ids = new ArrayList<>();
    private final LuceneShardStore store;
    private final int keys;
    private long entries;
    private long clockMillis = NOW_MILLIS;
    private long storeNanos;

    private NodeBenchmark(int keys, Duration memtableAge) {
        Limits usual = Limits.in(MemoryPool.of(NodeSettings.inForce()));
        Limits limits = new Limits(usual.pool(), usual.oneMemtableBytes(), memtableAge);
        this.store = new LuceneShardStore(limits, background::nanoTime, background, LuceneShardStore::map);
        this.keys = keys;
    }

    public static void main(String[] args) throws IOException {
        int[] numbers = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        NodeBenchmark node = new NodeBenchmark(numbers[2], Duration.ofSeconds(numbers[4]));
        node.load(Path.of(args[0]), numbers[0], numbers[1]);
        node.scans();
        node.write(numbers[3]);
        node.scans();
        node.store.close();
        IOUtils.rm(Path.of(args[0]));
    }

    private void load(Path folder, int count, int documents) throws IOException {
        for (int i = 0; i < count; i++) {
            shards.add(store.open(
                    folder.resolve("s" + i), new ShardStore.Settings(INDEX, i * 3 / count, i, 65_000), _ -> {}));
            ids.add(new ArrayList<>());
        }
        for (int loaded = 0; loaded < documents; loaded += 20) {
            long created = NOW_MILLIS - 730 * DAY_MILLIS * (documents - loaded) / documents;
            for (int shard = 0; shard < count; shard++) {
                List<String> live = ids.get(shard);
                apply(
                        shard,
                        Stream.generate(() -> insert(live, created - random.nextLong(DAY_MILLIS)))
                                .limit(20)
                                .toList());
            }
        }
        for (Shard shard : shards) {
            timed(shard::commit);
        }
        System.out.printf("load: %.1f CPU-us a document%n", storeNanos / 1e3 / count / documents);
    }

    private void write(int seconds) throws IOException {
        storeNanos = 0;
        for (int second = 0; second < seconds; second++) {
            clockMillis += 1000;
            for (int i = 0; i < WRITES_PER_SECOND; i++) {
                int shard = random.nextInt(shards.size());
                apply(shard, List.of(change(ids.get(shard))));
            }
            // Projections are kept up only while scans use them.
            for (Kind kind : kinds()) {
                scan(kind.specs().get(), new Sink(kind.top()), second % 3);
            }
            timed(() -> background.pass(1));
            for (int shard = second % 30; shard < shards.size(); shard += 30) {
                timed(shards.get(shard)::commit);
            }
        }
        System.out.printf("writes: %.3f cores at %d a second%n", storeNanos / 1e9 / seconds, WRITES_PER_SECOND);
    }

    private void apply(int shard, List<Write> writes) throws IOException {
        timed(() -> shards.get(shard).apply(new Shard.Stamp(entries++, 1, clockMillis), MAPPING, writes));
    }

    private void timed(IORunnable work) throws IOException {
        long start = cpuNanos();
        work.run();
        background.runAll();
        storeNanos += cpuNanos() - start;
    }

    private Write change(List<String> live) {
        int kind = random.nextInt(95);
        if (kind < 35) {
            return insert(live, clockMillis);
        }
        if (kind < 60) {
            String recent = live.get(live.size() - 1 - (int) (Math.pow(random.nextDouble(), 4) * live.size()));
            return new Write.Update(recent, bytes("{\"status\":\"shipped\"}"), Optional.empty(), Optional.empty());
        }
        return new Write.Delete(live.remove(random.nextInt(live.size())), Optional.empty());
    }

    private Write insert(List<String> live, long createdMillis) {
        live.add("o" + Long.toHexString(random.nextLong() >>> 20));
        String words = random.ints(random.nextInt(3, 9), 0, 5000)
                .mapToObj(word -> "word" + word)
                .collect(Collectors.joining(" "));
        String source = "{\"domain\":\"" + domain(zipf(keys, 0.9)) + "\",\"buyer\":" + zipf(20_000, 0.7)
                + ",\"status\":\""
                + (random.nextInt(10) == 0 ? "open" : "delivered") + "\",\"amount\":" + random.nextInt(1_000_000)
                + ",\"created\":\"" + Instant.ofEpochMilli(createdMillis) + "\",\"description\":\"" + words + "\"}";
        return new Write.Index(live.getLast(), bytes(source), Optional.empty());
    }

    private record Kind(String name, boolean top, Supplier<ScanSpec> specs) {}

    private List<Kind> kinds() {
        List<Kind> kinds = new ArrayList<>();
        Supplier<Expr> since = () -> Exprs.compare(
                Op.GE,
                new Expr.Ref(4, Type.TIMESTAMP),
                new Expr.Literal(Type.TIMESTAMP, 1000 * (NOW_MILLIS - random.nextLong(7, 365) * DAY_MILLIS)));
        Expr open = Exprs.compare(Op.EQ, new Expr.Ref(2, Type.TEXT), new Expr.Literal(Type.TEXT, "open"));
        for (int count : List.of(2000 * LIST_SCALE, 50 * LIST_SCALE)) {
            kinds.add(new Kind(
                    "spend, " + count + " keys",
                    false,
                    () -> new ScanSpec(COLUMNS, since.get(), domains(count), List.of(0, 3))));
            kinds.add(new Kind(
                    "latest, " + count + " keys",
                    true,
                    () -> new ScanSpec(COLUMNS, Expr.TRUE, domains(count), List.of(4, 0, 3, 6))));
        }
        kinds.add(new Kind(
                "top suppliers", false, () -> new ScanSpec(COLUMNS, open, domains(600 * LIST_SCALE), List.of(0, 3))));
        kinds.add(new Kind("one buyer", false, () -> {
            Expr buyer = Exprs.compare(
                    Op.EQ, new Expr.Ref(1, Type.BIGINT), new Expr.Literal(Type.BIGINT, (long) zipf(20_000, 0.7)));
            return new ScanSpec(COLUMNS, Exprs.and(List.of(buyer, since.get())), List.of(), List.of(6, 0, 2));
        }));
        kinds.add(new Kind(
                "a full list",
                false,
                () -> new ScanSpec(COLUMNS, Expr.TRUE, domains(Math.min(65_000, keys / 3)), List.of(0, 3))));
        return kinds;
    }

    private void scans() {
        kinds().forEach(this::measure);
        System.gc();
        long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        System.out.printf("cached columns %d MB, heap %d MB%n", store.cachedBytes() >> 20, heap >> 20);
    }

    private void measure(Kind kind) {
        long nanos = 0;
        long visited = 0;
        long rows = 0;
        int runs = 0;
        for (long warmUntil = cpuNanos() + 2_000_000_000; cpuNanos() < warmUntil; runs++) {
            scan(kind.specs().get(), new Sink(kind.top()), runs % 3);
            if (runs % 100 == 99) {
                background.pass(1);
                background.runAll();
            }
        }
        for (runs = 0; nanos < 1_000_000_000; runs++) {
            ScanSpec spec = kind.specs().get();
            Sink sink = new Sink(kind.top());
            long start = cpuNanos();
            visited += scan(spec, sink, runs % 3);
            nanos += cpuNanos() - start;
            rows += sink.rows;
        }
        System.out.printf(
                "  %-18s %8.3f CPU-ms %9d visited %8d rows%n",
                kind.name(), nanos / 1e6 / runs, visited / runs, rows / runs);
    }

    /** A query reads one copy in three, so the node's shards are three groups and it reads one. */
    private long scan(ScanSpec spec, Sink sink, int group) {
        List<ShardReader> readers = shards.subList(group * shards.size() / 3, (group + 1) * shards.size() / 3).stream()
                .map(shard -> ((Shard.Opened.Ready) shard.openReader(shard.maxSeqNo())).reader())
                .toList();
        long visited = store.scanner(INDEX, spec)
                .scanAll(readers, Optional.of(new SortKey(4, true, true)).filter(_ -> sink.top), sink);
        readers.forEach(ShardReader::close);
        return visited;
    }

    private List<ScanSpec.Terms> domains(int count) {
        List<String> domains = random.ints(0, keys)
                .distinct()
                .limit(count)
                .mapToObj(NodeBenchmark::domain)
                .toList();
        return List.of(new ScanSpec.Terms(0, Vector.of(Type.TEXT, domains)));
    }

    private int zipf(int values, double skew) {
        return (int) Math.pow(1 + random.nextDouble() * (Math.pow(values, 1 - skew) - 1), 1 / (1 - skew)) - 1;
    }

    private static String domain(int key) {
        return "supplier-" + Integer.toHexString(key * 0x9E3779B1) + ".example";
    }

    private static byte[] bytes(String json) {
        return json.getBytes(StandardCharsets.UTF_8);
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Counts rows, and may keep the 100 highest of the first column. */
    private static final class Sink implements Scanner.Rows {
        private final Queue<Long> highest = new PriorityQueue<>();
        private final boolean top;
        long rows;

        Sink(boolean top) {
            this.top = top;
        }

        @Override
        public boolean accept(Batch batch) {
            rows += batch.rows();
            for (int row = 0; top && row < batch.rows(); row++) {
                highest.add((Long) batch.column(0).get(row));
                if (highest.size() > 100) {
                    highest.remove();
                }
            }
            return true;
        }

        @Override
        public Object bound() {
            return highest.size() < 100 ? null : highest.peek();
        }
    }
}

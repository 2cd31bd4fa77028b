package io.cutline.shard.store;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.Write.Pinning.Step;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What pins cost one shard of orders, in one thread's CPU time. Its arguments are a folder, a number of pins, the share of the orders that are
 * rewritten after the first, and the MB for the node's columns. Its input is a {@link StorageBenchmark}'s, without changes.
 */
final class PinBenchmark {
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("domain", FieldType.KEYWORD),
            new Mapping.Field("buyer_id", FieldType.LONG),
            new Mapping.Field("status", FieldType.KEYWORD),
            new Mapping.Field("amount_cents", FieldType.LONG),
            new Mapping.Field("created_at", FieldType.DATE),
            new Mapping.Field("description", FieldType.TEXT)));
    private static final List<Column> COLUMNS = Stream.concat(
                    MAPPING.fields().stream().map(Mapping.Field::column), Stream.of(Column.SOURCE))
            .toList();

    private final ManualBackground background = new ManualBackground();
    private final LuceneShardStore store;
    private final Shard shard;
    private final List<Write> bulk = new ArrayList<>();
    private long mergeMillis;

    private PinBenchmark(Path folder, long columnBytes) throws IOException {
        Limits limits = new Limits(columnBytes, 1L << 30, 256 << 20, Duration.ofDays(1));
        store = TestStores.create(ProjectionMode.OFF, limits, background::nanoTime, background, LuceneShardStore::map);
        shard = OneShard.open(store, folder);
    }

    public static void main(String[] arguments) throws IOException {
        var benchmark = new PinBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[3]) << 20);
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        benchmark.run(input, Integer.parseInt(arguments[1]), Double.parseDouble(arguments[2]));
        benchmark.store.close();
    }

    private void run(BufferedReader input, int pins, double share) throws IOException {
        var random = new SplittableRandom(1);
        List<List<Write>> afterEachPin = Stream.<List<Write>>generate(ArrayList::new)
                .limit(Math.max(1, pins))
                .toList();
        Set<Object> domains = new LinkedHashSet<>();
        for (String line = input.readLine(); line != null && !line.isEmpty(); line = input.readLine()) {
            String[] parts = line.split("\t", 2);
            Write order = new Write.Index(parts[0], parts[1].getBytes(StandardCharsets.UTF_8), Optional.empty());
            write(order);
            if (random.nextDouble() < share) {
                afterEachPin.get(random.nextInt(afterEachPin.size())).add(order);
            }
            if (domains.size() < OneShard.MAX_TERMS) {
                domains.add(Model.JSON.readTree(parts[1]).path("domain").asText());
            }
        }
        settle();
        Map<String, ScanSpec> scans = scans(Vector.of(Type.TEXT, List.copyOf(domains)));
        long seqNo = shard.maxSeqNo();
        Map<String, Long> sums = new LinkedHashMap<>();
        try (ShardReader reader = Scans.open(shard, seqNo)) {
            scans.forEach((name, spec) ->
                    sums.put(name, time("newest, " + name, store.scanner(OneShard.INDEX, spec), reader)));
        }
        for (int pin = 0; pin < afterEachPin.size(); pin++) {
            if (pins > 0) {
                write(new Write.Pinning(new UUID(0, pin), Step.HOLD));
                write(new Write.Pinning(new UUID(0, pin), Step.FIX));
            }
            for (Write order : afterEachPin.get(pin)) {
                write(order);
            }
            afterEachPin.get(pin).clear();
        }
        settle();
        if (shard.pins().openReader(new UUID(0, 0), seqNo) instanceof Shard.Opened.Ready(ShardReader reader)) {
            try (reader) {
                scans.forEach((name, spec) -> {
                    if (time("pinned, " + name, store.pinnedScanner(OneShard.INDEX, spec), reader) != sums.get(name)) {
                        throw new AssertionError(name + " gives other rows");
                    }
                });
            }
            settle();
        }
    }

    private static Map<String, ScanSpec> scans(Vector domains) {
        Map<String, ScanSpec> scans = new LinkedHashMap<>();
        scans.put("two columns", new ScanSpec(COLUMNS, Expr.TRUE, List.of(), List.of(2, 3)));
        scans.put("by keys", new ScanSpec(COLUMNS, Expr.TRUE, List.of(new ScanSpec.Terms(0, domains)), List.of(0, 3)));
        scans.put("numbers in order", new ScanSpec(COLUMNS, Expr.TRUE, List.of(), List.of(3, 4)));
        scans.put("sources in order", new ScanSpec(COLUMNS, Expr.TRUE, List.of(), List.of(6)));
        return scans;
    }

    /** Scans twice, and gives a hash of the rows. */
    private static long time(String name, Scanner scanner, ShardReader reader) {
        long[] found = new long[2];
        Scanner.Rows sink = (Batch batch) -> {
            long[] hashes = new long[batch.rows()];
            batch.columns().forEach(column -> Values.hashInto(column, hashes));
            found[0] += batch.rows();
            found[1] += Arrays.stream(hashes).sum();
            return true;
        };
        List<Long> millis = new ArrayList<>();
        while (millis.size() < 2) {
            Arrays.fill(found, 0);
            long before = cpuMillis();
            if (name.endsWith("in order")) {
                scanner.scan(reader, -1, sink.asPages());
            } else {
                scanner.scanAll(List.of(reader), Optional.empty(), sink);
            }
            millis.add(cpuMillis() - before);
        }
        System.out.printf("%s: %,d rows, %s ms%n", name, found[0], millis);
        return found[1];
    }

    private void write(Write write) throws IOException {
        bulk.add(write);
        if (bulk.size() == 80_000) {
            checkpoint();
        }
    }

    private void checkpoint() throws IOException {
        shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, 0), MAPPING, bulk);
        bulk.clear();
        shard.commit();
        long before = cpuMillis();
        background.runAll();
        mergeMillis += cpuMillis() - before;
    }

    private void settle() throws IOException {
        for (int second = 0; second < 2 * PinnedReads.TICKS_UNTIL_IDLE; second++) {
            background.pass(1);
            checkpoint();
        }
        ManagementFactory.getMemoryMXBean().gc();
        System.out.printf(
                "merges %,d ms; heap %,d MB; kept %s%n",
                mergeMillis,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                shard.pins().report().total());
        mergeMillis = 0;
    }

    private static long cpuMillis() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
    }
}

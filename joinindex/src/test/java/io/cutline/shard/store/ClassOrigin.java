package io.cutline.shard.store;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.join.Origin;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An index on real replicas that each apply its logs at their own pace, and beside them a plain record of all that was written. */
final class ClassOrigin implements AutoCloseable {
    static final int SHARDS = 3;
    static final List<Column> COLUMNS = List.of(
            new Column("key", Type.BIGINT),
            new Column("land", Type.TEXT),
            new Column("grade", Type.DOUBLE),
            new Column("flag", Type.BOOLEAN));
    static final Origin ORIGIN = new Origin(OneShard.INDEX, SHARDS, COLUMNS.getFirst());

    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("key", FieldType.LONG),
            new Mapping.Field("land", FieldType.KEYWORD),
            new Mapping.Field("grade", FieldType.DOUBLE),
            new Mapping.Field("flag", FieldType.BOOLEAN)));

    /** @param row null for a delete */
    private record Written(String id, List<Object> row) {}

    /** @param seqNo the last that the shard has after it */
    private record Entry(List<Write> writes, long seqNo) {}

    final List<Replica> replicas = new ArrayList<>();

    private final RandomGenerator random;
    private final Path root;
    private final int keys;
    private final List<List<Written>> written = lists();
    private final List<List<Entry>> logs = lists();
    private int history;
    private int ids;

    /** It grows, so that codes turn up which only some shards, replicas and workers know. */
    private int lands = 3;

    ClassOrigin(RandomGenerator random, Path root) throws IOException {
        this.random = random;
        this.root = root;
        keys = 20 << random.nextInt(7);
        startReplicas();
    }

    private static <T> List<List<T>> lists() {
        return Stream.<List<T>>generate(ArrayList::new).limit(SHARDS).toList();
    }

    private void startReplicas() throws IOException {
        for (int replica = 0; replica < 3; replica++) {
            replicas.add(new Replica(root.resolve(history + "-" + replica)));
        }
    }

    /** One node, with every shard. */
    final class Replica {
        final ManualBackground background = new ManualBackground();
        final LuceneShardStore store;
        final Shard[] shards = new Shard[SHARDS];

        private final Path folder;

        Replica(Path folder) throws IOException {
            this.folder = folder;
            long memtableBytes = 40_000L << random.nextInt(6);
            Limits limits = new Limits(1 << 26, memtableBytes, memtableBytes, Duration.ofSeconds(20));
            store = TestStores.create(limits, background::nanoTime, background, path -> new FaultyDisk(path, () -> {}));
            store.numberings().proposeThrough((_, shard, entry) -> {
                logs.get(shard).add(new Entry(List.of(entry), written.get(shard).size() - 1));
                return CompletableFuture.failedFuture(new IOException("no reply"));
            });
            for (int shard = 0; shard < SHARDS; shard++) {
                open(shard);
            }
        }

        private void open(int shard) throws IOException {
            var settings = new ShardStore.Settings(OneShard.INDEX, 0, shard, 1000);
            shards[shard] = store.open(folder.resolve("shard" + shard), settings, _ -> {});
        }

        /** It loses what it has not committed, and every column that it had laid out. */
        void restart(int shard) throws IOException {
            shards[shard].close();
            open(shard);
        }

        void apply(int shard, int mostEntries) throws IOException {
            List<Entry> log = logs.get(shard);
            for (int left = mostEntries; left > 0 && shards[shard].appliedLogIndex() + 1 < log.size(); left--) {
                int next = (int) shards[shard].appliedLogIndex() + 1;
                shards[shard].apply(
                        new Shard.Stamp(next, 1, next), MAPPING, log.get(next).writes());
            }
        }

        void catchUp() throws IOException {
            for (int shard = 0; shard < SHARDS; shard++) {
                apply(shard, Integer.MAX_VALUE);
            }
        }

        void pass(int seconds) {
            for (int second = 0; second < seconds; second++) {
                background.pass(1);
                background.runAll();
            }
        }
    }

    int history() {
        return history;
    }

    int lands() {
        return lands;
    }

    /** By shard, the last write. */
    long[] seqNos() {
        return written.stream().mapToLong(writes -> writes.size() - 1).toArray();
    }

    /** Inserts, deletes, and changes of any columns, the key among them. */
    void write(int shard, int count) {
        Map<String, List<Object>> live = live(shard, written.get(shard).size() - 1);
        List<String> known = new ArrayList<>(live.keySet());
        lands += random.nextInt(12) == 0 ? 1 : 0;
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String id =
                    known.isEmpty() || random.nextInt(4) == 0 ? "d" + ids++ : known.get(random.nextInt(known.size()));
            List<Object> old = live.get(id);
            List<Object> row = old != null && random.nextInt(6) == 0 ? null : changed(old);
            live.put(id, row);
            if (old == null) {
                known.add(id);
            }
            written.get(shard).add(new Written(id, row));
            writes.add(row == null ? new Write.Delete(id, Optional.empty()) : indexed(id, row));
        }
        logs.get(shard).add(new Entry(writes, written.get(shard).size() - 1));
    }

    private List<Object> changed(List<Object> old) {
        Object[] row = {
            (long) random.nextInt(keys), land(random.nextInt(lands)), random.nextInt(6) / 2.0, random.nextBoolean()
        };
        for (int column = 0; column < row.length; column++) {
            if (old != null && random.nextInt(column == 0 ? 8 : 3) > 0) {
                row[column] = old.get(column);
            } else if (random.nextInt(15) == 0) {
                row[column] = null;
            }
        }
        return Arrays.asList(row);
    }

    static String land(int number) {
        return number == 1 ? "" : "länd" + number;
    }

    private static Write indexed(String id, List<Object> row) {
        String json = "{\"key\": %s, \"land\": %s, \"grade\": %s, \"flag\": %s}"
                .formatted(row.get(0), row.get(1) == null ? null : "\"" + row.get(1) + "\"", row.get(2), row.get(3));
        return new Write.Index(id, json.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    /** Begins an epoch in some order, unless another proposal for it is in the log already. */
    void renumber(int shard) {
        long newest = 0;
        for (Entry entry : logs.get(shard)) {
            if (!entry.writes().isEmpty() && entry.writes().getFirst() instanceof Write.Renumber epoch) {
                newest += epoch.replaces() == newest ? 1 : 0;
            }
        }
        List<Column> order = COLUMNS.subList(1, 1 + random.nextInt(COLUMNS.size()));
        logs.get(shard)
                .add(new Entry(
                        List.of(new Write.Renumber(ORIGIN.key(), order, newest)),
                        written.get(shard).size() - 1));
    }

    /** Every replica loses the last entries, and an operator accepts that. Later writes take the same sequence numbers. */
    void loseWrites() throws IOException {
        close();
        history++;
        for (int shard = 0; shard < SHARDS; shard++) {
            List<Entry> log = logs.get(shard);
            log.subList(Math.max(1, log.size() - random.nextInt(6)), log.size()).clear();
            List<Written> writes = written.get(shard);
            writes.subList((int) log.getLast().seqNo() + 1, writes.size()).clear();
        }
        startReplicas();
    }

    private Map<String, List<Object>> live(int shard, long seqNo) {
        Map<String, List<Object>> live = new LinkedHashMap<>();
        written.get(shard)
                .subList(0, (int) seqNo + 1)
                .forEach(write -> live.compute(write.id(), (_, _) -> write.row()));
        return live;
    }

    List<List<Object>> rowsAt(long[] seqNos) {
        return IntStream.range(0, SHARDS)
                .boxed()
                .flatMap(shard -> live(shard, seqNos[shard]).values().stream())
                .toList();
    }

    @Override
    public void close() {
        replicas.forEach(replica -> replica.store.close());
        replicas.clear();
    }
}

package io.cutline.shard.store;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.apache.lucene.util.IORunnable;

/** A shard of documents {@code {"key": "k<n>", "n": <n>}} on a manual clock, for tests of one behaviour each. */
final class OneShard implements AutoCloseable {
    static final UUID INDEX = new UUID(1, 1);
    static final int MAX_TERMS = 5_000;
    static final Limits ROOMY = new Limits(1 << 26, 1 << 26, 1 << 26, Duration.ofSeconds(60));
    static final Mapping MAPPING =
            new Mapping(List.of(new Mapping.Field("key", FieldType.KEYWORD), new Mapping.Field("n", FieldType.LONG)));
    static final List<Column> COLUMNS = List.of(Column.ID, new Column("key", Type.TEXT), new Column("n", Type.BIGINT));
    static final Expr N = new Expr.Ref(2, Type.BIGINT);

    private static final ShardStore.Settings SETTINGS = new ShardStore.Settings(INDEX, 0, 0, MAX_TERMS);

    final List<IOException> failures = new CopyOnWriteArrayList<>();
    final ManualBackground background = new ManualBackground();
    final LuceneShardStore store;
    final Shard shard;
    long wallMillis;
    /** Runs once, at the next write to disk. */
    volatile IORunnable atNextDiskWrite;

    OneShard(Path folder, Limits limits) throws IOException {
        this(folder, limits, SETTINGS);
    }

    OneShard(Path folder, Limits limits, ShardStore.Settings settings) throws IOException {
        this(folder, limits, settings, ProjectionMode.AUTO);
    }

    OneShard(Path folder, ProjectionMode mode) throws IOException {
        this(folder, ROOMY, SETTINGS, mode);
    }

    private OneShard(Path folder, Limits limits, ShardStore.Settings settings, ProjectionMode mode) throws IOException {
        store = TestStores.create(
                mode, limits, background::nanoTime, background, path -> new FaultyDisk(path, this::beforeDiskWrite));
        shard = store.open(folder, settings, failures::add);
    }

    private void beforeDiskWrite() throws IOException {
        IORunnable action = atNextDiskWrite;
        atNextDiskWrite = null;
        if (action != null) {
            action.run();
        }
    }

    static Shard open(ShardStore store, Path folder) throws IOException {
        return store.open(folder, SETTINGS, _ -> {});
    }

    static Write document(String id, long n) {
        return document(id, "k" + n, n);
    }

    static Write document(String id, String key, long n) {
        byte[] source = ("{\"key\": \"" + key + "\", \"n\": " + n + "}").getBytes(StandardCharsets.UTF_8);
        return new Write.Index(id, source, Optional.empty());
    }

    static ScanSpec spec(Expr filter, ScanSpec.Terms... terms) {
        return new ScanSpec(COLUMNS, filter, List.of(terms), List.of(0, 1, 2));
    }

    static ScanSpec.Terms keys(LongStream numbers) {
        return new ScanSpec.Terms(
                1, Vector.of(Type.TEXT, numbers.mapToObj(n -> "k" + n).toList()));
    }

    void apply(List<Write> writes) throws IOException {
        shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, wallMillis), MAPPING, writes);
    }

    /** Applies an empty entry for each second that passes on the leader's clock. */
    void logTime(Duration time) throws IOException {
        for (long second = 0; second < time.toSeconds(); second++) {
            wallMillis += 1000;
            apply(List.of());
        }
    }

    /** Writes documents {@code from} up to {@code to}, each with its own number as its id and value. */
    void put(long from, long to) throws IOException {
        apply(LongStream.range(from, to).mapToObj(n -> document("d" + n, n)).toList());
    }

    /** As {@link #put}, with values that no packing can shorten. */
    void putScattered(long from, long to) throws IOException {
        apply(LongStream.range(from, to)
                .mapToObj(n -> document("d" + n, Values.mix(n)))
                .toList());
    }

    void delete(long from, long to) throws IOException {
        apply(LongStream.range(from, to)
                .<Write>mapToObj(n -> new Write.Delete("d" + n, Optional.empty()))
                .toList());
    }

    /** Lets time pass, and then finishes every flush and merge. */
    void settle(int seconds) throws IOException {
        background.pass(seconds);
        shard.commit();
        background.runAll();
        shard.commit();
    }

    List<List<Object>> rows(ScanSpec spec, long seqNo) {
        try (ShardReader reader = Scans.open(shard, seqNo)) {
            return Scans.rows(store.scanner(INDEX, spec), reader, -1);
        }
    }

    @Override
    public void close() {
        store.close();
    }
}

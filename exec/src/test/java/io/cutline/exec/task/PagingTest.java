package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.wire.Codec;
import io.cutline.joinindex.SlabJoinIndexProvider;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that streams the rows of a long list or a large filter, page after page, from shards that have a projection. */
class PagingTest {
    private static final int SHARDS = 3;
    private static final int KEYS = 40;
    private static final int TERM_CAP = 5;
    private static final int PAGE_BYTES = 16 << 10;
    private static final Mapping MAPPING =
            new Mapping(List.of(new Mapping.Field("key", FieldType.LONG), new Mapping.Field("n", FieldType.LONG)));
    private static final Fragment.Target TARGET = new Fragment.Target(new UUID(1, 1), 0, SHARDS, TERM_CAP);

    @TempDir
    Path folder;

    private final CpuScheduler cpu = new CpuScheduler(3);
    private final RandomGenerator random = new SplittableRandom(1);

    /** Some keys have more rows than a page holds, in all the shards together or in one. Any shards may be asked for at a time. */
    @ParameterizedTest(name = "by a Bloom filter: {0}")
    @ValueSource(booleans = {false, true})
    void everyRowComesOnceAndWhatFitsInAPageComesFromTheProjection(boolean byFilter) throws IOException {
        for (int round = 0; round < 12; round++) {
            try (var store = new LuceneShardStore(
                            ProjectionMode.ON,
                            SlabJoinIndexProvider::new,
                            MemoryPool.withLimits(Map.of()),
                            new CpuScheduler(1),
                            System::nanoTime);
                    Memory memory = Memory.ofNode(1L << 30)) {
                List<Shard> shards = new ArrayList<>();
                List<ShardCursor> cursors = new ArrayList<>();
                long rows = 0;
                for (int shard = 0; shard < SHARDS; shard++) {
                    var settings = new ShardStore.Settings(TARGET.index(), shard / 2, shard, TERM_CAP);
                    shards.add(store.open(Files.createTempDirectory(folder, "shard"), settings, _ -> {}));
                    rows += fill(shards.getLast(), rows, round % 3 * 1500);
                    cursors.add(ShardCursor.start(shard, shards.getLast().maxSeqNo()));
                }
                var fragment = new OpenFragment(
                        Packed.of(Codec.of(Fragment.class), byFilter ? filtered() : fragment()), memory, store);
                List<Long> found = readAll(fragment, shards, cursors, store::projectedScans);

                assertThat(found.stream().sorted().toList())
                        .isEqualTo(LongStream.range(0, rows).boxed().toList());
                // Once a part of a filter overflows, all its later parts are read in one scan in order.
                if (!byFilter || round % 3 == 0) {
                    assertThat(store.projectedScans()).isGreaterThanOrEqualTo(KEYS / TERM_CAP);
                }
            }
        }
    }

    private int fill(Shard shard, long firstNumber, int rowsOfACommonKey) throws IOException {
        List<Write> writes = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) {
            for (int left = 1 + random.nextInt(20) + (random.nextInt(10) == 0 ? rowsOfACommonKey : 0);
                    left > 0;
                    left--) {
                long number = firstNumber + writes.size();
                byte[] source = ("{\"key\":" + key + ",\"n\":" + number + "}").getBytes(StandardCharsets.UTF_8);
                writes.add(new Write.Index("d" + number, source, Optional.empty()));
            }
        }
        shard.apply(new Shard.Stamp(0, 1, 0), MAPPING, writes);
        return writes.size();
    }

    private List<Long> readAll(
            OpenFragment fragment, List<Shard> shards, List<ShardCursor> start, LongSupplier projectedScans) {
        List<Long> found = new ArrayList<>();
        List<ShardCursor> cursors = new ArrayList<>(start);
        for (boolean ordered = false; !cursors.isEmpty(); ) {
            List<ShardCursor> asked = List.copyOf(cursors.subList(0, random.nextBoolean() ? cursors.size() : 1));
            long projectedBefore = projectedScans.getAsLong();
            ScanReply.Page page = page(fragment, shards, asked, ordered);
            if (asked.stream().allMatch(cursor -> cursor.afterSeqNo() < 0)) {
                assertThat(projectedScans.getAsLong())
                        .as("a page that begins at a key batch tries the projection")
                        .isGreaterThan(projectedBefore);
            }
            assertThat(page.remaining()).as("each page makes progress").isNotEqualTo(asked);
            ordered |= page.overflowed();
            assertThat(ordered || page.remaining().stream().allMatch(cursor -> cursor.afterSeqNo() < 0))
                    .isTrue();
            for (Batch rows : page.rows().unpack(ScanReply.Rows.class).batches()) {
                Arrays.stream(((LongVector) rows.column(0)).values()).forEach(found::add);
            }
            cursors.removeAll(asked);
            cursors.addAll(page.remaining());
        }
        return found;
    }

    private ScanReply.Page page(OpenFragment fragment, List<Shard> shards, List<ShardCursor> cursors, boolean ordered) {
        var request = new ScanRequest(
                UUID.randomUUID(),
                Optional.empty(),
                cursors,
                ordered,
                60_000,
                1,
                Priority.NORMAL,
                false,
                Optional.empty(),
                List.of(),
                Optional.empty(),
                Optional.empty());
        try (Readers readers = Readers.open((_, _, shard) -> Optional.of(shards.get(shard)), TARGET, cursors)) {
            return CompletableFuture.supplyAsync(
                            () -> new ScanTask(request, fragment, cpu, PAGE_BYTES, () -> false)
                                    .run(readers, Stopwatch.since(System.nanoTime()), true),
                            cpu.executor(Priority.NORMAL))
                    .join()
                    .orElseThrow();
        }
    }

    private static Fragment fragment() {
        List<Expr> args = new ArrayList<>(List.of(new Expr.Ref(0, Type.BIGINT)));
        LongStream.range(0, KEYS).forEach(key -> args.add(new Expr.Literal(Type.BIGINT, key)));
        var columns = MAPPING.fields().stream().map(Mapping.Field::column).toList();
        var spec = new ScanSpec(columns, new Expr.Call(Op.IN, Type.BOOLEAN, args), List.of(), List.of(1));
        return new Fragment(Fragment.Goal.ROWS, TARGET, spec, List.of());
    }

    private static Fragment filtered() {
        BloomFilter filter = new BloomFilter(KEYS * KEYS);
        LongStream.range(0, KEYS).map(Values::mix).forEach(filter::add);
        ScanSpec spec = fragment()
                .scan()
                .withFilter(Expr.TRUE)
                .withBloomPredicates(List.of(new ScanSpec.BloomPredicate(0, filter)));
        return new Fragment(
                Fragment.Goal.ROWS,
                TARGET,
                spec,
                List.of(),
                Map.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                Map.of(),
                Optional.empty(),
                KEYS / TERM_CAP);
    }
}

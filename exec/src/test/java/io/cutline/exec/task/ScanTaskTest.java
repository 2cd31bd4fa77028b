package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Memory;
import io.cutline.core.wire.Codec;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.store.LuceneShardStore;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Key batches that run side by side, and end in the wrong order. Each batch has one key, which is its number. */
class ScanTaskTest {
    private static final int BATCHES = 4;
    private static final int PAGE_BYTES = 16 << 10;
    private static final Fragment.Target TARGET = new Fragment.Target(new UUID(1, 1), 0, 1, 1);
    private static final Column KEY = new Mapping.Field("key", FieldType.LONG).column();
    private static final List<ShardCursor> START = List.of(ShardCursor.start(0, -1));

    @TempDir
    Path folder;

    /** The next page starts in the batch that overflowed and reads all the later ones, so rows of those would come twice. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPageEndsInABatchThatOverflowsThoughLaterOnesAreDone(int large) throws IOException {
        ScanReply.Page page = scan(new LateBatch(large, PAGE_BYTES, Scanner.Sharing.NODE), false);

        LongStream inOrder = LongStream.generate(() -> large).limit(PAGE_BYTES / 2);
        assertThat(keysIn(page))
                .isEqualTo(LongStream.concat(LongStream.range(0, large), inOrder)
                        .boxed()
                        .toList());
        assertThat(page.remaining()).containsExactly(new ShardCursor(0, -1, large, PAGE_BYTES / 2 - 1));
        assertThat(page.overflowed()).isTrue();
    }

    @Test
    void aWorkerThatLacksItsProjectionDeclinesOnlyIfItMay() throws IOException {
        ScanReply.Page declined = scan(new LateBatch(-1, 0, Scanner.Sharing.NONE_YET), true);
        assertThat(keysIn(declined)).isEmpty();
        assertThat(declined.remaining()).isEqualTo(START);
        assertThat(declined.refusals()).containsExactly(new ScanReply.Refusal(0, ScanReply.Reason.COLD));

        ScanReply.Page served = scan(new LateBatch(-1, 0, Scanner.Sharing.NONE_YET), false);
        assertThat(keysIn(served)).isNotEmpty();
        assertThat(served.refusals()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerThatIsWarmingLeavesSamplesToItsTwins(boolean warming) throws IOException {
        Readiness readiness = Reflection.newProxy(Readiness.class, (_, _, _) -> warming);
        JoinIndices indices = Reflection.newProxy(JoinIndices.class, (_, _, _) -> readiness);
        try (ShardStore store = new LuceneShardStore(System::nanoTime);
                Shard shard = store.open(folder, new ShardStore.Settings(TARGET.index(), 0, 0, 1), _ -> {});
                Worker worker = new Worker(
                        (_, _, _) -> Optional.of(shard),
                        Reflection.newProxy(
                                ShardStore.class,
                                (_, method, args) ->
                                        method.getName().equals("joinIndices") ? indices : method.invoke(store, args)),
                        new Simulation(0).start("node"),
                        () -> Memory.ofNode(1L << 30),
                        new CpuScheduler(1),
                        PAGE_BYTES)) {
            var all = new ScanSpec(List.of(KEY), Expr.TRUE, List.of(), List.of(0));
            assertThat(worker.sample(TARGET, all, START).shards()).isEqualTo(warming ? 0 : 1);
        }
    }

    /** Each pass would try the filter on all the projection's keys again. */
    @Test
    void smallShardsShareOnePassOverAProjection() throws IOException {
        AtomicInteger passes = new AtomicInteger();
        Scanner counting = Reflection.newProxy(
                Scanner.class,
                (_, method, _) -> method.getName().equals("sharing")
                        ? Scanner.Sharing.NODE
                        : (Object) (long) passes.incrementAndGet());
        var spec = new ScanSpec(List.of(KEY), Expr.TRUE, List.of(), List.of(0))
                .withBloomPredicates(List.of(new ScanSpec.BloomPredicate(0, new BloomFilter(10))));
        List<ShardCursor> cursors = IntStream.range(0, 16)
                .mapToObj(shard -> ShardCursor.start(shard, -1))
                .toList();

        ScanReply.Page page = scan(
                Reflection.newProxy(ShardStore.class, (_, _, _) -> counting),
                false,
                new Fragment(Fragment.Goal.ROWS, TARGET, spec, List.of()),
                cursors);

        assertThat(page.remaining()).isEmpty();
        assertThat(passes).hasValue(1);
    }

    private static List<Object> keysIn(ScanReply.Page page) {
        return page.rows().unpack(ScanReply.Rows.class).batches().stream()
                .flatMap(rows -> IntStream.range(0, rows.rows()).mapToObj(rows.column(0)::get))
                .toList();
    }

    private ScanReply.Page scan(ShardStore scanners, boolean mayDecline) throws IOException {
        return scan(scanners, mayDecline, fragment(), START);
    }

    private ScanReply.Page scan(ShardStore scanners, boolean mayDecline, Fragment scanned, List<ShardCursor> cursors)
            throws IOException {
        CpuScheduler cpu = new CpuScheduler(2 * BATCHES);
        var request = new ScanRequest(
                UUID.randomUUID(),
                Optional.empty(),
                cursors,
                false,
                60_000,
                1,
                Priority.NORMAL,
                mayDecline,
                Optional.empty(),
                List.of(),
                Optional.empty(),
                Optional.empty());
        try (ShardStore store = new LuceneShardStore(System::nanoTime);
                Shard shard = store.open(folder, new ShardStore.Settings(TARGET.index(), 0, 0, 1), _ -> {});
                Readers readers = Readers.open((_, _, _) -> Optional.of(shard), TARGET, cursors);
                Memory memory = Memory.ofNode(1L << 30)) {
            var fragment = new OpenFragment(Packed.of(Codec.of(Fragment.class), scanned), memory, scanners);
            return CompletableFuture.supplyAsync(
                            () -> new ScanTask(request, fragment, cpu, PAGE_BYTES, () -> false)
                                    .run(readers, Stopwatch.since(System.nanoTime()), true)
                                    .orElseThrow(),
                            cpu.executor(Priority.NORMAL))
                    .join();
        }
    }

    /** Without a step such as its LIMIT, which is never reached, shards with no projection would be read in order. */
    private static Fragment fragment() {
        List<Expr> args = new ArrayList<>(List.of(new Expr.Ref(0, Type.BIGINT)));
        LongStream.range(0, BATCHES).forEach(key -> args.add(new Expr.Literal(Type.BIGINT, key)));
        var spec = new ScanSpec(List.of(KEY), new Expr.Call(Op.IN, Type.BOOLEAN, args), List.of(), List.of(0));
        List<Step> steps = List.of(new Step.Limit(0, Integer.MAX_VALUE));
        return new Fragment(Fragment.Goal.ROWS, TARGET, spec, steps);
    }

    /** Every key has one row, but for one, which has {@code lateRows} and gives them only once the last batch has given its own. */
    private static final class LateBatch implements ShardStore {
        private final long lateKey;
        private final int lateRows;
        private final Scanner.Sharing sharing;
        private final CompletableFuture<Void> lastIsDone = new CompletableFuture<>();

        LateBatch(long lateKey, int lateRows, Scanner.Sharing sharing) {
            this.sharing = sharing;
            this.lateKey = lateKey;
            this.lateRows = lateRows;
        }

        @Override
        public Numberings numberings() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Scanner scanner(UUID index, ScanSpec spec) {
            long key = (Long) spec.terms().getFirst().values().get(0);
            return new Scanner() {
                @Override
                public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
                    if (key == lateKey) {
                        CpuScheduler.await(lastIsDone.orTimeout(1, TimeUnit.MINUTES));
                    }
                    long[] keys = new long[key == lateKey ? lateRows : 1];
                    Arrays.fill(keys, key);
                    sink.accept(new Batch(keys.length, List.of(new LongVector(Type.BIGINT, keys, null))));
                    if (key == BATCHES - 1) {
                        lastIsDone.complete(null);
                    }
                    return keys.length;
                }

                @Override
                public Sharing sharing(List<ShardReader> readers, Optional<SortKey> first) {
                    return sharing;
                }

                @Override
                public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
                    long[] half = new long[lateRows / 2];
                    Arrays.fill(half, key);
                    var rows = new Batch(half.length, List.of(new LongVector(Type.BIGINT, half, null)));
                    assertThat(sink.accept(rows, half.length - 1)).isFalse();
                    return half.length;
                }

                @Override
                public long estimate(List<ShardReader> readers) {
                    throw new UnsupportedOperationException();
                }
            };
        }

        @Override
        public Shard open(Path folder, Settings settings, Consumer<IOException> onFailure) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}

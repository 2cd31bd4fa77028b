package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.wire.Codec;
import io.cutline.exec.operator.Context;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.Totaller;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MorselRunTest {
    private static final long LEADER = 1;
    private static final int ROWS_OF_LEADER = 500;

    /** Groups so many, small and far apart make an ordinary partial aggregation give up, and hand on each row as a group. */
    @Test
    void aKeyIsBoundedByAllItsRowsThoughGroupingHasNotPaid() {
        Batch bounds = boundsOf(new LeaderLast());

        assertThat(bounds.column(0).get(0)).isEqualTo(LEADER);
        assertThat(bounds.column(2).get(0)).as("beyond the others' 1").isEqualTo(ROWS_OF_LEADER - 1.0);
    }

    @Test
    void theJoinIndexLeavesOutNoPlaceWhoseKeyCountsTwice() {
        Batch bounds = boundsOf(new SharedKeyLast());

        assertThat(IntStream.range(0, bounds.rows()).mapToObj(bounds.column(0)::get))
                .containsExactly(10L, 11L, null);
    }

    private static Batch boundsOf(Morsels morsels) {
        var count = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);
        var sums = new Step.Aggregate(Step.Aggregate.Phase.PARTIAL, List.of(Type.INTEGER), List.of(0), List.of(count));
        var fragment = new Fragment(
                Fragment.Goal.ROWS,
                new Fragment.Target(new UUID(1, 1), 0, 1, 1000),
                new ScanSpec(List.of(Column.ID), Expr.TRUE, List.of(), List.of(0)),
                List.of(new Step.LargestGroups(sums, 3, false, Integer.MAX_VALUE, true)));
        try (Memory memory = Memory.ofNode(1L << 30)) {
            var open = new OpenFragment(Packed.of(Codec.of(Fragment.class), fragment), memory.part(), null);
            var context = new Context(memory.part(), () -> {}, _ -> null, Optional.empty());
            var run = new MorselRun(open, morsels, context, memory.part(), 8 << 20);

            run.scan();

            return run.finish().getFirst();
        }
    }

    /** Four places have 100 rows each. Then come two of one key with 60, and a third with 50. */
    private static final class SharedKeyLast extends LeaderLast implements Totaller {
        private static final long[][] PLACES = {{0, 1, 2, 3}, {10, 11, 12}};

        @Override
        public int count() {
            return PLACES.length;
        }

        @Override
        public Optional<Totaller> totaller(Request request, MemoryAccount memory) {
            return Optional.of(this);
        }

        @Override
        public Optional<Batch> total(int morsel, double above) {
            LongUnaryOperator rows = place -> place < 10 ? 100 : place < 12 ? 60 : 50;
            long[] places = LongStream.of(PLACES[morsel])
                    .filter(place -> (double) rows.applyAsLong(place) > above)
                    .toArray();
            long[] counts = LongStream.of(places).map(rows).toArray();
            return Optional.of(new Batch(
                    places.length,
                    List.of(new LongVector(Type.INTEGER, places, null), new LongVector(Type.BIGINT, counts, null))));
        }

        @Override
        public long visited() {
            return 0;
        }

        @Override
        public Repeats repeats() {
            return new Repeats(new int[] {11}, new int[] {10});
        }
    }

    private static class LeaderLast implements Morsels {
        @Override
        public int count() {
            return 1;
        }

        @Override
        public long scan(int morsel, Optional<SortKey> first, Scanner.Rows sink) {
            long[] places = LongStream.concat(
                            LongStream.range(0, 100_000).map(key -> 100 * key),
                            LongStream.generate(() -> LEADER).limit(ROWS_OF_LEADER))
                    .toArray();
            sink.accept(new Batch(places.length, List.of(new LongVector(Type.INTEGER, places, null))));
            return places.length;
        }

        @Override
        public long mark(int morsel, AtomicLongArray places, MemoryAccount memory) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Vector spell(int[] places) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Repeats repeats() {
            return new Repeats(new int[0], new int[0]);
        }

        @Override
        public void close() {}
    }
}

package io.cutline.joinindex.build;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.Totaller;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.lucene.util.LongHeap;

/** Digests what a join index gives, as {@link MadeUpJoins} does what plain loops find. */
final class MadeUpDigests {
    private static final int KEPT = 100;

    private MadeUpDigests() {}

    /** Of 64 places. Their sum is found bit by bit. */
    static long digestOf(int word, long places) {
        long sum = (long) Long.SIZE * word * Long.bitCount(places);
        for (int bit = 0; bit < 6; bit++) {
            sum += (long) Long.bitCount(places & ~Long.divideUnsigned(-1, (1L << (1 << bit)) + 1)) << bit;
        }
        return (2 * sum + Long.bitCount(places)) * MadeUpJoins.digest(0, 0);
    }

    static long total(Morsels morsels, int morsel, Queue<Totaller> idle) {
        Totaller totaller = Optional.ofNullable(idle.poll())
                .or(() -> morsels.totaller(new Totaller.Request(OptionalInt.of(0), List.of(1)), _ -> {}))
                .orElseThrow();
        Batch groups = totaller.total(morsel, Double.NEGATIVE_INFINITY).orElseThrow();
        idle.add(totaller);
        long[] tags = ((LongVector) groups.column(0)).values();
        long[] counts = ((LongVector) groups.column(1)).values();
        long[] sums = ((LongVector) groups.column(3)).values();
        long digest = 0;
        for (int row = 0; row < groups.rows(); row++) {
            digest += MadeUpJoins.digest(tags[row], sums[row]) + (counts[row] - 1) * MadeUpJoins.digest(tags[row], 0);
        }
        return digest;
    }

    /**
     * The sum of the hundred largest sums by key, of a join that gives keys.
     *
     * @param bounded whether it tells the join index which sums are of no more interest, as a worker does
     */
    static long largest(Morsels morsels, boolean bounded) {
        LongHeap largest = new LongHeap(KEPT);
        Totaller totaller = morsels.totaller(new Totaller.Request(OptionalInt.of(0), List.of(1)), _ -> {})
                .orElseThrow();
        for (int morsel = 0; morsel < morsels.count(); morsel++) {
            double above = !bounded ? Double.NEGATIVE_INFINITY : largest.size() < KEPT ? 0 : (double) largest.top();
            Arrays.stream(((LongVector)
                                    totaller.total(morsel, above).orElseThrow().column(3))
                            .values())
                    .forEach(largest::insertWithOverflow);
        }
        return IntStream.rangeClosed(1, largest.size()).mapToLong(largest::get).sum();
    }

    static long digestOf(Batch batch) {
        long[] tags = ((LongVector) batch.column(0)).values();
        long[] amounts = ((LongVector) batch.column(1)).values();
        long sum = 0;
        for (int row = 0; row < batch.rows(); row++) {
            sum += MadeUpJoins.digest(tags[row], amounts[row]);
        }
        return sum;
    }
}

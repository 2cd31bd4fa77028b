package io.cutline.joinindex.scan;

import io.cutline.core.data.Vector;
import io.cutline.core.memory.Reservation;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.numbering.NumberSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * What a scan holds for its driving join, until it is closed.
 *
 * @param numbers for each of its sets
 * @param from the first place that was opened
 */
record OpenJoin(
        ProjectedRows projected,
        IndexJoin join,
        List<LearntNumbers> numbers,
        int from,
        Reservation reservation,
        AtomicBoolean closed) {
    /** As {@link io.cutline.shard.join.Morsels#spell}. */
    Vector spell(int[] places) {
        long[] sorted = IntStream.range(0, places.length)
                .mapToLong(i -> (long) places[i] << Integer.SIZE | i)
                .sorted()
                .toArray();
        int[] ids = new int[places.length];
        Speller speller = new Speller(sorted, ids);
        for (int set = 0; set < numbers.size(); set++) {
            speller.read(join.sets().get(set), numbers.get(set));
        }
        return projected.ids().values(ids);
    }

    /** Passes through the sets in turn, and opens those that have one of the places. */
    private static final class Speller {
        /** Each place, and then where its id goes. */
        private final long[] wanted;

        private final int[] ids;
        private int next;
        private int place;

        Speller(long[] wanted, int[] ids) {
            this.wanted = wanted;
            this.ids = ids;
        }

        private boolean wantsBelow(int end) {
            return next < wanted.length && wanted[next] >>> Integer.SIZE < end;
        }

        void read(NumberSet set, LearntNumbers learnt) {
            int end = place + set.size();
            if (wantsBelow(end)) {
                set.forEach((block, keys, _) -> {
                    for (; wantsBelow(place + Long.bitCount(keys)); next++) {
                        long key = Long.expand(1L << ((wanted[next] >>> Integer.SIZE) - place), keys);
                        ids[(int) wanted[next]] = learnt.id(block << 6 | Long.numberOfTrailingZeros(key));
                    }
                    place += Long.bitCount(keys);
                });
            }
            place = end;
        }
    }

    void close() {
        if (closed.compareAndSet(false, true)) {
            projected.close();
            reservation.close();
        }
    }
}

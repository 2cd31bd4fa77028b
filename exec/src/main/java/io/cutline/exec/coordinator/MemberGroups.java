package io.cutline.exec.coordinator;

import io.cutline.core.data.LongVector;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.expr.value.SeededHash;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.NumberedSide;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;

/**
 * Which of a join's members agree in some columns, such as a name, and so may fall in one group. It goes by hashes: to take two groups
 * for one only raises their bound, and has both joined.
 */
final class MemberGroups {
    /** Four passes of a radix sort. Among a million members a few pairs then collide, and no three. */
    private static final int HASH_BITS = 36;

    /** Its code, its hash by code and by place, its position, and their copies while they are sorted. */
    private static final int BYTES_PER_MEMBER = 44;

    /** Rising. */
    private final long[] hashes;

    private final int[] places;

    /**
     * @param places all those of some groups, rising
     * @param others no other group's sum is higher
     */
    record Candidates(int[] places, double others) {}

    private record Group(int from, int to, double bound) {}

    /** @param columns of the side's table, whose steps give at most one row for a member */
    MemberGroups(NumberedSide side, Members members, List<Integer> columns, Context context) {
        context.memory().add((long) BYTES_PER_MEMBER * members.size());
        long[] byCode = new long[members.values().rows()];
        FixedBitSet inTable = new FixedBitSet(byCode.length);
        Sink table = context.open(side.steps(), rows -> {
            long[] own = new long[rows.rows()];
            columns.forEach(column -> SeededHash.thenEach(own, rows.column(column)));
            long[] codes = ((LongVector) rows.column(side.tagColumn())).values();
            for (int row = 0; row < own.length; row++) {
                byCode[(int) codes[row]] = SeededHash.of(own[row]) >>> (Long.SIZE - HASH_BITS);
                inTable.set((int) codes[row]);
            }
            return true;
        });
        members.emitByCode(context, table);
        table.finish();
        int[] codes = members.codes();
        places = IntStream.range(0, codes.length)
                .filter(place -> inTable.get(codes[place]))
                .toArray();
        hashes = new long[places.length];
        Arrays.setAll(hashes, i -> byCode[codes[places[i]]]);
        AbbreviatedKeys.sort(hashes, places, context.checkpoint());
    }

    /**
     * The groups with the highest bounds. A group's is the sum of its members'.
     *
     * @param threshold the bound of any member that has no excess
     * @param excess by place, how far a member's bound lies above that
     */
    Candidates highest(int count, double threshold, Map<Integer, Double> excess) {
        FixedBitSet exceeds = new FixedBitSet(Arrays.stream(places).max().orElse(-1) + 1);
        excess.keySet().stream().filter(place -> place < exceeds.length()).forEach(exceeds::set);
        PriorityQueue<Group> highest = new PriorityQueue<>(Comparator.comparingDouble(Group::bound));
        double others = threshold;
        for (int from = 0, to = 0; from < places.length; from = to) {
            double bound = 0;
            for (; to < places.length && hashes[to] == hashes[from]; to++) {
                bound += threshold + (exceeds.get(places[to]) ? excess.get(places[to]) : 0);
            }
            if (bound > others) {
                highest.add(new Group(from, to, bound));
                others = highest.size() > count ? highest.remove().bound : others;
            }
        }
        int[] chosen = highest.stream()
                .flatMapToInt(group -> Arrays.stream(places, group.from, group.to))
                .sorted()
                .toArray();
        return new Candidates(chosen, others);
    }
}

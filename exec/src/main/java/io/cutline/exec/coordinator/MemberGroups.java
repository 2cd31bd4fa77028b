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

    /** Most members are alone in their groups. With so many bits each, a bitmap of hashes shows that for all but one in as many. */
    private static final int BITS_PER_MEMBER = 16;

    private static final long NOT_IN_TABLE = -1;

    /** By place. */
    private final long[] hashOf;

    private final Runnable checkpoint;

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
        Arrays.fill(byCode, NOT_IN_TABLE);
        Sink table = context.open(side.steps(), rows -> {
            long[] own = new long[rows.rows()];
            columns.forEach(column -> SeededHash.thenEach(own, rows.column(column)));
            long[] codes = ((LongVector) rows.column(side.tagColumn())).values();
            for (int row = 0; row < own.length; row++) {
                byCode[(int) codes[row]] = SeededHash.of(own[row]) >>> (Long.SIZE - HASH_BITS);
            }
            return true;
        });
        members.emitByCode(context, table);
        table.finish();
        int[] codes = members.codes();
        hashOf = new long[codes.length];
        for (int place = 0; place < codes.length; place++) {
            hashOf[place] = byCode[codes[place]];
        }
        checkpoint = context.checkpoint();
    }

    /** The places of the members that may share their group, and of those that exceed. Any other group has just the threshold. */
    private int[] notablePlaces(FixedBitSet exceeds) {
        int mask = (int) Math.min(1 << 30, Long.highestOneBit(1 + (long) BITS_PER_MEMBER * hashOf.length)) - 1;
        long[] once = new long[(mask >>> 6) + 1];
        long[] twice = new long[once.length];
        for (long hash : hashOf) {
            int bit = (int) hash & mask;
            twice[bit >>> 6] |= once[bit >>> 6] & (1L << bit);
            once[bit >>> 6] |= 1L << bit;
        }
        int[] places = new int[hashOf.length];
        int count = 0;
        for (int place = 0; place < places.length; place++) {
            int bit = (int) hashOf[place] & mask;
            if (((twice[bit >>> 6] >>> bit & 1) != 0 || exceeds.get(place)) && hashOf[place] != NOT_IN_TABLE) {
                places[count++] = place;
            }
        }
        return Arrays.copyOf(places, count);
    }

    /**
     * The groups with the highest bounds. A group's is the sum of its members'.
     *
     * @param threshold the bound of any member that has no excess
     * @param excess by place, how far a member's bound lies above that
     */
    Candidates highest(int count, double threshold, Map<Integer, Double> excess) {
        FixedBitSet exceeds = new FixedBitSet(hashOf.length);
        excess.keySet().stream().filter(place -> place < exceeds.length()).forEach(exceeds::set);
        int[] places = notablePlaces(exceeds);
        long[] hashes = Arrays.stream(places).mapToLong(place -> hashOf[place]).toArray();
        AbbreviatedKeys.sort(hashes, places, checkpoint);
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

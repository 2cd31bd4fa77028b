package io.cutline.joinindex.slab;

import java.util.BitSet;
import java.util.List;

/**
 * A sequence number for some of a projection's members.
 *
 * @param seqNos by member, or {@link #ABSENT}
 * @param settledRound it is at or past all its members' writes that were followed in this round, and in those before
 * @param firstAbsent it has every member below this one
 */
public record Sight(long[] seqNos, int settledRound, int firstAbsent) {
    /** No row is visible at this number. */
    public static final long ABSENT = Long.MIN_VALUE;

    public Sight(long[] seqNos, int settledRound) {
        this(seqNos, settledRound, firstAbsentOf(seqNos));
    }

    private static int firstAbsentOf(long[] seqNos) {
        int member = 0;
        while (member < seqNos.length && seqNos[member] != ABSENT) {
            member++;
        }
        return member;
    }

    /** @param rounds the ends of some, the newest first. It is settled at the first that these numbers have all reached */
    public static Sight after(long[] seqNos, List<Sight> rounds) {
        for (Sight round : rounds) {
            int member = 0;
            while (member < seqNos.length && (seqNos[member] == ABSENT || seqNos[member] >= round.of(member))) {
                member++;
            }
            if (member == seqNos.length) {
                return new Sight(seqNos, round.settledRound);
            }
        }
        return new Sight(seqNos, 0);
    }

    public long of(int member) {
        return member < seqNos.length ? seqNos[member] : ABSENT;
    }

    boolean has(int member) {
        return of(member) != ABSENT;
    }

    /** Members are numbered from 0, so for a scan of all of them this looks at none. */
    boolean hasAll(BitSet members) {
        int member = members.nextSetBit(firstAbsent);
        while (member >= 0 && has(member)) {
            member = members.nextSetBit(member + 1);
        }
        return member < 0;
    }

    /** Whether it is at or past the write that made this row. */
    boolean reaches(long name) {
        return RowName.seqNo(name) <= of(RowName.member(name));
    }

    BitSet members() {
        BitSet members = new BitSet(seqNos.length);
        for (int member = 0; member < seqNos.length; member++) {
            members.set(member, has(member));
        }
        return members;
    }
}

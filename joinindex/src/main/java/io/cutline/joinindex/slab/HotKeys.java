package io.cutline.joinindex.slab;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.internal.hppc.IntIntHashMap;

/**
 * Sets apart the keys that many members of a scan have, such as a placeholder. Their rows can then be totalled once, and not once for
 * each member.
 *
 * @param rest all the other members, with their codes
 */
public record HotKeys(Wanted rest, List<Key> keys) {
    /** With so many members, a key's block has at least half as many entries in a row. So only every so many entries are looked at. */
    private static final int MANY_MEMBERS = 32;

    /**
     * @param once seeks its rows for one member, whose code is 0
     * @param membersByCode how many members it has with each code
     */
    public record Key(Wanted once, IntIntHashMap membersByCode) {
        public long members() {
            long members = 0;
            for (var ofCode : membersByCode) {
                members += ofCode.value;
            }
            return members;
        }
    }

    /** Empty if there are none. It finds them only as far as the entries are sorted. */
    public static Optional<HotKeys> of(Wanted wanted) {
        List<Key> keys = new ArrayList<>();
        long[] left = null;
        int stride = MANY_MEMBERS / 2;
        for (int at = 0; at + stride < wanted.count; at += stride) {
            int block = wanted.blocks[at];
            if (wanted.blocks[at + stride] != block) {
                continue;
            }
            int from = at;
            int to = at;
            while (from > 0 && wanted.blocks[from - 1] == block) {
                from--;
            }
            while (to < wanted.count && wanted.blocks[to] == block) {
                to++;
            }
            for (long shared = sharedSlots(wanted, from, to); shared != 0; shared &= shared - 1) {
                left = left == null ? wanted.openSlots() : left;
                keys.add(take(wanted, left, from, to, Long.lowestOneBit(shared)));
            }
            at = to - stride;
        }
        return left == null ? Optional.empty() : Optional.of(new HotKeys(wanted.withOnly(left), keys));
    }

    private static long sharedSlots(Wanted wanted, int from, int to) {
        if (to - from < MANY_MEMBERS) {
            return 0;
        }
        int[] members = new int[Long.SIZE];
        long shared = 0;
        for (int entry = from; entry < to; entry++) {
            for (long slots = wanted.open(entry); slots != 0; slots &= slots - 1) {
                shared |= ++members[Long.numberOfTrailingZeros(slots)] == MANY_MEMBERS ? Long.lowestOneBit(slots) : 0;
            }
        }
        return shared;
    }

    private static Key take(Wanted wanted, long[] left, int from, int to, long slot) {
        Key key = new Key(wanted.none(), new IntIntHashMap());
        key.once.add(wanted.blocks[from], slot, 0, 0);
        for (int entry = from; entry < to; entry++) {
            if ((left[entry] & slot) != 0) {
                left[entry] &= ~slot;
                key.membersByCode.addTo(wanted.codes[entry], 1);
            }
        }
        return key;
    }
}

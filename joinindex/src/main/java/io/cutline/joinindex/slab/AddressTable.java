package io.cutline.joinindex.slab;

import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;

/**
 * An address for each key's id: a group and a position in it, in one int. Thread-safe, and readers take no lock.
 *
 * <p>All the addresses of one group can {@link #move} in an instant. Each is written with its group's sign, which the move flips. One
 * that still has the old sign is translated as it is read, until {@link #settle} has written it again.
 */
final class AddressTable {
    static final int NONE = -1;

    /** Others wait for the lock, so it is held for only so many keys at a time. */
    private static final int WRITTEN_AT_ONCE = 2048;

    private static final int FAR_BELOW = -1 << 20;

    private final int positionBits;

    /** By id, plus one, and with a sign. */
    private volatile int[] addresses = {};

    /** By group, 0 or the sign bit. */
    private final int[] signs;

    /** Null unless some addresses are still written as they were before the last move. */
    private volatile Move unsettled;

    private record Move(int group, int sign, int[] positions, int oldSize, IntUnaryOperator oldIds) {}

    AddressTable(int groups) {
        signs = new int[groups];
        positionBits = Integer.numberOfLeadingZeros(groups) - 1;
    }

    int groupOf(int address) {
        return address >>> positionBits;
    }

    int positionOf(int address) {
        return address & ((1 << positionBits) - 1);
    }

    int address(int group, int position) {
        return group << positionBits | position;
    }

    /** Throws unless a group can have so many positions. */
    void requireRoom(long positions) {
        if (positions > 1L << positionBits) {
            throw new NoRoomException();
        }
    }

    /** {@link #NONE} if the key has none, or is NULL. */
    int of(int id) {
        // First, since it is cleared only once no address needs it.
        Move last = unsettled;
        int[] known = addresses;
        return current(id >= 0 && id < known.length ? known[id] : 0, last);
    }

    /** As {@link #of} for each id, in a loop so short that the cache misses overlap. */
    void read(int[] ids, int count, int[] into) {
        Move last = unsettled;
        int[] known = addresses;
        for (int i = 0; i < count; i++) {
            into[i] = Integer.compareUnsigned(ids[i], known.length) < 0 ? known[ids[i]] : 0;
        }
        for (int i = 0; i < count; i++) {
            into[i] = current(into[i], last);
        }
    }

    /** Takes some bits of a word, whose keys have the address {@code zero} plus their bit. */
    interface Stretches {
        /** @param zero far below 0 if the one key has no address */
        void accept(long bits, int zero);
    }

    /** Looks up the ids that the bits of a word pick from a position on, and gives them in turn, in as few stretches as it can. */
    void read(int[] ids, int first, long bits, Stretches out) {
        Move last = unsettled;
        int[] known = addresses;
        long begun = bits;
        int zero = 0;
        for (long left = bits; left != 0; left &= left - 1) {
            int bit = Long.numberOfTrailingZeros(left);
            int id = ids[first + bit];
            int address = current(Integer.compareUnsigned(id, known.length) < 0 ? known[id] : 0, last);
            int own = address + (address >> 31 & FAR_BELOW) - bit;
            if (own != zero) {
                if (begun != left) {
                    out.accept(begun ^ left, zero);
                }
                begun = left;
                zero = own;
            }
        }
        out.accept(begun, zero);
    }

    private int current(int written, Move last) {
        int address = (written & Integer.MAX_VALUE) - 1;
        if (last == null || address == NONE || groupOf(address) != last.group || (written ^ last.sign) >= 0) {
            return address;
        }
        int moved = positionOf(address) < last.positions.length ? last.positions[positionOf(address)] : NONE;
        return moved < 0 ? NONE : address(last.group, moved);
    }

    /** Makes room for so many ids at once. */
    synchronized void expect(int ids) {
        addresses = addresses.length < ids ? Arrays.copyOf(addresses, ids + ids / 32) : addresses;
    }

    /** Gives the key this address unless it has one, and says whether it did. */
    synchronized boolean claim(int id, int address) {
        boolean free = of(id) == NONE;
        if (free) {
            set(id, address);
        }
        return free;
    }

    synchronized void set(int id, int address) {
        int[] known = addresses;
        if (id >= known.length) {
            known = ArrayUtil.grow(known, id + 1);
            addresses = known;
        }
        known[id] = address == NONE ? 0 : (address + 1) | signs[groupOf(address)];
    }

    /**
     * The last move must have been settled. The caller keeps readers from trusting what they read meanwhile.
     *
     * @param positions by old position, the new one. A key whose new one is negative or missing loses its address
     * @param oldIds gives the id at each old position below {@code oldSize}
     */
    synchronized void move(int group, int[] positions, int oldSize, IntUnaryOperator oldIds) {
        if (unsettled != null) {
            throw new IllegalStateException("the last move has not been settled");
        }
        signs[group] ^= Integer.MIN_VALUE;
        unsettled = new Move(group, signs[group], positions, oldSize, oldIds);
    }

    /** Writes the addresses that the last move changed, which changes none. Only for the thread that moves. */
    void settle(Runnable checkpoint) {
        Move last = unsettled;
        for (int from = 0; last != null && from < last.oldSize; from += WRITTEN_AT_ONCE) {
            checkpoint.run();
            // A monitor is unfair. The cache misses are taken outside it, so that whoever waits for it gets a turn.
            int[] ids = IntStream.range(from, Math.min(last.oldSize, from + WRITTEN_AT_ONCE))
                    .map(last.oldIds)
                    .filter(id -> id != KeyIds.NONE && id < addresses.length && addresses[id] != 0)
                    .toArray();
            synchronized (this) {
                for (int id : ids) {
                    set(id, of(id));
                }
            }
        }
        unsettled = null;
    }

    long bytes() {
        return 4L * addresses.length;
    }
}

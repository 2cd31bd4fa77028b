package io.cutline.shard.numbering;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * The writes since an epoch began. Each version of a row has a <i>slot</i>: a sorted row that of its number, and each later write the
 * next. Nothing of a slot ever changes, so a reader at any cut needs only to know how many writes it sees. For one thread at a time.
 */
final class Tail {
    /** In place of a slot or a number. */
    static final int NONE = -1;

    private static final int BYTES_PER_KEY = 64;

    // What a saved write did, beside ending a row.
    private static final int ADDS_NONE = 0;
    private static final int KEEPS_NUMBER = 1;
    private static final int TAKES_NUMBER = 2;

    private final int sorted;
    private int writes;

    // By write.
    private int[] numbers = {};
    private int[] endedSlots = {};

    /** How many numbers follow the sorted ones. The next three are by those. */
    private int later;

    private int[] takenByWrite = {};
    private BytesRef[] keys = {};
    private long[] digests;

    private long keyBytes;

    /** A bit for each slot that the last write sees. */
    private long[] visible;

    /** By number, for those that have had a row in the tail. */
    private final IntIntHashMap newestSlots = new IntIntHashMap();

    private Seen lastSeen;

    /**
     * What a reader sees, which never changes. The arrays may go on past it.
     *
     * @param count how many numbers had been given
     * @param visible a bit for each slot
     */
    record Seen(
            int sorted,
            int writes,
            int count,
            long[] visible,
            int[] numbers,
            int[] endedSlots,
            int[] takenByWrite,
            BytesRef[] keys,
            long[] digests) {
        int slots() {
            return sorted + writes;
        }

        boolean isVisible(int slot) {
            return (visible[slot >>> 6] >>> slot & 1) != 0;
        }

        int numberOf(int slot) {
            return slot < sorted ? slot : numbers[slot - sorted];
        }

        /** What was so after the first so many of its writes. */
        Seen after(int earlier) {
            long[] then = Arrays.copyOf(visible, (sorted + earlier) / Long.SIZE + 1);
            then[then.length - 1] &= (1L << (sorted + earlier)) - 1;
            for (int write = earlier; write < writes; write++) {
                int ended = endedSlots[write];
                if (ended != NONE && ended < sorted + earlier) {
                    then[ended >>> 6] |= 1L << ended;
                }
            }
            int taken = Arrays.binarySearch(takenByWrite, 0, count - sorted, earlier);
            int given = sorted + (taken >= 0 ? taken : ~taken);
            return new Seen(sorted, earlier, given, then, numbers, endedSlots, takenByWrite, keys, digests);
        }
    }

    Tail(int sorted, long digest) {
        this.sorted = sorted;
        digests = new long[] {digest};
        visible = new long[sorted / Long.SIZE + 1];
        Arrays.fill(visible, -1);
        visible[sorted / Long.SIZE] = (1L << sorted) - 1;
    }

    int writes() {
        return writes;
    }

    long keyBytes() {
        return keyBytes;
    }

    int numberOf(int slot) {
        return slot < sorted ? slot : numbers[slot - sorted];
    }

    /** For a number that is not among the sorted ones. */
    BytesRef keyOf(int number) {
        return keys[number - sorted];
    }

    boolean hasDigest(int count, long digest) {
        return count - sorted <= later && digests[count - sorted] == digest;
    }

    void addDelete(int endedSlot) {
        add(endedSlot, NONE);
    }

    void addWithSameKey(int endedSlot) {
        add(endedSlot, numberOf(endedSlot));
    }

    /** It copies the key, whose buffer the caller may use again. */
    void addWithKey(int endedSlot, BytesRef key) {
        takenByWrite = ArrayUtil.grow(takenByWrite, later + 1);
        keys = ArrayUtil.grow(keys, later + 1);
        digests = ArrayUtil.grow(digests, later + 2);
        takenByWrite[later] = writes;
        keys[later] = key == null ? null : BytesRef.deepCopyOf(key);
        digests[later + 1] = KeyList.digestAfter(digests[later], key);
        keyBytes += key == null ? 0 : key.length;
        add(endedSlot, sorted + later++);
    }

    private void add(int endedSlot, int number) {
        int slot = sorted + writes;
        numbers = ArrayUtil.grow(numbers, writes + 1);
        endedSlots = ArrayUtil.grow(endedSlots, writes + 1);
        visible = ArrayUtil.grow(visible, slot / Long.SIZE + 1);
        numbers[writes] = number;
        endedSlots[writes++] = endedSlot;
        if (endedSlot != NONE) {
            assert (visible[endedSlot >>> 6] >>> endedSlot & 1) != 0 : "a row ends twice";
            visible[endedSlot >>> 6] &= ~(1L << endedSlot);
        }
        if (number != NONE) {
            visible[slot >>> 6] |= 1L << slot;
            newestSlots.put(number, slot);
        }
    }

    /** What is so after the first so many writes. */
    Seen after(int count) {
        if (lastSeen == null || lastSeen.writes() != count) {
            lastSeen = new Seen(
                            sorted, writes, sorted + later, visible, numbers, endedSlots, takenByWrite, keys, digests)
                    .after(count);
        }
        return lastSeen;
    }

    /** The slot of the row that a number has for a reader, if any. */
    int slotOf(int number, Seen seen) {
        if (number < 0 || number >= seen.count()) {
            return NONE;
        }
        if (number < sorted && seen.isVisible(number)) {
            return number;
        }
        int slot = newestSlots.getOrDefault(number, NONE);
        while (slot >= seen.slots()) {
            slot = endedSlots[slot - sorted];
        }
        return slot != NONE && seen.isVisible(slot) ? slot : NONE;
    }

    /** Saves the first so many writes. */
    void save(int count, DataOutput out) throws IOException {
        int taken = 0;
        for (int write = 0; write < count; write++) {
            boolean takes = numbers[write] == sorted + taken;
            int kind = takes ? TAKES_NUMBER : numbers[write] == NONE ? ADDS_NONE : KEEPS_NUMBER;
            out.writeVLong((endedSlots[write] + 1L) << 2 | kind);
            if (takes) {
                KeyList.writeKey(keys[taken++], out);
            }
        }
    }

    void restore(int count, DataInput in) throws IOException {
        while (writes < count) {
            long saved = in.readVLong();
            int endedSlot = (int) (saved >>> 2) - 1;
            switch ((int) saved & 3) {
                case ADDS_NONE -> addDelete(endedSlot);
                case KEEPS_NUMBER -> addWithSameKey(endedSlot);
                default -> addWithKey(endedSlot, KeyList.readKey(in, new BytesRef()));
            }
        }
    }

    long bytes() {
        return 2L * Integer.BYTES * numbers.length
                + 2L * Long.BYTES * visible.length
                + (long) BYTES_PER_KEY * later
                + keyBytes
                + newestSlots.ramBytesUsed();
    }
}

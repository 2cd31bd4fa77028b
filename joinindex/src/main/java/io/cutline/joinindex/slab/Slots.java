package io.cutline.joinindex.slab;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Which key each slot of one slab stands for. Slots are only added, and scans read their ids without a lock. */
final class Slots {
    private volatile int[] ids;
    private volatile int size;

    /** Those that have a second copy of their key's rows. */
    final GrowingBits copies = new GrowingBits();

    /** Those whose rows have been taken elsewhere. Nothing leads to them any more. */
    final GrowingBits vacated;

    /** @param ids {@link io.cutline.shard.join.KeyIds#NONE} where a slot is unused */
    Slots(int[] ids) {
        this(ids, new GrowingBits());
    }

    Slots(int[] ids, GrowingBits vacated) {
        this.ids = ids;
        this.vacated = vacated;
        size = ids.length;
    }

    int size() {
        return size;
    }

    int id(int slot) {
        return ids[slot];
    }

    /** As it is now. */
    Slots copy() {
        int count = size;
        return new Slots(Arrays.copyOf(ids, count), new GrowingBits(vacated.toWords()));
    }

    int[] ids(int from, int to) {
        return Arrays.copyOfRange(ids, from, to);
    }

    /** For one thread at a time. */
    int add(int id) {
        int slot = size;
        int[] all = slot < ids.length ? ids : ArrayUtil.growExact(ids, slot + slot / 32 + Long.SIZE);
        all[slot] = id;
        ids = all;
        size = slot + 1;
        return slot;
    }

    long bytes() {
        return 4L * ids.length + copies.bytes() + vacated.bytes();
    }
}

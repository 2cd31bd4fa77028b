package io.cutline.joinindex.classes;

import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.shard.join.NoRoomException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.ArrayUtil;

/** The class of each member of each key, by the key's id. One thread at a time changes it, and any may read. */
final class KeyMembers {
    /** A change of one copies all the key's. */
    static final int MOST_OF_A_KEY = 4096;

    private static final int PAGE_BITS = 12;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final int BYTES_PER_LIST = 28;
    private static final int[] NO_CLASSES = {};

    /** By key: 0 for no member, one more than the class of its only one, or the complement of the number of its list. */
    private volatile AtomicIntegerArray[] entries = {};

    /** A key that has once had several members keeps its list, whose arrays never change. */
    private volatile Lists[] lists = {};

    private int listCount;

    private record Lists(AtomicReferenceArray<int[]> page) {}

    /** No key with this id or a higher one has a member. */
    int keys() {
        return entries.length << PAGE_BITS;
    }

    private int entryOf(int id) {
        AtomicIntegerArray[] pages = entries;
        return id >>> PAGE_BITS < pages.length ? pages[id >>> PAGE_BITS].getAcquire(id % PAGE_SIZE) : 0;
    }

    private int[] list(int entry) {
        return lists[~entry >>> PAGE_BITS].page().getAcquire(~entry % PAGE_SIZE);
    }

    /** As {@link KeyClasses#classOf}. */
    int only(int id) {
        int entry = entryOf(id);
        if (entry >= 0) {
            return entry - 1;
        }
        int[] all = list(entry);
        return all.length == 0 ? KeyClasses.NONE : all.length == 1 ? all[0] : KeyClasses.SEVERAL;
    }

    /** The caller must not change them. */
    int[] all(int id) {
        int entry = entryOf(id);
        return entry == 0 ? NO_CLASSES : entry > 0 ? new int[] {entry - 1} : list(entry);
    }

    /**
     * Moves one member of a key. It comes from {@link KeyClasses#NONE} if it is new, and goes there if it has ended.
     *
     * @throws NoRoomException if the key would have too many
     */
    void move(int id, int from, int to) {
        int entry = entryOf(id);
        if (entry >= 0 && entry - 1 == from) {
            setEntry(id, to + 1);
            return;
        }
        int[] moved = moved(all(id), from, to);
        if (entry >= 0) {
            entry = ~listCount++;
            if (~entry >>> PAGE_BITS == lists.length) {
                Lists[] more = ArrayUtil.growExact(lists, lists.length + 1);
                more[lists.length] = new Lists(new AtomicReferenceArray<>(PAGE_SIZE));
                lists = more;
            }
        }
        lists[~entry >>> PAGE_BITS].page().setRelease(~entry % PAGE_SIZE, moved);
        setEntry(id, entry);
    }

    private static int[] moved(int[] classes, int from, int to) {
        if (from == KeyClasses.NONE && classes.length == MOST_OF_A_KEY) {
            throw new NoRoomException();
        }
        int[] moved = Arrays.copyOf(classes, classes.length + (from == KeyClasses.NONE ? 1 : 0));
        int at = moved.length - 1;
        while (from != KeyClasses.NONE && at >= 0 && moved[at] != from) {
            at--;
        }
        if (at < 0) {
            throw new IllegalStateException("a member left a class that it was not in");
        }
        moved[at] = to == KeyClasses.NONE ? moved[moved.length - 1] : to;
        return to == KeyClasses.NONE ? Arrays.copyOf(moved, moved.length - 1) : moved;
    }

    private void setEntry(int id, int entry) {
        AtomicIntegerArray[] pages = entries;
        if (id >>> PAGE_BITS >= pages.length) {
            int known = pages.length;
            pages = Arrays.copyOf(pages, (id >>> PAGE_BITS) + 1);
            for (int page = known; page < pages.length; page++) {
                pages[page] = new AtomicIntegerArray(PAGE_SIZE);
            }
            entries = pages;
        }
        pages[id >>> PAGE_BITS].setRelease(id % PAGE_SIZE, entry);
    }

    /** Gives each class another id. Only before any other thread has seen it. */
    void renumber(int[] newIds) {
        for (AtomicIntegerArray page : entries) {
            for (int at = 0; at < PAGE_SIZE; at++) {
                int entry = page.getPlain(at);
                if (entry > 0) {
                    page.setPlain(at, newIds[entry - 1] + 1);
                } else if (entry < 0) {
                    int[] all = list(entry);
                    Arrays.setAll(all, member -> newIds[all[member]]);
                }
            }
        }
    }

    long bytes() {
        return (long) Integer.BYTES * keys() + (long) BYTES_PER_LIST * listCount;
    }
}

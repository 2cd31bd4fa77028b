package io.cutline.joinindex.slab;

import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.KnownNumbers;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Renumbering;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Which key each number of one numbering spells, as far as this node has learnt. It only grows. Readers take no lock. */
public final class LearntNumbers {
    /** Stands for it, without holding it. */
    public final Object identity = new Object();

    private final KnownNumbers known;
    private volatile int[] ids;
    private volatile int count;

    public LearntNumbers(NumberingName name) {
        this(new KnownNumbers(name), new int[0]);
    }

    public LearntNumbers(KnownNumbers known, int[] ids) {
        this.known = known;
        this.ids = ids;
        count = ids.length;
    }

    public NumberingName name() {
        return known.name();
    }

    /** Every number that it knows of has its id here. */
    public KnownNumbers known() {
        return known;
    }

    /** The first number that has no id here. */
    public int count() {
        return count;
    }

    /** Whether it has all the numbers that the epoch began with. */
    public boolean isWhole() {
        return known.count() >= name().sorted();
    }

    /** {@link KeyIds#NONE} if it spells NULL. */
    public int id(int number) {
        return ids[number];
    }

    /** By number, for those so far. The caller must not change them. */
    int[] ids() {
        return ids;
    }

    /** The ids of the numbers from one up to another, as ints. */
    public MemorySegment ids(int from, int to) {
        return MemorySegment.ofArray(ids).asSlice(4L * from, 4L * (to - from));
    }

    /** For saving it. They cover every number that has had an id before the call. */
    public synchronized long[] digests() {
        return known.digests();
    }

    /** It may repeat numbers, but must leave no gap. */
    public synchronized void add(KeysByNumber given, KeyIds keys) {
        KeysByNumber spelling = given.startingAt(count);
        append(spelling.name(), spelling.from(), keys.intern(spelling));
        known.add(spelling);
    }

    /** @param previous has been checked against the renumbering's extent of it */
    public synchronized void add(Renumbering renumbering, LearntNumbers previous) {
        append(
                renumbering.name(),
                renumbering.from(),
                Arrays.stream(renumbering.previousNumbers()).map(previous::id).toArray());
        known.add(renumbering);
    }

    private void append(NumberingName given, int from, int[] more) {
        if (from != count || !given.equals(name())) {
            throw new IllegalArgumentException("%s from %d was not asked for".formatted(given, from));
        }
        int end = from + more.length;
        int[] all = ids;
        if (end > all.length) {
            int room = Math.max(end, (int) Math.min(4L * end, name().sorted()));
            all = Arrays.copyOf(all, room + room / 32);
        }
        System.arraycopy(more, 0, all, from, more.length);
        ids = all;
        count = end;
    }

    public long bytes() {
        return 4L * ids.length + 8L * Math.max(0, count - name().sorted());
    }
}

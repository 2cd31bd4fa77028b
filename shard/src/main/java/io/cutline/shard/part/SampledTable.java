package io.cutline.shard.part;

/**
 * One of Lucene's tables of values, scaled down to a sample of them. That table places a value by the low bits of its hash, tries
 * one slot after another from there, and doubles when it is half full. A slot here stands for many there, so a long search here is
 * a far longer one there.
 */
final class SampledTable {
    private static final int MOST_OF_ONE_HASH = 16;

    /** Values that nobody chose take so many steps about once in a hundred million times. */
    private static final int MOST_STEPS = 96;

    private static final long TAKEN = 1L << Integer.SIZE;

    private final int valuesPerSample;
    private long[] slots = new long[2];
    private int size;

    /** @param valuesPerSample a power of two */
    SampledTable(int valuesPerSample) {
        this.valuesPerSample = valuesPerSample;
    }

    /** Adds the hash of a new value, and says whether Lucene is quick to place such a one. */
    boolean addQuickly(int hash) {
        if (++size > slots.length / 2) {
            long[] old = slots;
            slots = new long[2 * old.length];
            for (long entry : old) {
                if (entry != 0) {
                    place(entry);
                }
            }
        }
        return place(TAKEN | Integer.toUnsignedLong(hash));
    }

    private boolean place(long entry) {
        int mask = slots.length - 1;
        int slot = Integer.divideUnsigned((int) entry, valuesPerSample) & mask;
        int steps = 0;
        int alike = 1;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            steps++;
            alike += slots[slot] == entry ? 1 : 0;
        }
        slots[slot] = entry;
        return steps < MOST_STEPS && alike < MOST_OF_ONE_HASH;
    }
}

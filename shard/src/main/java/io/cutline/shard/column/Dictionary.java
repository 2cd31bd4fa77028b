package io.cutline.shard.column;

import io.cutline.core.expr.value.Values;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The distinct values of one keyword field on one node, numbered in order of arrival. It only grows, until it is retired.
 *
 * <p>Readers take no lock. They read the size first, and treat a slot that holds a later code as free, which it then was.
 */
public final class Dictionary {
    /** The answer for a value that is absent, or for which there is no room. */
    public static final int NONE = -1;

    /** So few that what one step of their look-up fetched is still in the CPU's cache for the next. */
    private static final int AT_ONCE = 256;

    private static final int BYTES_PER_ENTRY = 64;
    /** It stops at this many times the room that is left, so that one field of unique values cannot starve the rest. */
    private static final int MAX_SHARE = 8;

    private final AtomicLong roomBytes;
    private volatile String[] values = new String[64];
    private volatile int[] hashes = new int[64];

    private volatile int[] table = new int[128];
    private volatile int size;
    private volatile int longest;
    private long bytes;
    private boolean retired;

    /** @param roomBytes what all the node's dictionaries may still take */
    Dictionary(AtomicLong roomBytes) {
        this.roomBytes = roomBytes;
    }

    public int size() {
        return size;
    }

    /** The length of its longest value. */
    public int longest() {
        return longest;
    }

    public String value(int code) {
        return values[code];
    }

    /** The value's hash code, without fetching the value. */
    public int hash(int code) {
        return hashes[code];
    }

    /**
     * Each value's code, or {@link #NONE}. Each step of a look-up misses the CPU's cache, so each is taken for
     * many values in a loop of its own, where the misses overlap.
     */
    public int[] findEach(Object[] wanted) {
        int[] codes = new int[wanted.length];
        int[] fetched = new int[AT_ONCE];
        for (int from = 0; from < wanted.length; from += AT_ONCE) {
            int to = Math.min(wanted.length, from + AT_ONCE);
            guess(wanted, from, to, codes, fetched);
            confirm(wanted, from, to, codes, fetched);
        }
        return codes;
    }

    /** For each value, some code with its fingerprint. {@link #NONE} only if the value is absent. */
    private void guess(Object[] wanted, int from, int to, int[] codes, int[] firstEntries) {
        int known = size;
        int[] slots = table;
        for (int i = from; i < to; i++) {
            codes[i] = ((String) wanted[i]).hashCode();
        }
        for (int i = from; i < to; i++) {
            firstEntries[i - from] = slots[Hashing.slot(codes[i], slots.length)];
        }
        for (int i = from; i < to; i++) {
            codes[i] = firstEntries[i - from] == 0 ? NONE : probe(slots, known, codes[i], null);
        }
    }

    private void confirm(Object[] wanted, int from, int to, int[] codes, int[] lengths) {
        String[] known = values;
        String[] guessed = new String[to - from];
        for (int i = from; i < to; i++) {
            guessed[i - from] = codes[i] == NONE ? "" : known[codes[i]];
        }
        for (int i = 0; i < guessed.length; i++) {
            lengths[i] = guessed[i].length();
        }
        for (int i = from; i < to; i++) {
            String value = (String) wanted[i];
            if (codes[i] != NONE && !(lengths[i - from] == value.length() && value.equals(guessed[i - from]))) {
                codes[i] = find(value);
            }
        }
    }

    /** Writes what {@link #intern} gives for each value, from {@code offset} on. False once there is no room for one. */
    public boolean internAll(String[] wanted, int[] codes, int offset) {
        int[] found = findEach(wanted);
        synchronized (this) {
            for (int i = 0; i < wanted.length; i++) {
                codes[offset + i] = found[i] == NONE ? add(wanted[i]) : found[i];
                if (codes[offset + i] == NONE) {
                    return false;
                }
            }
        }
        return true;
    }

    /** The value's code, which is added if it is new and there is room. */
    public int intern(String value) {
        int code = find(value);
        return code == NONE ? add(value) : code;
    }

    private int find(String value) {
        int known = size;
        return probe(table, known, value.hashCode(), value);
    }

    /** The first code with this hash's fingerprint and, unless it is null, this value. */
    private int probe(int[] slots, int known, int hash, String value) {
        int mask = slots.length - 1;
        int fingerprint = fingerprint(hash, mask);
        for (int slot = Hashing.slot(hash, slots.length); ; slot = (slot + 1) & mask) {
            int entry = slots[slot];
            int code = (entry & mask) - 1;
            if (code < 0 || code >= known) {
                return NONE;
            }
            if ((entry & ~mask) == fingerprint && (value == null || value.equals(values[code]))) {
                return code;
            }
        }
    }

    /** It fills the bits of a slot that no code needs, so that passing over the wrong value seldom fetches it from memory. */
    private static int fingerprint(int hash, int mask) {
        return (int) Values.mix(hash) & ~mask;
    }

    private static void insert(int[] slots, int hash, int code) {
        Hashing.insert(slots, hash, fingerprint(hash, slots.length - 1) | code);
    }

    private synchronized int add(String value) {
        int raced = find(value);
        if (raced != NONE || retired || bytes >= MAX_SHARE * roomBytes.get()) {
            return raced;
        }
        int code = size;
        if (code == values.length) {
            grow();
        }
        values[code] = value;
        hashes[code] = value.hashCode();
        insert(table, hashes[code], code);
        bytes += BYTES_PER_ENTRY + value.length();
        roomBytes.addAndGet(-(BYTES_PER_ENTRY + value.length()));
        longest = Math.max(longest, value.length());
        size = code + 1;
        return code;
    }

    private void grow() {
        values = Arrays.copyOf(values, 2 * size);
        hashes = Arrays.copyOf(hashes, 2 * size);
        int[] larger = new int[4 * size];
        for (int code = 0; code < size; code++) {
            insert(larger, hashes[code], code);
        }
        table = larger;
    }

    /** Stops growing, and gives its room back. Scans that hold it can still read it. */
    synchronized void retire() {
        retired = true;
        roomBytes.addAndGet(bytes);
        bytes = 0;
    }
}

package io.cutline.shard.column;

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

    private static final int BYTES_PER_ENTRY = 64;
    /** It stops at this many times the room that is left, so that one field of unique values cannot starve the rest. */
    private static final int MAX_SHARE = 8;

    private final AtomicLong roomBytes;
    private volatile String[] values = new String[64];
    /** Beside the values, so that passing over the wrong one does not fetch it from memory. */
    private volatile int[] hashes = new int[64];

    private volatile int[] table = new int[128];
    private volatile int size;
    private long bytes;
    private boolean retired;

    /** @param roomBytes what all the node's dictionaries may still take */
    Dictionary(AtomicLong roomBytes) {
        this.roomBytes = roomBytes;
    }

    public int size() {
        return size;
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
     * all the values in a loop of its own, where the misses overlap.
     */
    public int[] findEach(Object[] wanted) {
        int[] guesses = guess(wanted);
        String[] known = values;
        int[] lengths = new int[wanted.length];
        for (int i = 0; i < wanted.length; i++) {
            lengths[i] = guesses[i] == NONE ? NONE : known[guesses[i]].length();
        }
        for (int i = 0; i < wanted.length; i++) {
            String value = (String) wanted[i];
            if (guesses[i] != NONE && !(lengths[i] == value.length() && value.equals(known[guesses[i]]))) {
                guesses[i] = find(value);
            }
        }
        return guesses;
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

    /** For each value, some code with its hash. {@link #NONE} only if the value is absent. */
    private int[] guess(Object[] wanted) {
        int known = size;
        int[] slots = table;
        int[] knownHashes = hashes;
        int[] wantedHashes = new int[wanted.length];
        for (int i = 0; i < wanted.length; i++) {
            wantedHashes[i] = ((String) wanted[i]).hashCode();
        }
        int[] guesses = new int[wanted.length];
        for (int i = 0; i < wanted.length; i++) {
            guesses[i] = Math.min(slots[Hashing.slot(wantedHashes[i], slots.length)], known) - 1;
        }
        int[] foundHashes = new int[wanted.length];
        for (int i = 0; i < wanted.length; i++) {
            foundHashes[i] = knownHashes[Math.max(guesses[i], 0)];
        }
        for (int i = 0; i < wanted.length; i++) {
            if (guesses[i] != NONE && foundHashes[i] != wantedHashes[i]) {
                guesses[i] = probe(wantedHashes[i], null);
            }
        }
        return guesses;
    }

    /** The value's code, which is added if it is new and there is room. */
    public int intern(String value) {
        int code = find(value);
        return code == NONE ? add(value) : code;
    }

    private int find(String value) {
        return probe(value.hashCode(), value);
    }

    /** The first code with this hash and, unless it is null, this value. */
    private int probe(int hash, String value) {
        int known = size;
        int[] slots = table;
        int[] knownHashes = hashes;
        for (int slot = Hashing.slot(hash, slots.length); ; slot = (slot + 1) & (slots.length - 1)) {
            int code = slots[slot] - 1;
            if (code < 0 || code >= known) {
                return NONE;
            }
            if (knownHashes[code] == hash && (value == null || value.equals(values[code]))) {
                return code;
            }
        }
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
        Hashing.insert(table, hashes[code], code);
        bytes += BYTES_PER_ENTRY + value.length();
        roomBytes.addAndGet(-(BYTES_PER_ENTRY + value.length()));
        size = code + 1;
        return code;
    }

    private void grow() {
        values = Arrays.copyOf(values, 2 * size);
        hashes = Arrays.copyOf(hashes, 2 * size);
        int[] larger = new int[4 * size];
        for (int code = 0; code < size; code++) {
            Hashing.insert(larger, hashes[code], code);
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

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

    private static final int BYTES_PER_ENTRY = 60;

    private final AtomicLong roomBytes;
    private volatile String[] values = new String[64];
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

    public int find(String value) {
        int known = size;
        int[] slots = table;
        String[] strings = values;
        int hash = value.hashCode();
        for (int slot = Hashing.slot(hash, slots.length); ; slot = (slot + 1) & (slots.length - 1)) {
            int code = slots[slot] - 1;
            if (code < 0 || code >= known) {
                return NONE;
            }
            if (strings[code].hashCode() == hash && strings[code].equals(value)) {
                return code;
            }
        }
    }

    /** The value's code, which is added if it is new and there is room. */
    public int intern(String value) {
        int code = find(value);
        return code == NONE ? add(value) : code;
    }

    private synchronized int add(String value) {
        int raced = find(value);
        if (raced != NONE || retired || roomBytes.get() <= 0) {
            return raced;
        }
        int code = size;
        if (code == values.length) {
            values = Arrays.copyOf(values, 2 * code);
        }
        if (Hashing.isCrowded(table, code + 1)) {
            int[] larger = new int[2 * table.length];
            for (int known = 0; known < code; known++) {
                Hashing.insert(larger, values[known].hashCode(), known);
            }
            table = larger;
        }
        values[code] = value;
        Hashing.insert(table, value.hashCode(), code);
        bytes += BYTES_PER_ENTRY + value.length();
        roomBytes.addAndGet(-(BYTES_PER_ENTRY + value.length()));
        size = code + 1;
        return code;
    }

    /** Stops growing, and gives its room back. Scans that hold it can still read it. */
    synchronized void retire() {
        retired = true;
        roomBytes.addAndGet(bytes);
        bytes = 0;
    }
}

package io.cutline.shard.column;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Distinct codes of a column that is not text, numbered in order of arrival. It only grows.
 *
 * <p>Readers take no lock. They read the size first, and treat a slot that holds a later number as free, which it then was.
 */
public final class CodeDictionary {
    public static final int NONE = -1;

    private static final int MOST_CODES = 1 << 29;
    private static final int AT_ONCE = 256;

    /** Stands for it, without holding it. */
    public final Object identity = new Object();

    private final LongPredicate hasRoomFor;
    private volatile long[] codes;
    private volatile int[] table;
    private volatile int size;

    /**
     * @param pieces its first codes, which are distinct
     * @param hasRoomFor is asked before it takes so many more bytes
     */
    public CodeDictionary(List<long[]> pieces, LongPredicate hasRoomFor) {
        this.hasRoomFor = hasRoomFor;
        codes = Longs.concat(pieces.toArray(long[][]::new));
        size = codes.length;
        grow();
    }

    private void grow() {
        int count = size;
        long[] more = Arrays.copyOf(codes, 2 * Integer.highestOneBit(count | 8));
        int[] larger = new int[2 * more.length];
        for (int number = 0; number < count; number++) {
            Hashing.insert(larger, more[number], number);
        }
        codes = more;
        table = larger;
    }

    public long[] codes(int from, int to) {
        return Arrays.copyOfRange(codes, from, to);
    }

    public int size() {
        return size;
    }

    public long code(int number) {
        return codes[number];
    }

    private int find(long code) {
        int known = size;
        int[] slots = table;
        for (int slot = Hashing.slot(code, slots.length); ; slot = (slot + 1) & (slots.length - 1)) {
            int number = slots[slot] - 1;
            if (number < 0 || number >= known) {
                return NONE;
            }
            if (codes[number] == code) {
                return number;
            }
        }
    }

    /** Replaces each code by its number, or by {@link #NONE}. Each step is taken for many codes, so that its cache misses overlap. */
    public void findEach(long[] wanted, int count) {
        int known = size;
        int[] slots = table;
        long[] all = codes;
        int[] guesses = new int[Math.min(count, AT_ONCE)];
        long[] guessed = new long[guesses.length];
        for (int from = 0; from < count; from += AT_ONCE) {
            int some = Math.min(AT_ONCE, count - from);
            for (int i = 0; i < some; i++) {
                guesses[i] = slots[Hashing.slot(wanted[from + i], slots.length)] - 1;
            }
            for (int i = 0; i < some; i++) {
                guessed[i] = all[guesses[i] & (all.length - 1)];
            }
            for (int i = 0; i < some; i++) {
                boolean right = guesses[i] < known && guessed[i] == wanted[from + i];
                wanted[from + i] = right || guesses[i] == NONE ? guesses[i] : find(wanted[from + i]);
            }
        }
    }

    /** The code's number, which it is given if it is new. {@link #NONE} if there is no room. */
    public int intern(long code) {
        int number = find(code);
        return number == NONE ? add(code) : number;
    }

    private synchronized int add(long code) {
        int number = size;
        int present = find(code);
        if (present != NONE || number == MOST_CODES) {
            return present;
        }
        if (number == codes.length) {
            if (!hasRoomFor(1)) {
                return NONE;
            }
            grow();
        }
        codes[number] = code;
        Hashing.insert(table, code, number);
        size = number + 1;
        return number;
    }

    /** When it is full its arrays double, and what its users keep for each code takes half as much again. */
    public boolean hasRoomFor(int more) {
        return size + more <= codes.length || hasRoomFor.test(3 * bytes());
    }

    public long bytes() {
        return 8L * codes.length + 4L * table.length;
    }
}

package io.cutline.joinindex.slab;

import io.cutline.core.expr.value.SeededHash;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;

/**
 * Which key each slot of one slab stands for. First come the slots of keys that have no number here, and then one for each number.
 * Its {@link Homes} changes it under its lock, and scans read its ids, and which numbers are aliases, without that.
 */
final class Slots {
    /** Null if the slab follows no numbering, and only then can it get more unnumbered slots. */
    final LearntNumbers numbers;

    private volatile int[] unnumbered;
    private volatile int base;

    /** The numbers below this are known to be homes, aliases or NULL. */
    private volatile int placed;

    private volatile long[] aliasBits = {};

    // The numbers that are aliases, or once were, chained by the hash of their id. A link is a position plus one.
    private int[] heads = new int[1];
    private int[] aliases = {};
    private int[] links = {};
    private int aliasCount;

    /** @param unnumbered their ids. If there are numbers, they fill whole blocks */
    Slots(LearntNumbers numbers, int[] unnumbered) {
        assert numbers == null || unnumbered.length % Long.SIZE == 0;
        this.numbers = numbers;
        this.unnumbered = unnumbered;
        base = unnumbered.length;
    }

    /** The slot of the number 0. */
    int base() {
        return base;
    }

    int placed() {
        return placed;
    }

    int size() {
        return base + placed;
    }

    int id(int slot) {
        return slot < base ? unnumbered[slot] : numbers.id(slot - base);
    }

    int[] unnumbered() {
        return Arrays.copyOf(unnumbered, base);
    }

    int addUnnumbered(int id) {
        assert numbers == null;
        int slot = base;
        int[] ids = ArrayUtil.grow(unnumbered, slot + 1);
        ids[slot] = id;
        unnumbered = ids;
        base = slot + 1;
        return slot;
    }

    /** By block of numbers. It covers those that were placed before the call. */
    long[] aliasBits() {
        return aliasBits;
    }

    /** Places the numbers below {@code count}. */
    void place(int count, IntPredicate isAlias) {
        long[] bits = ArrayUtil.grow(aliasBits, Math.ceilDiv(count, Long.SIZE));
        for (int number = placed; number < count; number++) {
            if (isAlias.test(number)) {
                bits[number >>> 6] |= 1L << number;
                addAlias(number);
            }
        }
        aliasBits = bits;
        placed = count;
    }

    private void addAlias(int number) {
        aliases = ArrayUtil.grow(aliases, aliasCount + 1);
        links = ArrayUtil.grow(links, aliasCount + 1);
        aliases[aliasCount++] = number;
        int first = aliasCount - 1;
        if (aliasCount > heads.length) {
            heads = new int[2 * heads.length];
            first = 0;
        }
        for (int i = first; i < aliasCount; i++) {
            int head = headOf(numbers.id(aliases[i]));
            links[i] = heads[head];
            heads[head] = i + 1;
        }
    }

    private int headOf(int id) {
        return (int) SeededHash.of(id) & (heads.length - 1);
    }

    /** Gives each number that is an alias of the key, until the visitor has had enough. False if it has. */
    boolean visitAliases(int id, IntPredicate wantsMore) {
        for (int link = heads[headOf(id)]; link != 0; link = links[link - 1]) {
            int number = aliases[link - 1];
            if (numbers.id(number) == id && (aliasBits[number >>> 6] >>> number & 1) != 0 && !wantsMore.test(number)) {
                return false;
            }
        }
        return true;
    }

    /** About what share of the numbers are aliases. It needs no lock. */
    double aliasShare() {
        return aliasCount / (placed + 1.0);
    }

    /** An alias has become its key's home. */
    void promote(int number) {
        aliasBits[number >>> 6] &= ~(1L << number);
    }

    long bytes() {
        return 8L * aliasBits.length + 4L * unnumbered.length + 4L * heads.length + 8L * aliases.length;
    }
}

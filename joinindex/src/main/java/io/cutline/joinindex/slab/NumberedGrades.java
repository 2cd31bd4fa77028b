package io.cutline.joinindex.slab;

import io.cutline.core.knob.Knob;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BitUtil;

/**
 * A rough copy of some {@link HighestValues}, in the order of the origin's numbers. A set is then decided 64 members at a time, where
 * their ids would each cost a cache miss. A number has a byte, which is filled when a scan first needs it: seven bits of its key's upper
 * bound, and one that says whether the lower bound has the same. Only a key's first number gets one, since a change must find it.
 *
 * <p>Changes are noted by id, and taken in before each scan. The lock of the {@link NumberDirectory} guards the bytes against each other's
 * writers. Scans read them without it. Thread-safe.
 */
final class NumberedGrades {
    /** It decides nothing. */
    private static final int VAGUE = 0xFE;

    /** A grade of sixteen bits becomes one from 1 to 126. */
    private static final int GRADES_PER_STEP = 521;

    /** With more changes between two scans, it starts afresh. */
    private static final Knob MOST_CHANGES = new Knob("numbered_grades.most_changes", 1 << 17, 4);

    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long LOW_BITS = 0x0101010101010101L;

    /** Gives a key's byte as it is now. */
    private final IntUnaryOperator current;

    private final Map<Integer, OfEpoch> byShard = new HashMap<>();

    /** The ids whose bytes have changed. Null if they are not all known. */
    private IntArrayList changed;

    /** The one by which {@link #byShard} is kept up. It is another once the rows have passed to another origin. */
    private NumberDirectory followed;

    private volatile long bytes;

    NumberedGrades(IntUnaryOperator current) {
        this.current = current;
    }

    static int byteOf(int upper, int lower) {
        return stepOf(upper) << 1 | (stepOf(lower) == stepOf(upper) ? 1 : 0);
    }

    private static int stepOf(int grade) {
        return 1 + grade / GRADES_PER_STEP;
    }

    /** Says that a key's byte has just changed. */
    synchronized void noteChange(int id) {
        if (changed != null && changed.size() < MOST_CHANGES.value()) {
            changed.add(id);
        } else {
            changed = null;
        }
    }

    private synchronized IntArrayList takeChanged() {
        IntArrayList taken = changed;
        changed = taken != null && taken.isEmpty() ? taken : new IntArrayList();
        return taken == null || !taken.isEmpty() ? taken : new IntArrayList(0);
    }

    /** With every change so far. Null unless the directory follows these numbers. */
    OfEpoch of(LearntNumbers numbers, NumberDirectory directory) {
        synchronized (directory) {
            synchronized (byShard) {
                IntArrayList ids = takeChanged();
                takeIn(directory.equals(followed) ? ids : null, directory);
                followed = directory;
                return ofEpoch(numbers, directory);
            }
        }
    }

    private OfEpoch ofEpoch(LearntNumbers numbers, NumberDirectory directory) {
        int shard = numbers.name().shard();
        Object stay = directory.stayOf(numbers);
        if (stay != null
                && (!byShard.containsKey(shard) || !byShard.get(shard).stay.equals(stay))) {
            byShard.put(shard, new OfEpoch(numbers, stay, directory));
            bytes = byShard.values().stream()
                    .mapToLong(own -> own.grades.length)
                    .sum();
        }
        return stay == null ? null : byShard.get(shard);
    }

    private void takeIn(IntArrayList ids, NumberDirectory directory) {
        if (ids == null) {
            byShard.clear();
            return;
        }
        int[] firsts = new int[ids.size()];
        directory.firsts().read(ids.buffer, firsts.length, firsts);
        for (int i = 0; i < firsts.length; i++) {
            OfEpoch own = firsts[i] == AddressTable.NONE
                    ? null
                    : byShard.get(directory.firsts().groupOf(firsts[i]));
            int number = directory.firsts().positionOf(firsts[i]);
            if (own != null && own.stay.equals(directory.stayOf(own.numbers)) && number < own.grades.length) {
                own.grades[number] = (byte) current.applyAsInt(ids.get(i));
            }
        }
    }

    long bytes() {
        return bytes;
    }

    /** The bytes of the whole words of numbers that one epoch had when this was made. */
    final class OfEpoch {
        private final LearntNumbers numbers;
        private final Object stay;
        private final NumberDirectory directory;
        private final byte[] grades;

        private OfEpoch(LearntNumbers numbers, Object stay, NumberDirectory directory) {
            this.numbers = numbers;
            this.stay = stay;
            this.directory = directory;
            grades = new byte[numbers.count() & -Long.SIZE];
        }

        /**
         * Writes which of a word's numbers surely have a row above a grade, and then which may have one from that grade on.
         *
         * @param into has two longs
         */
        void decide(int block, int grade, long[] into) {
            into[0] = 0;
            into[1] = -1;
            if (block < grades.length >>> 6 && !tryDecide(block, stepOf(grade), into)) {
                fill(block);
                tryDecide(block, stepOf(grade), into);
            }
        }

        /** False if some are not filled. Each byte's step is compared by an addition that carries into its high bit. */
        private boolean tryDecide(int block, int step, long[] into) {
            long toReach = (0x80 - step) * LOW_BITS;
            long has = 0;
            long may = 0;
            long filled = HIGH_BITS;
            for (int first = 0; first < Long.SIZE; first += Long.BYTES) {
                long eight = (long) BitUtil.VH_LE_LONG.get(grades, block << 6 | first);
                long steps = eight >>> 1 & ~HIGH_BITS;
                filled &= steps + ~HIGH_BITS;
                may |= Long.compress(steps + toReach, HIGH_BITS) << first;
                has |= Long.compress((steps + toReach - LOW_BITS) & eight << 7, HIGH_BITS) << first;
            }
            into[0] = has;
            into[1] = may;
            return filled == HIGH_BITS;
        }

        private void fill(int block) {
            int[] ids = Arrays.copyOfRange(numbers.ids(), block << 6, (block + 1) << 6);
            int[] firsts = new int[Long.SIZE];
            synchronized (directory) {
                directory.firsts().read(ids, Long.SIZE, firsts);
                int zero = directory.firsts().address(numbers.name().shard(), block << 6);
                for (int i = 0; i < Long.SIZE; i++) {
                    grades[block << 6 | i] = (byte) (firsts[i] == zero + i ? current.applyAsInt(ids[i]) : VAGUE);
                }
            }
        }
    }
}

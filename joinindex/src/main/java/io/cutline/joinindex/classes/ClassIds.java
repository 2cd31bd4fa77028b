package io.cutline.joinindex.classes;

import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.numbering.ClassCode;
import io.cutline.shard.numbering.ClassRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.ArrayUtil;

/**
 * Gives each class a small id for good, and each code of a column a <i>digit</i>. Any thread may call {@link #count} and {@link #compare}.
 * For the rest, its owner keeps readers and the writer apart.
 */
final class ClassIds {
    static final int UNKNOWN = -1;

    private static final int BYTES_PER_CODE = 160;

    /** What the lock-free readers see. The arrays may go on past the count. */
    private record Published(int count, int[][] digits, ClassCode[][] codes) {}

    private final int most;
    private final List<OfColumn> columns = new ArrayList<>();
    private volatile Published published;

    private static final class OfColumn {
        final Map<ClassCode, Integer> digitOfCode = new HashMap<>();
        final List<IntArrayList> classesOfDigit = new ArrayList<>();

        /** Numbers the digits of the columns up to this one, by the number of those before it and its own. */
        final LongIntHashMap prefixes = new LongIntHashMap();

        ClassCode[] codes = {};
        int[] digitOfClass = {};

        int intern(ClassCode code) {
            return digitOfCode.computeIfAbsent(code, _ -> {
                int digit = classesOfDigit.size();
                codes = ArrayUtil.grow(codes, digit + 1);
                codes[digit] = code;
                classesOfDigit.add(new IntArrayList());
                return digit;
            });
        }
    }

    /** With no columns there is one class. */
    ClassIds(int width, int most) {
        this.most = most;
        for (int column = 0; column < width; column++) {
            columns.add(new OfColumn());
        }
        publish(width == 0 ? 1 : 0);
    }

    private void publish(int count) {
        published = new Published(
                count,
                columns.stream().map(column -> column.digitOfClass).toArray(int[][]::new),
                columns.stream().map(column -> column.codes).toArray(ClassCode[][]::new));
    }

    /**
     * The id of each row's class.
     *
     * @throws NoRoomException if the classes would be too many
     */
    int[] intern(ClassRows rows, int count) {
        int[][] digits = new int[columns.size()][];
        Arrays.setAll(
                digits,
                at -> rows.codes().get(at).stream()
                        .mapToInt(columns.get(at)::intern)
                        .toArray());
        int[] ids = new int[count];
        for (int at = 0; at < columns.size(); at++) {
            LongIntHashMap prefixes = columns.get(at).prefixes;
            int[] places = rows.places().get(at);
            for (int row = 0; row < count; row++) {
                long prefix = (long) ids[row] << Integer.SIZE | digits[at][places[row]];
                ids[row] = prefixes.getOrDefault(prefix, prefixes.size());
                if (ids[row] == prefixes.size()) {
                    prefixes.put(prefix, ids[row]);
                }
            }
        }
        int known = count();
        for (int row = 0; row < count; row++) {
            if (ids[row] == known) {
                for (int at = 0; at < columns.size(); at++) {
                    add(known, columns.get(at), digits[at][rows.places().get(at)[row]]);
                }
                known++;
            }
        }
        publish(known);
        if (known > most) {
            throw new NoRoomException();
        }
        return ids;
    }

    private static void add(int id, OfColumn column, int digit) {
        column.digitOfClass = ArrayUtil.grow(column.digitOfClass, id + 1);
        column.digitOfClass[id] = digit;
        column.classesOfDigit.get(digit).add(id);
    }

    int count() {
        return published.count();
    }

    /** By their codes, the first column first. */
    int compare(int one, int other) {
        Published known = published;
        for (int at = 0; at < known.digits().length; at++) {
            int first = known.digits()[at][one];
            int second = known.digits()[at][other];
            if (first != second) {
                return known.codes()[at][first].compareTo(known.codes()[at][second]);
            }
        }
        return 0;
    }

    /** {@link #UNKNOWN} if no class has it. */
    int digitOf(int column, ClassCode code) {
        return columns.get(column).digitOfCode.getOrDefault(code, UNKNOWN);
    }

    /** Every digit of the column is below this. */
    int digits(int column) {
        return columns.get(column).classesOfDigit.size();
    }

    /** By class. What it has for the classes so far never changes. */
    int[] digitsOfClasses(int column) {
        return columns.get(column).digitOfClass;
    }

    int countWith(int column, int digit) {
        return columns.get(column).classesOfDigit.get(digit).size();
    }

    void forEachWith(int column, int digit, IntConsumer action) {
        IntArrayList classes = columns.get(column).classesOfDigit.get(digit);
        for (int i = 0; i < classes.size(); i++) {
            action.accept(classes.buffer[i]);
        }
    }

    long bytes() {
        return columns.stream()
                .mapToLong(column -> column.prefixes.ramBytesUsed()
                        + 2L * Integer.BYTES * column.digitOfClass.length
                        + (long) BYTES_PER_CODE * column.classesOfDigit.size())
                .sum();
    }
}

package io.cutline.joinindex.classes;

import com.google.common.math.LongMath;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.numbering.ClassCode;
import io.cutline.shard.numbering.ClassRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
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
    private static final int COMBINATIONS_PER_CLASS = 6;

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

    /**
     * The same classes with ids in their order, so that what is kept by id lies together for those that a filter passes. Where most
     * combinations of the codes occur, the others get their ids now too, since writes would soon give them ids out of order.
     *
     * @param newIds is given the new id of each class
     */
    ClassIds sorted(int[] newIds) {
        Published known = published;
        long combinations = 1;
        for (int at = 0; at < columns.size(); at++) {
            combinations = LongMath.saturatedMultiply(combinations, digits(at));
        }
        boolean isDense = combinations <= Math.min(most / 2, (long) COMBINATIONS_PER_CLASS * known.count());
        List<List<ClassCode>> codes = new ArrayList<>();
        for (int at = 0; at < columns.size(); at++) {
            codes.add(Arrays.asList(known.codes()[at]).subList(0, digits(at)));
        }
        ClassIds sorted = new ClassIds(columns.size(), most);
        if (isDense) {
            sorted.intern(new ClassRows(codes, everyCombination(codes, (int) combinations)), (int) combinations);
        } else {
            int[] order = inOrder(known.count(), this::compare);
            sorted.intern(
                    new ClassRows(
                            codes,
                            Arrays.stream(known.digits())
                                    .map(digits -> Arrays.stream(order)
                                            .map(id -> digits[id])
                                            .toArray())
                                    .toList()),
                    order.length);
        }
        int[] ids = sorted.intern(new ClassRows(codes, List.of(known.digits())), known.count());
        System.arraycopy(ids, 0, newIds, 0, ids.length);
        return sorted;
    }

    /** By column and combination, the place of its code. They come in the order of {@link #compare}. */
    private static List<int[]> everyCombination(List<List<ClassCode>> codes, int combinations) {
        List<int[]> places = new ArrayList<>();
        int stride = combinations;
        for (List<ClassCode> own : codes) {
            int[] order = inOrder(own.size(), Comparator.comparing(own::get));
            int[] column = new int[combinations];
            stride /= Math.max(1, order.length);
            for (int row = 0; row < combinations; row++) {
                column[row] = order[row / stride % order.length];
            }
            places.add(column);
        }
        return places;
    }

    private static int[] inOrder(int count, Comparator<Integer> order) {
        return IntStream.range(0, count)
                .boxed()
                .sorted(order)
                .mapToInt(Integer::intValue)
                .toArray();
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

package io.cutline.shard.numbering;

import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Coding;
import io.cutline.shard.scan.PartScan;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.ArrayUtil;

/**
 * The distinct values of one column of one shard, each with a code. Code 0 is NULL. The values that it began with follow in rising
 * order, and then the later ones as they came. One thread at a time adds, and any may read the codes below a size that it has seen.
 */
final class ValueTable {
    static final int NULL = 0;

    /** Text with more values than this is left to ordinary scans. */
    static final int MOST_TEXTS = 1 << 16;

    /** Up to this many numbers are told apart by hashing, and more by sorting. */
    private static final int FEW_NUMBERS = 4096;

    private static final int BYTES_PER_ENTRY = 80;

    /** The column has text of too many values, or too long. For the same rows that is so on every replica. */
    static final class TooManyTexts extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Has every text, and the numbers that are not sorted. */
    private final Map<Object, Integer> codes = new ConcurrentHashMap<>();

    private final Type type;
    private final int sorted;

    // By code. One of the two is used.
    private volatile long[] numbers = {0};
    private volatile String[] texts = {null};

    private volatile int size = 1;
    private long textBytes;

    private ValueTable(Type type, int sorted) {
        this.type = type;
        this.sorted = sorted;
    }

    static ValueTable empty(Type type) {
        return new ValueTable(type, 1);
    }

    /** The table of these rows' values. It writes each row's code. */
    static ValueTable of(StoredRows rows, Column column, int[] codes) throws IOException {
        return column.type() == Type.TEXT ? ofTexts(rows, column, codes) : ofNumbers(rows, column, codes);
    }

    private static ValueTable ofTexts(StoredRows rows, Column column, int[] codes) throws IOException {
        ValueTable unsorted = new ValueTable(Type.TEXT, 1);
        unsorted.addAll(rows, column, codes);
        ValueTable table = new ValueTable(Type.TEXT, unsorted.size);
        int[] recoded = new int[unsorted.size];
        Arrays.stream(unsorted.texts, 1, unsorted.size)
                .sorted()
                .forEachOrdered(text -> recoded[unsorted.codeOf(text)] = table.codeOf(text));
        Arrays.setAll(codes, row -> recoded[codes[row]]);
        return table;
    }

    private static ValueTable ofNumbers(StoredRows rows, Column column, int[] codes) throws IOException {
        long[] values = new long[codes.length];
        Map<Object, Integer> few = new HashMap<>();
        int[] counts = {0, 0};
        rows.forEachValue(column, value -> {
            int row = counts[0]++;
            if (value != null) {
                // For now, a code is one more than a place among the values.
                int unseen = counts[1] + 1;
                codes[row] = few.size() < FEW_NUMBERS ? few.computeIfAbsent(value, _ -> unseen) : unseen;
                if (codes[row] == unseen) {
                    values[counts[1]++] = (Long) value;
                }
            }
        });
        long[] distinct = new long[1 + counts[1]];
        System.arraycopy(values, 0, distinct, 1, counts[1]);
        Arrays.sort(distinct, 1, distinct.length);
        int size = 1;
        for (int i = 1; i < distinct.length; i++) {
            if (size == 1 || distinct[i] != distinct[size - 1]) {
                distinct[size++] = distinct[i];
            }
        }
        ValueTable table = new ValueTable(column.type(), size);
        table.numbers = Arrays.copyOf(distinct, size);
        table.size = size;
        for (int place = 0; place < counts[1]; place++) {
            values[place] = Arrays.binarySearch(distinct, 1, size, values[place]);
        }
        Arrays.setAll(codes, row -> codes[row] == NULL ? NULL : (int) values[codes[row] - 1]);
        return table;
    }

    /** Writes the codes of more rows, whose values it takes in. */
    void addAll(StoredRows rows, Column column, int[] into) throws IOException {
        int[] next = {0};
        rows.forEachValue(column, value -> into[next[0]++] = value == null ? NULL : codeOf(value));
    }

    /** The code here of another table's value, which it takes in. That must not be NULL. */
    int codeOf(ValueTable other, int code) {
        return codeOf(type == Type.TEXT ? other.texts[code] : (Object) other.numbers[code]);
    }

    /** The code here of a class's value, which it takes in. */
    int codeOf(ClassCode code) {
        Object value = code.value(type);
        return value == null ? NULL : codeOf(type == Type.TEXT ? value : (Object) Coding.of(value));
    }

    private int codeOf(Object value) {
        int place = value instanceof Long number ? Arrays.binarySearch(numbers, 1, sorted, number) : -1;
        if (place >= 0) {
            return place;
        }
        Integer known = codes.get(value);
        return known != null ? known : add(value);
    }

    private int add(Object value) {
        int code = size;
        if (value instanceof String text) {
            if (code > MOST_TEXTS || text.length() > CodedText.LONGEST) {
                throw new TooManyTexts();
            }
            texts = ArrayUtil.grow(texts, code + 1);
            texts[code] = text;
            textBytes += text.length();
        } else {
            numbers = ArrayUtil.grow(numbers, code + 1);
            numbers[code] = (Long) value;
        }
        codes.put(value, code);
        size = code + 1;
        return code;
    }

    /** How many codes there are, with that of NULL. */
    int size() {
        return size;
    }

    /** Boxed as a vector would box it. */
    Object value(int code) {
        if (code == NULL || type == Type.TEXT) {
            return code == NULL ? null : texts[code];
        }
        return boxed(type, numbers[code]);
    }

    /** The value that has this {@link Coding}. */
    static Object boxed(Type type, long number) {
        return switch (type) {
            case DOUBLE -> Coding.toDouble(number);
            case BOOLEAN -> number != 0;
            default -> number;
        };
    }

    Vector values(int from, int to) {
        VectorBuilder values = new VectorBuilder(type, to - from);
        for (int code = from; code < to; code++) {
            values.add(value(code));
        }
        return values.build();
    }

    BitSet codesOf(PartScan.Passing passing) {
        BitSet found = new BitSet();
        switch (passing) {
            case PartScan.Passing.Texts(var wanted) -> {
                if (wanted.size() < size) {
                    wanted.forEach(text -> found.set(codes.getOrDefault(text, NULL)));
                } else {
                    codes.forEach((text, code) -> found.set(code, wanted.contains((String) text)));
                }
                found.clear(NULL);
            }
            case PartScan.Passing.Ranges(long[] lows, long[] highs) -> markRanges(lows, highs, found);
        }
        return found;
    }

    private void markRanges(long[] lows, long[] highs, BitSet found) {
        int count = size;
        long[] known = numbers;
        int bisected = lows.length < sorted ? sorted : 1;
        for (int i = 0; bisected > 1 && i < lows.length; i++) {
            int low = Arrays.binarySearch(known, 1, sorted, lows[i]);
            int high = Arrays.binarySearch(known, 1, sorted, highs[i]);
            found.set(low >= 0 ? low : ~low, high >= 0 ? high + 1 : ~high);
        }
        for (int code = bisected; code < count; code++) {
            int range = Codes.countThrough(i -> lows[i], lows.length, known[code]) - 1;
            if (range >= 0 && known[code] <= highs[range]) {
                found.set(code);
            }
        }
    }

    /** For the thread that adds. */
    long bytes() {
        return (long) Long.BYTES * numbers.length + (long) BYTES_PER_ENTRY * codes.size() + textBytes;
    }
}

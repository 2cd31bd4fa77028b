package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.BitUtil;

/**
 * A column of a {@link ConciseTable}. One of few values holds each once, and a code of a few bits for each row.
 *
 * @param values by code, or by row if there are no codes
 */
record ConciseColumn(Vector values, int bits, byte[] codes) {
    private static final int FEW_VALUES = 1024;

    /** Of the values that are not NULL. The lowest is above the highest if there are none. */
    record Range(long lowest, long highest) {
        static Range of(List<LongVector> parts) {
            long lowest = Long.MAX_VALUE;
            long highest = Long.MIN_VALUE;
            for (LongVector part : parts) {
                long[] values = part.values();
                for (int row = 0; row < values.length; row++) {
                    if (!part.isNull(row)) {
                        lowest = Math.min(lowest, values[row]);
                        highest = Math.max(highest, values[row]);
                    }
                }
            }
            return new Range(lowest, highest);
        }

        boolean isShorterThan(long length) {
            return lowest <= highest && Long.compareUnsigned(highest - lowest, length) < 0;
        }
    }

    /** @param rowOf for each value of each part, its row here, or -1 to leave it out */
    static ConciseColumn of(Type type, List<Vector> parts, List<int[]> rowOf, int rows) {
        if (type.storage() == Type.Storage.LONG) {
            Range range = Range.of(parts.stream().map(LongVector.class::cast).toList());
            if (range.isShorterThan(FEW_VALUES)) {
                long[] values =
                        LongStream.rangeClosed(range.lowest, range.highest).toArray();
                return coded(new LongVector(type, values, null), parts, rowOf, rows, part -> {
                    long[] numbers = ((LongVector) part).values();
                    int[] codes = new int[numbers.length];
                    Arrays.setAll(codes, row -> part.isNull(row) ? -1 : (int) (numbers[row] - range.lowest));
                    return codes;
                });
            }
        }
        return ofFewTexts(parts, rowOf, rows).orElseGet(() -> plain(type, parts, rowOf, rows));
    }

    /** Each page came with a small dictionary of its own, and these are merged. */
    private static Optional<ConciseColumn> ofFewTexts(List<Vector> parts, List<int[]> rowOf, int rows) {
        Map<TextDictionary, int[]> recodings = new HashMap<>();
        Map<String, Integer> merged = new LinkedHashMap<>();
        for (Vector part : parts) {
            CodedText text = ObjectVector.codesOf(part);
            if (text == null || !text.hasFewValues() || merged.size() > FEW_VALUES) {
                return Optional.empty();
            }
            recodings.computeIfAbsent(
                    text.dictionary(),
                    dictionary -> IntStream.range(0, dictionary.size())
                            .map(code -> merged.computeIfAbsent(dictionary.value(code), _ -> merged.size()))
                            .toArray());
        }
        return Optional.of(coded(ObjectVector.ofFew(merged.keySet()), parts, rowOf, rows, part -> {
            CodedText text = ObjectVector.codesOf(part);
            int[] recoding = recodings.get(text.dictionary());
            int[] codes = text.codes().clone();
            for (int row = 0; row < codes.length; row++) {
                codes[row] = codes[row] < 0 ? -1 : recoding[codes[row]];
            }
            return codes;
        }));
    }

    private static ConciseColumn plain(Type type, List<Vector> parts, List<int[]> rowOf, int rows) {
        int[] order = new int[rows];
        int at = 0;
        for (int[] part : rowOf) {
            for (int row : part) {
                if (row >= 0) {
                    order[row] = at;
                }
                at++;
            }
        }
        List<Batch> batches = parts.stream()
                .map(part -> new Batch(part.size(), List.of(part)))
                .toList();
        return new ConciseColumn(Batch.concat(List.of(type), batches).column(0).gather(order, rows), 0, new byte[0]);
    }

    /** @param codesOf gives the position of each of a part's values in {@code values}, or -1 for NULL */
    private static ConciseColumn coded(
            Vector values, List<Vector> parts, List<int[]> rowOf, int rows, Function<Vector, int[]> codesOf) {
        // NULL has the code after the last value's, and takes no bit unless it occurs.
        char[] byRow = new char[rows];
        int used = 0;
        for (int part = 0; part < parts.size(); part++) {
            used |= scatter(codesOf.apply(parts.get(part)), rowOf.get(part), values.size(), byRow);
        }
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(used);
        return new ConciseColumn(values, bits, pack(byRow, bits));
    }

    /** Gives the bits that any of the codes has. */
    private static int scatter(int[] codes, int[] rows, int ofNull, char[] byRow) {
        int used = 0;
        for (int i = 0; i < rows.length; i++) {
            if (rows[i] >= 0) {
                int code = codes[i] < 0 ? ofNull : codes[i];
                byRow[rows[i]] = (char) code;
                used |= code;
            }
        }
        return used;
    }

    private static byte[] pack(char[] codes, int bits) {
        byte[] packed = new byte[Math.toIntExact((long) codes.length * bits / Byte.SIZE + Integer.BYTES)];
        long word = 0;
        int filled = 0;
        int at = 0;
        for (char code : codes) {
            word |= (long) code << filled;
            filled += bits;
            if (filled >= Integer.SIZE) {
                BitUtil.VH_LE_INT.set(packed, at, (int) word);
                at += Integer.BYTES;
                word >>>= Integer.SIZE;
                filled -= Integer.SIZE;
            }
        }
        BitUtil.VH_LE_INT.set(packed, at, (int) word);
        return packed;
    }

    Vector gather(int[] rows, int count) {
        if (codes.length == 0) {
            return values.gather(rows, count);
        }
        int[] picked = new int[count];
        int ofNull = values.size();
        for (int i = 0; i < count; i++) {
            long bit = (long) rows[i] * bits;
            int code = (int) BitUtil.VH_LE_INT.get(codes, (int) (bit >>> 3)) >>> (bit & 7) & ((1 << bits) - 1);
            picked[i] = code == ofNull ? -1 : code;
        }
        return values.gather(picked, count);
    }

    long sizeInBytes() {
        return values.sizeInBytes() + codes.length;
    }
}

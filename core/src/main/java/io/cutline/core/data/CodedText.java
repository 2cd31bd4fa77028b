package io.cutline.core.data;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A column of text as codes in a dictionary of this node, so that equal codes are equal texts. No string is made until one is read.
 *
 * @param codes {@link TextDictionary#NONE} for NULL
 */
public record CodedText(TextDictionary dictionary, int[] codes) {
    /** Longer text is never coded, so that spelling out a batch cannot take much memory. */
    public static final int LONGEST = 256;

    private static final int FEW_VALUES = 1024;
    private static final int SHORT_VALUE = 64;

    /** Whether its dictionary is small enough to travel with it. */
    public boolean hasFewValues() {
        return dictionary.size() <= FEW_VALUES && dictionary.longest() <= SHORT_VALUE;
    }

    String get(int row) {
        return codes[row] == TextDictionary.NONE ? null : dictionary.value(codes[row]);
    }

    Object[] spell() {
        Object[] values = new Object[codes.length];
        for (int row = 0; row < values.length; row++) {
            values[row] = row > 0 && codes[row] == codes[row - 1] ? values[row - 1] : get(row);
        }
        return values;
    }

    /** Null if some value is too long for that. */
    Utf8Text toUtf8() {
        int values = dictionary.size();
        if (values < codes.length / 2 && codes.length <= Utf8Text.MOST_ROWS) {
            Utf8Text all = new CodedText(dictionary, IntStream.range(0, values).toArray()).toUtf8();
            if (all != null) {
                return all.gather(codes, codes.length);
            }
        }
        Utf8Text.Builder text = new Utf8Text.Builder(codes.length);
        return codes.length <= Utf8Text.MOST_ROWS && dictionary.addUtf8(codes, codes.length, text)
                ? text.finish()
                : null;
    }

    CodedText gather(int[] rows, int count) {
        return new CodedText(dictionary, pick(codes, rows, count));
    }

    /** Text that can travel only spelled out is counted as it would then be. */
    long sizeInBytes() {
        long perRow = hasFewValues() ? 4 : 52 + dictionary.longest();
        return 64 + perRow * codes.length;
    }

    /** Empty if the parts have no dictionary in common, and too many values to make one. */
    static Optional<CodedText> concat(List<CodedText> parts, int rows) {
        TextDictionary first = parts.getFirst().dictionary;
        boolean shared = parts.stream().allMatch(part -> part.dictionary.equals(first));
        if (!shared && !parts.stream().allMatch(CodedText::hasFewValues)) {
            return Optional.empty();
        }
        Vocabulary merged = new Vocabulary();
        int[] codes = new int[rows];
        int offset = 0;
        for (CodedText part : parts) {
            if (shared) {
                System.arraycopy(part.codes, 0, codes, offset, part.codes.length);
            } else {
                merged.recode(part, codes, offset);
            }
            offset += part.codes.length;
        }
        return Optional.of(new CodedText(shared ? first : merged, codes));
    }

    static int[] pick(int[] values, int[] rows, int count) {
        int[] picked = new int[count];
        for (int i = 0; i < count; i++) {
            picked[i] = rows[i] < 0 ? TextDictionary.NONE : values[rows[i]];
        }
        return picked;
    }
}

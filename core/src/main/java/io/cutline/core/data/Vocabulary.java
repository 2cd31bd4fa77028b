package io.cutline.core.data;

import io.cutline.core.expr.value.SeededHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The dictionary of one column that has few values, which travels with it. It is filled before it is shared. */
final class Vocabulary implements TextDictionary {
    private final List<String> values = new ArrayList<>();
    private final Map<String, Integer> codes = new HashMap<>();
    private int longest;

    int add(String value) {
        Integer known = codes.putIfAbsent(value, values.size());
        if (known != null) {
            return known;
        }
        values.add(value);
        longest = Math.max(longest, value.length());
        return values.size() - 1;
    }

    /** Writes the text's codes here from {@code offset} on, and adds the values that it has. Its dictionary is small. */
    void recode(CodedText text, int[] into, int offset) {
        // By code plus one, the new code plus two.
        int[] recoded = new int[text.dictionary().size() + 1];
        recoded[0] = NONE + 2;
        int[] from = text.codes();
        for (int row = 0; row < from.length; row++) {
            int slot = from[row] + 1;
            if (recoded[slot] == 0) {
                recoded[slot] = add(text.dictionary().value(from[row])) + 2;
            }
            into[offset + row] = recoded[slot] - 2;
        }
    }

    @Override
    public int size() {
        return values.size();
    }

    @Override
    public int longest() {
        return longest;
    }

    @Override
    public String value(int code) {
        return values.get(code);
    }

    @Override
    public int hash(int code) {
        return values.get(code).hashCode();
    }

    @Override
    public long seededHash(int code) {
        return SeededHash.of(values.get(code));
    }

    @Override
    public int[] findEach(Object[] wanted) {
        return Arrays.stream(wanted)
                .mapToInt(value -> codes.getOrDefault((String) value, NONE))
                .toArray();
    }
}

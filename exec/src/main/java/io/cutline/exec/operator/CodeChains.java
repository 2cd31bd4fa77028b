package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.TextDictionary;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;

/** Chains a build side's rows by one coded key. A bit for each code finds the repeats, and only they are hashed. */
final class CodeChains {
    /** A bit for each code of a dictionary is worth clearing if there is a row for every so many. */
    private static final int CODES_PER_ROW = 1024;

    private CodeChains() {}

    static boolean suits(CodedText keys) {
        return keys.dictionary().size() < (long) CODES_PER_ROW * keys.codes().length;
    }

    /** Gives the first row of each key, and links the others to it in {@code next}, which holds -1 throughout. */
    static int[] chain(CodedText keys, boolean nullsMatch, int[] next, Runnable checkpoint) {
        int[] codes = keys.codes();
        // By code plus one, for NULL's sake.
        FixedBitSet seen = new FixedBitSet(keys.dictionary().size() + 1);
        int[] first = new int[codes.length];
        int[] repeats = {};
        int keyCount = 0;
        int repeatCount = 0;
        for (int row = 0; row < codes.length; row++) {
            if (codes[row] == TextDictionary.NONE && !nullsMatch) {
                continue;
            }
            if (seen.getAndSet(codes[row] + 1)) {
                repeats = ArrayUtil.grow(repeats, repeatCount + 1);
                repeats[repeatCount++] = row;
            } else {
                first[keyCount++] = row;
            }
        }
        first = Arrays.copyOf(first, keyCount);
        if (repeatCount > 0) {
            checkpoint.run();
            link(codes, seen, first, Arrays.copyOf(repeats, repeatCount), next, checkpoint);
        }
        return first;
    }

    private static void link(
            int[] codes, FixedBitSet seen, int[] first, int[] repeats, int[] next, Runnable checkpoint) {
        for (int row : repeats) {
            seen.clear(codes[row] + 1);
        }
        int[] heads = new int[repeats.length];
        int count = 0;
        for (int row : first) {
            if (!seen.get(codes[row] + 1)) {
                heads[count++] = row;
            }
        }
        Batch headKeys = keysOf(codes, heads, 0, count);
        KeyIndex index = new KeyIndex(Batches.types(headKeys), count);
        index.add(headKeys);
        for (int from = 0; from < repeats.length; from += Batch.TARGET_ROWS) {
            checkpoint.run();
            int[] numbers =
                    index.find(keysOf(codes, repeats, from, Math.min(repeats.length, from + Batch.TARGET_ROWS)));
            for (int i = 0; i < numbers.length; i++) {
                next[repeats[from + i]] = next[heads[numbers[i]]];
                next[heads[numbers[i]]] = repeats[from + i];
            }
        }
    }

    private static Batch keysOf(int[] codes, int[] rows, int from, int to) {
        int[] picked = new int[to - from];
        Arrays.setAll(picked, i -> codes[rows[from + i]]);
        return new Batch(picked.length, List.of(Batches.asNumbers(picked)));
    }
}

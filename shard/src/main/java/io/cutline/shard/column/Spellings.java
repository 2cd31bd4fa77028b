package io.cutline.shard.column;

import java.util.Arrays;
import java.util.UUID;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;

/**
 * What some numbers of one dictionary stand for.
 *
 * @param utf8 their texts, side by side
 * @param rows about how many rows that dictionary serves on its own node, or 0 if they have yet to be counted
 */
public record Spellings(UUID dictionary, int[] numbers, int[] lengths, byte[] utf8, long rows) {
    /** Those numbers, and then the ones from {@code from} up to {@code to}. */
    static int[] withRange(int[] numbers, int from, int to) {
        int[] all = Arrays.copyOf(numbers, numbers.length + Math.max(0, to - from));
        for (int i = numbers.length; i < all.length; i++) {
            all[i] = from + i - numbers.length;
        }
        return all;
    }

    BytesRefIterator texts() {
        BytesRef text = new BytesRef(utf8, 0, 0);
        int[] next = {0};
        return () -> {
            text.offset += text.length;
            text.length = lengths[next[0]++];
            return text;
        };
    }
}

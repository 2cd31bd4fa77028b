package io.cutline.shard.part;

import java.io.IOException;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A Bloom filter of a segment's ids. Every write asks each segment for its id, and most lack it. An id sets four bits of
 * one word, and about one stranger in thirty passes.
 */
final class IdFilter {
    private static final int IDS_PER_WORD = 8;
    private static final long SCRAMBLE = 0x9E3779B97F4A7C15L;

    private final long[] words;

    IdFilter(Terms ids) throws IOException {
        words = new long[Math.toIntExact(ids.size() / IDS_PER_WORD + 1)];
        TermsEnum each = ids.iterator();
        for (BytesRef id = each.next(); id != null; id = each.next()) {
            int hash = hash(id);
            words[wordOf(hash)] |= bitsOf(hash);
        }
    }

    boolean mayContain(BytesRef id) {
        int hash = hash(id);
        return (bitsOf(hash) & ~words[wordOf(hash)]) == 0;
    }

    /** Not with the seed that routes ids, whose hashes are alike within a shard. */
    private static int hash(BytesRef id) {
        return StringHelper.murmurhash3_x86_32(id, 1);
    }

    private int wordOf(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
    }

    private static long bitsOf(int hash) {
        long choice = hash * SCRAMBLE;
        return (1L << (choice >>> 58)) | (1L << (choice >>> 52)) | (1L << (choice >>> 46)) | (1L << (choice >>> 40));
    }
}

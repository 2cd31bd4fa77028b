package io.cutline.shard.projection;

import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.util.Arrays;

/** The sequence numbers of the rows that a reader sees, as bits, in pages that are left out where they would be empty. Immutable. */
final class LiveRows {
    private static final int PAGE_BITS = 16;
    private static final int PAGE_WORDS = (1 << PAGE_BITS) / Long.SIZE;
    private static final long[] EMPTY = new long[PAGE_WORDS];

    private final long[][] pages;

    @SuppressWarnings("ReferenceEquality")
    LiveRows(PartsReader reader) {
        pages = new long[Math.toIntExact((reader.seqNo() >> PAGE_BITS) + 1)][];
        Arrays.fill(pages, EMPTY);
        for (Part part : reader.parts()) {
            for (int row = 0, end = part.rowsThrough(reader.seqNo()); row < end; row++) {
                if (part.endVersions().isVisible(row, reader.seqNo())) {
                    long seqNo = part.seqNo(row);
                    int page = (int) (seqNo >>> PAGE_BITS);
                    pages[page] = pages[page] == EMPTY ? new long[PAGE_WORDS] : pages[page];
                    pages[page][(int) (seqNo >>> 6) & (PAGE_WORDS - 1)] |= 1L << seqNo;
                }
            }
        }
    }

    /** The number is not above the reader's. */
    boolean has(long seqNo) {
        return (pages[(int) (seqNo >>> PAGE_BITS)][(int) (seqNo >>> 6) & (PAGE_WORDS - 1)] >>> seqNo & 1) != 0;
    }
}

package io.cutline.joinindex.build;

import io.cutline.joinindex.slab.RowName;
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

    /**
     * As {@link io.cutline.joinindex.slab.Slabs.Ended}. No branch depends on a bit, so the cache misses overlap.
     *
     * @param byMember the rows of any other member are not ended. No row is later than its member's reader
     */
    static long endedAmong(LiveRows[] byMember, long[] names, int count) {
        long ended = 0;
        for (int i = 0; i < count; i++) {
            int member = RowName.member(names[i]);
            if (member < byMember.length && byMember[member] != null) {
                long seqNo = RowName.seqNo(names[i]);
                long word = byMember[member].pages[(int) (seqNo >>> PAGE_BITS)][(int) (seqNo >>> 6) & (PAGE_WORDS - 1)];
                ended |= (~word >>> seqNo & 1) << i;
            }
        }
        return ended;
    }
}

package io.cutline.shard.memory;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.MemorySegmentAccessInput;
import org.apache.lucene.store.ReadAdvice;
import org.apache.lucene.store.ReadOnceHint;

/**
 * Asks the disk ahead of one reader of a mapped file, for as long as that reader keeps moving forwards. For one thread.
 *
 * <p>The system's own read-ahead is turned off. It reads as much as 8 MB around each page that is missing, so that look-ups of single
 * rows fill the disk's bandwidth once the files outgrow the page cache (journal/fitting-a-node.md).
 */
public final class ReadAhead {
    private static final int MADV_WILLNEED = 3;

    /** A reader that skips no more than this is still sooner served by a few large reads. */
    private static final int LONGEST_STEP_BYTES = 16 << 10;

    private static final int LEAST_RUN_BYTES = 32 << 10;
    private static final int MOST_AHEAD_BYTES = 2 << 20;

    /** Whole pages on any machine, and no more than Linux reads for one call with its default settings. */
    private static final int BYTES_AT_ONCE = 128 << 10;

    private final IndexInput file;
    private long runFrom;
    private long last = Long.MAX_VALUE;
    private long askedTo;

    public ReadAhead(IndexInput file) {
        this.file = file;
    }

    /** Has the folder's files read page by page, except for those that are opened to be read through. */
    public static MMapDirectory takeOver(MMapDirectory folder) {
        folder.setReadAdvice((_, context) ->
                context.hints().contains(ReadOnceHint.INSTANCE) ? Optional.empty() : Optional.of(ReadAdvice.RANDOM));
        return folder;
    }

    /** Says that the reader is about to read this byte. */
    public void reach(long at) throws IOException {
        if (Math.abs(at - last) > LONGEST_STEP_BYTES) {
            runFrom = at;
            askedTo = at & -BYTES_AT_ONCE;
        }
        last = at;
        if (at - runFrom >= LEAST_RUN_BYTES) {
            askUpTo(Math.min(file.length(), at + Math.min(at - runFrom, MOST_AHEAD_BYTES)));
        }
    }

    private void askUpTo(long end) throws IOException {
        for (; askedTo < end; askedTo += BYTES_AT_ONCE) {
            MemorySegment pages = file instanceof MemorySegmentAccessInput mapped
                    ? mapped.segmentSliceOrNull(askedTo, Math.min(BYTES_AT_ONCE, file.length() - askedTo))
                    : null;
            if (pages != null && MMapDirectory.supportsMadvise()) {
                Libc.call(Libc.MADVISE, pages, pages.byteSize(), MADV_WILLNEED);
            }
        }
    }
}

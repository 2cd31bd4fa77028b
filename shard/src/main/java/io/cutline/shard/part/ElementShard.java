package io.cutline.shard.part;

import io.cutline.core.data.Table;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import java.time.Duration;
import java.util.List;

/**
 * A shard's nested table, as a shard of its own, whose parts are {@link ElementPart}s. Each element has a number of its own: its document's
 * sequence number, and in the low bits its place among that document's elements. So projections follow it as they do any shard.
 */
public record ElementShard(LiveShard documents, List<String> nesting) implements LiveShard {
    private static final int PLACE_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(Table.MAX_ELEMENTS);

    /** The number of a document's first element, and that at which a write ends the elements that it replaces. */
    static long firstOf(long seqNo) {
        return seqNo << PLACE_BITS;
    }

    /** The number at which a reader sees what one of the documents does at this one. */
    public static long through(long seqNo) {
        return firstOf(seqNo + 1) - 1;
    }

    /** The sequence number of an element's document. */
    public static long documentOf(long number) {
        return number >> PLACE_BITS;
    }

    @Override
    public ShardStore.Settings settings() {
        return documents.settings();
    }

    @Override
    public long maxSeqNo() {
        return through(documents.maxSeqNo());
    }

    @Override
    public Shard.Opened openReader(long number) {
        if (number > maxSeqNo() || number > Shard.MAX_SEQ_NO) {
            return new Shard.Opened.Behind(maxSeqNo());
        }
        if (!(documents.openReader(documentOf(number)) instanceof Shard.Opened.Ready(PartsReader reader))) {
            return new Shard.Opened.Expired(floorSeqNo());
        }
        try {
            return new Shard.Opened.Ready(reader.elements(nesting, number, reader::close));
        } catch (RuntimeException | Error e) {
            reader.close();
            throw e;
        }
    }

    @Override
    public long floorSeqNo() {
        return through(documents.floorSeqNo());
    }

    @Override
    public void lease(String holder, long number, Duration duration) {
        documents.lease(holder, documentOf(number + 1) - 1, duration);
    }

    /** An estimate. */
    @Override
    public long count() {
        if (!(documents.openReader(documents.maxSeqNo()) instanceof Shard.Opened.Ready(PartsReader reader))) {
            return documents.count();
        }
        try (reader) {
            return Math.round((double) documents.count()
                    * (double) reader.elements(nesting).rows()
                    / (double) Math.max(1, reader.rows()));
        }
    }

    /** Also once its numbers are too high to name a projection's rows. Its parts are then scanned. */
    @Override
    public boolean isClosed() {
        return documents.isClosed() || maxSeqNo() > Shard.MAX_SEQ_NO;
    }
}

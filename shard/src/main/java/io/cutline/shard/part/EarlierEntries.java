package io.cutline.shard.part;

import java.io.IOException;
import java.util.function.LongPredicate;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.FixedBitSet;

/** The rows and tombstones of a segment that were written up to a number. */
public record EarlierEntries(FixedBitSet entries, long liveRows) {
    /** @param isEnded by a row's own number, whether it had been superseded by then */
    public static EarlierEntries of(LeafReader segment, long throughSeqNo, LongPredicate isEnded) throws IOException {
        FixedBitSet entries = new FixedBitSet(segment.maxDoc());
        int rows = SegmentLayout.rowsOf(segment);
        long liveRows = 0;
        NumericDocValues seqNos = DocValues.getNumeric(segment, SegmentLayout.SEQ_NO);
        for (int entry = 0; entry < segment.maxDoc(); entry++) {
            if (seqNos.advanceExact(entry) && seqNos.longValue() <= throughSeqNo) {
                entries.set(entry);
                liveRows += entry < rows && !isEnded.test(seqNos.longValue()) ? 1 : 0;
            }
        }
        return new EarlierEntries(entries, liveRows);
    }
}

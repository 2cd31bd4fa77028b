package io.cutline.shard.store;

import io.cutline.core.memory.Turns;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What a shard's superseded rows took on disk at one time, by when they were superseded. No row's size is stored, so they are read. */
final class HistoryWeight {
    static final HistoryWeight NONE = new HistoryWeight(-1, -1);

    private static final int SPANS = 256;
    private static final int SAMPLED_ROWS = 32;

    /** An id, a number and a version. */
    private static final int BYTES_BESIDE_SOURCE = 16;

    /** A value and its index. This bounds the error if the sample misses a segment's few large rows. */
    private static final double MOST_DISK_PER_BYTE = 2;

    private final long afterSeqNo;
    private final long throughSeqNo;
    private final long seqNosPerSpan;
    private final double[] bytesBySpan = new double[SPANS];

    private HistoryWeight(long afterSeqNo, long throughSeqNo) {
        this.afterSeqNo = afterSeqNo;
        this.throughSeqNo = throughSeqNo;
        seqNosPerSpan = Math.max(1, Math.ceilDiv(throughSeqNo - afterSeqNo, SPANS));
    }

    /** Of the rows superseded after one number and by another. */
    static HistoryWeight of(List<Segment> segments, long afterSeqNo, long throughSeqNo, Turns reads)
            throws IOException {
        HistoryWeight weight = new HistoryWeight(afterSeqNo, throughSeqNo);
        for (Segment segment : segments) {
            weight.add(segment, reads);
        }
        return weight;
    }

    /** Reads nothing. A segment that has grown since the number counts whole, as its few superseded rows may be its large ones. */
    static long suspectedBytes(List<Segment> segments, long seqNo) {
        double bytes = 0;
        for (Segment segment : segments) {
            double superseded = segment.endVersions().count();
            if (superseded > 0) {
                boolean hasGrown = segment.seqNo(segment.rows() - 1) > seqNo;
                bytes += (double) segment.diskBytes() * (hasGrown ? 1 : superseded / segment.rows());
            }
        }
        return (long) bytes;
    }

    /** It errs low, by the span that the number lies in. */
    long bytesAfter(long seqNo) {
        long first = Math.ceilDiv(Math.min(seqNo, throughSeqNo) - afterSeqNo, seqNosPerSpan);
        return (long)
                Arrays.stream(bytesBySpan, Math.clamp(first, 0, SPANS), SPANS).sum();
    }

    /** Shares the segment's files among its rows by the lengths of their sources. */
    private void add(Segment segment, Turns reads) throws IOException {
        int[] kept = segment.endings().between(afterSeqNo, throughSeqNo);
        if (kept.length == 0) {
            return;
        }
        int[] lengths = segment.sourceLengths(kept, reads);
        double otherLength = IntStream.of(segment.sourceLengths(sampleBeside(kept, segment.rows()), reads))
                .average()
                .orElse(0);
        double allBytes = (double) IntStream.of(lengths).asLongStream().sum()
                + otherLength * (segment.rows() - kept.length)
                + (double) BYTES_BESIDE_SOURCE * segment.entries();
        double diskPerByte = Math.min(MOST_DISK_PER_BYTE, (double) segment.diskBytes() / allBytes);
        for (int i = 0; i < kept.length; i++) {
            int span = (int) ((segment.endVersions().endOf(kept[i]) - afterSeqNo - 1) / seqNosPerSpan);
            bytesBySpan[span] += diskPerByte * (lengths[i] + BYTES_BESIDE_SOURCE);
        }
    }

    /** Evenly spread over the rows that are not among these rising ones. */
    private static int[] sampleBeside(int[] kept, int rows) {
        int others = rows - kept.length;
        int[] sample = new int[Math.min(SAMPLED_ROWS, others)];
        int skipped = 0;
        for (int i = 0; i < sample.length; i++) {
            int place = (int) ((2L * i + 1) * others / (2L * sample.length));
            while (skipped < kept.length && kept[skipped] <= place + skipped) {
                skipped++;
            }
            sample[i] = place + skipped;
        }
        return sample;
    }
}

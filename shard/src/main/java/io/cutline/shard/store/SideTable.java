package io.cutline.shard.store;

import io.cutline.shard.part.Part;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;

/** Moves end versions to new segments, from the parts that they replace or from a commit. Rows are known by sequence number. */
final class SideTable {
    private final List<Segment> targets;
    private int segment;
    private int row;

    private SideTable(List<Segment> targets) {
        this.targets = targets;
    }

    /** Both lists are in sequence order. Rows that a merge left out are passed over. */
    static void carry(List<? extends Part> from, List<Segment> to) {
        SideTable table = new SideTable(to);
        for (Part part : from) {
            part.endVersions().forEachThrough(Long.MAX_VALUE, (row, at) -> table.mark(part.seqNo(row), at));
        }
    }

    /** The end versions up to {@code maxSeqNo}. Those at or below the floor all read alike, so they take a byte or two. */
    static String encode(List<Segment> segments, long floorSeqNo, long maxSeqNo) {
        ByteBuffersDataOutput out = new ByteBuffersDataOutput();
        long[] previous = {0};
        for (Segment segment : segments) {
            segment.endVersions().forEachThrough(maxSeqNo, (row, at) -> {
                write(out, segment.seqNo(row) - previous[0], at - floorSeqNo);
                previous[0] = segment.seqNo(row);
            });
        }
        return Base64.getEncoder().encodeToString(out.toArrayCopy());
    }

    static void decode(String encoded, long floorSeqNo, List<Segment> to) {
        ByteArrayDataInput in = new ByteArrayDataInput(Base64.getDecoder().decode(encoded));
        SideTable table = new SideTable(to);
        long seqNo = 0;
        while (!in.eof()) {
            long head = in.readVLong();
            seqNo += head >>> 1;
            table.mark(seqNo, floorSeqNo + ((head & 1) == 0 ? 0 : in.readVLong()));
        }
    }

    private static void write(ByteBuffersDataOutput out, long gap, long aboveFloor) {
        try {
            out.writeVLong(gap << 1 | (aboveFloor > 0 ? 1 : 0));
            if (aboveFloor > 0) {
                out.writeVLong(aboveFloor);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Numbers must rise from call to call. */
    private void mark(long seqNo, long at) {
        for (; segment < targets.size(); segment++, row = 0) {
            Segment target = targets.get(segment);
            while (row < target.rows() && target.seqNo(row) < seqNo) {
                row++;
            }
            if (row < target.rows()) {
                if (target.seqNo(row) == seqNo) {
                    target.endings().inherit(row, at);
                }
                return;
            }
        }
    }
}

package io.cutline.shard.store;

import io.cutline.shard.part.Part;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.function.LongConsumer;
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

    /** The end versions up to {@code maxSeqNo}. Those at or below the floor all read alike, so they take a byte or two, unless a pin sees the row. */
    static String encode(List<Segment> segments, long floorSeqNo, long maxSeqNo, PinnedNumbers pins) {
        ByteBuffersDataOutput out = new ByteBuffersDataOutput();
        long[] previous = {0};
        for (Segment segment : segments) {
            segment.endVersions().forEachThrough(maxSeqNo, (row, at) -> {
                long seqNo = segment.seqNo(row);
                write(out, seqNo - previous[0], at - floorSeqNo, at > floorSeqNo || pins.see(seqNo, at));
                previous[0] = seqNo;
            });
        }
        return Base64.getEncoder().encodeToString(out.toArrayCopy());
    }

    static void decode(String encoded, long floorSeqNo, List<Segment> to) {
        read(encoded, floorSeqNo, new SideTable(to)::mark);
    }

    /** The table as it was at a number, against that as its floor. {@code ended} is told its rows, in order. */
    static String rewind(String encoded, long floorSeqNo, long throughSeqNo, LongConsumer ended) {
        ByteBuffersDataOutput out = new ByteBuffersDataOutput();
        long[] previous = {0};
        read(encoded, floorSeqNo, (seqNo, at) -> {
            if (at <= throughSeqNo) {
                write(out, seqNo - previous[0], 0, false);
                previous[0] = seqNo;
                ended.accept(seqNo);
            }
        });
        return Base64.getEncoder().encodeToString(out.toArrayCopy());
    }

    private interface Marks {
        void mark(long seqNo, long at);
    }

    private static void read(String encoded, long floorSeqNo, Marks table) {
        ByteArrayDataInput in = new ByteArrayDataInput(Base64.getDecoder().decode(encoded));
        long seqNo = 0;
        while (!in.eof()) {
            long head = in.readVLong();
            seqNo += head >>> 1;
            // No reader sees such a row, so it may as well have been superseded at once.
            table.mark(seqNo, (head & 1) == 0 ? seqNo + 1 : floorSeqNo + readDistance(in));
        }
    }

    /** One that is not above the floor comes after a 0. */
    private static long readDistance(ByteArrayDataInput in) {
        long above = in.readVLong();
        return above > 0 ? above : -in.readVLong();
    }

    private static void write(ByteBuffersDataOutput out, long gap, long aboveFloor, boolean exact) {
        try {
            out.writeVLong(gap << 1 | (exact ? 1 : 0));
            if (exact && aboveFloor <= 0) {
                out.writeVLong(0);
            }
            if (exact) {
                out.writeVLong(Math.abs(aboveFloor));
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

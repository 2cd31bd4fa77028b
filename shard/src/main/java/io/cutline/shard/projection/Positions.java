package io.cutline.shard.projection;

import io.cutline.shard.column.Codes;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Where each row of the shards went when a projection was sorted, so that a write can stamp the row that it ends.
 *
 * @param byMember each member's parts, oldest first
 */
record Positions(List<List<OfPart>> byMember) {
    static final int LEFT_OUT = -1;

    /**
     * @param seqNos of the part's rows. A segment's own are shared, and outlive it here
     * @param positions an int for each of those that had been written
     */
    record OfPart(Codes seqNos, MemorySegment positions) {
        int rows() {
            return (int) (positions.byteSize() / Integer.BYTES);
        }

        int get(int row) {
            return positions.getAtIndex(Layouts.INT, row);
        }

        void set(int row, int position) {
            positions.setAtIndex(Layouts.INT, row, position);
        }
    }

    /** The member's row with this number was live when the rows were sorted. */
    int find(int member, long seqNo) {
        for (OfPart part : byMember.get(member)) {
            if (seqNo <= part.seqNos.max()) {
                int row = part.seqNos.countThrough(seqNo) - 1;
                assert part.seqNos.get(row) == seqNo;
                return part.get(row);
            }
        }
        throw new IllegalStateException("no row had the number " + seqNo);
    }

    long heapBytes() {
        return byMember.stream()
                .flatMap(List::stream)
                .mapToLong(part -> part.seqNos.bytes())
                .sum();
    }
}

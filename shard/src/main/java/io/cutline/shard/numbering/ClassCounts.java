package io.cutline.shard.numbering;

import io.cutline.core.cpu.Effort;
import io.cutline.shard.numbering.OrderedColumns.Ordered;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many of one epoch's rows are in each class, by some columns. It counts them all once, and then follows the writes to and fro between
 * the readers that ask. Thread-safe.
 */
final class ClassCounts {
    /** Those whose codes it counts by, as far as any reader has had them. */
    private List<Ordered> columns = List.of();

    /** For each column, how many bits of a class's place its code takes. The last column has the lowest. */
    private int[] widths = {};

    private int[] counts = {};

    /** The last census of some shards of which this one is the first. Null before there has been one. */
    volatile NodeCensus lastOfNode;

    /** What the counts are of. */
    private Tail.Seen counted;

    /**
     * Adds its counts to a node's.
     *
     * @param given the columns, whole at the reader's number
     * @param offsets by column and its code here: what that adds to a class's place in the total
     */
    synchronized void addTo(long[] total, int[][] offsets, List<Ordered> given, Tail.Seen seen) {
        if (canFollow(given)) {
            columns = IntStream.range(0, given.size())
                    .mapToObj(at ->
                            (given.get(at).throughSeqNo() > columns.get(at).throughSeqNo() ? given : columns).get(at))
                    .toList();
            follow(seen);
        } else {
            columns = given;
            countAll(seen);
        }
        counted = seen;
        for (int place = 0; place < counts.length; place++) {
            if (counts[place] != 0) {
                int inTotal = 0;
                for (int column = widths.length - 1, rest = place; column >= 0; rest >>>= widths[column--]) {
                    inTotal += offsets[column][rest & ((1 << widths[column]) - 1)];
                }
                total[inTotal] += counts[place];
            }
        }
    }

    private boolean canFollow(List<Ordered> given) {
        for (int at = 0; counted != null && at < given.size(); at++) {
            Ordered column = given.get(at);
            if (!column.values().equals(columns.get(at).values())
                    || column.values().size() > 1 << widths[at]
                    || column.floorSeqNo() != columns.get(at).floorSeqNo()) {
                return false;
            }
        }
        return counted != null;
    }

    private void follow(Tail.Seen seen) {
        Tail.Seen later = seen.writes() > counted.writes() ? seen : counted;
        int sign = seen.writes() > counted.writes() ? 1 : -1;
        for (int write = Math.min(seen.writes(), counted.writes()); write < later.writes(); write++) {
            if (later.endedSlots()[write] != Tail.NONE) {
                counts[placeOf(later.endedSlots()[write])] -= sign;
            }
            if (later.numbers()[write] != Tail.NONE) {
                counts[placeOf(later.sorted() + write)] += sign;
            }
        }
    }

    private void countAll(Tail.Seen seen) {
        counted = null;
        widths = new int[columns.size()];
        int bits = 0;
        for (int at = 0; at < widths.length; at++) {
            widths[at] = widthFor(columns.get(at).values().size());
            bits += widths[at];
        }
        counts = new int[1 << bits];
        for (int word = 0; word < seen.visible().length; word++) {
            for (long left = seen.visible()[word]; left != 0; ) {
                int slot = word << 6 | Long.numberOfTrailingZeros(left);
                long same = left;
                for (Ordered column : columns) {
                    same &= column.planes().sameAs(slot);
                }
                counts[placeOf(slot)] += Long.bitCount(same);
                left ^= same;
            }
        }
        Effort.spend(seen.slots());
    }

    static int widthFor(int codes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(codes - 1);
    }

    private int placeOf(int slot) {
        int place = 0;
        for (int at = 0; at < widths.length; at++) {
            place = place << widths[at] | columns.get(at).planes().get(slot);
        }
        return place;
    }
}

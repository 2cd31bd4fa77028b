package io.cutline.joinindex.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.joinindex.slab.Probe;
import io.cutline.joinindex.slab.TagTable;
import io.cutline.joinindex.slab.Tally;
import io.cutline.joinindex.slab.Wanted;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Totals the rows of slabs by one join's tag. A group's number is its tag plus one, which leaves 0 for NULL. The driving join's places are
 * too many for that, so there it is the member's rank among those that are wanted of one slab.
 */
final class SlabTotaller implements Totaller, SlabScan.Matches {
    static final int NO_JOIN = -1;

    /** More groups would not stay in the CPU's cache. */
    private static final int MOST_TAGS = 1 << 15;

    private final SlabScan scan;
    private final List<List<SlabScan.Work>> morsels;
    private final Tally tally;
    private final int columns;
    private final int join;
    private final boolean byMember;
    private final int[] groups = new int[Scan.RUN_ROWS];
    private Wanted.Ranks ranks;

    /** @param join the one by whose tags it groups, or {@link #NO_JOIN} */
    SlabTotaller(
            SlabScan scan, List<List<SlabScan.Work>> morsels, Tally tally, int columns, int join, boolean byMember) {
        this.scan = scan;
        this.morsels = morsels;
        this.tally = tally;
        this.columns = columns;
        this.join = join;
        this.byMember = byMember;
        tally.makeRoom(1);
    }

    @Override
    public Optional<Batch> total(int morsel, double above) {
        Totals totals = new Totals(above);
        try {
            for (SlabScan.Work work : morsels.get(morsel)) {
                if (byMember) {
                    ranks = work.wanted().ranks();
                    tally.makeRoom(ranks.count());
                }
                if (!scan.find(work, byMember ? Probe.Detail.MEMBERS : Probe.Detail.CODES, this)) {
                    return Optional.empty();
                }
                if (byMember) {
                    totals.drain(ranks::nextPlace);
                }
            }
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
        totals.drain(group -> group + TagTable.NO_TAG);
        return Optional.of(totals.build());
    }

    @Override
    public long visited() {
        return scan.visited();
    }

    @Override
    public boolean accept(SlabRows source, int[] rows, int[] handles, int count) {
        boolean fit = findGroups(source, handles, count);
        if (fit) {
            tally.addRows(source.rows, rows, groups, count);
        }
        return fit;
    }

    @Override
    public Probe.Masks byMasks(SlabRows run) {
        return byMember
                ? null
                : (words, masks, handles, count) -> {
                    boolean fit = findGroups(run, handles, count);
                    if (fit) {
                        tally.addMasks(run.slab, words, masks, groups, count);
                    }
                    return fit;
                };
    }

    /** False if they are too many. */
    private boolean findGroups(SlabRows source, int[] handles, int count) {
        if (byMember) {
            ranks.read(handles, count, groups);
        } else if (join != NO_JOIN) {
            if (join == 0) {
                source.wanted.readTags(handles, count, false, groups);
            }
            int[] tags = join == 0 ? groups : scan.furtherTags(join);
            int bits = 0;
            for (int i = 0; i < count; i++) {
                groups[i] = tags[i] - TagTable.NO_TAG;
                bits |= groups[i];
            }
            if (bits >= MOST_TAGS) {
                return false;
            }
            tally.makeRoom(bits + 1);
        }
        return true;
    }

    /** The result for one morsel. */
    private final class Totals {
        private final double above;
        private final VectorBuilder tags = new VectorBuilder(Type.INTEGER, Long.SIZE);
        private final List<VectorBuilder> numbers = new ArrayList<>();

        Totals(double above) {
            this.above = above;
            for (int i = 0; i <= 2 * columns; i++) {
                numbers.add(new VectorBuilder(Type.BIGINT, Long.SIZE));
            }
        }

        void drain(IntUnaryOperator tagOfGroup) {
            tally.drain(group -> {
                boolean wanted = columns == 0
                        ? (double) tally.rows(group) > above
                        : (double) tally.sum(group, 0) > above || tally.count(group, 0) == 0;
                if (wanted) {
                    add(group, tagOfGroup.applyAsInt(group));
                }
            });
        }

        private void add(int group, int tag) {
            if (tag == TagTable.NO_TAG) {
                tags.addNull();
            } else {
                tags.addLong(tag);
            }
            numbers.getFirst().addLong(tally.rows(group));
            for (int column = 0; column < columns; column++) {
                numbers.get(1 + 2 * column).addLong(tally.count(group, column));
                numbers.get(2 + 2 * column).addLong(tally.sum(group, column));
            }
        }

        Batch build() {
            if (join != NO_JOIN) {
                numbers.addFirst(tags);
            }
            return new Batch(
                    tags.size(), numbers.stream().map(VectorBuilder::build).toList());
        }
    }
}

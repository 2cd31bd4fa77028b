package io.cutline.joinindex.scan;

import com.google.common.collect.Iterables;
import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.slab.HotKeys;
import io.cutline.joinindex.slab.Probe;
import io.cutline.joinindex.slab.SectionTotals;
import io.cutline.joinindex.slab.SlabView;
import io.cutline.joinindex.slab.Stored;
import io.cutline.joinindex.slab.TagTable;
import io.cutline.joinindex.slab.Tally;
import io.cutline.joinindex.slab.Wanted;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * Totals the rows of slabs by one join's tag, or by the driving join's members. A tag's group is that plus one, which leaves 0 for NULL.
 * Members are too many for that, so a member's is its rank among those that are wanted of one slab.
 */
final class SlabTotaller implements Totaller, SlabScan.Matches {
    enum Grouping {
        NONE,
        TAG,
        PLACE,
        /** All the members of one key together. They are sought at one slot. */
        KEY
    }

    /** So many pairs are given in a few hundredths of a second. */
    private static final long FEW_PAIRS = 1 << 22;

    /** And so many in the time that a join by keys takes for one row. */
    private static final int PAIRS_PER_ROW = 16;

    private final long expectedRows;
    private final SlabScan scan;
    private final List<List<SlabScan.Work>> morsels;
    private final Tally tally;
    private final ProjectedRows projected;
    private final List<Stored> summed;
    private final Grouping grouping;
    private final int columns;
    private final int join;
    private final boolean byMember;
    private final int[] groups = new int[Scan.RUN_ROWS];
    private final Optional<SectionTotals.Range> range;

    /** Null unless running sums can serve it. */
    private final SectionTotals sections;

    /** The rows that those have counted, and that are not wanted. */
    private final Tally surplus;

    /** The rows of one key that many members have. */
    private final Tally ofKey;

    /** The one that rows are being added to. */
    private Tally into;

    private Wanted.Ranks ranks;

    /** @param join the one by whose tags it groups, if it does */
    SlabTotaller(
            SlabScan scan,
            List<List<SlabScan.Work>> morsels,
            ProjectedRows projected,
            List<Stored> summed,
            Grouping grouping,
            int join,
            long expectedRows,
            MemoryAccount memory) {
        this.expectedRows = expectedRows;
        this.scan = scan;
        this.morsels = morsels;
        this.projected = projected;
        this.summed = summed;
        this.grouping = grouping;
        this.join = join;
        tally = new Tally(summed, memory);
        columns = summed.size();
        byMember = grouping == Grouping.PLACE || grouping == Grouping.KEY;
        surplus = new Tally(summed, memory);
        ofKey = new Tally(summed, memory);
        into = tally;
        range = scan.range();
        sections = !byMember && scan.isByRangeAlone()
                ? new SectionTotals(projected.sight(), summed, grouping == Grouping.TAG, tally, surplus)
                : null;
        tally.makeRoom(1);
    }

    @Override
    public Optional<Batch> total(int morsel, double above) {
        Totals totals = new Totals(above);
        try {
            for (SlabScan.Work work : morsels.get(morsel)) {
                if (byMember) {
                    totalMembers(work, totals);
                } else if (!totalTags(work)) {
                    return Optional.empty();
                }
            }
            tally.subtract(surplus);
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
        totals.drain(group -> group + TagTable.NO_TAG);
        return Optional.of(totals.build());
    }

    @Override
    public boolean makesTooManyPairs() {
        long[] pairs = {0};
        for (SlabScan.Work work : Iterables.concat(morsels)) {
            for (HotKeys.Key key : HotKeys.of(work.wanted()).map(HotKeys::keys).orElse(List.of())) {
                long members = key.members();
                scan.find(new SlabScan.Work(work.slab(), key.once()), Probe.Detail.CODES, (_, _, _, count) -> {
                    pairs[0] += members * count;
                    return true;
                });
            }
        }
        return pairs[0] > Math.max(FEW_PAIRS, PAIRS_PER_ROW * expectedRows);
    }

    /** Says that running sums would serve it, if they would. */
    void askForSums() {
        if (sections != null) {
            projected
                    .wishes()
                    .askSummed(
                            range.map(within -> within.column().field()),
                            summed.stream().map(Stored::field).toList());
        }
    }

    /** False if the groups are too many. */
    private boolean totalTags(SlabScan.Work work) {
        HotKeys shared = HotKeys.of(work.wanted()).orElse(null);
        return shared == null
                ? totalEachMember(work)
                : shared.keys().stream().allMatch(key -> totalOnce(work.slab(), key))
                        && (shared.rest().isEmpty() || totalEachMember(new SlabScan.Work(work.slab(), shared.rest())));
    }

    private boolean totalOnce(SlabView slab, HotKeys.Key key) {
        boolean byOwnTag = grouping == Grouping.TAG && join == 0;
        for (var ofCode : key.membersByCode()) {
            if (byOwnTag && ofCode.key - TagTable.NO_TAG >= MOST_TAGS) {
                return false;
            }
        }
        long all = key.members();
        ofKey.makeRoom(1);
        into = ofKey;
        boolean fit = scan.find(new SlabScan.Work(slab, key.once()), Probe.Detail.CODES, this);
        into = tally;
        ofKey.drain(group -> {
            if (byOwnTag) {
                for (var ofCode : key.membersByCode()) {
                    tally.addTimes(ofCode.key - TagTable.NO_TAG, ofKey, group, ofCode.value);
                }
            } else {
                tally.addTimes(group, ofKey, group, all);
            }
        });
        return fit;
    }

    private boolean totalEachMember(SlabScan.Work work) {
        SectionTotals.Remainder left = sections == null
                ? null
                : sections.total(work.slab(), work.wanted(), range, MOST_TAGS).orElse(null);
        if (left == null) {
            return scan.find(work, Probe.Detail.CODES, this);
        }
        boolean fit = scan.findInTail(work, this) && scan.findInRun(work.slab(), left.rest(), this);
        into = surplus;
        fit = fit && scan.findInRun(work.slab(), left.surplus(), this);
        into = tally;
        return fit;
    }

    private void totalMembers(SlabScan.Work work, Totals totals) {
        Wanted wanted = work.wanted();
        if (totals.above >= 0 && !scan.hasFurtherJoins()) {
            Optional<Stored> ranked = summed.stream().findFirst();
            if (ranks == null) {
                projected.wishes().askRanked(ranked.map(Stored::field));
            }
            wanted = wanted.above(totals.above, ranked, work.slab());
        }
        ranks = wanted.ranks();
        if (ranks.count() > 0) {
            tally.makeRoom(ranks.count());
            scan.find(new SlabScan.Work(work.slab(), wanted), Probe.Detail.MEMBERS, this);
            if (grouping == Grouping.KEY) {
                ranks.mergeRepeats(tally);
            }
            totals.drain(grouping == Grouping.KEY ? ranks::nextId : ranks::nextPlace);
        }
    }

    @Override
    public long visited() {
        return scan.visited() + (sections == null ? 0 : sections.visited());
    }

    @Override
    public boolean accept(SlabRows source, int[] rows, int[] handles, int count) {
        boolean fit = findGroups(source, handles, count);
        if (fit) {
            into.addRows(source.rows, rows, groups, count);
        }
        return fit;
    }

    @Override
    public Probe.Masks byMasks(SlabRows run) {
        return byMember && !ranks.isOneEach()
                ? null
                : (words, masks, handles, count) -> {
                    boolean fit = findGroups(run, handles, count);
                    if (fit) {
                        into.addMasks(run.slab, words, masks, groups, count);
                    }
                    return fit;
                };
    }

    /** False if they are too many. */
    private boolean findGroups(SlabRows source, int[] handles, int count) {
        if (byMember) {
            ranks.read(handles, count, groups);
        } else if (grouping == Grouping.TAG) {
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
            into.makeRoom(bits + 1);
        }
        return true;
    }

    /** The result for one morsel. */
    private final class Totals {
        private final double above;
        private final IntArrayList tags = new IntArrayList();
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
            tags.add(tag);
            numbers.getFirst().addLong(tally.rows(group));
            for (int column = 0; column < columns; column++) {
                numbers.get(1 + 2 * column).addLong(tally.count(group, column));
                numbers.get(2 + 2 * column).addLong(tally.sum(group, column));
            }
        }

        Batch build() {
            List<Vector> all = new ArrayList<>();
            if (grouping != Grouping.NONE) {
                all.add(grouping == Grouping.KEY ? keys() : tagVector());
            }
            numbers.forEach(column -> all.add(column.build()));
            return new Batch(tags.size(), all);
        }

        /** Most are never spelled, since larger groups come after them. */
        private Vector keys() {
            Dictionary dictionary = projected.ids().dictionary();
            return dictionary != null && dictionary.longest() <= CodedText.LONGEST
                    ? new ObjectVector(new CodedText(dictionary, tags.toArray()))
                    : projected.ids().values(tags.toArray());
        }

        private Vector tagVector() {
            VectorBuilder vector = new VectorBuilder(Type.INTEGER, tags.size());
            for (int tag : tags.toArray()) {
                if (tag == TagTable.NO_TAG) {
                    vector.addNull();
                } else {
                    vector.addLong(tag);
                }
            }
            return vector.build();
        }
    }
}

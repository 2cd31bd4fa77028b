package io.cutline.joinindex.scan;

import io.cutline.core.cpu.Effort;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.slab.MaskTest;
import io.cutline.joinindex.slab.Probe;
import io.cutline.joinindex.slab.Rows;
import io.cutline.joinindex.slab.SectionTotals;
import io.cutline.joinindex.slab.SlabView;
import io.cutline.joinindex.slab.Stored;
import io.cutline.joinindex.slab.Wanted;
import io.cutline.shard.Scanner;
import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.scan.CodeCondition;
import io.cutline.shard.scan.Ranking;
import io.cutline.shard.scan.Residue;
import io.cutline.shard.scan.RowTest;
import io.cutline.shard.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** One thread's scan of some slabs. It touches only the rows of the keys that are sought. */
final class SlabScan {
    /** What is wanted of one slab, or a share of that. */
    record Work(SlabView slab, Wanted wanted) {
        static List<Work> of(ProjectedRows projected) {
            List<Work> all = new ArrayList<>();
            SlabView[] views = projected.slabs().views();
            for (int slab = 0; slab < views.length; slab++) {
                if (views[slab] != null) {
                    all.add(new Work(views[slab], projected.slabs().sought().of(slab)));
                }
            }
            return all;
        }
    }

    /** Takes rows that passed, with their members' handles, and says whether to go on. It may change the arrays. */
    interface Matches {
        boolean accept(SlabRows source, int[] rows, int[] handles, int count);

        /** Null unless it can take a run's rows without their being listed. */
        default Probe.Masks byMasks(SlabRows run) {
            return null;
        }
    }

    private final SlabQuery query;
    private final ProjectedRows projected;
    private final CodeSet passingNames;
    private final FurtherJoins further;
    private final Residue residue;
    private final int[] untested = new int[Scan.RUN_ROWS];
    private final long[] scratch = new long[Scan.RUN_ROWS];
    private final List<MaskTest> maskTests = new ArrayList<>();
    private final List<RowTest> rowTests = new ArrayList<>();
    private final Probe probe;

    /** @param passingNames null, or the rows that pass the conditions that the projection cannot test */
    SlabScan(
            SlabQuery query,
            ProjectedRows projected,
            CodeSet passingNames,
            List<FurtherJoins.Further> further,
            MemoryAccount memory) {
        this.query = query;
        this.projected = projected;
        this.passingNames = passingNames;
        this.further = new FurtherJoins(further);
        residue = query.residue().isEmpty() ? null : new Residue(query.residue(), query.fields(), memory);
        probe = new Probe(projected.sight(), Scan.RUN_ROWS);
    }

    long visited() {
        return probe.visited();
    }

    /** Whether it may give a row more than once for one member. */
    boolean hasFurtherJoins() {
        return !further.isEmpty();
    }

    /** As {@link FurtherJoins#tags}. */
    int[] furtherTags(int join) {
        return further.tags(join);
    }

    /** Says whether the sink wants more. */
    boolean run(List<Work> work, Optional<SortKey> sort, Scanner.Rows sink) {
        if (sort.isEmpty() || query.oneRowEach()) {
            SlabOutput output = new SlabOutput(query, projected.ids(), further, sink);
            return work.stream().allMatch(each -> give(each, output)) && output.flush();
        }
        return best(work, work, sort.get(), sink);
    }

    /** Gives a sorting sink the rows that it may want of some tails and some runs, and says whether it wants more. */
    boolean best(List<Work> tails, List<Work> runs, SortKey sort, Scanner.Rows sink) {
        SharedField field = query.fields().apply(sort.column());
        SlabOutput output = new SlabOutput(query, projected.ids(), further, sink);
        BestRuns best = new BestRuns(field, Ranking.of(sort), further, output, sink);
        Stored column = projected.columns().get(field);
        // Sorts mostly ask for the newest rows, so the tails' bound often spares whole runs.
        for (Work each : tails) {
            if (!tail(each.slab(), each.wanted(), best.withinBound(each.slab(), column), best::add)) {
                return false;
            }
        }
        if (!best.send()) {
            return false;
        }
        for (Work each : runs) {
            SlabRows run = runOf(each.slab(), each.wanted());
            if (best.mayWant(run) && bind(run, true)) {
                maskTests.addFirst(best.withinBound(run, column));
                if (!probe.run(run.slab, run.wanted, maskTests, detail(), passing(run, best::add))) {
                    return false;
                }
            }
        }
        return best.send();
    }

    /** As {@link Scanner#scan}, for all the rows of one key in one shard. */
    void inOrder(Work work, long afterSeqNo, Scanner.Pages sink) {
        var ordered = new KeyInOrder(afterSeqNo, sink, rows -> new SlabOutput(query, projected.ids(), further, rows));
        tail(work.slab, work.wanted, ordered::addOfTail);
        SlabRows run = runOf(work.slab, work.wanted);
        boolean mayPass = bind(run, true);
        maskTests.addFirst(ordered.notYetGiven(run));
        if (!mayPass || findInRun(run, detail(), ordered::addOfRun)) {
            ordered.finish();
        }
    }

    private SlabRows runOf(SlabView slab, Wanted wanted) {
        return new SlabRows(slab, slab.runRows(), wanted, projected.columns());
    }

    private boolean tail(SlabView slab, Wanted wanted, Matches out) {
        return tail(slab, wanted, _ -> true, out);
    }

    private boolean tail(SlabView slab, Wanted wanted, IntPredicate zones, Matches out) {
        SlabRows tail = new SlabRows(slab, slab.tailRows(), wanted, projected.columns());
        return !bind(tail, false) || probe.tail(slab, wanted, zones, passing(tail, out));
    }

    private boolean give(Work work, SlabOutput output) {
        return query.oneRowEach()
                ? find(new Work(work.slab, work.wanted.fresh()), Probe.Detail.ANY_ROW, output::add)
                : find(work, detail(), output::add);
    }

    /** Gives the rows that pass the conditions and the further joins. Stops, and gives false, once {@code out} has. */
    boolean find(Work work, Probe.Detail detail, Matches out) {
        Matches joined = further.into(out);
        SlabRows run = runOf(work.slab, work.wanted);
        return tail(work.slab, work.wanted, joined) && (!bind(run, true) || findInRun(run, detail, joined));
    }

    /** As {@link #find}, for the tail alone. There are no further joins. */
    boolean findInTail(Work work, Matches out) {
        return tail(work.slab, work.wanted, out);
    }

    /** The same for the run alone, and only its members' codes. */
    boolean findInRun(SlabView slab, Wanted wanted, Matches out) {
        SlabRows run = runOf(slab, wanted);
        return !bind(run, true) || findInRun(run, Probe.Detail.CODES, out);
    }

    /** Whether it gives just the rows within {@link #range}, or all if that is empty. */
    boolean isByRangeAlone() {
        return passingNames == null
                && residue == null
                && further.isEmpty()
                && query.conditions().size() == (range().isPresent() ? 1 : 0);
    }

    /** Of its first condition, if that is one range of codes. */
    Optional<SectionTotals.Range> range() {
        return query.range(projected.columns());
    }

    private boolean findInRun(SlabRows run, Probe.Detail detail, Matches joined) {
        Probe.Masks masks = masksDecide() ? joined.byMasks(run) : null;
        if (masks != null) {
            return probe.masks(run.slab, run.wanted, maskTests, masks);
        }
        Probe.Detail needed = detail == Probe.Detail.ANY_ROW && !masksDecide() ? Probe.Detail.UNTIL_KEPT : detail;
        return probe.run(run.slab, run.wanted, maskTests, needed, passing(run, joined));
    }

    /** Whether every row that passes the tests of masks is given. */
    private boolean masksDecide() {
        return rowTests.isEmpty() && further.isEmpty();
    }

    /** The same members, of which those that have a matching row are left out. */
    Wanted leaveOutMatched(Work work) {
        Wanted wanted = work.wanted.fresh();
        Matches joined = further.into((_, rows, handles, count) -> {
            wanted.keepFirsts(rows, handles, count);
            return true;
        });
        tail(work.slab, wanted, joined);
        SlabRows run = runOf(work.slab, wanted);
        if (bind(run, true)) {
            if (masksDecide()) {
                probe.leaveOutMatched(work.slab, wanted, maskTests);
            } else {
                findInRun(run, Probe.Detail.UNTIL_KEPT, joined);
            }
        }
        return wanted;
    }

    /** For a scan that gives all rows. */
    private Probe.Detail detail() {
        return query.givesPlaces() || query.tags().contains(SlabQuery.KEY) ? Probe.Detail.MEMBERS : Probe.Detail.CODES;
    }

    /** Makes the tests. False if no row can pass. */
    private boolean bind(SlabRows source, boolean isRun) {
        maskTests.clear();
        rowTests.clear();
        if (source.rows.size() == 0) {
            return false;
        }
        for (CodeCondition condition : query.conditions()) {
            Stored column = projected.columns().get(condition.field());
            MaskTest byMasks = isRun && !column.isText() ? maskTest(condition, source.slab, column) : null;
            if (byMasks != null) {
                maskTests.add(byMasks);
            } else if (!column.isText()) {
                rowTests.add(condition.on(source.rows.codes(column), scratch));
            }
        }
        if (isRun && residue == null) {
            further.addPrefilters(source.slab, maskTests);
        }
        if (passingNames != null) {
            rowTests.add((rows, count) -> keepNamed(source.rows, rows, count));
        }
        if (residue != null) {
            rowTests.add((rows, count) -> residue.keep(source, rows, count));
        }
        return !rowTests.contains(null);
    }

    /** Null if the condition must be tested row by row. */
    private static MaskTest maskTest(CodeCondition condition, SlabView slab, Stored column) {
        SectionTotals.Range range = SlabQuery.rangeOf(condition, column);
        return range == null ? null : slab.between(column, range.low(), range.high(), SlabQuery.isNegated(condition));
    }

    private int keepNamed(Rows source, int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += passingNames.contains(source.name(rows[i])) ? 1 : 0;
        }
        return kept;
    }

    private Probe.Matches passing(SlabRows source, Matches out) {
        return (rows, handles, count) -> {
            int kept = rowTests.isEmpty() ? count : keep(rows, handles, count);
            return kept == 0 || out.accept(source, rows, handles, kept);
        };
    }

    private int keep(int[] rows, int[] handles, int count) {
        System.arraycopy(rows, 0, untested, 0, count);
        int kept = count;
        for (int i = 0; i < rowTests.size() && kept > 0; i++) {
            Effort.spend(kept);
            kept = rowTests.get(i).keep(rows, kept);
        }
        // Tests keep rows in order, and a row that comes for two members passes for both.
        for (int i = 0, next = 0; next < kept; i++) {
            handles[next] = handles[i];
            next += (int) (((long) (untested[i] ^ rows[next]) - 1) >>> 63);
        }
        return kept;
    }
}

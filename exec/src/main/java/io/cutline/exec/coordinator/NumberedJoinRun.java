package io.cutline.exec.coordinator;

import com.google.common.collect.Maps;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.task.ByNumbers;
import io.cutline.exec.task.ScanAggregate;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.BuildKey;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.NumberedSide;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.StageSplit;
import io.cutline.plan.physical.Step;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.numbering.NumberSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Runs one {@link NumberedJoin}: selects its sides' members, and sends their numbers with its scan. For the query's own thread. */
final class NumberedJoinRun {
    /** With no more tags than this, workers group by tag, and the table stays here. */
    private static final int FEW_TAGS = 4096;

    private static final int MEMBERS_PER_TAG = 2;

    /** Origins' tags are compared, so that equal ones become one, if they are few and each stands for many members. */
    private static final int MOST_COMPARED_TAGS = 1 << 14;

    private static final int MEMBERS_PER_COMPARED_TAG = 8;

    /** A query selects further members early only while it holds less than one part in this many of what it may. */
    private static final int SHARE_BEFORE_EARLY = 8;

    /** The values of fewer members are read sooner than two more rounds could rule any out. */
    private static final int MANY_MEMBERS = 20_000;

    private final NumberedJoin join;
    private final Pipeline pipeline;
    private final PhysicalPlan plan;
    private final Scans scans;
    private final NumberedScans numbered;
    private final PipelineRunner.Observer observer;

    /** @param pipeline the one that the join was made from */
    NumberedJoinRun(
            NumberedJoin join,
            Pipeline pipeline,
            PhysicalPlan plan,
            NumberedScans numbered,
            PipelineRunner.Observer observer) {
        this.join = join;
        this.pipeline = pipeline;
        this.plan = plan;
        this.numbered = numbered;
        this.observer = observer;
        scans = numbered.scans();
    }

    /** Gives the sink all the pipeline's rows, and finishes it. */
    void answer(Context context, Sink out) {
        if (join.existence().isPresent()
                && driver().spelled()
                && driver().origin().keys().isEmpty()
                && hasManyMembers()) {
            fetchExisting(join.existence().get(), context, out);
            return;
        }
        run(
                sieve().isPresent() ? List.of(selectDriver(numbered, observer, context)) : selectAll(context),
                context,
                out);
    }

    /** The same for one {@linkplain NumberedJoin#ofTotals of totals}. False, with nothing given, if workers would take each pair. */
    boolean answerByTotals(Context outer, Sink out) {
        Members members = selectAll(outer).getFirst();
        if (members.values().rows() >= Totaller.MOST_TAGS) {
            return false;
        }
        Map<Integer, HashBuilder> tables =
                driver().steps().isEmpty() ? Map.of() : Map.of(driver().table(), table(driver(), members, outer));
        Context context = outer.withTables(Maps.transformValues(tables, HashBuilder::table));
        List<Step> steps = EarlyAggregate.byTag(join.steps(), context, scans, tables::containsKey);
        boolean totals = beginsWithTotals(steps);
        if (totals) {
            scan(join.sides(), List.of(members), steps, context, out);
        }
        tables.values().forEach(HashBuilder::close);
        return totals;
    }

    /** Whether they first total the scan's own columns, by the tag or by nothing. */
    private boolean beginsWithTotals(List<Step> steps) {
        int at = (int) steps.stream().takeWhile(Step.Project.class::isInstance).count();
        int tag = join.scan().spec().output().indexOf(driver().column());
        return at < steps.size()
                && steps.get(at) instanceof Step.Aggregate aggregate
                && ScanAggregate.of(steps.subList(0, at), aggregate.in(Step.Aggregate.Phase.PARTIAL))
                        .map(ScanAggregate::request)
                        .filter(request -> request.groupBy().orElse(tag) == tag
                                && !request.summed().contains(tag))
                        .isPresent();
    }

    /**
     * The same for a join of one side, which is a part of a larger one.
     *
     * @param selected is run whenever it has its members
     */
    void answerAsPart(Optional<EarlySelection> early, Runnable selected, Context context, Sink out) {
        Members members = early.map(EarlySelection::take)
                .orElseGet(() -> selectDriver(numbered, PipelineRunner.Observer.NONE, context));
        selected.run();
        run(List.of(members), context, out);
    }

    NumberedSide driver() {
        return join.sides().getFirst();
    }

    /** The last side's origins are asked while the first's are, if it needs no table. */
    private List<Members> selectAll(Context context) {
        List<NumberedSide> sides = join.sides();
        Members[] all = new Members[sides.size()];
        if (sides.size() > 1 && sides.getLast().origin().keys().isEmpty()) {
            scans.sideBySide(
                    checkpoint -> all[all.length - 1] = select(
                            sides.getLast(), new Context(context.memory(), checkpoint, _ -> null, context.spill())),
                    () -> all[0] = select(driver(), context));
        }
        for (int i = 0; i < all.length; i++) {
            NumberedSide side = sides.get(i);
            all[i] = all[i] == null ? select(side, context) : all[i];
            report(side, all[i], observer);
        }
        return List.of(all);
    }

    private void report(NumberedSide side, Members members, PipelineRunner.Observer to) {
        if (members.isCounted() && tableOf(side).steps().stream().allMatch(Step.Project.class::isInstance)) {
            to.observe(side.table(), members.size(), true);
        }
    }

    private Optional<NumberedJoin> sieve() {
        return join.ofMembersWithRows().filter(_ -> hasManyMembers());
    }

    private boolean hasManyMembers() {
        return scans.isForced() || plan.tables().get(driver().table()).expectedRows() >= MANY_MEMBERS;
    }

    /** Reads the values of only those members that the semi or anti join keeps. */
    private void fetchExisting(NumberedJoin.Existence existence, Context context, Sink out) {
        Members all = select(driver().placesOnly(), context);
        report(driver(), all, observer);
        BitSet kept = BitSet.valueOf(matched(all, context));
        if (!existence.keepsMatched()) {
            kept.flip(0, all.size());
        }
        Pipeline.Scan origin = wholeOriginOf(driver());
        Members few = numbered.fetch(
                origin,
                driver().key(),
                all.numbersAt(kept.stream().toArray()),
                new Pipeline(origin, List.of()),
                context);
        Sink sink = context.open(existence.steps(), out);
        few.emitByPlace(_ -> -1L, context, sink);
        sink.finish();
    }

    /** To ask whether a member has any rows costs a hundredth of reading its values, so where those are many it asks first. */
    private Members selectDriver(NumberedScans through, PipelineRunner.Observer told, Context context) {
        Optional<NumberedJoin> sieve = sieve();
        if (sieve.isEmpty()) {
            return select(driver(), through, context);
        }
        Members all = select(sieve.get().sides().getFirst(), through, context);
        report(driver(), all, told);
        var sifting = new NumberedJoinRun(
                sieve.get(),
                new Pipeline(sieve.get().scan(), List.of()),
                plan,
                new NumberedScans(through.scans()),
                observer);
        int[] places = BitSet.valueOf(sifting.matched(all, context)).stream().toArray();
        Pipeline.Scan origin = wholeOriginOf(driver());
        return through.fetch(origin, driver().key(), all.numbersAt(places), new Pipeline(origin, List.of()), context);
    }

    private static Pipeline.Scan wholeOriginOf(NumberedSide side) {
        Pipeline.Scan origin = side.origin();
        return new Pipeline.Scan(origin.index(), origin.spec(), origin.keys(), origin.estimate(), Optional.empty());
    }

    Members select(NumberedSide side, Context context) {
        return select(side, numbered, context);
    }

    /** For a join of one side that needs no table. Empty unless the query has memory to spare. */
    Optional<EarlySelection> selectEarly() {
        long spareBytes = scans.coordinator().settings().spill().aboveBytes() / SHARE_BEFORE_EARLY;
        return CpuScheduler.currentTask()
                .filter(_ -> scans.memory().used() < spareBytes)
                .map(task -> new EarlySelection(
                        scans,
                        task,
                        (through, context) -> selectDriver(through, PipelineRunner.Observer.NONE, context)));
    }

    private Members select(NumberedSide side, NumberedScans through, Context context) {
        var asked = new ByNumbers.Select(side.key(), side.origin().extent().map(Pipeline.Shards.class::cast), false);
        Members members = ClassMembers.suit(side)
                ? selectClasses(side, through, context)
                : through.select(wholeOriginOf(side), asked, tableOf(side), context);
        int tags = members.values().rows();
        boolean pays =
                tags <= MOST_COMPARED_TAGS && (scans.isForced() || tags <= members.size() / MEMBERS_PER_COMPARED_TAG);
        return pays && members.classes().isEmpty() && !side.spelled() && !side.byPlace()
                ? members.sharingCodes()
                : members;
    }

    /** For a side without values, of whose members the scan may give the keys in place of their places. */
    Members selectPlacesOrKeys(NumberedSide side, Context context) {
        return ClassMembers.isWhole(side.origin()) ? selectClasses(side, numbered, context) : select(side, context);
    }

    private Members selectClasses(NumberedSide side, NumberedScans through, Context context) {
        double expected = side.table() == NumberedSide.NO_TABLE
                ? side.origin().estimate().map(Estimate::rows).orElse(1.0)
                : plan.tables().get(side.table()).expectedRows();
        return through.selectClasses(side.origin(), side.key(), join.scan(), expected, tableOf(side), context);
    }

    /** The values of the driving side's members that have some keys, and perhaps of a few others. */
    Members fetch(Vector keys, Context context) {
        return numbered.fetchKeys(
                driver().origin(), driver().key(), keys, scans.indexOf(join.scan()), tableOf(driver()), context);
    }

    /** The values of some of the driving side's members. */
    Members fetch(List<NumberSet> numbers, Context context) {
        return numbered.fetch(driver().origin(), driver().key(), numbers, tableOf(driver()), context);
    }

    /** Joins these members, one lot for each side, and finishes the sink. */
    void run(List<Members> members, Context outer, Sink out) {
        if (join.existence().isPresent()) {
            emitExisting(join.existence().get(), members.getFirst(), outer, out);
            return;
        }
        Map<Integer, HashBuilder> tables = new HashMap<>();
        Set<Integer> groupedFirst = new HashSet<>();
        for (int i = 0; i < members.size(); i++) {
            NumberedSide side = join.sides().get(i);
            if (!side.steps().isEmpty()) {
                tables.put(side.table(), table(side, members.get(i), outer));
            }
            int tags = members.get(i).values().rows();
            // A key that is read is as a rule grouped by, so that there are as many groups either way.
            if (side.spelled()
                    || (!side.byPlace()
                            && tags <= Math.min(FEW_TAGS, members.get(i).size() / MEMBERS_PER_TAG))) {
                groupedFirst.add(side.table());
            }
        }
        Context context = outer.withTables(Maps.transformValues(tables, HashBuilder::table));
        scan(
                join.sides(),
                members,
                EarlyAggregate.byTag(join.steps(), context, scans, groupedFirst::contains),
                context,
                out);
        tables.values().forEach(HashBuilder::close);
    }

    private static HashBuilder table(NumberedSide side, Members members, Context context) {
        var rows = new HashBuilder(side.types(), List.of(new BuildKey(side.tagColumn(), false)), context);
        Sink sink = context.open(side.steps(), rows);
        if (side.byPlace()) {
            members.emitByPlace(_ -> -1L, context, sink);
        } else {
            members.emitByCode(context, sink);
        }
        sink.finish();
        return rows;
    }

    /** For a join that asks only for existence, a bit for each place that has rows. */
    private long[] matched(Members members, Context context) {
        context.memory().add(members.size() / Byte.SIZE);
        long[] matched = new long[Math.ceilDiv(members.size(), Long.SIZE)];
        scan(join.sides(), List.of(members), join.steps(), context, words -> {
            long[] numbers = ((LongVector) words.column(0)).values();
            long[] bits = ((LongVector) words.column(1)).values();
            for (int row = 0; row < bits.length; row++) {
                matched[(int) numbers[row]] |= bits[row];
            }
            return true;
        });
        return matched;
    }

    private void emitExisting(NumberedJoin.Existence existence, Members members, Context context, Sink out) {
        long[] matched = matched(members, context);
        Sink sink = context.open(existence.steps(), out);
        if (members.values().columns().isEmpty()
                && !existence.steps().isEmpty()
                && readsNothing(existence.steps().getFirst())) {
            long withRows = Arrays.stream(matched).map(Long::bitCount).sum();
            Members.emitAny(existence.keepsMatched() ? withRows : members.size() - withRows, context, sink);
        } else {
            members.emitByPlace(word -> existence.keepsMatched() ? matched[word] : ~matched[word], context, sink);
        }
        sink.finish();
    }

    /** Whether it needs only to know how many rows there are. */
    private static boolean readsNothing(Step step) {
        return switch (step) {
            case Step.Project project -> project.columns().isEmpty();
            case Step.Aggregate aggregate ->
                aggregate.groupBy().isEmpty()
                        && Lists.all(aggregate.calls(), call -> call.columns().isEmpty() && call.filter() < 0);
            default -> false;
        };
    }

    /** Runs some steps on the rows that join these members, and finishes the sink. */
    void scan(List<NumberedSide> sides, List<Members> members, List<Step> steps, Context context, Sink out) {
        if (members.getFirst().size() == 0) {
            context.open(steps, out).finish();
        } else {
            scans.run(
                    join.scan(),
                    List.of(),
                    steps,
                    context,
                    new Scans.Reader(new Joining(sides, members, context)),
                    out);
        }
    }

    private Pipeline tableOf(NumberedSide side) {
        return side.table() == NumberedSide.NO_TABLE
                ? new Pipeline(side.origin(), List.of())
                : plan.tables().get(side.table()).pipeline();
    }

    private final class Joining implements NumberedScan {
        private final List<NumberedSide> sides;
        private final List<Members> members;
        private final Context context;
        private final List<IndexJoin> joins = new ArrayList<>();
        private final List<ShardCursor> declined = new ArrayList<>();
        private boolean anyRows;

        Joining(List<NumberedSide> sides, List<Members> members, Context context) {
            this.sides = sides;
            this.members = members;
            this.context = context;
            for (NumberedSide side : sides) {

                Members its = members.get(joins.size());
                var origin = scans.originOf(side.origin(), side.key());
                joins.add(new IndexJoin(
                        side.column(),
                        origin,
                        its.sets(),
                        its.codeBases(),
                        side.byPlace(),
                        side.match(),
                        its.classes()));
            }
        }

        @Override
        public ByNumbers asked() {
            return new ByNumbers.Join(joins);
        }

        @Override
        public ScanReport report(StageSplit split, List<KeySet> keys) {
            List<KeySet> sent = new ArrayList<>();
            for (Members each : members) {
                NumberedSide side = sides.get(sent.size());
                int width = join.existence().isPresent() ? 0 : side.types().size();
                sent.add(new KeySet.Numbered(
                        side.table(),
                        width,
                        each.size(),
                        each.bytesSent(),
                        each.classes().isPresent()));
            }
            StageSplit shown = join.existence().isEmpty()
                    ? split
                    : new StageSplit(
                            split.onWorkers(),
                            pipeline.steps().stream()
                                    .dropWhile(step -> !(step instanceof Step.Probe))
                                    .toList());
            return numbered.remember(
                    new ScanReport((Pipeline.Scan) pipeline.source(), shown, Lists.concat(keys, sent)));
        }

        @Override
        public void take(ScanReply.Rows page) {
            if (!page.declined().isEmpty() && !(join.streams() && anyRows)) {
                throw new NumberedScans.Declined(
                        "a node had no join index for " + join.scan().index());
            }
            anyRows |= !page.batches().isEmpty();
            declined.addAll(page.declined());
        }

        @Override
        public void readDeclined(List<Step> onWorkers, Branch sink) {
            if (!declined.isEmpty()) {
                scans.note(
                        "Some of " + join.scan().index() + " was joined by its keys, since a node had no join index");
                new SpelledJoin(join.scan(), driver(), members.getFirst(), onWorkers, scans)
                        .read(declined, context, sink);
            }
        }
    }
}

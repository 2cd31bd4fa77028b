package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.join.IndexJoin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the joins of one pipeline into joins by tag. Only where a step reads a key is that fetched, as a column of the table. */
final class TagRewrite {
    private final PhysicalPlan plan;
    private final Pipeline.Scan scan;
    private final boolean streams;
    private final Map<Integer, Integer> widths = new HashMap<>();
    private List<Step> steps;

    /** The steps that fill a table, and where they leave the tag. With the key kept, that is in a column of its own at the end. */
    private record Filling(List<Step> steps, boolean keepsKey, int tagColumn) {}

    TagRewrite(PhysicalPlan plan, Pipeline.Scan scan, List<Step> steps, boolean streams) {
        this.plan = plan;
        this.scan = scan;
        this.steps = steps;
        this.streams = streams;
    }

    /** Empty if the first cannot be joined by tag. Any other that cannot stays as it is. */
    Optional<NumberedJoin> joining(List<NumberedJoin.Candidate> candidates) {
        NumberedJoin.Candidate driver = candidates.getFirst();
        if (asksOnlyForExistence(driver)) {
            return existence(driver);
        }
        Map<Integer, NumberedSide> byStep = new HashMap<>();
        // From the last, so that the earlier probes stay where they are.
        candidates.stream()
                .sorted(Comparator.comparingInt(NumberedJoin.Candidate::at).reversed())
                .forEach(candidate -> join(candidate).ifPresent(side -> byStep.put(candidate.at(), side)));
        if (!byStep.containsKey(driver.at())) {
            return Optional.empty();
        }
        List<NumberedSide> sides = candidates.stream()
                .flatMap(candidate -> Stream.ofNullable(byStep.get(candidate.at())))
                .toList();
        return Optional.of(new NumberedJoin(without(sides), fused(steps), sides, streams, Optional.empty()));
    }

    private Pipeline.Scan without(List<NumberedSide> sides) {
        Pipeline.Scan rest = scan;
        for (NumberedSide side : sides) {
            rest = side.match() == IndexJoin.Match.KEEP_UNMATCHED ? rest : withNullKeys(rest, side.column());
        }
        return rest.withKeys(Lists.filter(
                scan.keys(),
                key -> sides.stream().noneMatch(side -> side.table() == key.table() || side.column() == key.column())));
    }

    /** A NULL key meets no number anyway. To test for it, as NOT IN does, would need the keys themselves. */
    private static Pipeline.Scan withNullKeys(Pipeline.Scan scan, int key) {
        ScanSpec spec = scan.spec();
        Expr test = Exprs.call(
                Op.IS_NOT_NULL,
                Type.BOOLEAN,
                new Expr.Ref(key, spec.columns().get(key).type()));
        List<Expr> conjuncts = Exprs.conjuncts(spec.filter());
        // It may be what keeps another condition from failing.
        if (!conjuncts.contains(test) || Exprs.canFail(spec.filter())) {
            return scan;
        }
        Expr filter = Exprs.and(Lists.filter(conjuncts, conjunct -> !conjunct.equals(test)));
        return new Pipeline.Scan(
                scan.index(),
                new ScanSpec(spec.columns(), filter, spec.terms(), spec.bloomPredicates(), spec.output()),
                scan.keys(),
                scan.estimate(),
                scan.extent());
    }

    private List<Step> fused(List<Step> some) {
        Pipeline pipeline = new Pipeline(scan);
        for (Step step : some) {
            pipeline = pipeline.then(step);
        }
        return pipeline.steps();
    }

    private boolean asksOnlyForExistence(NumberedJoin.Candidate side) {
        Step.Probe probe = side.probe();
        return probe.tableIsLeft()
                && !probe.pairs()
                && probe.residual().equals(Expr.TRUE)
                && scan.spec().output().size() == 1
                && steps.subList(0, side.at()).stream()
                        .allMatch(step -> NumberedJoin.dropsRepeats(step)
                                || (step instanceof Step.Project project
                                        && project.columns().size() == 1));
    }

    /** The members themselves go on to the steps after the join, so no table is made. */
    private Optional<NumberedJoin> existence(NumberedJoin.Candidate candidate) {
        List<Step> after = steps.subList(candidate.at() + 1, steps.size());
        Optional<List<Step>> unread = ignoring(after, keyOf(candidate));
        return filling(candidate, unread.isEmpty()).map(filling -> {
            List<Step> rest = new ArrayList<>(filling.steps);
            if (filling.keepsKey) {
                rest.add(new Step.Project(refs(tableOf(candidate).types())));
            }
            rest.addAll(filling.keepsKey ? after : unread.orElseThrow());
            var existence = new NumberedJoin.Existence(candidate.probe().kind() == Plan.Join.Kind.SEMI, fused(rest));
            List<NumberedSide> sides = List.of(side(candidate, IndexJoin.Match.MEMBER_ONCE, true, filling, false));
            return new NumberedJoin(
                    without(sides),
                    List.of(new Step.DistinctPlaces(0, true, false)),
                    sides,
                    false,
                    Optional.of(existence));
        });
    }

    /** Changes the steps only if it succeeds. */
    private Optional<NumberedSide> join(NumberedJoin.Candidate candidate) {
        var probe = (Step.Probe) steps.get(candidate.at());
        var before = LateKey.carry(steps.subList(0, candidate.at()), candidate.output(), true, this::widthOf);
        if (before.isEmpty()) {
            return Optional.empty();
        }
        Layout old = new Layout(probe, tableOf(candidate).types().size(), keyOf(candidate));
        List<Step> following = steps.subList(candidate.at() + 1, steps.size());
        Optional<List<Step>> withoutInputKey =
                old.givesInput() ? ignoring(following, old.inputKey()) : Optional.of(following);
        boolean readsInputKey = withoutInputKey.isEmpty();
        // Only where every row has a partner is its key that of the partner.
        if (readsInputKey && probe.kind() != Plan.Join.Kind.INNER && probe.kind() != Plan.Join.Kind.SEMI) {
            return Optional.empty();
        }
        List<Step> after = withoutInputKey.orElse(following);
        Optional<List<Step>> withoutKeys = old.givesTable() ? ignoring(after, old.tableKey()) : Optional.of(after);
        BitSet tested = Exprs.columns(probe.residual());
        boolean readsKey =
                readsInputKey || withoutKeys.isEmpty() || tested.get(old.inputKey()) || tested.get(old.tableKey());
        return filling(candidate, readsKey).map(filling -> {
            boolean isRead = filling.keepsKey || !addsNothing(candidate, probe);
            boolean byPlace =
                    probe.tracksTable() || NumberedJoin.groups(before.get().steps());
            NumberedSide side = side(candidate, matchOf(probe), byPlace, filling, isRead);
            widths.put(side.table(), side.types().size());
            steps = Stream.of(
                            before.get().steps(),
                            probing(old, side, filling.keepsKey, readsInputKey),
                            filling.keepsKey ? after : withoutKeys.orElseThrow())
                    .flatMap(List::stream)
                    .toList();
            return side;
        });
    }

    /** Whether the scan has done all that the join would. */
    private boolean addsNothing(NumberedJoin.Candidate candidate, Step.Probe probe) {
        return candidate.isPlain()
                && probe.residual().equals(Expr.TRUE)
                && !probe.tracksTable()
                && !probe.keepsUnmatchedInput()
                && tableOf(candidate).types().size() == 1;
    }

    private static IndexJoin.Match matchOf(Step.Probe probe) {
        if (probe.keepsUnmatchedInput()) {
            return IndexJoin.Match.KEEP_UNMATCHED;
        }
        return probe.pairs() || probe.tableIsLeft() ? IndexJoin.Match.PAIRS : IndexJoin.Match.ROW_ONCE;
    }

    /** Where the columns of a join's two sides stand in its pairs. */
    private record Layout(Step.Probe probe, int tableWidth, int keyInTable) {
        int inputStart() {
            return probe.tableIsLeft() ? tableWidth : 0;
        }

        int tableStart() {
            return probe.tableIsLeft() ? 0 : probe.types().size();
        }

        int inputKey() {
            return inputStart() + probe.keys().getFirst();
        }

        int tableKey() {
            return tableStart() + keyInTable;
        }

        boolean givesInput() {
            return probe.pairs() || !probe.tableIsLeft();
        }

        boolean givesTable() {
            return probe.pairs() || probe.tableIsLeft();
        }

        int outputWidth() {
            return (givesInput() ? probe.types().size() : 0) + (givesTable() ? tableWidth : 0);
        }
    }

    /** Steps that give the columns of the old join, with the tag in the place of each key that is not read. */
    private static List<Step> probing(Layout old, NumberedSide side, boolean keepsKey, boolean readsInputKey) {
        Step.Probe probe = old.probe;
        List<Type> input = new ArrayList<>(probe.types());
        input.set(probe.keys().getFirst(), Type.INTEGER);
        if (side.steps().isEmpty()) {
            List<Expr> columns = refs(input);
            if (probe.pairs()) {
                columns.add(old.tableStart(), columns.get(probe.keys().getFirst()));
            }
            return List.of(new Step.Project(columns));
        }
        IntUnaryOperator moved =
                column -> keepsKey && column >= old.tableStart() + old.tableWidth ? column + 1 : column;
        IntUnaryOperator spelled = column -> moved.applyAsInt(column == old.inputKey() ? old.tableKey() : column);
        var byTag = new Step.Probe(
                probe.table(),
                probe.tableIsLeft(),
                readsInputKey ? Plan.Join.Kind.INNER : probe.kind(),
                input,
                probe.keys(),
                Exprs.remap(probe.residual(), spelled));
        if (!keepsKey) {
            return List.of(byTag);
        }
        List<Expr> pair =
                refs(probe.tableIsLeft() ? Lists.concat(side.types(), input) : Lists.concat(input, side.types()));
        return List.of(
                byTag,
                new Step.Project(IntStream.range(0, old.outputWidth())
                        .map(readsInputKey ? spelled : moved)
                        .mapToObj(pair::get)
                        .toList()));
    }

    /** Empty if the table would have to keep its key, and cannot. Equal doubles may differ in their sign. */
    private Optional<Filling> filling(NumberedJoin.Candidate side, boolean readsKey) {
        List<Type> scanned = side.origin().types();
        List<Type> values = new ArrayList<>(scanned);
        Type keyType = values.remove(side.originOutput());
        List<Expr> columns = refs(values);
        var carried = LateKey.carry(side.tableSteps(), side.originOutput(), false, this::widthOf);
        if (!readsKey && carried.isPresent()) {
            columns.add(side.originOutput(), new Expr.Ref(values.size() + (streams ? 1 : 0), Type.INTEGER));
            return Optional.of(new Filling(
                    Lists.concat(
                            List.of(new Step.Project(columns)), carried.get().steps()),
                    false,
                    keyOf(side)));
        }
        if (!side.isPlain() || keyType == Type.DOUBLE) {
            return Optional.empty();
        }
        columns.add(side.originOutput(), new Expr.Ref(values.size(), keyType));
        List<Step> filling = new ArrayList<>();
        int tag = scanned.size();
        for (Step step : Lists.concat(List.of(new Step.Project(columns)), side.tableSteps())) {
            List<Expr> own = ((Step.Project) step).columns();
            filling.add(new Step.Project(Lists.concat(own, List.of(new Expr.Ref(tag, Type.INTEGER)))));
            tag = own.size();
        }
        return Optional.of(new Filling(filling, true, tag));
    }

    private NumberedSide side(
            NumberedJoin.Candidate candidate, IndexJoin.Match match, boolean byPlace, Filling filling, boolean isRead) {
        boolean spelled = filling.keepsKey || streams;
        List<Integer> output = new ArrayList<>(candidate.origin().spec().output());
        Integer key = output.remove(/* index */ candidate.originOutput());
        if (spelled) {
            output.add(key);
        }
        List<Type> types = new ArrayList<>(tableOf(candidate).types());
        if (filling.keepsKey) {
            types.add(Type.INTEGER);
        } else {
            types.set(filling.tagColumn, Type.INTEGER);
        }
        return new NumberedSide(
                candidate.probe().table(),
                scan.spec().output().get(candidate.output()),
                match,
                byPlace,
                candidate.key(),
                (isRead || match == IndexJoin.Match.MEMBER_ONCE
                                ? candidate.origin()
                                : withNullKeys(candidate.origin(), key))
                        .giving(output),
                spelled,
                isRead ? fused(filling.steps) : List.of(),
                types,
                filling.tagColumn);
    }

    /** The steps for rows that have a tag in this column, if they drop it unread. */
    private Optional<List<Step>> ignoring(List<Step> some, int column) {
        return LateKey.carry(some, column, false, this::widthOf)
                .filter(carried -> carried.column() < 0)
                .map(LateKey.Carried::steps);
    }

    private int widthOf(int table) {
        return widths.getOrDefault(table, plan.tables().get(table).types().size());
    }

    private PhysicalPlan.Table tableOf(NumberedJoin.Candidate side) {
        return plan.tables().get(side.probe().table());
    }

    private int keyOf(NumberedJoin.Candidate side) {
        return tableOf(side).keys().getFirst().column();
    }

    private static List<Expr> refs(List<Type> types) {
        return new ArrayList<>(Step.Project.identity(types).columns());
    }
}

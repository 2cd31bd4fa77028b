package io.cutline.plan.rewrite;

import io.cutline.core.data.Column;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Drops the columns that nothing reads, and the projections that only move columns. */
final class Trimmer {
    /** A plan that has the wanted columns of another, and where each of those went. It may have more. */
    private record Trimmed(Plan plan, Map<Integer, Integer> positions) {
        /** The plan gives just these of the old columns, in this order. */
        Trimmed(Plan plan, List<Integer> kept) {
            this(plan, positionsOf(kept));
        }

        int at(int old) {
            return positions.get(old);
        }

        Expr move(Expr expr) {
            return Exprs.remap(expr, this::at);
        }

        Trimmed under(Plan operator) {
            return new Trimmed(operator, positions);
        }
    }

    /** Of a shared plan or a routine. */
    record PartColumn(int id, int column) {}

    private final Set<PartColumn> wantedOfShared = new HashSet<>();
    private final Set<PartColumn> wantedOfRoutines;
    private final BiConsumer<Plan.Scan, Plan.Scan> copied;

    /** @param wantedOfRoutines is added to, since routines belong to the whole statement */
    Trimmer(Set<PartColumn> wantedOfRoutines) {
        this(wantedOfRoutines, (_, _) -> {});
    }

    /** @param copied is told each scan, and then the one that takes its place */
    Trimmer(Set<PartColumn> wantedOfRoutines, BiConsumer<Plan.Scan, Plan.Scan> copied) {
        this.wantedOfRoutines = wantedOfRoutines;
        this.copied = copied;
    }

    Plan trim(Plan plan) {
        return exactly(plan, first(plan.types().size()));
    }

    /** Once all that read a shared plan are trimmed. Its columns keep their places, but those that none wants are NULL. */
    Plan trimShared(int id, Plan plan) {
        return trimPart(id, plan, wantedOfShared);
    }

    /** Likewise. */
    Plan trimRoutine(int id, Plan plan) {
        return trimPart(id, plan, wantedOfRoutines);
    }

    private Plan trimPart(int id, Plan plan, Set<PartColumn> allWanted) {
        List<Type> types = plan.types();
        List<Integer> wanted =
                Lists.filter(first(types.size()), column -> allWanted.contains(new PartColumn(id, column)));
        Plan trimmed = exactly(plan, wanted);
        return wanted.size() == types.size()
                ? trimmed
                : new Plan.Project(
                        trimmed,
                        Lists.map(
                                first(types.size()),
                                column -> wanted.contains(column)
                                        ? new Ref(wanted.indexOf(column), types.get(column))
                                        : new Expr.Literal(types.get(column), null)));
    }

    static List<Integer> first(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    /** These columns of a plan, in this order. */
    static Plan pick(Plan plan, List<Integer> columns) {
        List<Type> types = plan.types();
        if (columns.equals(first(types.size()))) {
            return plan;
        }
        return plan instanceof Plan.Project project
                ? new Plan.Project(project.input(), Lists.map(columns, project.columns()::get))
                : new Plan.Project(plan, Lists.map(columns, column -> new Ref(column, types.get(column))));
    }

    private Plan exactly(Plan plan, List<Integer> columns) {
        Trimmed trimmed = trim(plan, columns);
        return pick(trimmed.plan(), Lists.map(columns, trimmed::at));
    }

    /** The wanted columns may repeat. Where it costs nothing, they come out in the order asked for. */
    private Trimmed trim(Plan plan, List<Integer> columns) {
        List<Integer> wanted = columns.stream().distinct().toList();
        return switch (plan) {
            case Plan.Scan scan -> {
                List<Integer> read = plus(Lists.map(wanted, scan.output()::get), List.of(scan.filter())).stream()
                        .distinct()
                        .toList();
                Expr filter = Exprs.remap(scan.filter(), positionsOf(read)::get);
                List<String> nesting = Column.nestingOf(scan.columns());
                // Only a column tells a nested table from that of its documents.
                List<Column> kept = read.isEmpty() && !nesting.isEmpty()
                        ? List.of(Table.position(nesting))
                        : Lists.map(read, scan.columns()::get);
                var narrow = new Plan.Scan(scan.index(), kept, filter, first(wanted.size()));
                copied.accept(scan, narrow);
                yield new Trimmed(narrow, wanted);
            }
            case Plan.Values values ->
                new Trimmed(
                        new Plan.Values(
                                Lists.map(wanted, values.types()::get),
                                Lists.map(values.rows(), row -> Lists.map(wanted, row::get))),
                        wanted);
            case Plan.Filter filter -> {
                Trimmed input = trim(filter.input(), plus(wanted, List.of(filter.condition())));
                yield input.under(new Plan.Filter(input.plan(), input.move(filter.condition())));
            }
            case Plan.Project project -> project(project, wanted);
            case Plan.Join join -> join(join, wanted);
            case Plan.Aggregate aggregate -> aggregate(aggregate, wanted);
            case Plan.Sort sort -> {
                Trimmed input = trim(sort.input(), Lists.concat(wanted, Lists.map(sort.keys(), SortKey::column)));
                yield input.under(new Plan.Sort(
                        input.plan(), ColumnLayout.move(sort.keys(), input::at), sort.offset(), sort.limit()));
            }
            case Plan.GroupLimit limit -> groupLimit(limit, wanted);
            case Plan.UnionAll union ->
                new Trimmed(new Plan.UnionAll(Lists.map(union.inputs(), arm -> exactly(arm, wanted))), wanted);
            case Plan.Expand expand -> expand(expand, wanted);
            case Plan.Window window -> window(window, wanted);
            case Plan.Recursive recursive ->
                new Trimmed(
                        new Plan.Recursive(
                                recursive.id(), trim(recursive.seed()), trim(recursive.step()), recursive.distinct()),
                        first(recursive.types().size()));
            case Plan.WorkTable _, Plan.Given _ ->
                new Trimmed(plan, first(plan.types().size()));
            case Plan.Apply apply -> apply(apply, wanted);
            case Plan.Held held -> {
                wanted.forEach(column -> wantedOfRoutines.add(new PartColumn(held.routine(), column)));
                yield new Trimmed(held, first(held.types().size()));
            }
            // Its other uses may want other columns.
            case Plan.Shared shared -> {
                wanted.forEach(column -> wantedOfShared.add(new PartColumn(shared.id(), column)));
                yield new Trimmed(shared, first(shared.types().size()));
            }
            case Plan.With _ -> throw new IllegalArgumentException("each part is trimmed by itself");
        };
    }

    private Trimmed project(Plan.Project project, List<Integer> wanted) {
        List<Expr> values = Lists.map(wanted, project.columns()::get);
        Trimmed input = trim(project.input(), plus(List.of(), values));
        if (!values.stream().allMatch(Ref.class::isInstance)) {
            return new Trimmed(new Plan.Project(input.plan(), Lists.map(values, input::move)), wanted);
        }
        Map<Integer, Integer> positions = new HashMap<>();
        wanted.forEach(column ->
                positions.put(column, input.at(((Ref) project.columns().get(column)).index())));
        return new Trimmed(input.plan(), positions);
    }

    private Trimmed join(Plan.Join join, List<Integer> wanted) {
        int leftWidth = join.left().types().size();
        if (join.kind() == Plan.Join.Kind.LEFT
                && wanted.stream().allMatch(column -> column < leftWidth)
                && isUniqueOn(join.right(), Lists.map(join.keys(), Plan.Join.Key::right))) {
            // Each left row comes out once, whatever it meets.
            return trim(join.left(), wanted);
        }
        List<Integer> read = plus(wanted, List.of(join.residual()));
        Trimmed left = trim(
                join.left(),
                Lists.concat(Lists.map(join.keys(), Plan.Join.Key::left), Lists.filter(read, c -> c < leftWidth)));
        Trimmed right = trim(
                join.right(),
                Lists.concat(
                        Lists.map(join.keys(), Plan.Join.Key::right),
                        Lists.map(Lists.filter(read, c -> c >= leftWidth), c -> c - leftWidth)));
        int newLeftWidth = left.plan().types().size();
        Map<Integer, Integer> positions = new HashMap<>();
        read.forEach(c -> positions.put(c, c < leftWidth ? left.at(c) : newLeftWidth + right.at(c - leftWidth)));
        List<Plan.Join.Key> keys = Lists.map(
                join.keys(), key -> new Plan.Join.Key(left.at(key.left()), right.at(key.right()), key.nullsMatch()));
        return new Trimmed(
                new Plan.Join(
                        join.kind(), left.plan(), right.plan(), keys, Exprs.remap(join.residual(), positions::get)),
                positions);
    }

    /** Whether no two of a plan's rows agree in all these columns. False if in doubt. */
    private static boolean isUniqueOn(Plan plan, List<Integer> columns) {
        return switch (plan) {
            case Plan.Scan scan ->
                columns.stream()
                        .anyMatch(column ->
                                scan.columns().get(scan.output().get(column)).equals(Column.ID));
            case Plan.Filter filter -> isUniqueOn(filter.input(), columns);
            case Plan.Project project ->
                isUniqueOn(
                        project.input(),
                        columns.stream()
                                .map(column ->
                                        Exprs.withoutWidening(project.columns().get(column)))
                                .filter(Ref.class::isInstance)
                                .map(value -> ((Ref) value).index())
                                .toList());
            case Plan.Aggregate aggregate ->
                columns.containsAll(first(aggregate.groupBy().size()));
            default -> false;
        };
    }

    private Trimmed aggregate(Plan.Aggregate aggregate, List<Integer> wanted) {
        int groups = aggregate.groupBy().size();
        List<Integer> results =
                wanted.stream().filter(column -> column >= groups).sorted().toList();
        if (groups == 0 && results.isEmpty()) {
            return new Trimmed(new Plan.Values(List.of(), List.of(List.of())), results);
        }
        List<AggregateCall> calls =
                Lists.map(results, column -> aggregate.calls().get(column - groups));
        List<Integer> read = new ArrayList<>(aggregate.groupBy());
        calls.forEach(call -> read.addAll(call.columns()));
        Trimmed input = trim(aggregate.input(), read);
        return new Trimmed(
                new Plan.Aggregate(
                        input.plan(),
                        Lists.map(aggregate.groupBy(), input::at),
                        Lists.map(calls, call -> call.moved(input::at))),
                Lists.concat(first(groups), results));
    }

    private Trimmed groupLimit(Plan.GroupLimit limit, List<Integer> wanted) {
        List<Integer> read = Lists.concat(limit.groupBy(), Lists.map(limit.keys(), SortKey::column));
        Trimmed input = trim(limit.input(), Lists.concat(wanted, read));
        return input.under(new Plan.GroupLimit(
                input.plan(),
                Lists.map(limit.groupBy(), input::at),
                ColumnLayout.move(limit.keys(), input::at),
                limit.offset(),
                limit.limit()));
    }

    private Trimmed expand(Plan.Expand expand, List<Integer> wanted) {
        int width = expand.input().types().size();
        Trimmed input = trim(expand.input(), plus(Lists.filter(wanted, column -> column < width), expand.calls()));
        List<Integer> added = IntStream.rangeClosed(
                        width, width + expand.calls().size())
                .boxed()
                .toList();
        Trimmed all = widened(input, new Plan.Expand(input.plan(), Lists.map(expand.calls(), input::move)), added);
        // A join or a sort would keep a whole array for each of its elements.
        List<Type> types = expand.input().types();
        boolean spare = plus(List.of(), expand.calls()).stream()
                .anyMatch(column -> types.get(column).storage() == Type.Storage.OBJECT && !wanted.contains(column));
        return spare ? new Trimmed(pick(all.plan(), Lists.map(wanted, all::at)), wanted) : all;
    }

    private Trimmed window(Plan.Window window, List<Integer> wanted) {
        int width = window.input().types().size();
        List<Integer> results = Lists.filter(wanted, column -> column >= width);
        if (results.isEmpty()) {
            return trim(window.input(), wanted);
        }
        List<WindowCall> calls = Lists.map(results, column -> window.calls().get(column - width));
        List<Integer> read = Lists.concat(window.partition(), Lists.map(window.order(), SortKey::column));
        read.addAll(Lists.filter(wanted, column -> column < width));
        calls.forEach(call -> read.addAll(call.columns()));
        Trimmed input = trim(window.input(), read);
        return widened(
                input,
                new Plan.Window(
                        input.plan(),
                        Lists.map(window.partition(), input::at),
                        ColumnLayout.move(window.order(), input::at),
                        Lists.map(calls, call -> call.moved(input::at)),
                        window.cutoff()),
                results);
    }

    private Trimmed apply(Plan.Apply apply, List<Integer> wanted) {
        int width = apply.input().types().size();
        Plan.Apply.Call call = apply.call();
        List<Integer> results = Lists.map(Lists.filter(wanted, column -> column >= width), column -> column - width);
        if (results.isEmpty() && call.kind() == Plan.Apply.Use.VALUE) {
            return trim(apply.input(), wanted);
        }
        // After the results comes the outer row's number.
        for (int column : Lists.concat(results, List.of(call.types().size()))) {
            wantedOfRoutines.add(new PartColumn(call.forOne(), column));
            call.forMany().ifPresent(routine -> wantedOfRoutines.add(new PartColumn(routine, column)));
        }
        List<Expr> read = Lists.concat(apply.values(), List.of(apply.reached()));
        Trimmed input = trim(apply.input(), plus(Lists.filter(wanted, column -> column < width), read));
        return widened(
                input,
                new Plan.Apply(input.plan(), input.move(apply.reached()), Lists.map(apply.values(), input::move), call),
                Lists.map(first(call.types().size()), column -> width + column));
    }

    /** An operator that gives the columns of its input, and then these of its own old ones. */
    private static Trimmed widened(Trimmed input, Plan operator, List<Integer> added) {
        Map<Integer, Integer> positions = new HashMap<>(input.positions());
        int width = input.plan().types().size();
        for (int i = 0; i < added.size(); i++) {
            positions.put(added.get(i), width + i);
        }
        return new Trimmed(operator, positions);
    }

    /** These columns, then those that the expressions read. */
    private static List<Integer> plus(List<Integer> columns, List<Expr> exprs) {
        List<Integer> all = new ArrayList<>(columns);
        exprs.forEach(expr -> Exprs.columns(expr).stream().forEach(all::add));
        return all;
    }

    private static Map<Integer, Integer> positionsOf(List<Integer> columns) {
        Map<Integer, Integer> positions = new HashMap<>();
        columns.forEach(column -> positions.put(column, positions.size()));
        return positions;
    }
}

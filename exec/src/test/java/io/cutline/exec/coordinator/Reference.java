package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.value.Values;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a plan means, a row at a time and by nested loops. It shares only scalar expressions with the engine. */
public record Reference(Map<String, List<List<Object>>> indices, List<Plan> shared) {
    private static final long MOST_ROWS = 20_000;

    /** A random plan can ask for more than nested loops should be made to do. */
    public static final class TooLarge extends RuntimeException {}

    public Reference(Map<String, List<List<Object>>> indices) {
        this(indices, List.of());
    }

    public List<List<Object>> run(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan ->
                indices.get(scan.index()).stream()
                        .filter(row -> holds(
                                scan.filter(),
                                scan.columns().stream().map(Column::type).toList(),
                                row))
                        .map(row -> pick(row, scan.output()))
                        .toList();
            case Plan.Values values ->
                values.rows().stream()
                        .map(row -> evaluate(row, List.of(), List.of()))
                        .toList();
            case Plan.Filter filter ->
                run(filter.input()).stream()
                        .filter(row -> holds(filter.condition(), filter.types(), row))
                        .toList();
            case Plan.Project project ->
                run(project.input()).stream()
                        .map(row -> evaluate(project.columns(), project.input().types(), row))
                        .toList();
            case Plan.Join join -> join(join);
            case Plan.Aggregate aggregate -> aggregate(aggregate);
            case Plan.Sort sort -> window(run(sort.input()), sort.keys(), sort.offset(), sort.limit());
            case Plan.GroupLimit limit ->
                groups(run(limit.input()), limit.groupBy()).values().stream()
                        .flatMap(rows -> window(rows, limit.keys(), limit.offset(), limit.limit()).stream())
                        .toList();
            case Plan.Expand _,
                    Plan.Window _,
                    Plan.Recursive _,
                    Plan.WorkTable _,
                    Plan.Apply _,
                    Plan.Held _,
                    Plan.Given _ -> throw new IllegalArgumentException("PostgreSQL is the reference for " + plan);
            case Plan.With with -> new Reference(indices, with.shared()).run(with.body());
            case Plan.Shared rows -> run(shared.get(rows.id()));
            case Plan.UnionAll union ->
                union.inputs().stream().flatMap(input -> run(input).stream()).toList();
        };
    }

    private List<List<Object>> join(Plan.Join join) {
        List<List<Object>> lefts = run(join.left());
        List<List<Object>> rights = run(join.right());
        if ((long) lefts.size() * rights.size() > (join.keys().isEmpty() ? 1 : 10) * MOST_ROWS) {
            throw new TooLarge();
        }
        List<List<Object>> rows = new ArrayList<>();
        BitSet matchedRights = new BitSet();
        for (List<Object> left : lefts) {
            int[] matches = IntStream.range(0, rights.size())
                    .filter(i -> matches(join, left, rights.get(i)))
                    .toArray();
            if (join.kind() == Plan.Join.Kind.SEMI || join.kind() == Plan.Join.Kind.ANTI) {
                if ((matches.length > 0) == (join.kind() == Plan.Join.Kind.SEMI)) {
                    rows.add(left);
                }
            } else if (matches.length == 0 && join.kind() != Plan.Join.Kind.INNER) {
                rows.add(concat(left, Collections.nCopies(join.right().types().size(), null)));
            } else {
                Arrays.stream(matches).forEach(i -> rows.add(concat(left, rights.get(i))));
                Arrays.stream(matches).forEach(matchedRights::set);
            }
        }
        for (int i = 0; i < rights.size() && join.kind() == Plan.Join.Kind.FULL; i++) {
            if (!matchedRights.get(i)) {
                rows.add(concat(Collections.nCopies(join.left().types().size(), null), rights.get(i)));
            }
        }
        return rows;
    }

    private static boolean matches(Plan.Join join, List<Object> left, List<Object> right) {
        for (Plan.Join.Key key : join.keys()) {
            Object value = canonical(left.get(key.left()));
            if (!Objects.equals(value, canonical(right.get(key.right()))) || (value == null && !key.nullsMatch())) {
                return false;
            }
        }
        return join.residual().equals(Expr.TRUE)
                || holds(
                        join.residual(),
                        concat(join.left().types(), join.right().types()),
                        concat(left, right));
    }

    private List<List<Object>> aggregate(Plan.Aggregate aggregate) {
        Map<List<Object>, List<List<Object>>> groups = groups(run(aggregate.input()), aggregate.groupBy());
        if (aggregate.groupBy().isEmpty()) {
            groups.putIfAbsent(List.of(), List.of());
        }
        List<List<Object>> rows = new ArrayList<>();
        groups.forEach((key, members) -> rows.add(concat(
                key, aggregate.calls().stream().map(call -> fold(call, members)).toList())));
        return rows;
    }

    private static Object fold(AggregateCall call, List<List<Object>> rows) {
        Stream<Object> all = rows.stream()
                .filter(row -> call.filter() < 0 || Objects.equals(row.get(call.filter()), true))
                .map(row -> call.args().isEmpty()
                        ? 1L
                        : canonical(row.get(call.args().getFirst())))
                .filter(Objects::nonNull);
        Stream<Object> values = call.distinct() ? all.distinct() : all;
        return switch (call.kind()) {
            case COUNT -> values.count();
            case SUM -> values.map(Long.class::cast).reduce(Long::sum).orElse(null);
            case MIN -> values.min(Values::compare).orElse(null);
            case MAX -> values.max(Values::compare).orElse(null);
            default -> throw new IllegalArgumentException(call.toString());
        };
    }

    private static Map<List<Object>, List<List<Object>>> groups(List<List<Object>> rows, List<Integer> columns) {
        return rows.stream()
                .collect(Collectors.groupingBy(
                        row -> canonicalRow(pick(row, columns)), LinkedHashMap::new, Collectors.toList()));
    }

    private static List<List<Object>> window(List<List<Object>> rows, List<SortKey> keys, Expr offset, Expr limit) {
        Comparator<List<Object>> order = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> rising = Values::compare;
            Comparator<Object> values = key.descending() ? rising.reversed() : rising;
            order = order.thenComparing(
                    row -> row.get(key.column()),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        return rows.stream()
                .sorted(order)
                .skip(((Expr.Literal) offset).value() instanceof Long count ? count : 0)
                .limit(((Expr.Literal) limit).value() instanceof Long count ? count : Long.MAX_VALUE)
                .toList();
    }

    private static boolean holds(Expr condition, List<Type> types, List<Object> row) {
        return Objects.equals(evaluate(List.of(condition), types, row).getFirst(), true);
    }

    private static List<Object> evaluate(List<Expr> exprs, List<Type> types, List<Object> row) {
        List<Vector> columns = IntStream.range(0, types.size())
                .mapToObj(i -> Vector.of(types.get(i), row.subList(i, i + 1)))
                .toList();
        return exprs.stream()
                .map(expr ->
                        Evaluator.compile(expr).evaluate(new Batch(1, columns)).get(0))
                .toList();
    }

    /** Either zero may stand for a group that has both. */
    public static List<Object> canonicalRow(List<Object> row) {
        return row.stream().map(Reference::canonical).toList();
    }

    private static Object canonical(Object value) {
        return value instanceof Double number ? Double.valueOf(number + 0.0) : value;
    }

    private static List<Object> pick(List<Object> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    public static <T> List<T> concat(List<T> left, List<T> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }
}

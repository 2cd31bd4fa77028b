package io.cutline.sql.bind;

import com.google.common.collect.Sets;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Workspace;
import io.cutline.plan.logical.Plan;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * ROLLUP, CUBE and GROUPING SETS, as one aggregation. Each row is joined to a row for each set, and loses the keys that this set
 * lacks. So the input is read once, and the workers aggregate it as they would for any GROUP BY.
 */
final class GroupingSets {
    private static final int MOST_SETS = 4096;
    private static final int MOST_IN_CUBE = 12;

    /** The sets times their columns. */
    private static final int MOST_VALUES = 200_000;

    /** The keys that are in each set. */
    private final List<Set<Expr>> sets;

    /** The arguments of each call of {@code GROUPING}, and the variable for its result. */
    private final Map<List<Expr>, Ref> masks;

    private final Workspace workspace;

    GroupingSets(Workspace workspace, List<Set<Expr>> sets, Map<List<Expr>, Ref> masks) {
        this.workspace = workspace;
        this.sets = sets;
        this.masks = masks;
    }

    /** The sets that the items of a GROUP BY stand for. Plain keys give one. */
    static List<Set<Expr>> of(List<Term> items, Function<Term, Expr> key) {
        List<Set<Expr>> sets = List.of(Set.of());
        for (Term item : items) {
            sets = product(sets, of(item, key));
        }
        return sets;
    }

    private static List<Set<Expr>> of(Term item, Function<Term, Expr> key) {
        if (!(item instanceof Term.GroupingSets(var form, List<Term> items, int at))) {
            return item instanceof Term.Row row ? of(row.items(), key) : List.of(Set.of(key.apply(item)));
        } else if (form == Term.GroupingSets.Form.CUBE && items.size() > MOST_IN_CUBE) {
            throw new SqlException(ErrorCode.TOO_COMPLEX, "CUBE is limited to " + MOST_IN_CUBE + " elements", at);
        }
        List<Set<Expr>> sets = new ArrayList<>(form == Term.GroupingSets.Form.LISTED ? List.of() : List.of(Set.of()));
        for (Term each : items) {
            List<Set<Expr>> its = of(each, key);
            sets.addAll(
                    switch (form) {
                        case LISTED -> its;
                        case ROLLUP -> product(List.of(sets.getLast()), its);
                        case CUBE -> product(sets, its);
                    });
            requireFew(sets.size(), widest(sets));
        }
        return sets;
    }

    private static List<Set<Expr>> product(List<Set<Expr>> first, List<Set<Expr>> second) {
        requireFew((long) first.size() * second.size(), widest(first) + widest(second));
        return first.stream()
                .flatMap(one -> second.stream().<Set<Expr>>map(other -> union(one, other)))
                .toList();
    }

    private static Set<Expr> union(Set<Expr> one, Set<Expr> other) {
        Set<Expr> both = Sets.union(one, other).immutableCopy();
        both.forEach(_ -> Effort.step());
        return both;
    }

    private boolean has(int set, Expr key) {
        Effort.step();
        return sets.get(set).contains(key);
    }

    private static int widest(List<Set<Expr>> sets) {
        Effort.spend(sets.size());
        return sets.stream().mapToInt(Set::size).max().orElse(0);
    }

    private static void requireFew(long sets, int columns) {
        if (sets > MOST_SETS || sets * columns > MOST_VALUES) {
            throw ErrorCode.TOO_COMPLEX.error(
                    "too many grouping sets present (maximum ", MOST_SETS, ", with ", MOST_VALUES, " columns in all)");
        }
    }

    /**
     * @param input has the variables of the keys and of the calls
     * @param keys one that is in no set depends on others, which are in all
     */
    Node aggregate(Node input, Map<Expr, Ref> keys, List<AggregateCall> calls, List<Ref> results) {
        int width = masks.size() + keys.size() + input.columns().size();
        requireFew(sets.size(), width);
        workspace.noteLiterals(sets.size() * width);
        List<Expr> optional = Lists.filter(
                List.copyOf(keys.keySet()),
                key -> IntStream.range(0, sets.size())
                                .mapToObj(set -> has(set, key))
                                .distinct()
                                .count()
                        > 1);
        List<Ref> present = Lists.map(optional, _ -> workspace.fresh(Type.BOOLEAN));
        List<Ref> ofSet = Lists.concat(List.of(workspace.fresh(Type.INTEGER)), List.copyOf(masks.values()));
        List<List<Expr>> described = IntStream.range(0, sets.size())
                .mapToObj(set -> Lists.<Expr>concat(
                        numbers(set), Lists.map(optional, key -> has(set, key) ? Expr.TRUE : Expr.FALSE)))
                .toList();
        List<Ref> describing = Lists.concat(workspace.fresh(ofSet), present);
        Node repeated = new Node.Join(Plan.Join.Kind.INNER, input, new Node.Values(describing, described), Expr.TRUE);

        List<Ref> groupBy = Lists.concat(ofSet, List.copyOf(keys.values()));
        List<Expr> values = new ArrayList<>(describing.subList(0, ofSet.size()));
        keys.forEach((key, variable) -> values.add(
                optional.contains(key)
                        ? Exprs.call(
                                Op.CASE,
                                key.type(),
                                present.get(optional.indexOf(key)),
                                variable,
                                new Expr.Literal(key.type(), null))
                        : variable));
        // The aggregates read copies, since a key may be an argument too.
        List<Ref> copies = workspace.fresh(input.columns());
        List<Integer> copied = Lists.map(input.columns(), Ref::index);
        values.addAll(input.columns());
        values.add(Expr.TRUE);
        Ref isRow = workspace.fresh(Type.BOOLEAN);
        List<Ref> columns = Lists.concat(groupBy, Lists.concat(copies, List.of(isRow)));
        List<Node> arms = new ArrayList<>(List.of(workspace.project(repeated, values)));
        // A set of no keys has its group even if there is no input. It gets a row of NULLs, which no aggregate admits.
        List<List<Expr>> padding = IntStream.range(0, sets.size())
                .filter(set -> sets.get(set).isEmpty())
                .mapToObj(set -> Lists.<Expr>concat(
                        numbers(set),
                        Lists.map(
                                columns.subList(ofSet.size(), columns.size()),
                                column -> new Expr.Literal(column.type(), null))))
                .toList();
        if (!padding.isEmpty()) {
            arms.add(new Node.Values(workspace.fresh(columns), padding));
        }
        List<AggregateCall> moved = Lists.map(
                calls,
                call -> call.moved(
                        variable -> copies.get(copied.indexOf(variable)).index()));
        return new Node.Aggregate(
                new Node.Union(columns, arms),
                groupBy,
                Lists.map(
                        moved,
                        call -> call.filter() >= 0
                                ? call
                                : new AggregateCall(
                                        call.kind(),
                                        call.type(),
                                        call.args(),
                                        call.distinct(),
                                        isRow.index(),
                                        false,
                                        call.order())),
                results);
    }

    /** The number of a set, and then each result of {@code GROUPING} for it. */
    private List<Expr> numbers(int set) {
        List<Expr> numbers = new ArrayList<>(List.of(new Expr.Literal(Type.INTEGER, (long) set)));
        for (List<Expr> keys : masks.keySet()) {
            long mask = 0;
            for (Expr key : keys) {
                mask = 2 * mask + (has(set, key) ? 0 : 1);
            }
            numbers.add(new Expr.Literal(Type.INTEGER, mask));
        }
        return numbers;
    }
}

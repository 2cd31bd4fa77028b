package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.WindowCall;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Ordering;
import io.cutline.plan.algebra.Projection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The calls of {@code random()} in one SELECT, outside its conditions on rows and its aggregates. Each is a variable until it is known
 * whether it is for a row of FROM or for a group.
 */
final class RandomCalls {
    /** A column or a key, with the number of its first call and the count of them all. Its outline tells no variables apart. */
    private record Written(Expr value, Expr outline, long first, long count) {}

    private final Binder binder;
    private final Names names;
    private final Map<Long, Ref> variables = new LinkedHashMap<>();
    private final List<Written> written = new ArrayList<>();
    private boolean areKeys;

    RandomCalls(Binder binder, Names names) {
        this.binder = binder;
        this.names = names;
    }

    Ref variable(long number) {
        return variables.computeIfAbsent(number, _ -> binder.workspace().fresh(Type.DOUBLE));
    }

    boolean isEmpty() {
        return variables.isEmpty();
    }

    /** Binds an item of the select list. Its calls are its own, however it is spelled. */
    Expr column(Supplier<Expr> binding) {
        long first = binder.randomsSoFar();
        Expr value = binding.get();
        if (binder.randomsSoFar() > first) {
            written.add(new Written(value, Exprs.remap(value, _ -> 0), first, binder.randomsSoFar() - first));
        }
        return value;
    }

    /** Binds a key by which rows are ordered or grouped. As in PostgreSQL, one that is spelled like a column or an earlier key is that. */
    Expr key(Supplier<Expr> binding) {
        int earlier = written.size();
        long first = binder.randomsSoFar();
        Expr value = column(binding);
        long count = binder.randomsSoFar() - first;
        Expr outline = count == 0 ? value : written.getLast().outline();
        for (int i = 0; i < earlier; i++) {
            Written other = written.get(i);
            if (other.count() == count
                    && other.outline().equals(outline)
                    && binder.countingRandomsFrom(other.first(), binding).equals(other.value())) {
                return other.value();
            }
        }
        return value;
    }

    /** Gives the rows of FROM the variables that the keys of GROUP BY read. */
    Node forKeys(Node rows, List<Expr> keys) {
        areKeys = !readBy(keys).isEmpty();
        return computed(rows, readBy(keys), false);
    }

    /** Gives the rows, or the groups, the variables that these values over them read. */
    Node forValues(Node rows, List<Expr> values, boolean areGroups) {
        if (areKeys && !readBy(values).isEmpty()) {
            // PostgreSQL takes any part that is spelled like a key for that key.
            throw ErrorCode.UNSUPPORTED.error("random() both in and outside the keys of GROUP BY is not supported");
        }
        return computed(rows, readBy(values), areGroups);
    }

    private List<Long> readBy(List<Expr> values) {
        BitSet read = isEmpty() ? new BitSet() : binder.workspace().reads(values);
        return Lists.filter(
                List.copyOf(variables.keySet()),
                number -> read.get(variable(number).index()));
    }

    private Node computed(Node rows, List<Long> numbers, boolean areGroups) {
        if (numbers.isEmpty()) {
            return rows;
        }
        Windows counting = new Windows(binder.workspace());
        List<Expr> row = RandomBinder.rowAmong(names, binder)
                .filter(_ -> !areGroups)
                .orElseGet(() -> List.of(counting.add(new Windows.Use(
                        List.of(), List.of(), List.of(), Ordering.ranking(WindowCall.Kind.ROW_NUMBER)))));
        Node counted = counting.compute(rows, UnaryOperator.identity());
        Projection columns = new Projection(binder.workspace()).keep(counted.columns());
        numbers.forEach(number -> columns.put(RandomBinder.hash(binder, number, row), variable(number)));
        return columns.over(counted);
    }
}

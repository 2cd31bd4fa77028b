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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
    private final List<Written> keysWithoutColumn = new ArrayList<>();
    private final Set<Long> ofWindowKeys = new HashSet<>();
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

    /** Binds an item of the select list. Its calls are its own, unless it is the first to be spelled like a key of an earlier item's window. */
    Expr column(Supplier<Expr> binding) {
        List<Written> unmatched = List.copyOf(keysWithoutColumn);
        Written own = bind(binding);
        Optional<Written> key = spelledLike(own, binding, unmatched);
        key.ifPresent(keysWithoutColumn::remove);
        return key.orElse(own).value();
    }

    /** Binds a key by which rows are ordered or grouped. As in PostgreSQL, one that is spelled like a column or an earlier key is that. */
    Expr key(Supplier<Expr> binding) {
        List<Written> earlier = List.copyOf(written);
        Written own = bind(binding);
        Optional<Written> same = spelledLike(own, binding, earlier);
        if (same.isEmpty() && own.count() > 0) {
            keysWithoutColumn.add(own);
        }
        return same.orElse(own).value();
    }

    /** As {@link #key}, for a window. */
    Expr windowKey(Supplier<Expr> binding) {
        Expr key = key(binding);
        ofWindowKeys.addAll(readBy(List.of(key)));
        return key;
    }

    /** Of what is computed after the windows' keys. PostgreSQL takes any part of it that is spelled like one for that key. */
    void requireNoneBesideWindowKeys(List<Expr> values) {
        if (!ofWindowKeys.isEmpty() && !ofWindowKeys.containsAll(readBy(values))) {
            throw ErrorCode.UNSUPPORTED.error("random() both in and outside the keys of a window is not supported");
        }
    }

    private Written bind(Supplier<Expr> binding) {
        long first = binder.randomsSoFar();
        Expr value = binding.get();
        long count = binder.randomsSoFar() - first;
        Written own = new Written(value, count == 0 ? value : Exprs.remap(value, _ -> 0), first, count);
        if (count > 0) {
            written.add(own);
        }
        return own;
    }

    private Optional<Written> spelledLike(Written own, Supplier<Expr> binding, List<Written> others) {
        return others.stream()
                .filter(other -> other.count() == own.count()
                        && other.outline().equals(own.outline())
                        && binder.countingRandomsFrom(other.first(), binding).equals(other.value()))
                .findFirst();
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

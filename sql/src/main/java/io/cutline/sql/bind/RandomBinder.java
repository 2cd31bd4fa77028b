package io.cutline.sql.bind;

import io.cutline.core.data.Column;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Binds {@code random()}. The engine may evaluate an expression twice, or on another replica, so it is a hash: of the run's seed, of which
 * call it is, and of which row it is for. Where rows cannot be told apart it is refused.
 */
record RandomBinder(Binder binder, Scope scope, TermBinder terms) {
    Expr bind(Term.Call call) {
        boolean mayRepeat = scope.outwards()
                        .skip(1)
                        .anyMatch(outer -> !outer.names().fields().isEmpty())
                || binder.isInRecursion();
        if (mayRepeat) {
            throw SqlException.unsupported(
                    "random() in a subquery of an expression, under LATERAL or in a recursion", call.at());
        }
        List<Expr> args = new ArrayList<>(
                List.of(binder.setting(Bound.SEED), new Expr.Literal(Type.BIGINT, binder.countRandom())));
        if (scope.aggregates() != null) {
            scope.aggregates().noteRandom();
        }
        Collection<List<Field>> tables = scope.names().tables().values();
        boolean mayUseWindow = scope.aggregates() != null && !scope.aggregates().isInAggregate();
        boolean isGrouped = mayUseWindow && scope.aggregates().isKnownToGroup();
        if (!isGrouped && !tables.isEmpty() && tables.stream().allMatch(RandomBinder::isIndex)) {
            tables.forEach(table ->
                    Lists.filter(table, RandomBinder::tellsRow).forEach(field -> args.add(binder.name(field.value()))));
        } else if (mayUseWindow) {
            var wholeInput = new Query.Window(null, false, List.of(), List.of(), null, call.at());
            args.add(terms.bind(
                    new Term.Call("row_number", List.of(), false, List.of(), false, null, wholeInput, call.at())));
        } else if (!scope.names().fields().isEmpty() || !tables.isEmpty()) {
            throw SqlException.unsupported(
                    "random() in a condition or an aggregate over anything but indices", call.at());
        }
        return new Expr.Call(Op.RANDOM, Type.DOUBLE, args);
    }

    private static boolean isIndex(List<Field> table) {
        return table.stream().anyMatch(Field::marksRow);
    }

    private static boolean tellsRow(Field field) {
        return field.hidden()
                && (field.name().equals(Column.SHARD.name())
                        || field.name().equals(Column.SEQ_NO.name())
                        || field.name().endsWith(Table.POSITION));
    }
}

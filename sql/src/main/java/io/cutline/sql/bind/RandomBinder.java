package io.cutline.sql.bind;

import io.cutline.core.data.Column;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Binds {@code random()}. The engine may evaluate an expression twice, or on another replica, so it is a hash: of the run's seed, of which
 * call it is, and of which row it is for. Where rows cannot be told apart it is refused.
 */
record RandomBinder(Binder binder, Scope scope) {
    Expr bind(Term.Call call) {
        boolean mayRepeat = scope.outwards()
                        .skip(1)
                        .anyMatch(outer -> !outer.names().fields().isEmpty())
                || binder.isInRecursion();
        if (mayRepeat) {
            throw SqlException.unsupported(
                    "random() in a subquery of an expression, under LATERAL or in a recursion", call.at());
        }
        Grouping select = scope.aggregates();
        if (select != null && !select.isInAggregate()) {
            return select.randoms().variable(binder.countRandom());
        }
        List<Expr> row = rowAmong(scope.names(), binder)
                .orElseThrow(() -> SqlException.unsupported(
                        "random() in a condition or an aggregate over anything but indices", call.at()));
        return hash(binder, binder.countRandom(), row);
    }

    /** @param row what tells the row from all others */
    static Expr hash(Binder binder, long number, List<Expr> row) {
        List<Expr> call = List.of(binder.setting(Bound.SEED), new Expr.Literal(Type.BIGINT, number));
        return new Expr.Call(Op.RANDOM, Type.DOUBLE, Lists.concat(call, row));
    }

    /** The columns that tell apart the rows of these items of FROM, if they are all indices. */
    static Optional<List<Expr>> rowAmong(Names names, Binder binder) {
        Collection<List<Field>> tables = names.tables().values();
        if (names.hasUnnamed() || !tables.stream().allMatch(RandomBinder::isIndex)) {
            return Optional.empty();
        }
        return Optional.of(tables.stream()
                .flatMap(List::stream)
                .filter(RandomBinder::tellsRow)
                .map(field -> binder.name(field.value()))
                .toList());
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

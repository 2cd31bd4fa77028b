package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Makes a semi join of an inner join whose reader ignores repeats and reads only one side, as a count of distinct suppliers does. To ask
 * whether a key has any row costs far less than to give its rows.
 */
public final class OneSidedJoin {
    private OneSidedJoin() {}

    /**
     * A plan with the same distinct values in some columns, and NULL in the others. Empty unless those are all of the kept side. The
     * other side's key counts as its own.
     *
     * @param rows an inner join, or a projection of one
     * @param copied as for {@link OuterJoinTotals#of}
     */
    public static Optional<Plan> of(
            Plan rows, Collection<Integer> read, boolean keepsLeft, BiConsumer<Plan.Scan, Plan.Scan> copied) {
        List<Expr> values = rows instanceof Plan.Project project ? project.columns() : ScanSite.refs(rows.types(), 0);
        Plan.Join join = (Plan.Join) (rows instanceof Plan.Project project ? project.input() : rows);
        if (join.kind() != Plan.Join.Kind.INNER || !join.residual().equals(Expr.TRUE)) {
            return Optional.empty();
        }
        List<Plan.Join.Key> keys = keepsLeft ? join.keys() : Lists.map(join.keys(), OneSidedJoin::turned);
        Plan kept = keepsLeft ? join.left() : join.right();
        Plan other = keepsLeft ? join.right() : join.left();
        int keptStart = keepsLeft ? 0 : other.types().size();
        int otherStart = keepsLeft ? kept.types().size() : 0;
        IntUnaryOperator inKept = column -> {
            if (column >= keptStart && column < keptStart + kept.types().size()) {
                return column - keptStart;
            }
            Type type = join.types().get(column);
            return keys.stream()
                    .filter(key -> key.right() == column - otherStart && !type.hasSpellings())
                    .mapToInt(Plan.Join.Key::left)
                    .filter(own -> kept.types().get(own) == type)
                    .findFirst()
                    .orElse(-1);
        };
        List<Expr> columns = new ArrayList<>();
        for (Expr value : values) {
            if (!read.contains(columns.size())) {
                columns.add(new Expr.Literal(value.type(), null));
            } else if (Exprs.columns(value).stream().allMatch(column -> inKept.applyAsInt(column) >= 0)) {
                columns.add(Exprs.remap(value, inKept));
            } else {
                return Optional.empty();
            }
        }
        Plan semi = new Plan.Join(Plan.Join.Kind.SEMI, kept, other, keys, Expr.TRUE);
        return Optional.of(new Trimmer(new HashSet<>(), copied).trim(new Plan.Project(semi, columns)));
    }

    private static Plan.Join.Key turned(Plan.Join.Key key) {
        return new Plan.Join.Key(/* left= */ key.right(), /* right= */ key.left(), key.nullsMatch());
    }
}

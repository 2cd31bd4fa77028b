package io.cutline.view.operator;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Joins bags of rows that share a key. It puts the residual off, to test all the pairs at once. */
final class Pairs {
    private record Left(List<Object> row, long weight) {}

    private final Plan.Join join;
    private final Pass pass;
    private final boolean needsPairs;
    private final List<Left> lefts = new ArrayList<>();

    /** Of the right rows that share each left row's key: how many, or with {@link #needsPairs} how many pairs they make. */
    private final LongStream.Builder partners = LongStream.builder();

    /** Weighted by their right rows alone. */
    private final Changes.Builder candidates;

    Pairs(Plan.Join join, Pass pass) {
        this.join = join;
        this.pass = pass;
        needsPairs = hasBothSides(join) || !join.residual().equals(Expr.TRUE);
        candidates = new Changes.Builder(Stream.concat(join.left().types().stream(), join.right().types().stream())
                .toList());
    }

    static boolean hasBothSides(Plan.Join join) {
        return join.kind() != Plan.Join.Kind.SEMI && join.kind() != Plan.Join.Kind.ANTI;
    }

    static boolean keepsUnmatched(Plan.Join join) {
        return join.kind() == Plan.Join.Kind.LEFT || join.kind() == Plan.Join.Kind.ANTI;
    }

    /** The left may be a change. So may the right, if the join is inner. */
    void add(Bag left, Bag right, int sign) {
        pass.handle(left.size() * (needsPairs ? Math.max(1L, right.size()) : 1));
        left.weights().forEach((row, weight) -> {
            lefts.add(new Left(row, sign * weight));
            partners.add(needsPairs ? right.size() : right.total());
            if (needsPairs) {
                right.weights().forEach((other, count) -> candidates.add(row, other, count));
            }
        });
    }

    List<Changes> finish() {
        Changes pairs = candidates.build();
        int[] passed = new int[pairs.size()];
        int count = Evaluator.compile(join.residual()).select(pairs.rows(), passed);
        long[] weights = new long[count];
        long[] partnersOf = partners.build().toArray();
        Changes.Builder alone = new Changes.Builder(join.types());
        List<Object> nulls = Collections.nCopies(join.right().types().size(), null);
        long end = 0;
        int next = 0;
        for (int i = 0; i < partnersOf.length; i++) {
            Left left = lefts.get(i);
            boolean matched = !needsPairs && partnersOf[i] > 0;
            end += partnersOf[i];
            for (; next < count && passed[next] < end; next++) {
                weights[next] = Math.multiplyExact(left.weight(), pairs.weights()[passed[next]]);
                matched = true;
            }
            if (matched ? join.kind() == Plan.Join.Kind.SEMI : keepsUnmatched(join)) {
                alone.add(left.row(), nulls, left.weight());
            }
        }
        return hasBothSides(join)
                ? List.of(new Changes(pairs.rows().gather(passed, count), weights), alone.build())
                : List.of(alone.build());
    }
}

package io.cutline.view.operator;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A join of any kind but FULL. Each of those treats every left row by itself, so with L and R as the sides,
 *
 * <pre>change = (change of L) join (new R) + (old L) join (new R) - (old L) join (old R)</pre>
 *
 * where the last two cancel except at the keys of R's changes. Old rows are the new ones less the changes, so no old cut is read.
 * The smaller side is kept. The other is fetched for the keys that changed in the first, which is all that goes to the shards.
 */
final class JoinView implements View {
    private static final int BYTES_PER_ROW = 300;

    private enum Kept {
        NEITHER,
        LEFT,
        RIGHT,
        /** The left side, and the right's rows under its keys: one vanishing does not say whether it was a left row's last match. */
        LEFT_AND_MATCHES
    }

    private final Plan.Join join;
    private final Side left;
    private final Side right;
    private final Kept kept;

    JoinView(Plan.Join join, Views views) {
        this.join = join;
        List<Boolean> nullsMatch =
                join.keys().stream().map(Plan.Join.Key::nullsMatch).toList();
        boolean counted = !Pairs.hasBothSides(join)
                && join.residual().equals(Expr.TRUE)
                && !join.right().types().isEmpty();
        left = new Side(
                join.left(),
                new Keys(join.keys().stream().map(Plan.Join.Key::left).toList(), nullsMatch),
                false,
                views);
        right = new Side(
                join.right(),
                new Keys(join.keys().stream().map(Plan.Join.Key::right).toList(), nullsMatch),
                counted,
                views);
        Pass pass = views.pass();
        kept = choose(pass);
        if (keepsLeft()) {
            left.keep(left.fetch(join.left(), pass));
        }
        if (kept == Kept.RIGHT || kept == Kept.LEFT_AND_MATCHES) {
            right.keep(right.fetch(
                    kept == Kept.RIGHT ? join.right() : Rewrites.flipped(join, Plan.Join.Kind.SEMI, Expr.TRUE), pass));
        }
    }

    private Kept choose(Pass pass) {
        double leftRows = pass.estimateRows(join.left());
        double rightRows = pass.estimateRows(join.right());
        if (!pass.hasRoomFor(BYTES_PER_ROW * Math.min(leftRows, rightRows))) {
            return Kept.NEITHER;
        }
        if (rightRows <= leftRows) {
            return Kept.RIGHT;
        }
        return isInner() ? Kept.LEFT : Kept.LEFT_AND_MATCHES;
    }

    private boolean isInner() {
        return join.kind() == Plan.Join.Kind.INNER;
    }

    private boolean keepsLeft() {
        return kept == Kept.LEFT || kept == Kept.LEFT_AND_MATCHES;
    }

    @Override
    public List<Changes> advance(Pass pass, Interest interest) {
        Patch patch = new Patch(pass, interest.condition());
        patch.updateKept();
        List<Changes> output = patch.output();
        patch.forgetUnmatched();
        return output;
    }

    private final class Patch {
        private final Pass pass;

        /** A condition goes to a side if it reads only that one, and dropping rows there can harm nothing that is kept. */
        private final Expr ofLeft;

        private final Expr ofRight;
        private final Map<Object, Bag> onLeft;
        private final Map<Object, Bag> onRight;

        Patch(Pass pass, Expr wanted) {
            this.pass = pass;
            BitSet columns = Exprs.columns(wanted);
            int width = join.left().types().size();
            ofLeft = !keepsLeft() && columns.length() <= width ? wanted : Expr.TRUE;
            ofRight = isInner() && kept != Kept.RIGHT && columns.nextSetBit(0) >= width
                    ? Exprs.remap(wanted, column -> column - width)
                    : Expr.TRUE;
            if (keepsLeft()) {
                onLeft = left.changes(ofLeft, pass);
                onRight = right.changesThatMatch(left, ofRight, pass);
            } else {
                onRight = right.changes(ofRight, pass);
                boolean needsPartner = kept == Kept.RIGHT && !Pairs.keepsUnmatched(join);
                onLeft = needsPartner ? left.changesThatMatch(right, ofLeft, pass) : left.changes(ofLeft, pass);
            }
            onRight.remove(Keys.Special.UNMATCHABLE);
        }

        void updateKept() {
            if (kept == Kept.LEFT_AND_MATCHES) {
                right.keep(onRight);
                right.keep(
                        right.fetch(keyValues(left, onLeft, key -> !left.kept().containsKey(key)), Expr.TRUE, pass));
            }
            if (keepsLeft()) {
                left.keep(onLeft);
            } else if (kept == Kept.RIGHT) {
                right.keep(onRight);
            }
        }

        List<Changes> output() {
            Map<Object, Bag> newLeft =
                    keepsLeft() ? left.kept() : left.fetch(keyValues(right, onRight, _ -> true), ofLeft, pass);
            Map<Object, Bag> newRight =
                    kept == Kept.RIGHT || kept == Kept.LEFT_AND_MATCHES ? right.kept() : fetchRight();
            Pairs pairs = new Pairs(join, pass);
            onLeft.forEach((key, change) -> pairs.add(change, newRight.getOrDefault(key, Side.NO_ROWS), 1));
            onRight.forEach((key, change) -> {
                Bag oldLeft = newLeft.getOrDefault(key, Side.NO_ROWS).before(onLeft.get(key));
                if (isInner()) {
                    pairs.add(oldLeft, change, 1);
                } else if (!oldLeft.isEmpty()) {
                    Bag rows = newRight.getOrDefault(key, Side.NO_ROWS);
                    pairs.add(oldLeft, rows, 1);
                    pairs.add(oldLeft, rows.before(change), -1);
                }
            });
            return pairs.finish();
        }

        private Map<Object, Bag> fetchRight() {
            List<List<Object>> values = keyValues(left, onLeft, _ -> true);
            if (!isInner()) {
                values.addAll(keyValues(right, onRight, _ -> true));
            }
            return right.fetch(values, ofRight, pass);
        }

        private static List<List<Object>> keyValues(Side side, Map<Object, Bag> changes, Predicate<Object> needed) {
            List<List<Object>> values = new ArrayList<>();
            changes.forEach((key, change) -> {
                if (key != Keys.Special.UNMATCHABLE && needed.test(key)) {
                    values.add(side.keys.values(change.anyRow()));
                }
            });
            return values;
        }

        void forgetUnmatched() {
            if (kept == Kept.LEFT_AND_MATCHES) {
                onLeft.keySet().stream()
                        .filter(key -> !left.kept().containsKey(key))
                        .forEach(right::forget);
            }
        }
    }
}

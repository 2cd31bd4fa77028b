package io.cutline.core.expr.eval;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Simplifies an expression to one that gives the same value on every row where it gave one before.
 *
 * <p>A constant part that raises an error is left in place, to raise it only if a row gets there. So is one whose value is
 * far larger than its arguments, or is long and new, as each of many joined to one long text would be: a plan is kept and copied.
 */
public final class Folding {
    private static final int MOST_GROWTH_BYTES = 512;
    private static final int MOST_NEW_BYTES = 2048;
    private static final Batch ONE_ROW = new Batch(1, List.of());

    private Folding() {}

    public static Expr fold(Expr expr) {
        return Exprs.rewrite(expr, Folding::foldRoot);
    }

    /** Simplifies only the outermost call. */
    public static Expr foldRoot(Expr expr) {
        if (!(expr instanceof Expr.Call call) || call.op() == Op.NOW) {
            return expr;
        }
        int literals = 0;
        boolean anyNull = false;
        for (Expr arg : call.args()) {
            literals += arg instanceof Expr.Literal ? 1 : 0;
            anyNull |= isNull(arg);
        }
        if (literals == call.args().size()) {
            return evaluate(call);
        }
        if (Exprs.isStrict(call.op()) && anyNull && call.args().stream().noneMatch(Folding::isFailingConstant)) {
            return new Expr.Literal(call.type(), null);
        }
        return switch (call.op()) {
            case AND -> call.args().contains(Expr.FALSE) ? Expr.FALSE : Exprs.and(call.args());
            case OR ->
                call.args().contains(Expr.TRUE)
                        ? Expr.TRUE
                        : asList(call.args()).orElseGet(() -> Exprs.or(call.args()));
            case NOT -> negate(call.arg(0));
            case CASE -> foldCase(call);
            // A shard can see through a cast, and compare its stored values as they are.
            case TIMEZONE -> isUtc(call.arg(0)) ? Exprs.call(Op.CAST, call.type(), call.arg(1)) : call;
            case EQ, NE, LT, LE, GT, GE -> Narrowing.comparison(call);
            case IN -> isNull(call.arg(0)) ? new Expr.Literal(Type.BOOLEAN, null) : Narrowing.inList(call);
            default -> call;
        };
    }

    /** Turns {@code x = 1 OR x IN (2, 3)} into one list, which a shard can look up. */
    private static Optional<Expr> asList(List<Expr> alternatives) {
        List<Expr> args = new ArrayList<>();
        for (Expr alternative : alternatives) {
            if (!(alternative instanceof Expr.Call(Op op, Type _, List<Expr> compared))
                    || (op != Op.EQ && op != Op.IN)) {
                return Optional.empty();
            }
            if (args.isEmpty()) {
                args.add(compared.getFirst());
            }
            List<Expr> values = compared.subList(1, compared.size());
            if (!compared.getFirst().equals(args.getFirst())
                    || !values.stream().allMatch(Expr.Literal.class::isInstance)) {
                return Optional.empty();
            }
            args.addAll(values);
        }
        return Optional.of(new Expr.Call(Op.IN, Type.BOOLEAN, args));
    }

    private static Expr evaluate(Expr.Call call) {
        try {
            Expr.Literal folded = new Expr.Literal(Evaluator.compile(call).evaluate(ONE_ROW));
            if (ObjectVector.widthOf(folded.value()) > MOST_NEW_BYTES) {
                return call.args().stream().filter(folded::equals).findFirst().orElse(call);
            }
            long before = call.args().stream()
                    .mapToLong(arg -> ObjectVector.widthOf(((Expr.Literal) arg).value()))
                    .sum();
            // The items of a list take no more in an array than they did as literals.
            return call.op() == Op.ARRAY || isWorthKeeping(folded, before) ? folded : call;
        } catch (CutlineException _) {
            Effort.check();
            return call;
        }
    }

    /** The widest new constant that one call on constants of this width in all can become. */
    public static long mostBytesMadeFrom(long argBytes) {
        return Math.min(MOST_NEW_BYTES, argBytes + MOST_GROWTH_BYTES);
    }

    /** The literal for a value that was read from this text, or else a cast that reads it again, as {@code 1e100000} needs. */
    public static Expr ofText(String text, Type type, Object value) {
        Expr.Literal written = new Expr.Literal(Type.TEXT, text);
        Expr.Literal read = new Expr.Literal(type, value);
        return isWorthKeeping(read, ObjectVector.widthOf(text)) ? read : Exprs.call(Op.CAST, type, written);
    }

    private static boolean isWorthKeeping(Expr.Literal folded, long bytesBefore) {
        return ObjectVector.widthOf(folded.value()) - bytesBefore <= MOST_GROWTH_BYTES;
    }

    /** Had a call on constants not failed or grown, it would be a literal by now. */
    private static boolean isFailingConstant(Expr expr) {
        return expr instanceof Expr.Call call
                && call.op() != Op.NOW
                && call.args().stream().allMatch(Expr.Literal.class::isInstance);
    }

    private static boolean isUtc(Expr zone) {
        return zone instanceof Expr.Literal literal
                && literal.value() instanceof String name
                && Zones.find(name).filter(Zone::isUtc).isPresent();
    }

    private static boolean isNull(Expr expr) {
        return expr instanceof Expr.Literal literal && literal.value() == null;
    }

    /** Every type's order is total, NaN included, so each comparison has an exact opposite. */
    private static Expr negate(Expr condition) {
        if (!(condition instanceof Expr.Call call)) {
            return Exprs.not(condition);
        }
        Op opposite = switch (call.op()) {
            case EQ -> Op.NE;
            case NE -> Op.EQ;
            case LT -> Op.GE;
            case LE -> Op.GT;
            case GT -> Op.LE;
            case GE -> Op.LT;
            case IS_NULL -> Op.IS_NOT_NULL;
            case IS_NOT_NULL -> Op.IS_NULL;
            default -> null;
        };
        if (opposite != null) {
            return new Expr.Call(opposite, Type.BOOLEAN, call.args());
        }
        return call.op() == Op.NOT ? call.arg(0) : Exprs.not(call);
    }

    private static Expr foldCase(Expr.Call call) {
        List<Expr> kept = new ArrayList<>();
        int next = 0;
        for (; next + 1 < call.args().size() && !call.arg(next).equals(Expr.TRUE); next += 2) {
            if (!(call.arg(next) instanceof Expr.Literal)) {
                kept.addAll(call.args().subList(next, next + 2));
            }
        }
        kept.add(call.arg(Math.min(next + 1, call.args().size() - 1)));
        return kept.size() == 1 ? kept.getFirst() : new Expr.Call(Op.CASE, call.type(), kept);
    }
}

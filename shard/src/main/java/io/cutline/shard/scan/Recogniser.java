package io.cutline.shard.scan;

import com.google.common.math.LongMath;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Unit;
import io.cutline.core.expr.value.Words;
import io.cutline.core.expr.value.Zones;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.SharedField;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Finds the conjuncts that have a fast path. */
record Recogniser(IntFunction<SharedField> fields) {
    /** In characters. A longer one is left to the residue, which charges for its words. */
    private static final int LONGEST_WORD_LIST = 64 << 10;

    private static final int MOST_ALTERNATIVES = 256;
    /** A zone that is given by its offset may be almost a week from UTC. */
    private static final int ZONES_SPAN_DAYS = 15;

    private static final int REGIONS_SPAN_DAYS = 2;
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    /** A condition that passes exactly the rows for which the conjunct is true, or false if it is negated. */
    Optional<Condition> condition(Expr conjunct, boolean negated) {
        if (conjunct instanceof Expr.Ref flag) {
            return Optional.of(InRanges.of(fields.apply(flag.index()), negated ? 0 : 1, negated ? 0 : 1));
        }
        if (!(conjunct instanceof Expr.Call(Op op, Type _, List<Expr> args)) || args.isEmpty()) {
            return Optional.empty();
        }
        if (op == Op.NOT) {
            return condition(args.getFirst(), !negated);
        }
        if (op == Op.ANY_ELEMENT) {
            return HasElement.of((Expr.Call) conjunct, fields, negated);
        }
        if (op == Op.OR && !negated) {
            return asRanges(args);
        }
        if (op.isComparison() && args.getFirst() instanceof Expr.Literal) {
            return onColumn(op.flipped(), args.reversed(), negated);
        }
        return onColumn(op, args, negated);
    }

    /** Empty unless each alternative is a range, and all are of one column. */
    private Optional<Condition> asRanges(List<Expr> alternatives) {
        List<InRanges> all = new ArrayList<>();
        for (Expr alternative : alternatives) {
            InRanges both = null;
            for (Expr conjunct : Exprs.conjuncts(alternative)) {
                if (!(condition(conjunct, false).orElse(null) instanceof InRanges range)
                        || (both != null && !both.field().equals(range.field()))) {
                    return Optional.empty();
                }
                both = both == null ? range : both.intersect(range);
            }
            if (both == null || !(all.isEmpty() || all.getFirst().field().equals(both.field()))) {
                return Optional.empty();
            }
            all.add(both);
        }
        return Optional.of(InRanges.union(all));
    }

    /** A condition that passes every row for which the conjunct is true, and perhaps others. */
    Optional<Condition> prefilter(Expr conjunct) {
        if (conjunct instanceof Expr.Literal && !conjunct.equals(Expr.TRUE)) {
            return Optional.of(new AnyOf(List.of()));
        }
        if (!(conjunct instanceof Expr.Call(Op op, Type _, List<Expr> args))) {
            return Optional.empty();
        }
        if (op == Op.OR && args.size() <= MOST_ALTERNATIVES) {
            List<List<Condition>> alternatives = args.stream()
                    .map(alternative ->
                            Filter.of(alternative, new ArrayList<>(), fields).withPrefilters())
                    .toList();
            return alternatives.stream().anyMatch(List::isEmpty)
                    ? Optional.empty()
                    : Optional.of(new AnyOf(alternatives));
        }
        if (args.size() != 2 || !(args.getLast() instanceof Expr.Literal literal)) {
            return Optional.empty();
        }
        return switch (args.getFirst()) {
            case Expr.Ref column
            when column.type() == Type.TEXT && literal.value() instanceof String text ->
                nearText(fields.apply(column.index()), op, text);
            case Expr.Call call
            when op.isComparison() && op != Op.NE && literal.value() instanceof Long value -> nearTime(call, op, value);
            default -> Optional.empty();
        };
    }

    private static Optional<Condition> nearText(SharedField field, Op op, String text) {
        if (text.length() > CodedText.LONGEST) {
            return Optional.empty();
        }
        return switch (op) {
            case GT, GE -> Optional.of(NearText.from(field, text));
            case LT, LE -> Optional.of(NearText.through(field, text));
            case STARTS_WITH -> Optional.of(NearText.startingWith(field, text));
            case LIKE ->
                Optional.of(text.split("[%_\\\\]", 2)[0])
                        .filter(prefix -> !prefix.isEmpty())
                        .map(prefix -> NearText.startingWith(field, prefix));
            default -> Optional.empty();
        };
    }

    /** For a comparison of what the clocks of some zone show at an instant. */
    private Optional<Condition> nearLocalTime(Expr instant, Expr zone, Op op, long value) {
        return near(instant, op, value, 0, slackOf(zone));
    }

    /** For a comparison of a time's day, or of the start of its month, say, in any zone. */
    private Optional<Condition> nearTime(Expr.Call call, Op op, long value) {
        if (call.type() == Type.TIMESTAMP && call.op() == Op.CAST_IN_ZONE) {
            return nearLocalTime(call.arg(0), call.arg(1), op, value);
        } else if (call.op() == Op.TIMEZONE && call.arg(0) instanceof Expr.Literal zone && zone.type() == Type.TEXT) {
            return nearLocalTime(call.arg(1), zone, op, value);
        }
        boolean toDate = (call.op() == Op.CAST || call.op() == Op.CAST_IN_ZONE) && call.type() == Type.DATE;
        Optional<Unit> unit = toDate
                ? Optional.of(Unit.DAY)
                : call.op() == Op.DATE_TRUNC
                                && call.arg(0) instanceof Expr.Literal name
                                && name.value() instanceof String text
                        ? Unit.find(text)
                        : Optional.empty();
        long longest = unit.map(Unit::longestMicros).orElse(0L);
        int timeAt = toDate ? 0 : 1;
        if (longest == 0) {
            return Optional.empty();
        }
        long start = toDate ? LongMath.saturatedMultiply(value, DAY_MICROS) : value;
        long slack = call.args().size() > timeAt + 1 ? slackOf(call.args().getLast()) : 0;
        return near(call.arg(timeAt), op, start, longest, slack);
    }

    private static long slackOf(Expr zone) {
        boolean isRegion =
                zone instanceof Expr.Literal literal && literal.value() instanceof String name && Zones.isRegion(name);
        return (isRegion ? REGIONS_SPAN_DAYS : ZONES_SPAN_DAYS) * DAY_MICROS;
    }

    private Optional<Condition> near(Expr time, Op op, long start, long longest, long slack) {
        boolean farOff = Math.abs((double) start) > Long.MAX_VALUE / 2.0;
        if (farOff
                || !(Exprs.withoutWidening(time) instanceof Expr.Ref column
                        && column.type().isTimestamp())) {
            return Optional.empty();
        }
        return Optional.of(InRanges.of(
                fields.apply(column.index()),
                op == Op.LT || op == Op.LE ? Long.MIN_VALUE : start - slack,
                op == Op.GT || op == Op.GE ? Long.MAX_VALUE : start + longest + slack));
    }

    private Optional<Condition> onColumn(Op op, List<Expr> args, boolean negated) {
        List<Object> values = new ArrayList<>();
        for (Expr arg : args.subList(1, args.size())) {
            if (!(arg instanceof Expr.Literal literal) || literal.value() == null) {
                return Optional.empty();
            }
            values.add(literal.value());
        }
        if (!(Exprs.withoutWidening(args.getFirst()) instanceof Expr.Ref column)
                || column.type().isArray()) {
            return Optional.empty();
        }
        SharedField field = fields.apply(column.index());
        return switch (op) {
            case IS_NULL, IS_NOT_NULL -> Optional.of(new IsNull(field, (op == Op.IS_NULL) != negated));
            case EQ, NE, IN ->
                Optional.of(
                        new InList(field, new WantedCodes(Vector.of(column.type(), values)), (op == Op.NE) != negated));
            case LT, LE, GT, GE ->
                negated || column.type() == Type.TEXT
                        ? Optional.empty()
                        : Optional.of(range(field, op, values.getFirst()));
            case MATCH ->
                negated || field.column().isId() || ((String) values.getFirst()).length() > LONGEST_WORD_LIST
                        ? Optional.empty()
                        : Optional.of(new HasWords(field, Words.distinct((String) values.getFirst())));
            default -> Optional.empty();
        };
    }

    private static InRanges range(SharedField field, Op op, Object value) {
        long lowest = Coding.lowest(value);
        long highest = Coding.highest(value);
        InRanges nothing = InRanges.of(field, 1, 0);
        return switch (op) {
            case LT -> lowest == Long.MIN_VALUE ? nothing : InRanges.of(field, Long.MIN_VALUE, lowest - 1);
            case LE -> InRanges.of(field, Long.MIN_VALUE, highest);
            case GT -> highest == Long.MAX_VALUE ? nothing : InRanges.of(field, highest + 1, Long.MAX_VALUE);
            default -> InRanges.of(field, lowest, Long.MAX_VALUE);
        };
    }
}

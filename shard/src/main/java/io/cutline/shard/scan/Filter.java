package io.cutline.shard.scan;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Words;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.SharedField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * A scan's filter and term lists, split by how they are tested.
 *
 * @param conditions ranges first, since they rule out whole parts for least work; then lists, the shortest first
 * @param residue what is left for the evaluator
 */
record Filter(List<Condition> conditions, List<Expr> residue) {
    /** @param fields gives the field at a position of the spec's columns */
    static Filter of(ScanSpec spec, IntFunction<SharedField> fields) {
        List<Condition> conditions = new ArrayList<>();
        List<Expr> residue = new ArrayList<>();
        for (ScanSpec.Terms terms : spec.terms()) {
            conditions.add(new InList(fields.apply(terms.column()), new WantedCodes(terms), false));
        }
        spec.bloomPredicates()
                .forEach(bloomPredicate -> conditions.add(
                        new InBloomFilter(fields.apply(bloomPredicate.column()), bloomPredicate.filter())));
        for (Expr conjunct : Exprs.conjuncts(spec.filter())) {
            new Recogniser(fields)
                    .condition(conjunct, false)
                    .ifPresentOrElse(conditions::add, () -> residue.add(conjunct));
        }
        conditions.sort(Comparator.comparingLong(Filter::rank));
        return new Filter(conditions, residue);
    }

    /** The list whose places are output instead of this field's values, or null. */
    WantedCodes placesOf(SharedField field) {
        for (Condition condition : conditions) {
            if (condition instanceof InList list
                    && list.values().keepsPlaces()
                    && list.field().equals(field)) {
                return list.values();
            }
        }
        return null;
    }

    /** Whether there is one list, and beside it only conditions that usually pass most rows. */
    boolean selectsByOneList() {
        List<Condition> selective = conditions.stream()
                .filter(condition -> rank(condition) < Long.MAX_VALUE)
                .toList();
        return selective.size() == 1 && selective.getFirst().isList();
    }

    private static long rank(Condition condition) {
        return switch (condition) {
            case InRange _ -> -2;
            case HasWords _ -> -1;
            case InList list when !list.negated() -> list.values().size();
            case InBloomFilter _ -> Integer.MAX_VALUE;
            case InList _, IsNull _ -> Long.MAX_VALUE;
        };
    }

    /** Finds the conjuncts that have a fast path. */
    private record Recogniser(IntFunction<SharedField> fields) {
        Optional<Condition> condition(Expr conjunct, boolean negated) {
            if (conjunct instanceof Expr.Ref flag) {
                return Optional.of(new InRange(fields.apply(flag.index()), negated ? 0 : 1, negated ? 0 : 1));
            }
            if (!(conjunct instanceof Expr.Call(Op op, Type _, List<Expr> args)) || args.isEmpty()) {
                return Optional.empty();
            }
            if (op == Op.NOT) {
                return condition(args.getFirst(), !negated);
            }
            if (op.isComparison() && args.getFirst() instanceof Expr.Literal) {
                return onColumn(op.flipped(), args.reversed(), negated);
            }
            return onColumn(op, args, negated);
        }

        private Optional<Condition> onColumn(Op op, List<Expr> args, boolean negated) {
            List<Object> values = new ArrayList<>();
            for (Expr arg : args.subList(1, args.size())) {
                if (!(arg instanceof Expr.Literal literal) || literal.value() == null) {
                    return Optional.empty();
                }
                values.add(literal.value());
            }
            if (!(Exprs.withoutWidening(args.getFirst()) instanceof Expr.Ref column)) {
                return Optional.empty();
            }
            SharedField field = fields.apply(column.index());
            return switch (op) {
                case IS_NULL, IS_NOT_NULL -> Optional.of(new IsNull(field, (op == Op.IS_NULL) != negated));
                case EQ, NE, IN ->
                    Optional.of(new InList(
                            field, new WantedCodes(Vector.of(column.type(), values)), (op == Op.NE) != negated));
                case LT, LE, GT, GE ->
                    negated || column.type() == Type.TEXT
                            ? Optional.empty()
                            : Optional.of(range(field, op, values.getFirst()));
                case MATCH ->
                    negated || field.column().equals(Column.ID)
                            ? Optional.empty()
                            : Optional.of(new HasWords(field, Words.distinct((String) values.getFirst())));
                default -> Optional.empty();
            };
        }

        private static InRange range(SharedField field, Op op, Object value) {
            long lowest = Coding.lowest(value);
            long highest = Coding.highest(value);
            InRange nothing = new InRange(field, 1, 0);
            return switch (op) {
                case LT -> lowest == Long.MIN_VALUE ? nothing : new InRange(field, Long.MIN_VALUE, lowest - 1);
                case LE -> new InRange(field, Long.MIN_VALUE, highest);
                case GT -> highest == Long.MAX_VALUE ? nothing : new InRange(field, highest + 1, Long.MAX_VALUE);
                default -> new InRange(field, lowest, Long.MAX_VALUE);
            };
        }
    }
}

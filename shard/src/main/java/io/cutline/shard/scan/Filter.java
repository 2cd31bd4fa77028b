package io.cutline.shard.scan;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.column.SharedField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * A scan's filter and term lists, split by how they are tested.
 *
 * @param conditions ranges first, since they rule out whole parts for least work; then lists, the shortest first
 * @param prefilters each follows from a conjunct of the residue, and only helps to find the rows that may pass that
 * @param residue what is left for the evaluator
 */
public record Filter(List<Condition> conditions, List<Condition> prefilters, List<Expr> residue) {
    /** @param fields gives the field at a position of the spec's columns */
    public static Filter of(ScanSpec spec, IntFunction<SharedField> fields) {
        List<Condition> conditions = new ArrayList<>();

        for (ScanSpec.Terms terms : spec.terms()) {
            conditions.add(new InList(fields.apply(terms.column()), new WantedCodes(terms), false));
        }
        spec.bloomPredicates()
                .forEach(bloomPredicate -> conditions.add(
                        new InBloomFilter(fields.apply(bloomPredicate.column()), bloomPredicate.filter())));
        return of(spec.filter(), conditions, fields);
    }

    /** @param conditions those that are known already. It adds to them */
    public static Filter of(Expr filter, List<Condition> conditions, IntFunction<SharedField> fields) {
        List<Condition> prefilters = new ArrayList<>();
        List<Expr> residue = new ArrayList<>();
        Recogniser recogniser = new Recogniser(fields);
        for (Expr conjunct : Exprs.conjuncts(filter)) {
            Optional<Condition> exact = recogniser.condition(conjunct, false);
            if (exact.isPresent()) {
                add(exact.get(), conditions);
            } else {
                residue.add(conjunct);
                recogniser
                        .prefilter(conjunct)
                        .ifPresent(implied -> add(implied, implied instanceof InRanges ? conditions : prefilters));
            }
        }
        conditions.sort(Comparator.comparingLong(Filter::rank));
        return new Filter(conditions, prefilters, residue);
    }

    /** The two ends of a range become one condition. */
    private static void add(Condition added, List<Condition> all) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i) instanceof InRanges one
                    && added instanceof InRanges other
                    && one.field().equals(other.field())) {
                all.set(i, one.intersect(other));
                return;
            } else if (all.get(i) instanceof NearText one
                    && added instanceof NearText other
                    && one.field().equals(other.field())) {
                all.set(i, one.intersect(other));
                return;
            }
        }
        all.add(added);
    }

    List<Condition> withPrefilters() {
        return prefilters.isEmpty()
                ? conditions
                : Stream.concat(conditions.stream(), prefilters.stream()).toList();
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
        int selective = 0;
        boolean isList = false;
        for (Condition condition : conditions) {
            if (rank(condition) < Long.MAX_VALUE) {
                selective++;
                isList = condition.isList();
            }
        }
        return selective == 1 && isList;
    }

    private static long rank(Condition condition) {
        return switch (condition) {
            case InRanges _ -> -2;
            case HasWords _ -> -1;
            case HasElement any -> any.negated() ? Long.MAX_VALUE : Integer.MAX_VALUE + 1L;
            case InList list when !list.negated() -> list.values().size();
            case InBloomFilter _ -> Integer.MAX_VALUE;
            case InList _, IsNull _, AnyOf _, NearText _ -> Long.MAX_VALUE;
        };
    }
}

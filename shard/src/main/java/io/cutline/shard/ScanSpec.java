package io.cutline.shard;

import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.wire.Added;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which rows and columns a scan wants.
 *
 * @param columns what {@code filter}, {@code terms} and {@code output} refer to, by position. A field that a document lacks is NULL.
 *     They say {@linkplain Column#nestingOf whose rows} are wanted
 * @param filter rows for which this is true. None of its conjuncts has more {@linkplain #termsIn terms} than the index's
 *     {@code max_terms_count}
 * @param terms and whose values are in every one of these lists
 * @param bloomPredicates and pass every one of these
 * @param share present if only about this share of the rows is wanted, picked at random. For a scan with no filter and no list
 */
public record ScanSpec(
        List<Column> columns,
        Expr filter,
        List<Terms> terms,
        List<BloomPredicate> bloomPredicates,
        List<Integer> output,
        @Added(tag = 0, skippable = true) Optional<Double> share) {
    public ScanSpec(
            List<Column> columns,
            Expr filter,
            List<Terms> terms,
            List<BloomPredicate> bloomPredicates,
            List<Integer> output) {
        this(columns, filter, terms, bloomPredicates, output, Optional.empty());
    }

    /** Each row is given with this chance, whatever its neighbours are. It costs by the rows that it gives. */
    public static ScanSpec sample(List<Column> columns, double share) {
        List<Integer> all = IntStream.range(0, columns.size()).boxed().toList();
        return new ScanSpec(columns, Expr.TRUE, List.of(), List.of(), all, Optional.of(share));
    }

    public ScanSpec(List<Column> columns, Expr filter, List<Terms> terms, List<Integer> output) {
        this(columns, filter, terms, List.of(), output);
    }

    /** How many terms a conjunct counts for: the values of all the IN lists within it. */
    public static int termsIn(Expr conjunct) {
        int terms = 0;
        if (conjunct instanceof Expr.Call call) {
            terms = call.op() == Op.IN ? call.args().size() - 1 : 0;
            for (Expr arg : call.args()) {
                terms += termsIn(arg);
            }
        }
        return terms;
    }

    /** The most terms in any one list or conjunct, which is what {@code max_terms_count} caps. */
    public int mostTerms() {
        int most = 0;
        for (Terms list : terms) {
            most = Math.max(most, list.values().size());
        }
        if (termsIn(filter) > most) {
            for (Expr conjunct : Exprs.conjuncts(filter)) {
                most = Math.max(most, termsIn(conjunct));
            }
        }
        return most;
    }

    public ScanSpec withFilter(Expr other) {
        return new ScanSpec(columns, other, terms, bloomPredicates, output);
    }

    public ScanSpec withTerms(List<Terms> others) {
        return new ScanSpec(columns, filter, others, bloomPredicates, output, share);
    }

    public ScanSpec withBloomPredicates(List<BloomPredicate> others) {
        return new ScanSpec(columns, filter, terms, others, output, share);
    }

    /** With this column at the end of its output. */
    public ScanSpec alsoGiving(Column column) {
        return new ScanSpec(
                Stream.concat(columns.stream(), Stream.of(column)).toList(),
                filter,
                terms,
                bloomPredicates,
                Stream.concat(output.stream(), Stream.of(columns.size())).toList(),
                share);
    }

    /** Admits the values that a filter may contain, and never NULL. It has no terms, so the cap on them does not apply. */
    public record BloomPredicate(int column, BloomFilter filter) {}

    /**
     * @param values distinct, of the column's type, none of them NULL, and no more than the index's {@code max_terms_count}
     * @param givesPlaces for text only, and one list at most: the output has each row's place in the list instead of its value
     * @param oneRowEach once a row has been given for a value, its other rows may be left out
     */
    public record Terms(
            int column,
            Vector values,
            boolean givesPlaces,
            @Added(tag = 0, skippable = true) boolean oneRowEach) {
        public Terms(int column, Vector values, boolean givesPlaces) {
            this(column, values, givesPlaces, false);
        }

        public Terms(int column, Vector values) {
            this(column, values, false);
        }
    }
}

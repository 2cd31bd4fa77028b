package io.cutline.shard;

import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import java.util.List;

/**
 * Which rows and columns a scan wants.
 *
 * @param columns what {@code filter}, {@code terms} and {@code output} refer to, by position. A field that a document lacks is NULL
 * @param filter rows for which this is true
 * @param terms and whose values are in every one of these lists
 * @param sieves and pass every one of these
 */
public record ScanSpec(List<Column> columns, Expr filter, List<Terms> terms, List<Sieve> sieves, List<Integer> output) {
    public ScanSpec(List<Column> columns, Expr filter, List<Terms> terms, List<Integer> output) {
        this(columns, filter, terms, List.of(), output);
    }

    public ScanSpec withTerms(List<Terms> others) {
        return new ScanSpec(columns, filter, others, sieves, output);
    }

    public ScanSpec withSieves(List<Sieve> others) {
        return new ScanSpec(columns, filter, terms, others, output);
    }

    /** Admits the values that a filter may contain, and never NULL. It has no terms, so the cap on them does not apply. */
    public record Sieve(int column, BloomFilter filter) {}

    /** Distinct values of the column's type, none of them NULL, and no more than the index's {@code max_terms_count}. */
    public record Terms(int column, Vector values) {}
}

package io.cutline.plan.physical;

/**
 * A guess at the size of a relation.
 *
 * @param documents the size of the index that its rows stem from, before any filter
 * @param shards of that index
 */
public record Estimate(double rows, double documents, int shards) {
    /** Of rows that stem from no one index. */
    Estimate(double rows, double documents) {
        this(rows, documents, 0);
    }

    public Estimate withRows(double other) {
        return new Estimate(other, documents, shards);
    }
}

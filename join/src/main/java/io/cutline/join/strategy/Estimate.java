package io.cutline.join.strategy;

/**
 * A guess at the size of a relation.
 *
 * @param documents the size of the index that its rows stem from, before any filter
 */
public record Estimate(double rows, double documents) {
    Estimate withRows(double other) {
        return new Estimate(other, documents);
    }
}

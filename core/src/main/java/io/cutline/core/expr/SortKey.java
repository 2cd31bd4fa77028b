package io.cutline.core.expr;

/** One column of an ordering. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {}

package io.cutline.plan.physical;

/** Admits the rows whose scan column has one of the values of a table's key. Only one may be longer than the cap. */
public record KeyFilter(int column, int table, int key) {}

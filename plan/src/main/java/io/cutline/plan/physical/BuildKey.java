package io.cutline.plan.physical;

/** A key column of a join's build side. NULL in it equals NULL only if {@code nullsMatch}. */
public record BuildKey(int column, boolean nullsMatch) {}

package io.cutline.joinindex.slab;

/** The first {@code count} of some rows, and the slot that each is to have. */
record Picked(Rows source, int[] rows, int[] slots, int count) {}

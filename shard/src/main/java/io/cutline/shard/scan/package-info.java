/**
 * Filtered scans over a shard's parts.
 *
 * <p>A filter is split into {@code Condition}s, which test codes and can never fail, and a residue for the general
 * evaluator. In each part a scan either walks the postings of its most selective condition, or reads the blocks that no
 * condition rules out. The conditions, visibility and the residue then narrow a list of rows, in that order, and only
 * what is left is read for output.
 *
 * <p>A scan that a list of keys selects, and whose rows may come in any order, reads a projection instead if there is one. So
 * does a join by numbers, which is declined if there is none.
 */
package io.cutline.shard.scan;

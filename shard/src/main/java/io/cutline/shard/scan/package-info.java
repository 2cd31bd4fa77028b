/**
 * Filtered scans over a shard's parts.
 *
 * <p>A filter is split into {@code Condition}s, which test codes and can never fail, and a residue for the general
 * evaluator. In each part a scan either walks the postings of its most selective condition, or reads the blocks that no
 * condition rules out. The conditions, visibility and the residue then narrow a list of rows, in that order, and only
 * what is left is read for output.
 */
package io.cutline.shard.scan;

/**
 * Temporary files for the rows that a query cannot keep in memory.
 *
 * <p>A node has one {@link io.cutline.join.spill.SpillFolder}, and gives each query a {@link io.cutline.join.spill.Spill}
 * with a budget. An operator takes a {@link io.cutline.join.spill.SpillFile} from that, and writes any number of {@link
 * io.cutline.join.spill.Run}s into it. Nothing here is ever synced, and nothing outlives its query.
 */
package io.cutline.join.spill;

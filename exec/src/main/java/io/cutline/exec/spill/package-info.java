/**
 * Temporary files for the rows that a query cannot keep in memory.
 *
 * <p>A node has one {@link io.cutline.exec.spill.SpillFolder}, and gives each query a {@link io.cutline.exec.spill.Spill}
 * with a budget. An operator takes a {@link io.cutline.exec.spill.SpillFile} from that, and writes any number of {@link
 * io.cutline.exec.spill.SpillRun}s into it. Nothing here is ever synced, and nothing outlives its query.
 */
package io.cutline.exec.spill;

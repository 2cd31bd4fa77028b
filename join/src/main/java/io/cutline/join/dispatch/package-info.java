/**
 * Gets each shard's part of a scan from exactly one of its copies: change the copy, never the cut.
 *
 * <p>Nothing here blocks or reads a clock of its own, so it runs unchanged in the seeded simulation.
 */
package io.cutline.join.dispatch;

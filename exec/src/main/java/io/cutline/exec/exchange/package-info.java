/**
 * Gets each shard's part of a scan from exactly one of its replicas: change the copy, never the cut.
 *
 * <p>In a large cluster a {@link io.cutline.exec.exchange.Relay} stands for a range of shards, and does the same for them.
 *
 * <p>Nothing here blocks or reads a clock of its own, so it runs unchanged in the seeded simulation.
 */
package io.cutline.exec.exchange;

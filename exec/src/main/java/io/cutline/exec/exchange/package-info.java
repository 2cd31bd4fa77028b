/**
 * Runs query work on other nodes, and survives their failure: change the replica, never the cut.
 *
 * <p>A <em>stage</em> is a piece of a plan. A <em>task</em> is a stage and some shard cursors, sent to one node, and gives a
 * page and the cursors that remain. A <em>split</em> is the cursors that travel together. One {@link
 * io.cutline.exec.exchange.Exchange} does the failover and hedging for every kind of stage: a scan, a range of a scan that a
 * {@link io.cutline.exec.exchange.Relay} stands for, and any {@link io.cutline.exec.exchange.RemoteWork}, such as a part of a
 * partitioned join or a question to an origin.
 *
 * <p>Nothing here blocks or reads a clock of its own, so it runs unchanged in the seeded simulation.
 */
package io.cutline.exec.exchange;

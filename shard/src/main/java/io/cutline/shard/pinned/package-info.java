/**
 * Joins by numbers at a {@linkplain io.cutline.shard.Pins pin}.
 *
 * <p>What a pin sees never changes, and is the same on every replica. So a row's number is simply its rank by sequence number, which needs
 * no entry in the log. And a join index needs no upkeep: it is one copy of some columns, in the order of the origin's numbers. All of it is
 * a cache, and a node that has no room declines. See {@code journal/joins-at-named-cuts.md}.
 */
package io.cutline.shard.pinned;

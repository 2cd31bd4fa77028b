/**
 * What the engine sees of join indices: joins between a node's rows and sets of another index's numbers.
 *
 * <p>A join index is a projection whose rows lie in the order of those numbers. It is only a cache. A node that lacks it declines,
 * and the join then goes by the keys themselves.
 */
package io.cutline.shard.join;

/**
 * How a projection lays out its rows, and finds those of some keys. Nothing here knows of shards or of filters.
 *
 * <p>Each distinct key has an <i>id</i> on this node. Its rows lie together at its <i>home</i>, which is a <i>slot</i> of a
 * <i>slab</i>. In a join index there is a slab for each shard of the origin, whose slots are that shard's numbers, and a key's home is
 * the first number that spelled it. Any other is an <i>alias</i>. Keys with no number, and all keys of a projection with no origin,
 * take slots in further slabs as they come.
 *
 * <p>A slab has a <i>run</i> of rows in the order of their slots, packed outside the heap, and a <i>tail</i> of those written since. A
 * row that a write ends is marked. From time to time one slab is written afresh, and that is also how it comes to a new epoch's
 * order.
 */
package io.cutline.joinindex.slab;

/**
 * Copies of some columns of all of a node's shards of an index, sorted by one of them, so that a scan for a list of keys reads each
 * key's rows side by side and pays nothing for each shard or segment. A scan may read any of those shards.
 *
 * <p>A projection is a sorted run of the rows that were live when it was built, packed outside the heap, and a run on the heap of
 * those written since. It follows its shards' writes, and so is exact at every number from the one that it was built at. It is only
 * a cache: a scan that finds none reads the shards' own parts.
 */
package io.cutline.shard.projection;

/**
 * Copies of some columns of several shards, sorted by one of them, so that a scan for a list of keys reads each key's rows
 * side by side and pays nothing for each shard or segment.
 *
 * <p>A projection is a sorted run of the rows that were live when it was built, and a run of those written since. It follows
 * its shards' writes, and so is exact at every number from the one that it was built at. It is only a cache: a scan that finds
 * none reads the shards' own parts.
 */
package io.cutline.shard.projection;

/**
 * Copies of some columns of all of a node's shards of an index, laid out by one of them, so that a scan for some keys reads each
 * key's rows side by side and pays nothing for each shard or segment. A scan may read any of those shards. A projection that is laid
 * out by the numbers of another index, its origin, is a <i>join index</i>.
 *
 * <p>{@link io.cutline.joinindex.slab} has the layout. This package fills it from the shards, follows their writes and the origin's
 * numbers, and decides which projections there are. They are only a cache: a scan that finds none reads the shards' own parts.
 */
package io.cutline.joinindex.build;

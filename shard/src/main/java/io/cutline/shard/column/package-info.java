/**
 * Columns as arrays, which is what scans run on.
 *
 * <p>Every value becomes a <em>code</em>, one long: a number keeps its order, and a keyword gets its place in a dictionary
 * that all the node's shards of the index share. One set of loops then serves every type. Arrays and postings are built
 * when first asked for, grow with a memtable, are packed into few bits for a segment, and can be dropped at any moment: a scan keeps what it already holds.
 * Those that outgrow their share of the heap first move to a {@code OffHeapCache} outside it.
 */
package io.cutline.shard.column;

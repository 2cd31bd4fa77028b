/**
 * The life of a shard: applying writes to a memtable, flushing memtables to Lucene, merging, committing, and how far back a reader
 * may go.
 *
 * <p>Lucene is never told to delete. A merge leaves out the rows superseded at or below the <em>floor</em>, and no reader
 * opens below the floor. A commit carries the floor and every supersession in its one atomic file.
 */
package io.cutline.shard.store;

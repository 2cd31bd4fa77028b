/**
 * A shard's changes, for a follower that copies it.
 *
 * <p>A page covers a range of sequence numbers, and is read at a cut that reaches the range's end. It has the rows in that range that
 * are live at the cut, and all its tombstones. So no old cut is held and no superseded row is kept: only tombstones must last.
 * A follower whose cuts only advance, and whose last page ended at its cut, equals the shard at that cut.
 */
package io.cutline.shard.feed;

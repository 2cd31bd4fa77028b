/**
 * Follows the class of each key of an origin, so that a {@link io.cutline.shard.numbering.ClassSet} can be joined.
 *
 * <p>A {@link io.cutline.joinindex.classes.ClassFollower} chooses the columns from the sets that it sees, loads a
 * {@link io.cutline.joinindex.classes.ClassTable} from the origin's replicas, and polls them for changes. The table logs each change, so it
 * can show the classes as of any recent sequence number of each shard. It holds only opaque codes, and may be dropped at any moment.
 */
package io.cutline.joinindex.classes;

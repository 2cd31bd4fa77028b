/**
 * Documents in replicated groups of shards.
 *
 * <p>A write goes from {@link io.cutline.cluster.write.Documents}, on any node, to its group's leader, into the Raft log,
 * and from there into the shard on every replica. The leader notes it on the group's {@link
 * io.cutline.cluster.data.Timeline} and holds the reply while a gate is closed, which is all that cuts cost the write path.
 */
package io.cutline.cluster.data;

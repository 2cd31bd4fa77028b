/**
 * Makes this node's replicas match the metadata.
 *
 * <p>Each replica has a thread of its own, {@link io.cutline.cluster.recovery.ManagedReplica}, which opens, reopens, rebuilds and at last deletes
 * it, as {@link io.cutline.cluster.recovery.ReplicaLife} decides. While the replica leads its group, the same thread is the group's {@link io.cutline.cluster.recovery.Reconfigurer}, and moves it toward its
 * target. Neither keeps a plan: each looks at what is and takes one step, so any crash is followed by the right next step.
 */
package io.cutline.cluster.recovery;

/**
 * The metadata: its Raft group's state machine, its leader's work, and each node's view of it.
 *
 * <p>Every node keeps a poll open to the leader. The poll is the node's heartbeat, its request to join, its acknowledgement of the state
 * that it has, and the way that the next state reaches it. No read or write of documents waits for any of this.
 */
package io.cutline.cluster.meta;

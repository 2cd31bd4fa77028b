/**
 * Hundreds of one-core machines in simulated time, where every call costs its two ends what it cost real ones. Membership, leases, placement, cuts,
 * peers' health, the routing of writes, the exchange and the door are the real code. Raft, the shards and the operators are models.
 */
package io.cutline.exec.scale;

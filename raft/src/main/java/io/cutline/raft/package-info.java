/**
 * Raft groups, on Apache Ratis, over our own transport.
 *
 * <p>Callers see {@link io.cutline.raft.RaftHost}, {@link io.cutline.raft.RaftReplica} and {@link
 * io.cutline.raft.recovery.Machine}. Behind them are two layers.
 *
 * <p><b>The recovering-replica rule.</b> Raft assumes that a disk keeps what it was given. Ours may come back old or empty,
 * so every message passes a {@code RecoveryGate}, which is shut when a replica starts. It opens when the others commit an entry
 * without the replica ({@code Admissions}), or when all the replicas have compared logs ({@code RecoveryElection}). {@code
 * TermChecks} lets a leader prove that it still leads. These classes know nothing of Ratis and never block, so they
 * also run in the simulation.
 *
 * <p><b>Ratis.</b> It elects, keeps the log, counts commits and changes members. A {@code RatisReplica} owns one {@code
 * RatisRun} at a time; to install a snapshot it stops the run, changes the files, and starts another. Messages leave
 * through {@code RatisLink} and a {@code Replicator} for each follower, and arrive through the {@code Inbox}.
 */
package io.cutline.raft;

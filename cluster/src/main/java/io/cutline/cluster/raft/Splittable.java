package io.cutline.cluster.raft;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A replica of a group that can split. The split's entry in the log is its <i>seal</i>: no later entry changes its shards. */
public interface Splittable extends Replica {
    /** How many writes its shards have ever taken. */
    long writeCount();

    /** Makes all that is applied durable, as fast as it can. */
    CompletableFuture<Void> checkpointNow();

    /** On the leader: appends a seal. Each replica that applies it checkpoints at once. A second seal does nothing. */
    CompletableFuture<?> appendSeal(long term);

    /** The seal, once this replica has applied it. */
    Optional<Machine.Position> seal();

    /** The seal, once the shards are on disk as of it, and so need the log no more. */
    Optional<Machine.Position> durableSeal();
}

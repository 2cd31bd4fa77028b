package io.cutline.cluster.witness;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** This node's replica of the metadata, as the place where testimony is stored. */
public interface TestimonyLog {
    /** The term in which it leads, with every earlier entry applied. It may have been deposed. */
    OptionalLong leadingTerm();

    /** The state that it has applied. */
    ClusterState appliedState();

    /** All testimony that it has applied. Some may no longer bind. */
    Testimony testimony();

    /** As of the state that it has applied, or a later one. */
    WitnessRoll witnessRoll();

    /** Adds to the testimony, only within {@code term}. On failure the outcome is unknown. */
    CompletableFuture<?> store(long term, Testimony more);

    /** Stops an index that has lost writes in that epoch. It may fail in silence, and can be repeated. */
    void stop(long term, IndexInfo index, Verdicts.Loss why);
}

package io.cutline.shard.join;

import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** A node's join indices. Thread-safe. The defaults are those of a node that keeps none. */
public interface JoinIndices {
    JoinIndices NONE = new JoinIndices() {};

    /**
     * Prepares a scan that is also a join.
     *
     * @param joins the first drives: its members lead to the rows. The others are looked up for each row
     * @param memory is charged for what the scanner keeps from one use to the next
     * @throws io.cutline.core.CutlineException TOO_MANY_TERMS if a list of the spec is longer than the index allows
     */
    default JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
        return (_, _, _, _) -> Optional.empty();
    }

    /**
     * Every number known here that spells one of these keys, in one set for each of the origin's shards. A number's code is the
     * first row that has its key, and a set's extent is all that this node knows of that numbering. Empty unless some join index here
     * follows all the origin's shards.
     */
    default Optional<List<NumberSet>> locate(Origin origin, Vector keys) {
        return Optional.empty();
    }

    /** Says that these numbers exist, so that the join indices that follow the origin learn them in the background. */
    default void notice(Origin origin, List<Extent> extents) {}

    /** Whether a join's members may be given as classes. */
    default boolean takesClasses() {
        return false;
    }

    default Readiness readiness() {
        return Readiness.NONE;
    }

    default List<ProjectionState> states() {
        return List.of();
    }

    /** Until this is called, every join declines. */
    default void learnFrom(NumberSource source) {}

    /** Whether each join index that was saved for the open shards has been read and has caught up, or has been given up. */
    default boolean areSavedOnesReady() {
        return true;
    }
}

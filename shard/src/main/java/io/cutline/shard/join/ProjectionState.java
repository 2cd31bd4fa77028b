package io.cutline.shard.join;

import io.cutline.core.data.Column;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * One of a node's projections, for its operator.
 *
 * @param origin empty unless it is a join index
 * @param lacking the columns that scans want and it does not have
 * @param problem what last went wrong with it, unless it has since been built
 */
public record ProjectionState(
        UUID index,
        Column key,
        Optional<Origin> origin,
        Stage stage,
        List<Column> columns,
        List<Column> lacking,
        long offHeapBytes,
        long heapBytes,
        long savedBytes,
        Optional<String> problem) {
    public enum Stage {
        /** It waits for more scans, for its turn, or for the time of another try. */
        WAITING,
        LEARNING,
        BUILDING,
        /** Its joins read the rows of another origin's join index by the same key. */
        SHARING,
        READY
    }
}

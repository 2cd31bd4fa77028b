package io.cutline.shard.join;

import io.cutline.core.data.Column;
import io.cutline.core.wire.Since;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.NumberingName;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a worker which class each row of an origin is in. It asks some replica of each shard. No call blocks, and each ends in time, with
 * one answer for each question, which is empty if no replica could give it. The defaults are those of an origin that has no classes.
 *
 * <p>Answers go no further than some cut has. A later write could be lost unnoticed, and its sequence number be given to another.
 */
public interface ClassSource {
    /** @param history as in {@link io.cutline.shard.numbering.ClassSet} */
    @Since(9)
    record Subject(Origin origin, int history, List<Column> columns) {}

    /**
     * Asks for the classes of a shard's numbers from one on.
     *
     * @param name empty for the first page, which may then be of a later sequence number than this
     */
    @Since(9)
    record PageWanted(int shard, long seqNo, Optional<NumberingName> name, int from) {}

    /**
     * Asks for the changes after one write. An answer may stop short, or go further.
     *
     * @param throughSeqNo is in some cut
     */
    @Since(9)
    record ChangesWanted(int shard, long afterSeqNo, long throughSeqNo) {}

    /** By shard, the last write in the newest cut of that history which this node has heard of. It asks nobody. */
    default Optional<long[]> newestCut(Subject subject) {
        return Optional.empty();
    }

    default CompletableFuture<List<Optional<ClassPage>>> pages(Subject subject, List<PageWanted> wanted) {
        return CompletableFuture.completedFuture(Collections.nCopies(wanted.size(), Optional.empty()));
    }

    default CompletableFuture<List<Optional<ClassChanges>>> changes(Subject subject, List<ChangesWanted> wanted) {
        return CompletableFuture.completedFuture(Collections.nCopies(wanted.size(), Optional.empty()));
    }
}

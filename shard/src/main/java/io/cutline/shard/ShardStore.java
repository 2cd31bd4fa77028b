package io.cutline.shard;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.PinnedJoins;
import io.cutline.shard.numbering.Numberings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** What the shards on one node share: key dictionaries, a memory budget, and the threads that flush and merge. */
public interface ShardStore extends AutoCloseable {
    /**
     * @param group is the same for shards that a node holds, and is asked to scan, together
     * @param mapping the fields that scans will ask for, as far as is known. What an older build stored is checked for these
     */
    record Settings(UUID index, int group, int shard, int maxTermsCount, Mapping mapping) {
        public Settings(UUID index, int group, int shard, int maxTermsCount) {
            this(index, group, shard, maxTermsCount, Mapping.EMPTY);
        }
    }

    /**
     * Opens the shard in a folder, or creates it where the folder has no commit. Checks every checksum first.
     *
     * @param onFailure told once if background work finds the replica unusable
     * @throws org.apache.lucene.index.CorruptIndexException for any damaged or missing file
     */
    Shard open(Path folder, Settings settings, Consumer<IOException> onFailure) throws IOException;

    /**
     * Prepares a scan once, for all this node's shards of an index.
     *
     * @throws io.cutline.core.CutlineException TOO_MANY_TERMS if a list is longer than the index allows
     */
    Scanner scanner(UUID index, ScanSpec spec);

    /** The same for readers at a {@linkplain ShardPins pin}. It leaves alone all that the node keeps ready for other scans. */
    default Scanner pinnedScanner(UUID index, ScanSpec spec) {
        throw new UnsupportedOperationException("this store's shards have no pins");
    }

    Numberings numberings();

    default JoinIndices joinIndices() {
        return JoinIndices.NONE;
    }

    default PinnedJoins pinnedJoins() {
        return PinnedJoins.NONE;
    }

    @Override
    void close();

    /**
     * The id of a document to whose date in this field another replica may give another instant, since each JDK has its own rules of time
     * zones. Only a shard of an earlier build can have one. The first call for such a shard may parse every source.
     */
    default Optional<String> findDoubtfulDate(UUID index, ShardReader reader, boolean isPinned, Column field) {
        return Optional.empty();
    }
}

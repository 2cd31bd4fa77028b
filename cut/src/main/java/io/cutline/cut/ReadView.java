package io.cutline.cut;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * A cut, with the metadata that goes with it. Every reader asks it whether a name means at the cut what it means in that state.
 *
 * <p>Cuts and states reach a node by different ways, so either may be ahead. A name is the cut's if a state from after the cut's instant
 * shows no change to it since a version from before that instant. Otherwise the reader needs a newer cut.
 *
 * @param state from after the cut's instant, and so with every index and field of its rows
 */
public record ReadView(Cut cut, ClusterState state) {
    /** Waits for a state in the reader's own way, on the reader's thread. */
    public interface Wait {
        ClusterState until(CompletableFuture<ClusterState> state);
    }

    /** With a leased state. Only a node that lags sends a message. */
    public static ReadView at(Cut cut, MetadataView catalog, Wait wait) {
        ClusterState leased = wait.until(catalog.leased());
        return new ReadView(
                cut,
                leased.version() >= Math.max(cut.metadataVersion(), cut.postedVersion())
                        ? leased
                        : wait.until(catalog.syncWhileLeased().copy()));
    }

    /** The least {@link Cut#metadataVersion} at which an index can be read by its own name, or also by its aliases. */
    public static long leastVersion(IndexInfo index, boolean byAlias) {
        return Math.max(index.namedIn(), byAlias ? index.aliasedIn() : 0);
    }

    /** The cut for a copy of these indices. It has every write that is acknowledged so far, and is later than their names. */
    public static Cuts.Wanted toCopy(List<IndexInfo> indices) {
        long version = indices.stream()
                .mapToLong(index -> leastVersion(index, true))
                .max()
                .orElse(0);
        return new Cuts.Wanted(indices, 0, true, Duration.ZERO, version);
    }

    /**
     * Whether an index had its name at the cut, or its aliases too.
     *
     * @param index as the state has it
     */
    public boolean hasNamesOf(IndexInfo index, boolean byAlias) {
        return leastVersion(index, byAlias) <= cut.metadataVersion();
    }

    /** The state, in which an index that surely lost its name to a reshape after the cut has it again. For a reader that cannot change its cut. */
    public ClusterState namedAsAtTheCut() {
        return Followers.withNamesBack(
                state,
                (holder, follower) ->
                        cut.postedVersion() > 0 && holder.namedIn() > cut.postedVersion() && hasNamesOf(follower, false)
                                ? OptionalLong.of(follower.namedIn())
                                : OptionalLong.empty());
    }

    /** The last version that gave an index its name while the cut was being taken, if any did. */
    public OptionalLong straddledVersion() {
        return state.indices().values().stream()
                .mapToLong(IndexInfo::namedIn)
                .filter(version -> version > cut.metadataVersion() && version <= cut.postedVersion())
                .max();
    }

    /** Whether it had them, and the cut has its rows. */
    public boolean shows(IndexInfo index, boolean byAlias) {
        return cut.covers(index) && hasNamesOf(index, byAlias);
    }
}

package io.cutline.cut;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives a read the metadata that goes with its cut. Cuts and states reach a node by different ways, so either may be ahead. */
public final class CutCatalog {
    private CutCatalog() {}

    /** Waits for a state in the reader's own way, on the reader's thread. */
    public interface Wait {
        ClusterState until(CompletableFuture<ClusterState> state);
    }

    /** The cut for a copy of these indices. It has every write that is acknowledged so far, and is later than their aliases. */
    public static Cuts.Wanted toCopy(List<IndexInfo> indices) {
        long aliasedIn = indices.stream().mapToLong(IndexInfo::aliasedIn).max().orElse(0);
        return new Cuts.Wanted(indices, 0, true, Duration.ZERO, aliasedIn);
    }

    /** @param index from a state after the cut */
    public static boolean hasAliasesOf(Cut cut, IndexInfo index) {
        return index.aliasedIn() <= cut.metadataVersion();
    }

    /** A leased state from after the cut's instant, and so with every index and field of its rows. Only a node that lags sends a message. */
    public static ClusterState after(Cut cut, MetadataView catalog, Wait wait) {
        ClusterState leased = wait.until(catalog.leased());
        return leased.version() >= Math.max(cut.metadataVersion(), cut.postedVersion())
                ? leased
                : wait.until(catalog.syncWhileLeased().copy());
    }
}

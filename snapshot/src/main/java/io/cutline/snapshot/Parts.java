package io.cutline.snapshot;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Transport;
import io.cutline.cut.CutService;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Repository;
import io.cutline.metadata.Restoring;
import io.cutline.snapshot.archive.Archive;
import io.cutline.snapshot.store.BlobStores;
import io.cutline.snapshot.store.RepositorySettings;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOSupplier;

/** What snapshots use of their node. */
record Parts(ClusterNode node, CutService cuts, BlobStores stores) {
    ClusterState state() {
        return node.catalog().state();
    }

    /** With every change that was acknowledged before this call. */
    ClusterState currentState() {
        return node.catalog().sync().join();
    }

    /** The ids of those snapshots, as of this call. */
    List<UUID> beingRestored() {
        return currentState().indices().values().stream()
                .flatMap(index -> index.restoring().filter(Restoring::goesOn).stream())
                .map(Restoring::snapshotId)
                .toList();
    }

    Transport transport() {
        return node.detours();
    }

    Archive archive(Repository repository) throws IOException {
        return new Archive(stores.open(repository));
    }

    RepositorySettings presentSettingsOf(Repository repository) {
        return new RepositorySettings(state().repositories().getOrDefault(repository.name(), repository));
    }

    /** Runs blocking work on a platform thread of its own. Nothing interrupts that, since it would close a shard's files. */
    static <T> CompletableFuture<T> inBackground(IOSupplier<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.get();
                    } catch (IOException e) {
                        throw ErrorCode.REPOSITORY_FAILED.error(reasonOf(e));
                    }
                },
                Thread.ofPlatform().name("snapshot").daemon()::start);
    }

    /** The message of a file system's exception may be no more than a path. */
    static String reasonOf(Throwable failure) {
        return switch (failure) {
            case FileSystemException _ -> failure.toString();
            case IOException _ -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
            default -> CutlineException.of(failure).getMessage();
        };
    }
}

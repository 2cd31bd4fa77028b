package io.cutline.snapshot.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.metadata.Repository;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Opens repositories' stores, as this node reaches them. Thread-safe. */
public final class BlobStores {
    private final Optional<Path> root;

    /** A client takes some milliseconds to make. */
    private final Cache<Repository, BlobStore> clients =
            CacheBuilder.newBuilder().maximumSize(8).build();

    /** @param root the folder that those of type {@code fs} must lie under */
    public BlobStores(Optional<Path> root) {
        this.root = root;
    }

    public BlobStore open(Repository repository) throws IOException {
        RepositorySettings settings = new RepositorySettings(repository);
        settings.check();
        return repository.type().equals("fs")
                ? FolderStore.under(root, settings.required("location"))
                : clients.asMap().computeIfAbsent(repository, _ -> new S3Store(settings));
    }
}

package io.cutline.snapshot.archive;

import io.cutline.snapshot.store.BlobStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.IOUtils;

/**
 * Settles the race between a snapshot's maker and a node that takes it for dead. Each raises its flag and then looks for the other's, so
 * they cannot both go ahead. A flag is a piece, which any sweep keeps until the snapshot has ended.
 */
enum Flag {
    SUCCEEDING,
    GIVEN_UP;

    /** False if the other is up too. */
    boolean raiseAlone(BlobStore store, SnapshotName snapshot) throws IOException {
        if (!isUp(store, snapshot)) {
            store.write(keyFor(snapshot), content(), content().length);
        }
        return !(this == SUCCEEDING ? GIVEN_UP : SUCCEEDING).isUp(store, snapshot);
    }

    /** Only once the snapshot has ended. A flag that stays is mere garbage. */
    void lower(BlobStore store, SnapshotName snapshot) {
        IOUtils.closeWhileHandlingException(() -> store.delete(keyFor(snapshot)));
    }

    private boolean isUp(BlobStore store, SnapshotName snapshot) throws IOException {
        return store.read(keyFor(snapshot), _ -> true).isPresent();
    }

    private String keyFor(SnapshotName snapshot) {
        return new Piece(snapshot.id(), Piece.sumOf(content(), content().length)).key();
    }

    private byte[] content() {
        return name().getBytes(StandardCharsets.UTF_8);
    }
}

package io.cutline.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedReplicasTest {
    @TempDir
    Path root;

    private long nanos;
    private BooleanSupplier isRoomNeeded = () -> false;

    @Test
    void theyGoAfterADayAlsoAfterARestartAndOtherFilesStay() throws IOException {
        Path kept = keep(start(), "a");
        Path letter = Files.createFile(root.resolve("deleted/letter.txt"));
        DeletedReplicas restarted = start();
        nanos += DeletedReplicas.KEEP_FOR.toNanos() - 1;
        restarted.purge();
        assertThat(kept).isNotEmptyDirectory();

        nanos++;
        restarted.purge();
        assertThat(kept).doesNotExist();
        assertThat(letter).exists();
        assertThat(DataFolder.trashIn(root)).isEmptyDirectory();
    }

    @Test
    void theOldestGoUntilThereIsRoom() throws IOException {
        DeletedReplicas deleted = start();
        Path first = keep(deleted, "b");
        Path second = keep(deleted, "a");

        isRoomNeeded = () -> Files.exists(first);
        deleted.purge();

        assertThat(first).doesNotExist();
        assertThat(second).isNotEmptyDirectory();
    }

    private DeletedReplicas start() {
        return new DeletedReplicas(
                root.resolve("deleted"), DataFolder.trashIn(root), () -> isRoomNeeded.getAsBoolean(), () -> nanos);
    }

    private Path keep(DeletedReplicas deleted, String name) throws IOException {
        UUID index = UUID.randomUUID();
        try (DataFolder folder = DataFolder.open(root, "n0")) {
            ReplicaFolder replica = folder.replica(UUID.randomUUID());
            replica.create();
            deleted.keep(replica, name, index);
        }
        return root.resolve("deleted").resolve(name + "-" + index);
    }
}

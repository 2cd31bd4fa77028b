package io.cutline.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

    @Test
    void oneThatIsBeingAdoptedOutlastsItsDayAFullDiskAndARestart() throws IOException {
        DeletedReplicas deleted = start();
        Path adopted = keep(deleted, "a");
        Path other = keep(deleted, "b");
        var index = new IndexInfo("new", UUID.randomUUID(), 0, false, IndexSettings.DEFAULT, Mapping.EMPTY, List.of());
        UUID source = UUID.fromString(adopted.getFileName().toString().substring("a-".length()));
        Path prepared = deleted.holdForAdoption(source, index.uuid());

        DeletedReplicas restarted = start();
        isRoomNeeded = () -> true;
        nanos += 2 * DeletedReplicas.KEEP_FOR.toNanos();
        restarted.purge();
        restarted.endAdoptionsBy(() -> Optional.of(ClusterState.EMPTY.withIndex(index)));
        restarted.purge();
        assertThat(other).doesNotExist();
        assertThat(adopted).isNotEmptyDirectory();
        assertThat(prepared).exists();

        isRoomNeeded = () -> false;
        restarted.endAdoptionsBy(() -> Optional.of(ClusterState.EMPTY));
        restarted.purge();
        assertThat(prepared).doesNotExist();
        assertThat(adopted).as("it has a new day").isNotEmptyDirectory();
        nanos += DeletedReplicas.KEEP_FOR.toNanos();
        restarted.purge();
        assertThat(adopted).doesNotExist();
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

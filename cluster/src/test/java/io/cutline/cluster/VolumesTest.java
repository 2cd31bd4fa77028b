package io.cutline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VolumesTest {
    @TempDir
    Path sys;

    @Test
    void aCloneDiffersThoughItsLogicalVolumeIsAlikeAndAMovedDiskDoesNot() throws IOException {
        assertThat(Volumes.namesIn(logicalVolumeOn("nvme0n1", "original")))
                .isEqualTo(Volumes.namesIn(logicalVolumeOn("nvme1n1", "original")))
                .isNotEqualTo(Volumes.namesIn(logicalVolumeOn("nvme2n1", "clone")));
    }

    @Test
    void anUnlistedDeviceHasNoName() {
        assertThat(Volumes.namesIn(sys.resolve("0:42"))).isEmpty();
    }

    private Path logicalVolumeOn(String disk, String wwid) throws IOException {
        Path partition = Files.createDirectories(sys.resolve(disk).resolve(disk + "p1"));
        Files.writeString(partition.resolve("partition"), "1\n");
        Files.writeString(partition.resolveSibling("wwid"), wwid + "\n");
        Path volume = sys.resolve("dm-" + disk);
        Files.writeString(Files.createDirectories(volume.resolve("dm")).resolve("uuid"), "LVM-data\n");
        Files.createSymbolicLink(
                Files.createDirectories(volume.resolve("slaves")).resolve(disk + "p1"), partition);
        return volume;
    }
}

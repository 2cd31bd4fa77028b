package io.cutline.snapshot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutline.metadata.Repository;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opening a store makes no call to it. */
class BlobStoresTest {
    @TempDir
    Path disk;

    private BlobStore open(String type, Map<String, String> settings) throws IOException {
        return new BlobStores(Optional.of(Files.createDirectories(disk.resolve("root"))))
                .open(new Repository("r", type, settings));
    }

    @Test
    void aBlobThatWasJustWrittenIsReadFromTheDiskAndNotFromMemory() throws IOException {
        Path counters = Path.of("/proc/thread-self/io");
        assumeTrue(Files.exists(counters)
                && List.of("ext4", "xfs").contains(Files.getFileStore(disk).type()));
        BlobStore store = open("fs", Map.of("location", "r"));
        byte[] piece = new byte[4 << 20];
        store.write("data/x/y", piece, piece.length);
        long before = bytesFromDisks(counters);

        assertThat(store.read("data/x/y", InputStream::readAllBytes)).contains(piece);

        assertThat(bytesFromDisks(counters) - before).isGreaterThanOrEqualTo(piece.length);
    }

    private static long bytesFromDisks(Path counters) throws IOException {
        Properties values = new Properties();
        values.load(new StringReader(Files.readString(counters)));
        return Long.parseLong(values.getProperty("read_bytes"));
    }

    @Test
    void aFolderMustLieUnderTheRoot() throws IOException {
        open("fs", Map.of("location", "a/b")).write("data/x/y", new byte[3], 2);
        assertThat(open("fs", Map.of("location", disk + "/root/a/b")).list("data"))
                .isEqualTo(Map.of("data/x/y", 2L));

        Files.createSymbolicLink(disk.resolve("root/link"), disk);
        Files.createSymbolicLink(disk.resolve("root/dangling"), disk.resolve("absent"));
        for (String location : List.of("..", "a/../../x", disk + "/root2", "link/x", "dangling", "a\0")) {
            assertThatThrownBy(() -> open("fs", Map.of("location", location)))
                    .hasMessageContaining("does not lie under cutline.snapshot_root");
        }
        assertThatThrownBy(() -> new BlobStores(Optional.empty())
                        .open(new Repository("r", "fs", Map.of("location", disk.toString()))))
                .hasMessageContaining("needs the node setting cutline.snapshot_root");
    }

    @ParameterizedTest
    @CsvSource({
        "/mnt/shared files/r, true",
        "/mnt/shared files/fresh/r, false",
        "/mnt/shared files2, false",
        "/mnt/pos, false"
    })
    void aMountThatCachesMissingNamesIsReadAndNotChanged(String location, boolean isRefused) throws IOException {
        MountTable mounts = new MountTable(List.of(
                "/dev/vda / ext4 rw 0 0",
                "nas:/a /mnt/shared\\040files nfs4 rw,vers=4.1,hard 0 0",
                "nas:/b /mnt/shared\\040files/fresh nfs4 rw,lookupcache=none,hard 0 0",
                "nas:/c /mnt/pos nfs rw,lookupcache=pos 0 0"));
        Optional<String> flaw = mounts.describeCachingOfMissingNames(Path.of(location));
        assertThat(flaw.isPresent()).isEqualTo(isRefused);
        if (isRefused) {
            Files.write(disk.resolve("x"), new byte[1]);
            BlobStore store = new FolderStore(disk, flaw);
            assertThatThrownBy(() -> store.write("y", new byte[1], 1)).hasMessageContaining("lookupcache=none");
            assertThatThrownBy(() -> store.delete("x")).hasMessageContaining("lookupcache=none");
            assertThat(store.read("x", _ -> true)).isPresent();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "endpoint, http://user:hidden@127.0.0.1:1, endpoint",
        "secret_key, hidden, access_key",
        "secretkey, hidden, secretkey",
        "readonly, yes, readonly",
        "max_restore_bytes_per_sec, 5, max_restore_bytes_per_sec",
        "max_snapshot_bytes_per_sec, 50%, max_snapshot_bytes_per_sec"
    })
    void aWrongSettingIsNamedAndNotQuoted(String name, String value, String blamed) {
        Map<String, String> settings = new HashMap<>(Map.of("bucket", "b", "endpoint", "http://127.0.0.1:1"));
        settings.put(name, value);
        assertThatThrownBy(() -> open("s3", settings))
                .hasMessageContaining("[" + blamed + "]")
                .hasMessageNotContaining("hidden");
    }
}

package io.cutline.snapshot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.metadata.Repository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

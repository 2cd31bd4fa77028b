package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaterSnapshotTest {
    private static final String WAIT = "?wait_for_completion=true";

    @Test
    void aSnapshotOfALaterVersionIsNoFailure(@TempDir Path root) throws IOException {
        try (LocalCluster cluster = LocalCluster.ofNodes(1)
                .heap("768m")
                .property("cutline.snapshot_root", root.toString())
                .start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/orders", "{}").require();
            rest.put("/_snapshot/r", json("{'type': 'fs', 'settings': {'location': 'r'}}"))
                    .require();
            String id = rest.put("/_snapshot/r/new" + WAIT, "{}")
                    .require()
                    .at("/snapshot/uuid")
                    .asText();
            Path folder = root.resolve("r/data/" + id);
            raiseLevelOf(folder.resolve("ended"));
            String[] files = folder.toFile().list();

            assertThat(rest.get("/_snapshot/r/new").require().findValuesAsText("state"))
                    .containsExactly("INCOMPATIBLE");
            rest.put("/_snapshot/r/old" + WAIT, "{}").require();
            assertThat(rest.post("/_snapshot/r/new/_restore", "").body())
                    .contains("needs a later version")
                    .doesNotContain("has failed");
            assertThat(rest.delete("/_snapshot/r/old").body())
                    .contains("needs a later version")
                    .doesNotContain("is deleted");
            assertThat(folder.toFile().list()).containsExactlyInAnyOrder(files);
        }
    }

    /** A record begins with its checksum and its level. */
    private static void raiseLevelOf(Path file) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(Integer.BYTES, 1000);
        bytes.putInt(
                0,
                Hashing.crc32c()
                        .hashBytes(bytes.array(), Integer.BYTES, bytes.limit() - Integer.BYTES)
                        .asInt());
        Files.write(file, bytes.array());
    }
}

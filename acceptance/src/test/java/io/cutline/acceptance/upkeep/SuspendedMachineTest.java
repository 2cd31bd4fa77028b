package io.cutline.acceptance.upkeep;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** While a machine is suspended its monotonic clock stands still, and its cuts and its lease must grow old all the same. */
@EnabledOnOs(OS.LINUX)
class SuspendedMachineTest {
    /** More than a lease lasts. */
    private static final Duration SLEEP = Duration.ofSeconds(11);

    @TempDir
    Path dir;

    @Test
    void aNodeThatWakesAloneKnowsHowLongItSlept() throws IOException, InterruptedException {
        Path slept = Files.write(dir.resolve("slept"), new byte[Long.BYTES]);
        Map<String, String> environment = Map.of("LD_PRELOAD", library().toString(), "SUSPENDED", slept.toString());
        try (LocalCluster cluster =
                LocalCluster.ofNodes(2).heap("512m").environment(environment).start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/t", "{\"settings\": {\"number_of_replicas\": 1}}").require();
            cluster.awaitGreen();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> rest.sql("SELECT count(*) FROM t").status() == 200);

            cluster.pause(0);
            cluster.pause(1);
            Thread.sleep(SLEEP.plusSeconds(1));
            byte[] nanos = ByteBuffer.allocate(Long.BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putLong(SLEEP.toNanos())
                    .array();
            Files.write(slept, nanos, StandardOpenOption.WRITE);
            cluster.resume(0);

            assertThat(rest.get("/_console/status").require().at("/cut_age_ms").asLong())
                    .isGreaterThan(SLEEP.toMillis());
            assertThat(rest.get("/t/_mapping").body()).contains("which indices still exist");
            assertThat(rest.sql("SELECT age_ms FROM cutline.cuts").body()).contains("which indices still exist");
            cluster.resume(1);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> rest.sql("SELECT count(*) FROM t").status() == 200);
        }
    }

    private Path library() throws IOException, InterruptedException {
        needs(new ProcessBuilder("sh", "-c", "command -v gcc").start().waitFor() == 0, "gcc");
        Path source = dir.resolve("suspend.c");
        Path library = dir.resolve("suspend.so");
        try (InputStream text = getClass().getResourceAsStream("/suspend.c")) {
            Files.copy(text, source);
        }
        Process gcc = new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl")
                .start();
        assertThat(gcc.waitFor())
                .as(new String(gcc.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                .isZero();
        return library;
    }
}

package io.cutline.acceptance.clients;

import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.Ports;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A real S3 server on loopback, which makes a bucket when it is first written to. */
final class SeaweedFs implements AutoCloseable {
    static final String ACCESS_KEY = "key-of-the-test";
    static final String SECRET_KEY = "secret-of-the-test";

    private final int port = Ports.freeRange(8);
    private final Process process;

    SeaweedFs(Path folder) throws IOException {
        Path users = Files.writeString(folder.resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                  "actions": ["Admin", "Read", "Write", "List"]}]}""".formatted(ACCESS_KEY, SECRET_KEY));
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + users,
                "-s3.port.iceberg=0",
                "-filer.localSocket=filer.sock",
                "-s3.localSocket=s3.sock"));
        int next = port;
        for (String part : List.of("s3", "master", "volume", "filer")) {
            command.add("-" + part + ".port=" + next++);
            command.add("-" + part + ".port.grpc=" + next++);
        }
        process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
    }

    /** The body that registers a repository here. */
    String repository(String secretKey) {
        return """
                {"type": "s3", "settings": {"bucket": "snapshots", "base_path": "of/cutline", "endpoint": "http://127.0.0.1:%d",
                  "access_key": "%s", "secret_key": "%s"}}""".formatted(port, ACCESS_KEY, secretKey);
    }

    /** Waits until the server has started. */
    void registerAt(RestClient rest, String path) {
        await().atMost(Duration.ofMinutes(2))
                .ignoreException(RestClient.Failure.class)
                .untilAsserted(() -> rest.put(path, repository(SECRET_KEY)).require());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}

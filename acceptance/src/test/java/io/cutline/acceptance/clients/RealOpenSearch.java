package io.cutline.acceptance.clients;

import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** One OpenSearch node in a process of its own, from the jars that Maven fetches. It ends with this process at the latest. */
record RealOpenSearch(Process process, String address) implements AutoCloseable {
    private static final Path SOURCES = Program.HOME.resolve("acceptance/src/test/opensearch");

    static RealOpenSearch start(Path home) throws IOException, InterruptedException {
        Path log = home.resolve("output");
        Process process = new ProcessBuilder(
                        Program.ofJdk("java"),
                        "-Xmx512m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        Program.jarsOf("opensearch"),
                        SOURCES.resolve("OpenSearch.java").toString(),
                        home.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        Path ports = home.resolve("logs/http.ports");
        long deadline = System.nanoTime() + Duration.ofMinutes(3).toNanos();
        while (!Files.exists(ports)) {
            if (process.waitFor(Duration.ofMillis(100)) || System.nanoTime() - deadline > 0) {
                process.destroyForcibly();
                throw new IllegalStateException("OpenSearch did not start: " + Files.readString(log));
            }
        }
        return new RealOpenSearch(process, Files.readAllLines(ports).getFirst());
    }

    RestClient rest() {
        return new RestClient(address);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}

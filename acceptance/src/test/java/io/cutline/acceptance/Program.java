package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A command that a test runs in the background, with its output in a file. */
final class Program implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final Path output;
    private final Process process;

    Program(List<String> command, Path dir) throws IOException {
        this(command, dir, Map.of());
    }

    Program(List<String> command, Path dir, Map<String, String> environment) throws IOException {
        output = dir.resolve("output.txt");
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().putAll(environment);
        process = builder.redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
    }

    String output() {
        try {
            return Files.readString(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void awaitOutput(String text) {
        await().atMost(PATIENCE).until(() -> !process.isAlive() || output().contains(text));
        assertThat(output()).contains(text);
    }

    int awaitExit() throws InterruptedException {
        assertThat(process.waitFor(PATIENCE)).as(this::output).isTrue();
        return process.exitValue();
    }

    /** Sends SIGTERM, which a JVM handles as it does Ctrl-C. SIGINT itself is ignored under a background build. */
    @Override
    public void close() {
        process.destroy();
        process.onExit().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }
}

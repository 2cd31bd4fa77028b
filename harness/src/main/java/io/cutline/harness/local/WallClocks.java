package io.cutline.harness.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Gives each local node a wall clock that can be stepped, through libfaketime. Monotonic clocks stay true. */
public final class WallClocks {
    private final Path dir;

    WallClocks(Path dir) {
        this.dir = dir;
    }

    static Optional<Path> library() {
        return Stream.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64", "/usr/lib")
                .map(folder -> Path.of(folder, "faketime", "libfaketime.so.1"))
                .filter(Files::exists)
                .findFirst();
    }

    /** Takes effect within a second. */
    public void setOffset(int node, Duration offset) {
        try {
            Path next = Files.writeString(dir.resolve("next.clock"), "%+d%n".formatted(offset.toSeconds()));
            Files.move(next, file(node), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Map<String, String> environment(int node) {
        setOffset(node, Duration.ZERO);
        return Map.of(
                "LD_PRELOAD", library().orElseThrow().toString(),
                "FAKETIME_TIMESTAMP_FILE", file(node).toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                // With that fix, a JVM's timed waits return at once.
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1");
    }

    private Path file(int node) {
        return dir.resolve("n" + node + ".clock");
    }
}

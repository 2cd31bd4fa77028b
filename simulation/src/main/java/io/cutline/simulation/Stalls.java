package io.cutline.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assumptions;

/**
 * Watches the machine itself, with a thread that sleeps and syncs a byte by turns. Nodes rightly take a stall of the JVM or the
 * disk for a fault, so what holds only while nothing fails is asserted only if there was none.
 */
public final class Stalls implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final CompletableFuture<Void> watcher;
    private volatile boolean closed;
    private volatile Optional<String> letOff = Optional.empty();
    private long lastNanos = System.nanoTime();
    private long longestNanos;

    public Stalls(Path folder) {
        watcher = CompletableFuture.runAsync(
                () -> watch(folder.resolve("stalls")), Thread.ofPlatform().daemon()::start);
    }

    private void watch(Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            while (!closed) {
                channel.write(ByteBuffer.allocate(1));
                channel.force(false);
                Thread.sleep(PAUSE);
                lap();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void lap() {
        longestNanos = longest().toNanos();
        lastNanos = System.nanoTime();
    }

    private synchronized Duration longest() {
        return Duration.ofNanos(Math.max(longestNanos, System.nanoTime() - lastNanos));
    }

    public boolean anyLasted(Duration stall) {
        return longest().compareTo(stall) >= 0;
    }

    /** Fails with the assertion, unless the machine has stalled for that long. The rest of the test is then still judged. */
    public void assertUnlessStalledFor(Duration stall, Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError failure) {
            if (!anyLasted(stall)) {
                throw failure;
            }
            letOff = Optional.of("not judged, since the machine stalled for " + longest() + ": " + failure);
        }
    }

    /** A test that was let off has not passed, so it ends as skipped. */
    @Override
    public void close() {
        closed = true;
        watcher.join();
        letOff.ifPresent(Assumptions::abort);
    }
}

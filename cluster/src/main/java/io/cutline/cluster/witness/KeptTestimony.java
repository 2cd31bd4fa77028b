package io.cutline.cluster.witness;

import io.cutline.cluster.data.Batcher;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.raft.CheckedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a {@link Witness}'s testimony on to the node's next process. A node that is cut off has nobody else to give it to. All of it is written
 * twice a second. What only voters have told this node since then goes to a small file at once, since their clients wait for that. Thread-safe.
 */
public final class KeptTestimony implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeptTestimony.class);
    private static final Duration LEAST_REST = Duration.ofMillis(500);

    /** A slow disk has better things to do. */
    private static final int REST_PER_WRITE = 20;

    private final Witness witness;
    private final Path file;
    private final Path urgentFile;
    private final Scheduler disk;
    private final Batcher<Testimony, Boolean> urgentWrites;
    private Testimony written;

    /** What the small file must hold, as the other lacks it. */
    private Testimony urgent;

    private volatile long writeNanos;

    /** @param disk its thread waits for the disk */
    public KeptTestimony(Witness witness, Path file, Scheduler disk) {
        this.witness = witness;
        this.file = file;
        this.urgentFile = file.resolveSibling(file.getFileName() + "-lately");
        this.disk = disk;
        written = read(file);
        urgent = read(urgentFile);
        witness.heard(written.plus(urgent));
        urgentWrites =
                new Batcher<>(disk, LEAST_REST, told -> CompletableFuture.supplyAsync(() -> writeUrgently(told), disk));
        disk.repeat(() -> LEAST_REST.plusNanos(writeNanos * REST_PER_WRITE), this::writeIfChanged);
    }

    private static Testimony read(Path file) {
        try {
            return CheckedFile.read(file, Testimony.class).orElse(Testimony.NONE);
        } catch (IOException e) {
            LOG.warn("Cannot read what this node had witnessed of writes: {}", e.toString());
            return Testimony.NONE;
        }
    }

    /** Witnesses the entry, and completes once that is on disk. Entries that come during a write share the next. */
    public CompletableFuture<?> keep(UUID group, WitnessedEntry entry) {
        witness.saw(group, entry);
        return urgentWrites.add(new Testimony(Map.of(group, List.of(entry))), 0);
    }

    private synchronized List<Boolean> writeUrgently(List<Testimony> told) {
        urgent = told.stream().reduce(urgent, Testimony::plus);
        try {
            CheckedFile.write(urgentFile, Testimony.class, urgent);
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("the witness cannot write to its disk: ", e.toString());
        }
        return Collections.nCopies(told.size(), true);
    }

    private synchronized void writeIfChanged() {
        Testimony all = witness.all();
        long startNanos = disk.nanoTime();
        try {
            if (!all.equals(written)) {
                CheckedFile.write(file, Testimony.class, all);
                written = all;
            }
            urgent = Testimony.NONE;
        } catch (IOException | CutlineException e) {
            LOG.debug("Could not note what this node has witnessed", e);
        }
        writeNanos = disk.nanoTime() - startNanos;
    }

    /** Writes once more. Call it when the node answers no more clients. */
    @Override
    public void close() {
        writeIfChanged();
    }
}

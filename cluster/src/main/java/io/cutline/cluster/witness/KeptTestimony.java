package io.cutline.cluster.witness;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.Scheduler;
import io.cutline.raft.CheckedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands a {@link Witness}'s testimony on to the node's next process. A node that is cut off has nobody else to give it to. */
public final class KeptTestimony implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeptTestimony.class);
    private static final Duration LEAST_REST = Duration.ofMillis(500);

    /** A slow disk has better things to do. */
    private static final int REST_PER_WRITE = 20;

    private final Witness witness;
    private final Path file;
    private final Scheduler disk;
    private Testimony written = Testimony.NONE;
    private volatile long writeNanos;

    /** @param disk its thread waits for the disk */
    public KeptTestimony(Witness witness, Path file, Scheduler disk) {
        this.witness = witness;
        this.file = file;
        this.disk = disk;
        try {
            written = CheckedFile.read(file, Testimony.class).orElse(Testimony.NONE);
        } catch (IOException e) {
            LOG.warn("Cannot read what this node had witnessed of writes: {}", e.toString());
        }
        witness.heard(written);
        disk.repeat(() -> LEAST_REST.plusNanos(writeNanos * REST_PER_WRITE), this::writeIfChanged);
    }

    private synchronized void writeIfChanged() {
        Testimony all = witness.all();
        long startNanos = disk.nanoTime();
        try {
            if (!all.equals(written)) {
                CheckedFile.write(file, Testimony.class, all);
                written = all;
            }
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

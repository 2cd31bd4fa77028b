package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.core.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Gathers a snapshot's files in a folder. A new transfer replaces an unfinished one. */
final class SnapshotReceiver implements AutoCloseable {
    private static final int SYNCS_AT_ONCE = 8;

    private final Path folder;
    private Optional<UUID> transfer = Optional.empty();
    private boolean closed;

    SnapshotReceiver(Path folder) throws IOException {
        this.folder = folder.toAbsolutePath().normalize();
        discard();
    }

    synchronized void write(UUID transferId, Calls.Piece piece) throws IOException {
        if (Calls.checksum(piece.bytes()) != piece.checksum()) {
            throw ErrorCode.UNAVAILABLE.error("a piece of ", piece.file(), " was damaged on its way");
        }
        join(transferId);
        Path file = resolve(piece.file());
        requireSize(file, piece.offset());
        Files.createDirectories(file.getParent());
        Files.write(file, piece.bytes(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** Checks that every file is whole, syncs them, and runs the step that takes the folder. */
    synchronized void finish(Calls.Install install, Consumer<Path> take) throws IOException {
        join(install.transfer());
        for (Map.Entry<String, Long> file : install.sizes().entrySet()) {
            if (!Files.exists(resolve(file.getKey()))) {
                throw ErrorCode.UNAVAILABLE.error("the snapshot lacks ", file.getKey());
            }
            requireSize(resolve(file.getKey()), file.getValue());
        }
        syncAll();
        try {
            take.accept(folder);
        } finally {
            discard();
        }
    }

    /** Several at a time, since a disk serves syncs that wait together as one. */
    private void syncAll() throws IOException {
        try (Stream<Path> paths = Files.walk(folder);
                ExecutorService threads = Executors.newFixedThreadPool(
                        SYNCS_AT_ONCE,
                        Thread.ofPlatform().name("snapshot-sync-", 0).daemon().factory())) {
            List<Future<Path>> syncs = paths.map(path -> threads.submit(() -> {
                        if (Files.isDirectory(path)) {
                            Durable.syncFolder(path);
                        } else {
                            IOUtils.fsync(path, false);
                        }
                        return path;
                    }))
                    .toList();
            for (Future<Path> sync : syncs) {
                Futures.await(sync);
            }
        }
    }

    private void join(UUID id) throws IOException {
        if (closed) {
            throw ErrorCode.UNAVAILABLE.error("the Raft replica is closed");
        }
        if (!transfer.equals(Optional.of(id))) {
            discard();
            Files.createDirectories(folder);
            transfer = Optional.of(id);
        }
    }

    private Path resolve(String name) {
        Path file = folder.resolve(name).normalize();
        if (!file.startsWith(folder)) {
            throw ErrorCode.BAD_REQUEST.error("a snapshot may not hold a file named ", name);
        }
        return file;
    }

    private static void requireSize(Path file, long expected) throws IOException {
        long size = Files.exists(file) ? Files.size(file) : 0;
        if (size != expected) {
            throw ErrorCode.UNAVAILABLE.error(file, " has ", size, " bytes, not ", expected);
        }
    }

    private void discard() throws IOException {
        transfer = Optional.empty();
        if (Files.exists(folder)) {
            IOUtils.rm(folder);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        discard();
    }
}

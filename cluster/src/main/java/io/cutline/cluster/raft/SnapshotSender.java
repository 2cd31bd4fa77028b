package io.cutline.cluster.raft;

import io.cutline.core.rpc.Rpc;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the machine's files to followers that are too far behind for the log. */
final class SnapshotSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
    private static final int PIECE_BYTES = 1 << 20;
    private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(10);

    private final Wiring wiring;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("raft-snapshot").daemon().factory());

    SnapshotSender(Wiring wiring) {
        this.wiring = wiring;
    }

    /** Gives the position that the follower has installed. Cancelling stops it after the piece under way. */
    Future<Machine.Position> send(String node, long term) {
        CompletableFuture<Machine.Position> result = new CompletableFuture<>();
        threads.execute(() -> {
            try (Machine.Snapshot snapshot = wiring.machine().snapshot()) {
                new Transfer(node, term, result).run(snapshot);
            } catch (ExecutionException | InterruptedException | CancellationException e) {
                LOG.info("Gave up sending a snapshot of {} to {}: {}", wiring.group(), node, e.toString());
                result.completeExceptionally(e);
            } catch (IOException | RuntimeException e) {
                result.completeExceptionally(e);
                wiring.fail().accept(e);
            }
        });
        return result;
    }

    private final class Transfer {
        private final UUID id = UUID.randomUUID();
        private final String node;
        private final long term;
        private final CompletableFuture<Machine.Position> result;

        Transfer(String node, long term, CompletableFuture<Machine.Position> result) {
            this.node = node;
            this.term = term;
            this.result = result;
        }

        void run(Machine.Snapshot snapshot) throws IOException, ExecutionException, InterruptedException {
            Map<String, Long> sizes = new LinkedHashMap<>();
            for (Map.Entry<String, Path> file : snapshot.files().entrySet()) {
                sizes.put(file.getKey(), sendFile(file.getKey(), file.getValue()));
            }
            byte[] configuration = wiring.folder().configuration().orElseThrow().toByteArray();
            call(
                    Calls.INSTALL,
                    new Calls.Install(wiring.group(), term, id, snapshot.position(), sizes, configuration),
                    INSTALL_TIMEOUT);
            LOG.info("Sent {} files of {} at {} to {}", sizes.size(), wiring.group(), snapshot.position(), node);
            result.complete(snapshot.position());
        }

        private long sendFile(String name, Path file) throws IOException, ExecutionException, InterruptedException {
            try (InputStream in = Files.newInputStream(file)) {
                long offset = 0;
                byte[] bytes;
                do {
                    bytes = in.readNBytes(PIECE_BYTES);
                    wiring.throttle().pass(bytes.length);
                    call(
                            Calls.PIECE,
                            new Calls.Piece(wiring.group(), term, id, name, offset, bytes, Calls.checksum(bytes)),
                            PIECE_TIMEOUT);
                    offset += bytes.length;
                } while (bytes.length == PIECE_BYTES);
                return offset;
            }
        }

        private <Q> void call(Rpc<Q, Rpc.Empty> rpc, Q request, Duration timeout)
                throws ExecutionException, InterruptedException {
            if (result.isDone()) {
                throw new CancellationException("no longer wanted");
            }
            wiring.transport().call(node, rpc, request, timeout).get();
        }
    }

    /** Returns once every snapshot has been let go. */
    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }
}

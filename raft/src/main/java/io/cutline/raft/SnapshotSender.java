package io.cutline.raft;

import io.cutline.core.rpc.Rpc;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the machine's files to followers that are too far behind for the log. */
final class SnapshotSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
    private static final int CALL_BYTES = 1 << 20;
    private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(10);

    private final Wiring wiring;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("raft-snapshot").daemon().factory());

    SnapshotSender(Wiring wiring) {
        this.wiring = wiring;
    }

    /**
     * Gives the position that the follower has installed. Cancelling stops it after the call under way.
     *
     * @param latest the last entry of the leader's log that names the voters
     */
    Future<Machine.Position> send(String node, long term, LogEntryProto latest) {
        CompletableFuture<Machine.Position> result = new CompletableFuture<>();
        threads.execute(() -> {
            try (Machine.Snapshot snapshot = wiring.machine().snapshot()) {
                new Transfer(node, term, result).run(snapshot, latest);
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
        private final List<Calls.Piece> unsent = new ArrayList<>();
        private int unsentBytes;

        Transfer(String node, long term, CompletableFuture<Machine.Position> result) {
            this.node = node;
            this.term = term;
            this.result = result;
        }

        void run(Machine.Snapshot snapshot, LogEntryProto latest)
                throws IOException, ExecutionException, InterruptedException {
            long startNanos = System.nanoTime();
            Map<String, Long> sizes = new LinkedHashMap<>();
            for (Map.Entry<String, Path> file : snapshot.files().entrySet()) {
                sizes.put(file.getKey(), sendFile(file.getKey(), file.getValue()));
            }
            sendUnsent();
            long sentNanos = System.nanoTime();
            // A new leader may have yet to apply the entries that made it a voter. A follower that was told that it is
            // the
            // only one would elect itself, with nothing but this snapshot.
            LogEntryProto applied = wiring.folder().configuration().orElseThrow();
            byte[] configuration =
                    (ReplicationLimit.votersIn(applied).letsLeadAlone(node) ? latest : applied).toByteArray();
            call(
                    Calls.INSTALL,
                    new Calls.Install(wiring.group(), term, id, snapshot.position(), sizes, configuration),
                    INSTALL_TIMEOUT);
            LOG.info(
                    "Sent {} files of {} at {} to {}: {} MB in {} ms, and {} ms to install",
                    sizes.size(),
                    wiring.group(),
                    snapshot.position(),
                    node,
                    sizes.values().stream().mapToLong(Long::longValue).sum() >> 20,
                    (sentNanos - startNanos) / 1_000_000,
                    (System.nanoTime() - sentNanos) / 1_000_000);
            result.complete(snapshot.position());
        }

        private long sendFile(String name, Path file) throws IOException, ExecutionException, InterruptedException {
            try (InputStream in = Files.newInputStream(file)) {
                long offset = 0;
                while (true) {
                    byte[] bytes = in.readNBytes(CALL_BYTES - unsentBytes);
                    unsent.add(new Calls.Piece(name, offset, bytes, Calls.checksum(bytes)));
                    unsentBytes += bytes.length;
                    offset += bytes.length;
                    if (unsentBytes < CALL_BYTES) {
                        return offset;
                    }
                    sendUnsent();
                }
            }
        }

        private void sendUnsent() throws ExecutionException, InterruptedException {
            wiring.throttle().pass(unsentBytes);
            call(Calls.PIECES, new Calls.Pieces(wiring.group(), term, id, List.copyOf(unsent)), PIECE_TIMEOUT);
            unsent.clear();
            unsentBytes = 0;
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

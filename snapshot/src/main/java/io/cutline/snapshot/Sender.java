package io.cutline.snapshot;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.Repository;
import io.cutline.shard.Shard;
import io.cutline.snapshot.archive.Archive;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.SnapshotName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends this node's shards to a repository, for as long as a snapshot's maker goes on asking. Thread-safe. */
final class Sender {
    /** Sooner than this, the maker is told that a shard is still under way, and asks again. */
    static final Duration ANSWER_WITHIN = Duration.ofSeconds(1);

    private static final Duration UNASKED_LIMIT = Duration.ofSeconds(30);
    private static final Duration HUNG_AFTER = Duration.ofSeconds(90);
    private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(3);

    /** @param attempt the same each time that the maker asks how it is getting on */
    record Order(
            UUID attempt,
            Repository repository,
            SnapshotName snapshot,
            UUID index,
            int epoch,
            UUID group,
            int shard,
            long seqNo,
            List<Manifest.File> known) {}

    /** @param sent empty while it is under way */
    record Answer(Optional<Manifest.Shard> sent) {}

    static final Rpc<Order, Answer> SEND = Rpc.of("snapshot.send", Rpc.Lane.BULK, Order.class, Answer.class);

    /** Answered once the attempt writes no more. */
    static final Rpc<UUID, Rpc.Empty> STOP = Rpc.of("snapshot.stop", Rpc.Lane.BULK, UUID.class, Rpc.Empty.class);

    private final class Attempt {
        final long startNanos = System.nanoTime();
        volatile long askedNanos = startNanos;
        volatile boolean stopped;
        final CompletableFuture<Manifest.Shard> sent;

        Attempt(Order order) {
            sent = Parts.inBackground(() -> send(order, this::isWanted));
        }

        boolean isWanted() {
            return !stopped && System.nanoTime() - askedNanos < UNASKED_LIMIT.toNanos();
        }

        boolean hangs() {
            long now = System.nanoTime();
            return !sent.isDone() && Math.min(now - startNanos, now - streams.aliveNanos()) > HUNG_AFTER.toNanos();
        }
    }

    private final Parts parts;
    private final Streams streams = new Streams();
    private final Map<UUID, Attempt> attempts = new ConcurrentHashMap<>();

    Sender(Parts parts) {
        this.parts = parts;
    }

    void serve() {
        parts.transport().serve(SEND, (_, order) -> answer(order));
        parts.transport().serve(STOP, (_, attempt) -> stop(attempt));
    }

    private CompletableFuture<Answer> answer(Order order) {
        attempts.values().removeIf(attempt -> !attempt.isWanted());
        Attempt attempt = attempts.computeIfAbsent(order.attempt(), _ -> new Attempt(order));
        attempt.askedNanos = System.nanoTime();
        if (attempt.hangs()) {
            stop(order.attempt());
            return CompletableFuture.failedFuture(
                    ErrorCode.REPOSITORY_FAILED.error("its disk or the repository hangs"));
        }
        return attempt.sent
                .thenApply(shard -> new Answer(Optional.of(shard)))
                .completeOnTimeout(new Answer(Optional.empty()), ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((answer, _) -> {
                    if (answer == null || answer.sent().isPresent()) {
                        attempts.remove(order.attempt());
                    }
                });
    }

    private CompletableFuture<Rpc.Empty> stop(UUID id) {
        Attempt attempt = attempts.remove(id);
        if (attempt == null) {
            return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
        }
        attempt.stopped = true;
        return attempt.sent.handle((_, _) -> Rpc.Empty.INSTANCE);
    }

    private Manifest.Shard send(Order order, BooleanSupplier wanted) throws IOException {
        Archive archive = parts.archive(order.repository());
        if (archive.begun(order.snapshot()).isEmpty()) {
            throw new IOException(
                    "it does not see the snapshot in the repository: that was deleted, or the folder is not shared");
        }
        Shard shard = caughtUp(order);
        Path folder = parts.node().snapshots().folderOf(order.group(), order.shard());
        List<Manifest.File> files = streams.run(
                parts.node().cpu(),
                () -> parts.presentSettingsOf(order.repository()).sendBytesPerSecond(),
                wanted,
                pace -> new ShardCopy(archive, pace)
                        .send(order.snapshot().id(), shard, folder, order.seqNo(), order.known()));
        return new Manifest.Shard(order.seqNo(), parts.transport().self(), files);
    }

    /** A replica that a query at the cut could read. That is asked last, as for a query, so that it speaks for the writes that were counted. */
    private Shard caughtUp(Order order) {
        Supplier<Optional<Shard>> readable =
                () -> parts.cuts().shards().shardAt(order.index(), order.epoch(), order.shard(), order.seqNo());
        for (long start = System.nanoTime(); System.nanoTime() - start < CATCH_UP_LIMIT.toNanos(); ) {
            Optional<Shard> shard = readable.get().filter(replica -> replica.maxSeqNo() >= order.seqNo());
            if (shard.isPresent() && shard.equals(readable.get())) {
                return shard.get();
            }
            LockSupport.parkNanos(CATCH_UP_LIMIT.toNanos() / 100);
        }
        throw ErrorCode.UNAVAILABLE.error("its replica is not open, or has not reached the cut");
    }
}

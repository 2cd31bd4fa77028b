package io.cutline.snapshot;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Repository;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.SnapshotName;
import io.cutline.snapshot.archive.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/** Has one replica of each shard send its files for a snapshot, and another where that fails. */
final class Gathering {
    /** For a shard none of whose replicas can be asked: time for a node to start again. */
    private static final Duration PATIENCE = Duration.ofSeconds(45);

    private static final Duration CALL_TIMEOUT = Sender.ANSWER_WITHIN.plusSeconds(9);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);

    /** @param preferred the node whose files the repository has already, or else the one with the least to send */
    private record Task(IndexInfo index, int shard, long seqNo, String preferred, List<Manifest.File> known) {}

    private final Parts parts;
    private final Repository repository;
    private final SnapshotName snapshot;
    private final Map<String, Semaphore> calls = new ConcurrentHashMap<>();
    private final Map<String, Integer> assigned = new HashMap<>();
    private final Set<String> silent = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Tally> tally = new AtomicReference<>(Tally.NONE);
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private volatile boolean retried;

    Gathering(Parts parts, Repository repository, SnapshotName snapshot) {
        this.parts = parts;
        this.repository = repository;
        this.snapshot = snapshot;
    }

    /** Completes only once no attempt is under way, also after a failure. For one thread. */
    CompletableFuture<List<Manifest.Shard>> start(IndexInfo index, long[] seqNos, Optional<Manifest> base) {
        List<CompletableFuture<Manifest.Shard>> shards = new ArrayList<>();
        for (int shard = 0; shard < seqNos.length; shard++) {
            Task task = plan(index, shard, seqNos[shard], base);
            shards.add(CompletableFuture.supplyAsync(() -> gather(task), Thread::startVirtualThread)
                    .whenComplete((sent, thrown) -> {
                        if (thrown == null) {
                            tally.updateAndGet(before -> before.plus(sent, snapshot.id()));
                        } else {
                            giveUp(Parts.reasonOf(thrown));
                        }
                    }));
        }
        return CompletableFuture.allOf(shards.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> shards.stream().map(CompletableFuture::join).toList());
    }

    private Task plan(IndexInfo index, int shard, long seqNo, Optional<Manifest> base) {
        Optional<Manifest.Shard> earlier =
                base.map(manifest -> manifest.shards().get(shard));
        List<String> readers = index.groupOf(shard).readers();
        String preferred = earlier.map(Manifest.Shard::sender)
                .filter(readers::contains)
                .orElseGet(
                        () -> Collections.min(readers, Comparator.comparing(node -> assigned.getOrDefault(node, 0))));
        assigned.merge(preferred, 1, Integer::sum);
        return new Task(
                index,
                shard,
                seqNo,
                preferred,
                earlier.map(Manifest.Shard::files).orElse(List.of()));
    }

    private Manifest.Shard gather(Task task) {
        Map<String, CutlineException> refusals = new TreeMap<>();
        Stopwatch stuck = Stopwatch.createUnstarted();
        while (true) {
            Optional<String> node = choose(task, refusals.keySet());
            if (node.isPresent()) {
                try {
                    Optional<Manifest.Shard> sent = askInTurn(node.get(), task, refusals.keySet());
                    if (sent.isPresent()) {
                        return sent.get();
                    }
                } catch (CompletionException e) {
                    retried = true;
                    refusals.put(node.get(), CutlineException.of(e));
                }
                continue;
            }
            // Where no node can write to the repository, a second round is enough to show that it was no chance.
            boolean hopeless = !refusals.isEmpty()
                    && refusals.values().stream().noneMatch(refusal -> refusal.code() == ErrorCode.UNAVAILABLE);
            if (!stuck.isRunning()) {
                stuck.start();
            } else if (hopeless || stuck.elapsed().compareTo(PATIENCE) > 0) {
                throw ErrorCode.SNAPSHOT_FAILED.error(
                        "no replica could send shard ",
                        task.shard(),
                        " of index [",
                        task.index().name(),
                        "]: ",
                        refusals.isEmpty()
                                ? "their nodes are down"
                                : Maps.transformValues(refusals, Throwable::getMessage));
            }
            refusals.clear();
            LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
        }
    }

    private Optional<String> choose(Task task, Set<String> tried) {
        requireGoingOn();
        ClusterState state = parts.state();
        IndexInfo index = state.current(task.index())
                .filter(now -> now.epoch() == task.index().epoch())
                .orElseThrow(() -> ErrorCode.SNAPSHOT_FAILED.error(
                        "index [", task.index().name(), "] was deleted, or has lost writes"));
        return index.groupOf(task.shard()).readers().stream()
                .filter(node -> state.isUp(node) && !tried.contains(node))
                .min(Comparator.<String, Boolean>comparing(silent::contains)
                        .thenComparing(node -> !node.equals(task.preferred())));
    }

    /** Empty if the node has ceased to be the best while its other shards were sent. */
    private Optional<Manifest.Shard> askInTurn(String node, Task task, Set<String> tried) {
        Semaphore turns = calls.computeIfAbsent(node, _ -> new Semaphore(Streams.AT_ONCE));
        turns.acquireUninterruptibly();
        try {
            return choose(task, tried).filter(node::equals).map(_ -> ask(node, task));
        } catch (CompletionException e) {
            if (e.getCause() instanceof NoReply) {
                silent.add(node);
            }
            throw e;
        } finally {
            turns.release();
        }
    }

    private Manifest.Shard ask(String node, Task task) {
        IndexInfo index = task.index();
        Sender.Order order = new Sender.Order(
                UUID.randomUUID(),
                repository,
                snapshot,
                index.uuid(),
                index.epoch(),
                index.groupOf(task.shard()).id(),
                task.shard(),
                task.seqNo(),
                task.known());
        while (!failure.isDone()) {
            Sender.Answer answer = parts.transport()
                    .call(node, Sender.SEND, order, CALL_TIMEOUT)
                    .join();
            silent.remove(node);
            if (answer.sent().isPresent()) {
                return answer.sent().get();
            }
        }
        parts.transport().call(node, Sender.STOP, order.attempt(), CALL_TIMEOUT).join();
        throw ErrorCode.SNAPSHOT_FAILED.error(failure.join());
    }

    /** The first reason stands. */
    void giveUp(String reason) {
        failure.complete(reason);
    }

    void requireGoingOn() {
        if (failure.isDone()) {
            throw ErrorCode.SNAPSHOT_FAILED.error(failure.join());
        }
    }

    Tally tally() {
        return tally.get();
    }

    /** Whether an attempt may have left pieces that are in no manifest. */
    boolean hasRetried() {
        return retried;
    }
}

package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Digests;
import io.cutline.cluster.data.LogLineage;
import io.cutline.metadata.GroupInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Compares one replica with its group's voters now and then, and says when one that differed may be rebuilt. A replica that has applied nothing
 * since it last agreed asks nobody. For the replica's thread, but for {@link #isDisputed}. See journal/comparing-replicas.md.
 */
final class ConsistencyCheck {
    static final Duration EVERY = Duration.ofSeconds(10);

    /** A node whose replicas keep differing would otherwise fill its disk with them. It doubles each time. */
    static final Duration PAUSE_AFTER_THE_SECOND = Duration.ofMinutes(1);

    private static final int MOST_DOUBLINGS = 8;

    private final String self;
    private final Function<Collection<String>, CompletableFuture<Map<String, Digests>>> peers;
    private final LongSupplier nanoTime;
    private CompletableFuture<DigestVerdict> underWay = unknown();
    private long dueNanos;
    private Optional<LogLineage.Mark> agreed = Optional.empty();
    private Optional<LogLineage.Mark> differed = Optional.empty();

    /** For a replica that differed before this process began: how far each peer had then got, which is past that entry. */
    private Optional<Map<String, Long>> recalled = Optional.empty();

    private int divergences;
    private long rebuildFromNanos;
    private volatile boolean isDisputed;

    /** @param peers gives the digests of those of the other nodes that answer in good time */
    ConsistencyCheck(
            String self,
            Function<Collection<String>, CompletableFuture<Map<String, Digests>>> peers,
            LongSupplier nanoTime) {
        this.self = self;
        this.peers = peers;
        this.nanoTime = nanoTime;
        dueNanos = nanoTime.getAsLong();
    }

    private static CompletableFuture<DigestVerdict> unknown() {
        return CompletableFuture.completedFuture(new DigestVerdict.Unknown());
    }

    /**
     * Takes in what earlier processes have left on disk.
     *
     * @param kept how many replicas were set aside because they differed
     * @param differs whether the present one was found to
     */
    void recall(int kept, boolean differs) {
        divergences = kept;
        if (differs) {
            recalled = Optional.of(new HashMap<>());
            beginPause();
        }
    }

    /** For files that have just been opened. What was found of earlier ones does not bind them. */
    void begin() {
        underWay = unknown();
        dueNanos = nanoTime.getAsLong();
        agreed = Optional.empty();
        differed = Optional.empty();
        recalled = Optional.empty();
        isDisputed = false;
    }

    /** Call it often while the replica is open. It never waits, and gives the entry after which the replica was found to differ, if it was. */
    Optional<LogLineage.Mark> poll(GroupInfo group, Supplier<Digests> own) {
        if (underWay.isDone()) {
            DigestVerdict verdict = underWay.join();
            underWay = unknown();
            switch (verdict) {
                case DigestVerdict.Agrees(LogLineage.Mark entry) -> {
                    agreed = Optional.of(entry);
                    isDisputed = false;
                }
                case DigestVerdict.Differs(LogLineage.Mark entry) -> noteDivergence(entry);
                case DigestVerdict.Disputed _ -> isDisputed = true;
                case DigestVerdict.Unknown _ -> {}
            }
            if (differed.isEmpty() && nanoTime.getAsLong() - dueNanos >= 0) {
                dueNanos = nanoTime.getAsLong() + EVERY.toNanos();
                askUnlessAgreed(group.members(), own);
            }
        }
        return differed;
    }

    private void askUnlessAgreed(List<String> voters, Supplier<Digests> own) {
        Digests now = own.get();
        if (!now.newest().equals(agreed)) {
            underWay = peers.apply(voters).thenApply(answers -> {
                Map<String, Digests> all = new HashMap<>(answers);
                all.put(self, now);
                return DigestVerdict.of(now, all, voters);
            });
        }
    }

    private void noteDivergence(LogLineage.Mark entry) {
        differed = Optional.of(entry);
        isDisputed = false;
        beginPause();
    }

    private void beginPause() {
        long pause =
                divergences == 0 ? 0 : PAUSE_AFTER_THE_SECOND.toNanos() << Math.min(divergences - 1, MOST_DOUBLINGS);
        divergences++;
        rebuildFromNanos = nanoTime.getAsLong() + pause;
    }

    /** Whether it differs from some voter, and no majority says which is right. */
    boolean isDisputed() {
        return isDisputed;
    }

    /** False while a replica that differed would be sent a snapshot from before that, and then the entries that it misread. It blocks. */
    boolean letsItOpen(GroupInfo group) {
        if (differed.isEmpty() && recalled.isEmpty()) {
            return true;
        }
        if (nanoTime.getAsLong() - rebuildFromNanos < 0) {
            return false;
        }
        boolean isTooSoon = false;
        for (Map.Entry<String, Digests> peer :
                peers.apply(group.members()).join().entrySet()) {
            isTooSoon |= lacksACheckpoint(peer.getKey(), peer.getValue());
        }
        if (isTooSoon) {
            rebuildFromNanos = nanoTime.getAsLong() + EVERY.toNanos();
        }
        return !isTooSoon;
    }

    private boolean lacksACheckpoint(String peer, Digests digests) {
        if (digests.newest().isEmpty()) {
            return false;
        }
        long newest = digests.newest().get().index();
        long misread = differed.map(LogLineage.Mark::index)
                .orElseGet(() -> recalled.orElseThrow().computeIfAbsent(peer, _ -> newest));
        return digests.durableIndex() < misread && newest >= misread;
    }
}

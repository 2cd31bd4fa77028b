package io.cutline.cluster.recovery;

import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A replica from one opening to its closing. */
final class OpenReplica implements AutoCloseable {
    private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long CONFIRM_MILLIS = 1000;

    private final Replica replica;
    private final CompletableFuture<Throwable> failure;
    private volatile long recentCommitIndex = -1;
    private volatile boolean wasLed;
    private long sample = -1;
    private long sampledNanos = System.nanoTime();

    OpenReplica(Replica replica, CompletableFuture<Throwable> failure) {
        this.replica = replica;
        this.failure = failure;
    }

    Replica replica() {
        return replica;
    }

    RaftReplica raft() {
        return replica.raft();
    }

    void throwIfFailed() throws IOException {
        if (failure.isDone()) {
            throw failure.join() instanceof IOException cause ? cause : new IOException(failure.join());
        }
    }

    /** Out of doubt, and either counted by the group or one of its learners. */
    boolean hasJoined(GroupInfo group, String self) {
        RaftReplica.Status status = raft().status();
        return (status.role() == RaftReplica.Role.FOLLOWER || status.role() == RaftReplica.Role.LEADER)
                && (status.members().contains(self) || group.learners().hosts().contains(self));
    }

    /** Notes what others may ask about without waiting. */
    void sample() {
        wasLed = isLed();
        if (System.nanoTime() - sampledNanos >= SAMPLE_NANOS) {
            sampledNanos = System.nanoTime();
            recentCommitIndex = sample;
            sample = raft().status().commitIndex();
        }
    }

    long recentCommitIndex() {
        return recentCommitIndex;
    }

    CompletableFuture<ReplicaReport.Running> report() {
        Optional<Long> nanos = Optional.of(BootClock.nanoTime());
        RaftReplica.Status status = raft().status();
        Optional<Long> syncedIndex = Optional.of(raft().syncedIndex());
        long[] counts = replica.documentCounts();
        boolean shortOfSpace = replica.isShortOfSpace();
        CompletableFuture<Boolean> leads = status.role() == RaftReplica.Role.LEADER
                ? raft().confirmLeadership(status.term())
                        .exceptionally(_ -> false)
                        .completeOnTimeout(false, CONFIRM_MILLIS, TimeUnit.MILLISECONDS)
                : CompletableFuture.completedFuture(false);
        return leads.thenApply(confirmed -> new ReplicaReport.Running(
                status, confirmed, recentCommitIndex, counts, shortOfSpace, syncedIndex, nanos));
    }

    /** Whether, at the last sample, it led and might serve, or followed a leader. */
    boolean wasLed() {
        return wasLed;
    }

    private boolean isLed() {
        RaftReplica.Status status = raft().status();
        return switch (status.role()) {
            case LEADER -> replica().isCleared();
            case FOLLOWER -> status.leader().isPresent();
            case RECOVERING, FAILED -> false;
        };
    }

    @Override
    public void close() {
        replica.close();
    }
}

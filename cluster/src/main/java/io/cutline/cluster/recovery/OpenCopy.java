package io.cutline.cluster.recovery;

import io.cutline.cluster.raft.RaftCopy;
import io.cutline.cluster.raft.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A copy from one opening to its closing. */
final class OpenCopy implements AutoCloseable {
    private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long CONFIRM_MILLIS = 1000;

    private final Replica replica;
    private final CompletableFuture<Throwable> failure;
    private volatile long recentCommitIndex = -1;
    private long sample = -1;
    private long sampledNanos = System.nanoTime();

    OpenCopy(Replica replica, CompletableFuture<Throwable> failure) {
        this.replica = replica;
        this.failure = failure;
    }

    Replica replica() {
        return replica;
    }

    RaftCopy raft() {
        return replica.raft();
    }

    void throwIfFailed() throws IOException {
        if (failure.isDone()) {
            throw failure.join() instanceof IOException cause ? cause : new IOException(failure.join());
        }
    }

    /** Out of doubt, and counted by the group. */
    boolean isVoter(String self) {
        RaftCopy.Status status = raft().status();
        return (status.role() == RaftCopy.Role.FOLLOWER || status.role() == RaftCopy.Role.LEADER)
                && status.members().contains(self);
    }

    void sampleCommitIndex() {
        if (System.nanoTime() - sampledNanos >= SAMPLE_NANOS) {
            sampledNanos = System.nanoTime();
            recentCommitIndex = sample;
            sample = raft().status().commitIndex();
        }
    }

    long recentCommitIndex() {
        return recentCommitIndex;
    }

    CompletableFuture<CopyReport.Running> report() {
        RaftCopy.Status status = raft().status();
        long[] counts = replica.documentCounts();
        boolean shortOfSpace = replica.isShortOfSpace();
        CompletableFuture<Boolean> leads = status.role() == RaftCopy.Role.LEADER
                ? raft().confirmLeadership(status.term())
                        .exceptionally(_ -> false)
                        .completeOnTimeout(false, CONFIRM_MILLIS, TimeUnit.MILLISECONDS)
                : CompletableFuture.completedFuture(false);
        return leads.thenApply(
                confirmed -> new CopyReport.Running(status, confirmed, recentCommitIndex, counts, shortOfSpace));
    }

    @Override
    public void close() {
        replica.close();
    }
}

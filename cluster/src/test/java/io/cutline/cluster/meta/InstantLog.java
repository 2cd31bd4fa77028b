package io.cutline.cluster.meta;

import io.cutline.core.rpc.Scheduler;
import io.cutline.raft.RaftHost;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.Roll;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.lucene.util.IORunnable;

/** A host whose one replica leads unless a test says otherwise, and commits each entry a millisecond later. */
final class InstantLog implements RaftHost, RaftReplica {
    private final Scheduler scheduler;
    private Machine machine;
    private long index;
    Role role = Role.LEADER;
    Duration commitTime = Duration.ofMillis(1);
    List<String> members = List.of();
    long recoveryElectionNanos = Long.MIN_VALUE;

    InstantLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public RaftReplica open(
            UUID group, Path folder, List<String> members, Machine opened, Consumer<Throwable> onFailure) {
        machine = opened;
        return this;
    }

    @Override
    public Status status() {
        return new Status(role(), 1, Optional.empty(), members, index, index);
    }

    @Override
    public Role role() {
        return role;
    }

    @Override
    public boolean hasKeptItsHistorySince(long nanos) {
        return recoveryElectionNanos < nanos;
    }

    @Override
    public CompletableFuture<Object> submit(long term, byte[] entry) {
        return CompletableFuture.supplyAsync(
                () -> ((MetadataMachine) machine).apply(new Machine.Position(term, ++index), entry),
                task -> scheduler.schedule(commitTime, task));
    }

    @Override
    public CompletableFuture<Boolean> confirmLeadership(long term) {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public void expectLearners(List<String> nodes) {}

    @Override
    public long syncedIndex() {
        return status().commitIndex();
    }

    @Override
    public void expectMembers(Roll roll) {}

    @Override
    public CompletableFuture<Void> changeMembers(List<String> members) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(String node) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Void> skipToTerm(long term) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> forceMembers(
            List<String> survivors, long leastTerm, Optional<Sighting> seen, IORunnable first) {
        return new CompletableFuture<>();
    }

    @Override
    public void close() {}
}

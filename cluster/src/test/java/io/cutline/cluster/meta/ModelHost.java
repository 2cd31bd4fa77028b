package io.cutline.cluster.meta;

import io.cutline.raft.RaftHost;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.Roll;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.SimNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.lucene.util.IORunnable;

/** A host whose one replica is a member of a {@link ModelLog}. */
final class ModelHost implements RaftHost, RaftReplica {
    private final SimNode node;
    private final ModelLog<byte[]> log;
    private final List<Object> results = new ArrayList<>();
    private ModelLog<byte[]>.Replica replica;

    ModelHost(SimNode node, ModelLog<byte[]> log) {
        this.node = node;
        this.log = log;
    }

    @Override
    public RaftReplica open(
            UUID group, Path folder, List<String> members, Machine machine, Consumer<Throwable> onFailure) {
        replica = log.open(
                node,
                count -> results.add(((MetadataMachine) machine)
                        .apply(
                                new Machine.Position(1, count - 1),
                                log.committed().get(count - 1))));
        return this;
    }

    @Override
    public Status status() {
        return new Status(
                role(),
                replica.leadingTerm().orElse(0),
                Optional.empty(),
                log.members(),
                replica.applied() - 1,
                replica.applied() - 1);
    }

    @Override
    public Role role() {
        return replica.leadingTerm().isPresent() ? Role.LEADER : Role.FOLLOWER;
    }

    @Override
    public CompletableFuture<Object> submit(long term, byte[] entry) {
        return replica.append(term, entry).thenApply(results::get);
    }

    @Override
    public CompletableFuture<Boolean> confirmLeadership(long term) {
        return replica.confirmLeadership(term);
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

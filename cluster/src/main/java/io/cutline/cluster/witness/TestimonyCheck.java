package io.cutline.cluster.witness;

import io.cutline.cluster.data.LogLineage;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.RaftReplica;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Holds one replica to the entries that witnesses have seen. A replica that lacks one may only be behind, and then serves nothing until it has
 * caught up. If a quorum confirms it as leader, the group has gone back. Thread-safe.
 */
public final class TestimonyCheck {
    private final LeaderLog raft;
    private final Supplier<LogLineage> lineage;
    private volatile List<WitnessedEntry> owed = List.of();

    /** @param lineage of what the replica has applied */
    public TestimonyCheck(LeaderLog raft, Supplier<LogLineage> lineage) {
        this.raft = raft;
        this.lineage = lineage;
    }

    /** Binds the replica to these entries, and gives those that it has already. */
    public synchronized List<WitnessedEntry> require(List<WitnessedEntry> entries) {
        LogLineage applied = lineage.get();
        List<WitnessedEntry> missing =
                entries.stream().filter(entry -> entry.isMissingFrom(applied)).toList();
        owed = Testimony.union(owed, missing);
        return entries.stream().filter(entry -> !missing.contains(entry)).toList();
    }

    /** Whether it has every entry that binds in this epoch of its index. One of a later epoch binds too: this node's state is then behind. */
    public boolean isMet(int epoch) {
        return owed.isEmpty() || stillOwed(epoch).isEmpty();
    }

    private synchronized List<WitnessedEntry> stillOwed(int epoch) {
        LogLineage applied = lineage.get();
        owed = owed.stream()
                .filter(entry -> entry.epoch() >= epoch && entry.isMissingFrom(applied))
                .toList();
        return owed;
    }

    /**
     * The loss of an entry of this epoch, if that can be proved. It was committed before this call. A leader has applied all entries of
     * earlier terms and all that it has revealed, and a quorum then shows that no later leader could have made this one.
     */
    public CompletableFuture<List<Verdicts.Loss>> proveLoss(UUID group, int epoch) {
        List<WitnessedEntry> binding =
                owed.stream().filter(entry -> entry.epoch() == epoch).toList();
        RaftReplica.Status status = raft.status();
        LogLineage applied = lineage.get();
        if (status.role() != RaftReplica.Role.LEADER
                || binding.stream().noneMatch(entry -> entry.isMissingFrom(applied))) {
            return CompletableFuture.completedFuture(List.of());
        }
        return raft.confirmLeadership(status.term())
                .thenApply(leads -> leads ? List.of(new Verdicts.Loss(group, epoch, status.members())) : List.of());
    }
}

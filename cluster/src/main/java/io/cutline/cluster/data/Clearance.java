package io.cutline.cluster.data;

import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.TestimonyCheck;
import io.cutline.cluster.witness.Verdicts;
import io.cutline.cluster.witness.WitnessedEntry;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.raft.RaftReplica;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Whether one replica may serve documents when it leads. It must have been seen to hold all that the cuts have and all that witnesses have seen, by an
 * answer from after it opened and after its last recovery election. Followers are checked too, so an ordinary election waits for no metadata.
 * Thread-safe.
 */
final class Clearance {
    /** A replica of that group, and what it has applied. */
    record Subject(GroupInfo group, RaftReplica raft, Supplier<long[]> seqNos, Supplier<LogLineage> lineage) {}

    /** How a replica stands with the ledger. */
    private enum Standing {
        UNHEARD,
        BELOW_FLOOR,
        AT_FLOOR
    }

    private final LedgerChecks ledger;
    private final MetadataView catalog;
    private final IndexInfo opened;
    private final Subject replica;
    private final RaftReplica raft;
    private final TestimonyCheck testimony;
    private final long openedNanos;
    private volatile OptionalLong checkedNanos = OptionalLong.empty();

    Clearance(LedgerChecks ledger, MetadataView catalog, IndexInfo opened, Subject replica) {
        this.ledger = ledger;
        this.catalog = catalog;
        this.opened = opened;
        this.replica = replica;
        raft = replica.raft();
        testimony = new TestimonyCheck(raft, replica.lineage());
        openedNanos = ledger.nanoTime();
        // The hearing that let it open may have had a witness that the next one misses.
        ledger.newest()
                .ifPresent(heard -> testimony.require(heard.testimony()
                        .filter((_, entry) -> entry.epoch() == opened.epoch())
                        .about(replica.group().id())));
    }

    /** The index as it is now, or as it was if it is gone. */
    IndexInfo index() {
        return catalog.state().current(opened).orElse(opened);
    }

    /** Asks for the ledger if it must. Never waits. */
    boolean isGiven() {
        IndexInfo index = index();
        return standingIn(index) == Standing.AT_FLOOR
                && testimony.isMet(index.epoch())
                && raft.status().term() >= RaftReplica.firstTermOf(index.epoch());
    }

    /** Whether it has been cleared, and nothing since speaks against it. It asks nobody. */
    boolean stands() {
        return checkedNanos.stream().anyMatch(raft::hasKeptItsHistorySince) && testimony.isMet(index().epoch());
    }

    /** Whether it may give its numbers for a cut. One below the cuts' own floor may, since that is how the assembler finds the loss. */
    boolean speaksForCuts() {
        IndexInfo index = index();
        return standingIn(index) != Standing.UNHEARD && testimony.isMet(index.epoch());
    }

    /** If this replica leads, holds it to the testimony, and says what comes of that and of any that it had heard before. */
    CompletableFuture<Verdicts> judge(Testimony heard) {
        if (raft.role() != RaftReplica.Role.LEADER) {
            return CompletableFuture.completedFuture(Verdicts.NONE);
        }
        List<WitnessedEntry> held =
                testimony.require(heard.about(replica.group().id()));
        return testimony
                .proveLoss(replica.group().id(), index().epoch())
                .thenApply(losses -> new Verdicts(
                        held.isEmpty()
                                ? Testimony.NONE
                                : new Testimony(Map.of(replica.group().id(), held)),
                        losses));
    }

    private Standing standingIn(IndexInfo index) {
        if (checkedNanos.stream().anyMatch(raft::hasKeptItsHistorySince)) {
            return Standing.AT_FLOOR;
        }
        if (raft.role() == RaftReplica.Role.RECOVERING) {
            return Standing.UNHEARD;
        }
        Optional<LedgerChecks.Heard> heard = ledger.newest()
                .filter(answer ->
                        answer.askedNanos() > openedNanos && raft.hasKeptItsHistorySince(answer.askedNanos()));
        if (heard.isEmpty()) {
            ledger.ask();
            return Standing.UNHEARD;
        }
        testimony.require(heard.get().testimony().about(replica.group().id()));
        LedgerChecks.Floor floor = heard.get().floors().get(index.uuid());
        if (floor != null
                && !floor.isMetBy(
                        index,
                        index.groupOf(replica.group().firstShard()),
                        replica.seqNos().get(),
                        replica.lineage().get())) {
            return Standing.BELOW_FLOOR;
        }
        checkedNanos = OptionalLong.of(heard.get().askedNanos());
        return Standing.AT_FLOOR;
    }
}

package io.cutline.cluster.data;

import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.raft.RaftReplica;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Whether one replica may serve documents when it leads. It must have been seen to hold all that the cuts have, by a ledger from after it opened
 * and after its last recovery election. Followers are checked too, so an ordinary election waits for no metadata. Thread-safe.
 */
final class Clearance {
    private final LedgerChecks ledger;
    private final MetadataView catalog;
    private final IndexInfo opened;
    private final GroupMachine machine;
    private final RaftReplica raft;
    private final long openedNanos = BootClock.nanoTime();
    private volatile OptionalLong checkedNanos = OptionalLong.empty();

    Clearance(LedgerChecks ledger, MetadataView catalog, IndexInfo opened, GroupMachine machine, RaftReplica raft) {
        this.ledger = ledger;
        this.catalog = catalog;
        this.opened = opened;
        this.machine = machine;
        this.raft = raft;
    }

    /** The index as it is now, or as it was if it is gone. */
    IndexInfo index() {
        return catalog.state()
                .index(opened.name())
                .filter(now -> now.uuid().equals(opened.uuid()))
                .orElse(opened);
    }

    /** Asks for the ledger if it must. Never waits. */
    boolean isGiven() {
        IndexInfo index = index();
        return isChecked(index) && raft.status().term() >= RaftReplica.firstTermOf(index.epoch());
    }

    private boolean isChecked(IndexInfo index) {
        if (checkedNanos.stream().anyMatch(raft::hasKeptItsHistorySince)) {
            return true;
        }
        if (raft.role() == RaftReplica.Role.RECOVERING) {
            return false;
        }
        Optional<LedgerChecks.Heard> heard = ledger.newest()
                .filter(answer ->
                        answer.askedNanos() > openedNanos && raft.hasKeptItsHistorySince(answer.askedNanos()));
        if (heard.isEmpty()) {
            ledger.ask();
            return false;
        }
        LedgerChecks.Floor floor = heard.get().floors().get(index.uuid());
        boolean met = floor == null
                || floor.isMetBy(
                        index,
                        index.groupOf(machine.group().firstShard()),
                        machine.files().seqNos(),
                        machine.lineage());
        if (met) {
            checkedNanos = OptionalLong.of(heard.get().askedNanos());
        }
        return met;
    }
}

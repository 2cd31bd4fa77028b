package io.cutline.cluster.recovery;

import io.cutline.cluster.data.LastWrite;
import io.cutline.cluster.disk.DeletedReplicas;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.cluster.recovery.ReplicaDecision.Delete;
import io.cutline.cluster.recovery.ReplicaDecision.Disposal;
import io.cutline.cluster.recovery.ReplicaDecision.Keep;
import io.cutline.cluster.recovery.ReplicaDecision.Place;
import io.cutline.cluster.recovery.ReplicaDecision.Step;
import io.cutline.cluster.recovery.ReplicaLife.Standing;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.GroupInfo;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's folders. This reads from them what {@link ReplicaLife} goes by, and moves, marks and deletes them as that decides. */
record ReplicaFiles(UUID id, String self, ReplicaFolder folder, DeletedReplicas deleted) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

    ReplicaFolder at(Place place) {
        return place == Place.FILES ? folder : folder.aside();
    }

    Listing listing() {
        return new Listing(id, self, folder);
    }

    ReplicaLife.Marked marked(GroupInfo group) {
        return marked(group, OptionalInt.empty());
    }

    private ReplicaLife.Marked marked(GroupInfo group, OptionalInt epoch) {
        Stream<Mark> known = Stream.of(
                Mark.WHOLE,
                Mark.ALONE,
                Mark.GOING_ALONE,
                Mark.AHEAD,
                Mark.DIVERGED,
                Mark.begunAfter(group.rescue().number()));
        return new ReplicaLife.Marked(
                self,
                group,
                Stream.concat(known, epoch.stream().mapToObj(Mark::aheadIn))
                        .filter(folder::has)
                        .collect(Collectors.toSet()));
    }

    /** Files that have made way still speak for the group, since a crash may come before their successor is marked. */
    ReplicaLife.Disk disk(GroupInfo group, OptionalInt epoch) {
        boolean isStamped = Stream.concat(Stream.of(folder, folder.aside()), folder.forgottenOnes().stream())
                .anyMatch(files -> new Listing(id, self, files).isStamped());
        boolean owesAMark = keptAsDiverged() > 0 && !folder.has(Mark.REPLACES_DIVERGED);
        return new ReplicaLife.Disk(folder.exists(), marked(group, epoch), isStamped, folder.hasLeft(), owesAMark);
    }

    /** How many of the group's replicas lie in forgotten/ because they differed from it. */
    int keptAsDiverged() {
        return (int) folder.forgottenOnes().stream()
                .filter(files -> files.has(Mark.DIVERGED))
                .count();
    }

    ReplicaLife caughtUp(GroupInfo group) {
        return new ReplicaLife.CaughtUp(group.shardCount() == 0, folder.aside().mayBeWhole());
    }

    /** @param state one that does not list this replica */
    ReplicaLife dropped(ClusterState state, boolean damaged, boolean wasAssigned) {
        Standing standing = groupIn(state)
                .map(group ->
                        group.shardCount() > 0 && marked(group).predatesRescue() ? Standing.RESCUED : Standing.LISTED)
                .orElse(Standing.GONE);
        return new ReplicaLife.Dropped(
                leftover(folder, state, standing),
                leftover(folder.aside(), state, standing),
                standing,
                damaged,
                wasAssigned);
    }

    /** Whether its group is being deleted, and had not gone on without this replica. */
    boolean isAVoterOfADeletionIn(ClusterState state) {
        return state.deletions().values().stream()
                .flatMap(deletion -> deletion.groups().stream())
                .filter(group -> group.id().equals(id))
                .anyMatch(group ->
                        group.voterHosts().contains(self) && !marked(group).predatesRescue());
    }

    Optional<GroupInfo> groupIn(ClusterState state) {
        return state.groups().filter(group -> group.id().equals(id)).findAny();
    }

    private ReplicaLife.Leftover leftover(ReplicaFolder files, ClusterState state, Standing standing) {
        Listing listing = new Listing(id, self, files);
        boolean whole = files.mayBeWhole();
        boolean isDeleted = listing.isDeletedIn(state);
        return new ReplicaLife.Leftover(
                whole,
                // The log is read only if that can matter.
                whole || isDeleted || standing == Standing.LISTED || mayHoldWrites(files),
                files.hasHadLeader(),
                listing.isStamped(),
                isDeleted,
                listing.mayBeForgottenBy(state));
    }

    private boolean mayHoldWrites(ReplicaFolder files) {
        try {
            return files.exists() && LastWrite.in(files.path(), id).isPresent();
        } catch (IOException unknown) {
            return true;
        }
    }

    /** Does what the step does to the folders, if that needs no more than the group. */
    void take(Step step, Optional<GroupInfo> group) throws IOException {
        switch (step) {
            // It may have led alone from an old disk, and then no peer has what it acknowledged.
            case KEEP_AS_OUTGROWN ->
                LOG.warn(
                        "The replica of group {} is from its time as the only one, and will be rebuilt from a peer. If it has taken writes"
                                + " since the group grew, the group has lost them. It is kept in {} until you delete it",
                        id,
                        folder.keepAsForgotten());
            case KEEP_AS_FORGOTTEN -> keepAsForgotten(folder);
            case SET_ASIDE -> folder.setAside();
            case MAKE_BLANK -> folder.create();
            case MARK_BEGUN_AFTER_RESCUE -> {
                int rescue = group.orElseThrow().rescue().number();
                folder.set(Mark.begunAfter(rescue), rescue > 0);
            }
            case ASK_FOR_A_SNAPSHOT -> folder.set(Mark.REPLACES_DIVERGED, true);
            case MARK_WHOLE -> folder.set(Mark.WHOLE, true);
            case NOTE_LEAVING -> noteLeaving();
            case SALVAGE_METADATA, SALVAGE, REPORT_LOSS, WITHDRAW_NOTE, DECLARE_OUTDATED, SOW -> {}
        }
    }

    /** A disk that is too full for the note needs the deletion all the more. */
    private void noteLeaving() {
        try {
            folder.noteLeaving();
        } catch (IOException e) {
            LOG.warn("Cannot note that group {} has left this node: {}", id, e.toString());
        }
    }

    /** Afterwards the place is empty. The aside must go before the files. */
    void carryOut(Disposal disposal, ClusterState state) throws IOException {
        switch (disposal) {
            case Keep(Place place) -> keepAsForgotten(at(place));
            case Delete delete when delete.lingers() -> keepAsDeleted(at(delete.place()), state);
            case Delete _ -> {}
        }
        if (disposal.place() == Place.ASIDE) {
            folder.deleteAside();
            return;
        }
        if (disposal instanceof Delete) {
            LOG.info("Deleting the replica of group {}", id);
        }
        folder.delete();
    }

    private void keepAsForgotten(ReplicaFolder files) throws IOException {
        LOG.warn(
                "The cluster goes on without this node's replica of group {}. That may be the only copy of some writes, so it"
                        + " is kept in {} until you delete it",
                id,
                files.keepAsForgotten());
    }

    /** A node that was away for the whole deletion does not know the index's name. */
    private void keepAsDeleted(ReplicaFolder files, ClusterState state) throws IOException {
        Optional<Map.Entry<String, Deletion>> deletion = state.deletions().entrySet().stream()
                .filter(each -> each.getValue().groups().stream()
                        .anyMatch(group -> group.id().equals(id)))
                .findAny();
        UUID index = deletion.map(each -> each.getValue().index())
                .or(listing()::index)
                .orElse(id);
        deleted.keep(files, deletion.map(Map.Entry::getKey).orElse("_unknown"), index);
    }
}

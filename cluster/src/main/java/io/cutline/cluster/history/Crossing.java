package io.cutline.cluster.history;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.History;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What a node would drop by leaving its history for another.
 *
 * @param own the newest state that it has stored, or an empty one
 * @param theirs a current state of the other history
 * @param onDisk the groups of indices that it has replicas of
 */
record Crossing(String self, ClusterState own, ClusterState theirs, Collection<UUID> onDisk) {
    /**
     * Why it must not go by itself.
     *
     * @param theyHaveItsWrites says of a group whether the other history has every write in this node's replica
     */
    Optional<String> objection(Predicate<UUID> theyHaveItsWrites) {
        if (!theirs.ancestry().keepsChangesOf(own.ancestry())) {
            return Optional.of("it knows of changes to the metadata that they lack");
        }
        if (isExpected()) {
            return Optional.empty();
        }
        if (own.version() == 0 && !onDisk.isEmpty()) {
            return Optional.of("its folder does not say which changes to the metadata it knew of");
        }
        return leftBehind().stream()
                .filter(theyHaveItsWrites.negate())
                .findFirst()
                .map(group -> "it may have writes to " + describe(group) + " that they lack");
    }

    /**
     * Whether their override counted on this node, and nothing since can have left a replica behind: no client has changed their
     * state, and its own history has not gone on.
     */
    boolean isExpected() {
        History history = theirs.history();
        return history.lastLoss().present().contains(self)
                && theirs.ancestry().contains(own.ancestry().tip())
                && history.changed().version() == history.lastLoss().firstVersion();
    }

    /** The replicas that would not go on as they are. The others are members of the same Raft groups in both histories. */
    List<UUID> leftBehind() {
        return onDisk.stream()
                .filter(group -> find(theirs, group).filter(this::goesOn).isEmpty())
                .toList();
    }

    private boolean goesOn(GroupInfo listed) {
        GroupInfo.Rescue known = find(own, listed.id()).map(GroupInfo::rescue).orElse(GroupInfo.Rescue.NONE);
        GroupInfo.Rescue last = listed.rescue();
        return listed.isOn(self)
                && (last.number() == known.number()
                        ? last.survivors().equals(known.survivors())
                        : last.number() > known.number() && last.survivors().contains(self));
    }

    static Optional<GroupInfo> find(ClusterState state, UUID group) {
        return state.dataGroups().filter(listed -> listed.id().equals(group)).findAny();
    }

    private String describe(UUID group) {
        return own.indexOf(group).map(index -> "index [" + index.name() + "]").orElse("group " + group);
    }
}

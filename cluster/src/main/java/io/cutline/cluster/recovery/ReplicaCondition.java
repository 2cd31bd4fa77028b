package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Remains;
import java.util.Optional;

/**
 * What this process has found out about a replica's files. A restart forgets it, and begins from the mark on disk. Each method is one transition.
 *
 * @param whole the files hold the group's data, if perhaps an old state of it. They are neither a blank, nor out of date for good
 * @param damaged a checksum has failed, or a file is missing
 * @param trouble why the replica last failed or stayed closed, or nothing
 * @param remains what could be kept of files that are damaged, or ahead of their group
 */
record ReplicaCondition(boolean whole, boolean damaged, String trouble, Optional<Remains> remains) {
    static ReplicaCondition found(boolean isMarkedWhole) {
        return new ReplicaCondition(isMarkedWhole, false, "", Optional.empty());
    }

    boolean isIntact() {
        return whole && !damaged;
    }

    /** Opening checks every file. */
    ReplicaCondition opened() {
        return found(whole);
    }

    /** It has caught up with its group, was begun with it, or was made by a salvage or a restore. */
    ReplicaCondition madeWhole() {
        return new ReplicaCondition(true, damaged, trouble, remains);
    }

    /** The files must not count for their group any more. */
    ReplicaCondition distrusted() {
        return new ReplicaCondition(false, damaged, trouble, remains);
    }

    /** Nor may the group go on from them. */
    ReplicaCondition outdated() {
        return new ReplicaCondition(false, damaged, trouble, Optional.empty());
    }

    ReplicaCondition withDamage(boolean isFound) {
        return new ReplicaCondition(whole, isFound, trouble, remains);
    }

    ReplicaCondition withTrouble(String why) {
        return new ReplicaCondition(whole, damaged, why, remains);
    }

    ReplicaCondition withRemains(Remains left) {
        return new ReplicaCondition(whole, damaged, trouble, Optional.of(left));
    }
}

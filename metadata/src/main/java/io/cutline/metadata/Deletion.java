package io.cutline.metadata;

import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * An index that is being deleted. Its name stays taken until every group is fenced, and no node can answer from it.
 *
 * <p>A node that hears of a deletion closes its replicas for good: after a restart it opens none before it has the newest
 * metadata. A group is <i>fenced</i> once the replicas that may still be open are too few for a quorum, since every write
 * and every real-time read needs one. It is also fenced once none of those is on a node that has its write lease.
 *
 * @param index the index's uuid
 * @param groups as they were when the deletion began. No replica is placed anywhere else afterwards
 * @param forced set only by stored entries of format 4. It shortens no wait
 */
public record Deletion(UUID index, List<GroupInfo> groups, boolean forced) {
    public static Deletion of(IndexInfo index) {
        return new Deletion(index.uuid(), index.groups(), false);
    }

    public Deletion asForced() {
        return new Deletion(index, groups, true);
    }

    /** Those nodes whose replicas are open and may be a quorum of some group. */
    public List<String> unfenced(Predicate<String> hasClosed, Predicate<String> isSupplanting) {
        return groups.stream()
                .flatMap(group -> group.unawareQuorum(hasClosed, isSupplanting).stream())
                .distinct()
                .sorted()
                .toList();
    }
}

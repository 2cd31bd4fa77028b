package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What the groups of an index begin with, in place of nothing. The index has this until it opens.
 *
 * @param manifest the sum of the snapshot's list of this index's files
 * @param failure why the restore was given up
 * @param adoption if present, the snapshot and its id are an earlier index's, and there is no repository or manifest
 */
public record Restoring(
        String repository,
        String snapshot,
        UUID snapshotId,
        String manifest,
        Optional<String> failure,
        @Since(9) @Added(tag = 0) Optional<Adoption> adoption) {
    public Restoring(String repository, String snapshot, UUID snapshotId, String manifest, Optional<String> failure) {
        this(repository, snapshot, snapshotId, manifest, failure, Optional.empty());
    }

    public static Restoring byAdoption(String source, UUID sourceId, Adoption adoption) {
        return new Restoring("", source, sourceId, "", Optional.empty(), Optional.of(adoption));
    }

    /** Refuses whatever would take its files from such a restore, while that is under way. */
    public static void requireNone(ClusterState state, Predicate<Restoring> harmed) {
        for (IndexInfo index : state.indices().values()) {
            if (index.restoring().filter(Restoring::goesOn).filter(harmed).isPresent()) {
                throw ErrorCode.SNAPSHOT_IN_USE.error(index.describeNotOpen(), ": wait for that, or delete the index");
            }
        }
    }

    public boolean goesOn() {
        return failure.isEmpty();
    }

    /** The first reason stands. */
    public Restoring failed(String reason) {
        return new Restoring(
                repository, snapshot, snapshotId, manifest, failure.or(() -> Optional.of(reason)), adoption);
    }

    String describe(IndexInfo index) {
        String source = adoption.map(from -> "the replicas of [" + snapshot + "] on nodes " + from.nodes())
                .orElse("snapshot [" + repository + ":" + snapshot + "]");
        int ready = index.groups().stream()
                .filter(GroupInfo::started)
                .mapToInt(GroupInfo::shardCount)
                .sum();
        return failure.map(reason -> "index [%s] could not be restored from %s, and can only be deleted: %s"
                        .formatted(index.name(), source, reason))
                .orElse("index [%s] is being restored from %s, and has %d of its %d shards"
                        .formatted(index.name(), source, ready, index.settings().shards()));
    }
}

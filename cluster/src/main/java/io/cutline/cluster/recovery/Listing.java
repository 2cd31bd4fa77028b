package io.cutline.cluster.recovery;

import com.google.common.base.Suppliers;
import io.cutline.cluster.disk.KeptDefinition;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.core.wire.Added;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.raft.CheckedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Remembers, in a replica's folder, metadata that gave the replica to this node. Metadata that no longer does may have taken it
 * away. But if that metadata has lost entries, it may only have forgotten the index or the move, and then no other copy is known.
 */
public final class Listing {
    /**
     * @param rescue the number of the metadata's own last rescue
     * @param index the replica's, unless it is of the metadata
     */
    record Stamp(
            long version,
            int rescue,
            @Added(tag = 0, skippable = true) Optional<UUID> index) {
        static final Stamp NONE = new Stamp(0, 0, Optional.empty());
    }

    private static final String FILE = "listed";

    private final UUID group;
    private final String self;
    private final Path file;
    private Optional<Stamp> stamp;
    private final Supplier<KeptDefinition> definition;

    Listing(UUID group, String self, ReplicaFolder folder) {
        this.group = group;
        this.self = self;
        this.file = folder.path().resolve(FILE);
        this.stamp = read(file);
        this.definition = Suppliers.memoize(() -> new KeptDefinition(folder.path(), group));
    }

    /** The index of the replica in this folder, wherever that has been moved. */
    public static Optional<UUID> indexOf(Path replica) {
        return read(replica.resolve(FILE)).flatMap(Stamp::index);
    }

    private static Optional<Stamp> read(Path file) {
        try {
            return CheckedFile.read(file, Stamp.class);
        } catch (IOException unreadable) {
            return Optional.empty();
        }
    }

    /** Called often, while the folder exists. It writes once the group has started, and again after each rescue of the metadata. */
    void note(ClusterState state) throws IOException {
        definition.get().note(state);
        if (stamp.filter(known -> known.rescue() >= rescues(state)).isEmpty()
                && state.groups()
                        .anyMatch(listed -> listed.id().equals(group) && listed.started() && listed.isOn(self))) {
            Stamp now = new Stamp(state.version(), rescues(state), indexIn(state));
            CheckedFile.write(file, Stamp.class, now);
            stamp = Optional.of(now);
        }
    }

    private static int rescues(ClusterState state) {
        return state.metadata().rescue().number();
    }

    private Optional<UUID> indexIn(ClusterState state) {
        return state.indexOf(group).map(IndexInfo::uuid);
    }

    /** Whether metadata has said that the group had started, whatever it says now. */
    boolean isStamped() {
        return stamp.isPresent();
    }

    Optional<UUID> index() {
        return stamp.flatMap(Stamp::index);
    }

    boolean isDeletedIn(ClusterState state) {
        return index().filter(state.deleted()::contains).isPresent();
    }

    /**
     * Whether this state, which lacks the replica, is not known to descend from one that had it. Voters with old disks take the metadata
     * back with no rescue, and its versions are then used again. So a group that it does not know at all may be forgotten too.
     */
    boolean mayBeForgottenBy(ClusterState state) {
        Stamp known = stamp.orElse(Stamp.NONE);
        return state.version() < known.version()
                || rescues(state) != known.rescue()
                || (known.index().isPresent() && indexIn(state).isEmpty());
    }
}

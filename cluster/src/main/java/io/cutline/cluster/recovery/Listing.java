package io.cutline.cluster.recovery;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.raft.CheckedFile;
import io.cutline.cluster.state.ClusterState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * Remembers, in a replica's folder, metadata that gave the replica to this node. Metadata that no longer does may have taken it
 * away. But if that metadata has lost entries, it may only have forgotten the index or the move, and then no other copy is known.
 */
final class Listing {
    /** @param rescue the number of the metadata's own last rescue */
    record Stamp(long version, int rescue) {
        static Stamp of(ClusterState state) {
            return new Stamp(state.version(), state.metadata().rescue().number());
        }
    }

    private final UUID group;
    private final String self;
    private final Path file;
    private Optional<Stamp> stamp;

    Listing(UUID group, String self, ReplicaFolder folder) {
        this.group = group;
        this.self = self;
        this.file = folder.path().resolve("listed");
        this.stamp = read(file);
    }

    private static Optional<Stamp> read(Path file) {
        try {
            return CheckedFile.read(file, Stamp.class);
        } catch (IOException unreadable) {
            return Optional.empty();
        }
    }

    /** Called often, while the folder exists. It writes once, and again after each rescue of the metadata. */
    void note(ClusterState state) throws IOException {
        Stamp now = Stamp.of(state);
        if (stamp.filter(known -> known.rescue() >= now.rescue()).isEmpty()
                && state.groups().anyMatch(listed -> listed.id().equals(group) && listed.isOn(self))) {
            CheckedFile.write(file, Stamp.class, now);
            stamp = Optional.of(now);
        }
    }

    /** Whether this state, which lacks the replica, is not known to descend from one that had it. */
    boolean mayBeForgottenBy(ClusterState state) {
        Stamp known = stamp.orElse(new Stamp(0, 0));
        Stamp now = Stamp.of(state);
        return now.version() < known.version() || now.rescue() != known.rescue();
    }
}

package io.cutline.cluster.disk;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.raft.CheckedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an index's definition in the folder of one of its replicas, with that replica's group as the only one. It is written while the
 * replica serves, since a replica is set aside only once the metadata has no definition to give. Not thread-safe.
 *
 * <p>A change of the mapping alone is not written. Each group's log has it before it is acknowledged.
 */
public final class KeptDefinition {
    private static final Logger LOG = LoggerFactory.getLogger(KeptDefinition.class);
    private static final String FILE = "definition";

    private final Path replica;
    private final UUID group;
    private Optional<IndexInfo> kept;
    private boolean hasWarned;

    public KeptDefinition(Path replica, UUID group) {
        this.replica = replica;
        this.group = group;
        this.kept = in(replica);
    }

    /** Empty if it is damaged, or the replica last served under a build of wire level 8 or below. */
    public static Optional<IndexInfo> in(Path replica) {
        try {
            return CheckedFile.read(replica.resolve(FILE), IndexInfo.class);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Call it often, while the folder exists. A failure closes no replica, and the next call tries again. */
    public void note(ClusterState state) {
        Optional<IndexInfo> index = kept.isEmpty()
                ? state.indexOf(group)
                : state.current(kept.get())
                        .filter(now -> !now.name().equals(kept.get().name())
                                || !now.settings().equals(kept.get().settings())
                                || now.lastEpoch() != kept.get().lastEpoch()
                                || now.lostWrites() != kept.get().lostWrites());
        index.ifPresent(this::write);
    }

    private void write(IndexInfo index) {
        List<GroupInfo> own =
                index.groups().stream().filter(each -> each.id().equals(group)).toList();
        IndexInfo definition = new IndexInfo(
                        index.name(),
                        index.uuid(),
                        index.epoch(),
                        true,
                        index.settings(),
                        index.mapping(),
                        own,
                        Map.of(),
                        0,
                        index.lostWrites(),
                        Optional.empty(),
                        Optional.empty())
                .withRowsOfEpoch(index.lastEpoch());
        try {
            if (!own.isEmpty()) {
                CheckedFile.write(replica.resolve(FILE), IndexInfo.class, definition);
                kept = Optional.of(definition);
            }
        } catch (IOException e) {
            if (!hasWarned) {
                LOG.warn("Cannot keep the definition of index [{}] in {}: {}", index.name(), replica, e.toString());
            }
            hasWarned = true;
        }
    }
}

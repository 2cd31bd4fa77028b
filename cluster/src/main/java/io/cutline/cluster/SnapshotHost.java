package io.cutline.cluster;

import io.cutline.cluster.data.Seed;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** What the layer that makes and restores snapshots needs of the index tier. */
public final class SnapshotHost implements Seed.Source {
    private final DataFolder folder;

    private volatile Seed.Source source = (_, _, _, _) -> Optional.empty();

    SnapshotHost(DataFolder folder) {
        this.folder = folder;
    }

    /** Until this is called, the groups of a restored index wait. */
    public void restoreThrough(Seed.Source snapshots) {
        source = snapshots;
    }

    @Override
    public Optional<long[]> fetch(IndexInfo index, GroupInfo group, IntFunction<Path> folders, BooleanSupplier wanted)
            throws IOException {
        return source.fetch(index, group, folders, wanted);
    }

    /** For adoptions, which read the replicas that it has set aside. */
    public DataFolder dataFolder() {
        return folder;
    }

    public Path folderOf(UUID group, int shard) {
        return Seed.shardIn(folder.replica(group).path(), shard);
    }
}

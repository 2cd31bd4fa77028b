package io.cutline.cluster;

import io.cutline.cluster.admin.ClusterAdmin;
import io.cutline.cluster.data.Seed;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.meta.Command;
import io.cutline.net.state.ClusterState;
import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** What the layer that makes and restores snapshots needs of the index tier. */
public final class SnapshotHost implements Seed.Source {
    private final DataFolder folder;
    private final Supplier<ClusterAdmin> admin;
    private volatile Seed.Source source = (_, _, _, _) -> Optional.empty();

    SnapshotHost(DataFolder folder, Supplier<ClusterAdmin> admin) {
        this.folder = folder;
        this.admin = admin;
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

    public Path folderOf(UUID group, int shard) {
        return Seed.shardIn(folder.replica(group).path(), shard);
    }

    /** As {@link ClusterAdmin#submit}. */
    public CompletableFuture<Void> submit(Function<ClusterState, Command> planned) {
        return admin.get().submit(planned);
    }
}

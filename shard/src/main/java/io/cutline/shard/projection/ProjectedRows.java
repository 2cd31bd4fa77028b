package io.cutline.shard.projection;

import io.cutline.shard.ShardReader;
import java.util.List;

/** What a projection has for a scan. Its memory is not freed until this is closed. For one thread. */
public final class ProjectedRows implements AutoCloseable {
    private final List<RunReader> runs;
    private final List<ShardReader> others;
    private final Runnable release;

    ProjectedRows(List<RunReader> runs, List<ShardReader> others, Runnable release) {
        this.runs = runs;
        this.others = others;
        this.release = release;
    }

    public static ProjectedRows none(List<ShardReader> readers) {
        return new ProjectedRows(List.of(), readers, () -> {});
    }

    public List<RunReader> runs() {
        return runs;
    }

    /** The readers whose rows are in none of the runs. */
    public List<ShardReader> others() {
        return others;
    }

    @Override
    public void close() {
        release.run();
    }
}

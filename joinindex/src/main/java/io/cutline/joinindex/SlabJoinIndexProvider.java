package io.cutline.joinindex;

import io.cutline.joinindex.build.Projections;
import io.cutline.joinindex.build.ShardFolder;
import io.cutline.joinindex.scan.IndexedJoins;
import io.cutline.joinindex.scan.ProjectedScanner;
import io.cutline.shard.Scanner;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.scan.ColumnScanner;
import io.cutline.shard.store.Background;
import io.cutline.shard.store.JoinIndexProvider;
import io.cutline.shard.store.LuceneShard;
import java.io.IOException;
import java.nio.file.Path;

/** Gives a store projections that are laid out in {@linkplain io.cutline.joinindex.slab slabs}. */
public final class SlabJoinIndexProvider implements JoinIndexProvider {
    private final Host host;
    private final Projections projections;
    private final LargeIndices large;

    public SlabJoinIndexProvider(Host host) {
        this.host = host;
        Background background = host.background();
        projections = new Projections(
                host.mode(),
                host.manyRows(),
                host.cache(),
                host.pool(),
                host.shards(),
                background::flush,
                new Projections.Builders(background::whenIdle, background::build),
                host.nanoTime());
        large = new LargeIndices(projections, host.cache(), host.manyRows());
    }

    @Override
    public void opened(LuceneShard shard, Path folder) {
        projections.opened(new ShardFolder(shard, shard.maxSeqNo(), folder, shard::commit), shard::warmUp);
    }

    @Override
    public Scanner wrap(ColumnScanner parts) {
        return ProjectedScanner.canProject(parts.spec()) ? new ProjectedScanner(parts, projections) : parts;
    }

    @Override
    public JoinIndices joinIndices() {
        return new IndexedJoins(projections, large, host.cache(), host.checkTerms());
    }

    @Override
    public void tick() {
        large.findAmong(host.shards());
    }

    @Override
    public void maintain() {
        projections.maintain();
    }

    @Override
    public void saveIn(Path folder) throws IOException {
        projections.saveIn(folder, host.background()::merge);
    }

    @Override
    public void saveUntil(long deadlineNanos) {
        projections.saveUntil(deadlineNanos);
    }

    @Override
    public long offHeapBytes() {
        return projections.offHeapBytes();
    }

    @Override
    public long scansServed() {
        return projections.scansServed();
    }

    @Override
    public void close() {
        projections.close();
    }
}

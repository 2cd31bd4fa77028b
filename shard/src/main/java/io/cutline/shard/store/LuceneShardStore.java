package io.cutline.shard.store;

import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A node's shards, each a Lucene index behind an in-memory tail. */
public final class LuceneShardStore implements ShardStore {
    /** A store with its own threads, and budgets that are shares of the heap. */
    public LuceneShardStore(LongSupplier nanoTime) {}

    @Override
    public Shard open(Path folder, Settings settings, Consumer<IOException> onFailure) throws IOException {
        throw new UnsupportedOperationException();
    }

    @Override
    public Scanner scanner(UUID index, ScanSpec spec) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}

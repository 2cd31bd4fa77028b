package io.cutline.shard.store;

import io.cutline.shard.ProjectionMode;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.function.LongSupplier;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOFunction;

/** Makes the stores of fixtures that two modules share. They keep join indices where the tests that use them register a provider. */
final class TestStores {
    static final JoinIndexProvider.Factory JOINS =
            ServiceLoader.load(JoinIndexProvider.Factory.class).findFirst().orElse(JoinIndexProvider.NONE);

    private TestStores() {}

    static LuceneShardStore create(
            Limits limits, LongSupplier nanoTime, Background background, IOFunction<Path, Directory> disk) {
        return create(ProjectionMode.AUTO, limits, nanoTime, background, disk);
    }

    static LuceneShardStore create(
            ProjectionMode mode,
            Limits limits,
            LongSupplier nanoTime,
            Background background,
            IOFunction<Path, Directory> disk) {
        return new LuceneShardStore(mode, JOINS, limits, nanoTime, background, disk);
    }
}

package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IORunnable;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpkeepTest {
    private final ManualBackground background = new ManualBackground();
    private final AtomicInteger stepsToFailure = new AtomicInteger();

    /** The second commit stands for one that waited for the lock, and gets it before the shard has been stopped. */
    @Test
    void aCommitRightAfterAFailedOneAddsNoRowAgain(@TempDir Path root)
            throws IOException, ReflectiveOperationException {
        Field field = LuceneShard.class.getDeclaredField("upkeep");
        field.setAccessible(true);
        int step = 0;
        for (boolean hasFailed = true; hasFailed; ) {
            Path folder = root.resolve("step" + ++step);
            try (var store = TestStores.create(OneShard.ROOMY, background::nanoTime, background, this::disk);
                    Shard shard = OneShard.open(store, folder)) {
                put(shard, 1);
                shard.commit();
                put(shard, 2);
                Upkeep upkeep = (Upkeep) field.get(shard);
                stepsToFailure.set(step);
                var _ = Assertions.catchThrowable(upkeep::commit);
                hasFailed = stepsToFailure.getAndSet(0) <= 0;
                var _ = Assertions.catchThrowable(upkeep::commit);
            }
            try (Directory files = LuceneShardStore.map(folder)) {
                assertThat(SegmentInfos.readLatestCommit(files).totalMaxDoc())
                        .as("step %d", step)
                        .isBetween(1, 2);
            }
        }
        assertThat(step).isGreaterThan(3);
    }

    private static void put(Shard shard, int number) throws IOException {
        shard.apply(
                new Shard.Stamp(number, 1, 0),
                Mapping.EMPTY,
                List.of(new Write.Create("d" + number, "{}".getBytes(StandardCharsets.UTF_8))));
    }

    private Directory disk(Path folder) throws IOException {
        IORunnable step = () -> {
            if (stepsToFailure.decrementAndGet() == 0) {
                throw new IOException("a passing error");
            }
        };
        return new FilterDirectory(new FaultyDisk(folder, step)) {
            @Override
            public IndexInput openInput(String name, IOContext context) throws IOException {
                step.run();
                return super.openInput(name, context);
            }
        };
    }
}

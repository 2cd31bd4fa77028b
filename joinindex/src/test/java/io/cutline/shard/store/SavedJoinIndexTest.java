package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.expr.Expr;
import io.cutline.core.knob.Tuning;
import io.cutline.core.wire.Codec;
import io.cutline.joinindex.build.SavedIndex;
import io.cutline.joinindex.slab.Blobs;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.ProjectionState;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that starts has its join indices without being asked and without their origins, and never believes files that are not its shards'. */
class SavedJoinIndexTest {
    private static final int ROWS = 1000;

    @TempDir
    Path root;

    private JoinedShards saved() throws IOException {
        JoinedShards node = new JoinedShards(root, 1 << 26);
        node.put(0, ROWS, n -> "k" + n % 400);
        node.awaitAnswer(node.everything());
        node.pass(8);
        assertThat(node.savedFiles()).isNotEmpty();
        return node;
    }

    private static void stop(JoinedShards node) throws IOException {
        for (Shard shard : node.shards) {
            shard.commit();
        }
        node.close();
    }

    private static void start(JoinedShards node) throws IOException {
        node.start();
        assertThat(node.store.joinIndices().areSavedOnesReady()).isFalse();
        node.background.runAll();
        assertThat(node.store.joinIndices().areSavedOnesReady()).isTrue();
    }

    @Test
    void itCatchesUpOnWritesThatTheShardsNoLongerRemember() throws IOException {
        try (JoinedShards node = saved()) {
            List<Path> files = node.savedFiles();
            node.put(ROWS / 2, 2 * ROWS, n -> "k" + n % 7);
            node.apply(
                    0,
                    IntStream.range(0, 100)
                            .<Write>mapToObj(n -> new Write.Delete("d" + n, Optional.empty()))
                            .toList());
            node.pass(200);
            stop(node);
            node.origin.setDown(true);

            start(node);

            assertThat(node.answers(node.everything())).isTrue();
            node.pass(20);
            assertThat(node.savedFiles())
                    .as("no rows were copied from the shards, which would be saved")
                    .isEqualTo(files);
        }
    }

    @Test
    void aStartSoonAfterAWaveOfRenumberingHasTheNewEpochs() throws IOException {
        try (JoinedShards node = saved()) {
            IntStream.range(0, 3).forEach(shard -> node.origin.renumber(shard, _ -> true));
            node.origin.endOldEpochs();
            node.awaitAnswer(node.everything());
            node.pass(40);
            node.close();
            node.origin.setDown(true);

            start(node);

            assertThat(node.answers(node.everything())).isTrue();
        }
    }

    @Test
    void aColumnThatWasAddedAfterTheSaveIsSavedToo() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            node.put(0, ROWS, n -> "k" + n % 400);
            var keyAlone = new ScanSpec(OneShard.COLUMNS.subList(0, 2), Expr.TRUE, List.of(), List.of(0, 1));
            node.awaitAnswer(new JoinCheck(keyAlone, node.origin.draw(1, 1, IndexJoin.Match.PAIRS)));
            node.pass(8);
            node.awaitAnswer(node.everything());
            node.pass(8);
            stop(node);

            start(node);

            assertThat(node.answers(node.everything())).isTrue();
        }
    }

    @Test
    void aCrashLosesNoWriteThatWasSaved() throws IOException {
        try (JoinedShards node = saved()) {
            node.put(0, ROWS, _ -> "k1");
            assertThat(node.answers(node.everything())).isTrue();
            node.close();

            start(node);

            assertThat(node.shards).allMatch(shard -> shard.maxSeqNo() == ROWS - 1);
            node.put(0, ROWS / 2, _ -> "k2");
            assertThat(node.answers(node.everything())).isTrue();
        }
    }

    @Test
    void aShardThatHasOtherWritesUnderTheSameNumbersIsCopiedAgain() throws IOException {
        try (JoinedShards node = saved()) {
            stop(node);
            IOUtils.rm(node.folderOf(0));
            try (OneShard other = new OneShard(Files.createDirectory(node.folderOf(0)), OneShard.ROOMY)) {
                other.apply(IntStream.range(0, ROWS)
                        .mapToObj(n -> OneShard.document("d" + n, "k" + n % 5, -n))
                        .toList());
                other.shard.commit();
            }

            start(node);

            assertThat(node.answers(node.everything())).isTrue();
        }
    }

    @Test
    void damageToAnyFileCostsOnlyTime() throws IOException {
        try (JoinedShards node = saved()) {
            for (Path file : node.savedFiles()) {
                stop(node);
                byte[] sound = Files.readAllBytes(file);
                byte[] damaged = sound.clone();
                damaged[damaged.length * 2 / 3] ^= 1;
                Files.write(file, damaged);

                start(node);

                node.awaitAnswer(node.everything());
                Files.write(file, sound);
            }
        }
    }

    @Test
    void aDiskWithoutRoomForTheRowsKeepsTheKeysSoThatAStartNeedsNoOrigin() throws IOException {
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("save.most_kilobytes", 1024), _ -> false));
                JoinedShards node = new JoinedShards(root, 1 << 26)) {
            node.put(0, 20 * ROWS, n -> "k" + n % 400);
            node.awaitAnswer(node.everything());
            node.pass(8);
            assertThat(node.savedFiles()).isNotEmpty();
            assertThat(node.store.joinIndices().states().getFirst().savedBytes())
                    .isLessThan(node.store.offHeapBytes() / 4);
            stop(node);
            node.origin.setDown(true);

            start(node);

            assertThat(node.answers(node.everything())).isTrue();
        }
    }

    @Test
    void oneWithoutSavedRowsThatFirstAwaitsItsClassesIsBuiltWithoutAJoin() throws IOException {
        try (JoinedShards node = saved()) {
            stop(node);
            saveClassesAndNoRows(node.savedFiles().getFirst().getParent());

            start(node);
            assertThat(node.store.joinIndices().states())
                    .map(ProjectionState::stage)
                    .containsExactly(ProjectionState.Stage.LEARNING);
            // This origin has no classes, so it gives up on them.
            node.pass(70);

            assertThat(node.store.joinIndices().states())
                    .map(ProjectionState::stage)
                    .containsExactly(ProjectionState.Stage.READY);
        }
    }

    private static void saveClassesAndNoRows(Path folder) throws IOException {
        Codec<SavedIndex> codec = Codec.of(SavedIndex.class);
        try (Blobs blobs = new Blobs(folder, () -> {})) {
            SavedIndex old = codec.decode(blobs.readPublished("contents", Blobs::getBytes));
            SavedIndex.Learnt keys = old.learnt().getFirst();
            SavedIndex.Join join = old.joins().getFirst();
            var classes = new SavedIndex.Classes(0, OneShard.COLUMNS.subList(2, 3));
            byte[] contents = codec.encode(new SavedIndex(
                    old.mark(),
                    old.shards(),
                    old.dictionaries(),
                    List.of(new SavedIndex.Learnt(
                            keys.column(), keys.origin(), keys.codes(), keys.numberings(), Optional.of(classes))),
                    List.of(new SavedIndex.Join(
                            join.driving(), join.links(), join.read(), join.filtered(), Optional.empty()))));
            blobs.publish("contents", out -> blobs.put(MemorySegment.ofArray(contents), out));
        }
    }

    @Test
    void theFilesGoWithTheLastShard() throws IOException {
        try (JoinedShards node = saved()) {
            node.shards.forEach(Shard::close);
            node.pass(10);
            assertThat(node.savedFiles()).as("the node may be stopping").isNotEmpty();
            node.pass(60);
            assertThat(node.savedFiles()).isEmpty();
        }
    }
}

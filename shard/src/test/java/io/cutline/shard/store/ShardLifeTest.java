package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.ReadOnceHint;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What a shard keeps, for how long, and what it does about damage. */
class ShardLifeTest {
    private static final ScanSpec ALL = OneShard.spec(Expr.TRUE);

    @TempDir
    Path folder;

    private OneShard one;

    @BeforeEach
    void open() throws IOException {
        one = new OneShard(folder, OneShard.ROOMY);
    }

    @AfterEach
    void close() {
        one.close();
    }

    @Test
    void historyLastsAMinuteAfterOpeningAndThenTenSeconds() throws IOException {
        one.put(0, 10);
        one.settle(59);
        assertThat(one.rows(ALL, -1)).isEmpty();
        one.settle(60);
        one.delete(0, 10);
        one.settle(10);
        assertThat(one.rows(ALL, 9)).hasSize(10);
        one.settle(2);
        assertThat(one.shard.openReader(9)).isEqualTo(new Shard.Opened.Expired(19));
    }

    @Test
    void aLeaseHoldsItsNumberUntilItExpiresOrIsReplaced() throws IOException {
        one.put(0, 10);
        one.shard.lease("a", 4, Duration.ofMinutes(10));
        one.shard.lease("b", 7, Duration.ofMinutes(5));
        one.delete(0, 10);
        one.settle(200);
        assertThat(one.rows(ALL, 4)).hasSize(5);
        one.shard.lease("a", 19, Duration.ofMinutes(10));
        one.settle(99);
        assertThat(one.shard.openReader(4)).isEqualTo(new Shard.Opened.Expired(7));
        one.settle(1);
        assertThat(one.shard.openReader(7)).isEqualTo(new Shard.Opened.Expired(19));
    }

    @Test
    void aLeaseCostsWhatWasSupersededSinceItsNumber() throws IOException {
        one.put(0, 100);
        one.shard.lease("held", 99, Duration.ofHours(1));
        one.settle(1);
        one.put(100, 200);
        one.settle(1);
        assertThat(one.shard.historyFrom(99)).isEqualTo(new Shard.History(99, 0, 0, 0));
        for (int round = 0; round < 50; round++) {
            one.put(0, 10);
            one.settle(2);
        }
        one.shard.commit();
        one.shard.weighHistory();
        one.background.runAll();
        Shard.History whole = one.shard.historyFrom(-1);
        assertThat(whole.seqNo()).isEqualTo(99);
        assertThat(whole.rows()).isEqualTo(500);
        assertThat(whole.diskBytes()).isGreaterThan(500);
        assertThat(one.shard.historyFrom(499).rows()).isBetween(160L, 200L);
    }

    @Test
    void aFlushLeavesOutOnlyTheRowsThatNoLeaseCanSee() throws IOException {
        one.put(0, 10);
        one.put(0, 10);
        one.shard.lease("held", 14, Duration.ofHours(1));
        one.delete(0, 10);
        one.background.pass(100);
        one.shard.commit();
        try (PartsReader reader = (PartsReader) Scans.open(one.shard, 14)) {
            assertThat(reader.parts()).singleElement().matches(part -> part.isSealed() && part.rows() == 15);
        }
        assertThat(one.rows(ALL, 14)).hasSize(10);
        assertThat(one.shard.openReader(13)).isEqualTo(new Shard.Opened.Expired(14));
    }

    @Test
    void anIdleShardGivesBackTheSpaceOfItsGarbage() throws IOException {
        one.put(0, 2000);
        one.delete(0, 2000);
        one.logTime(Duration.ofMinutes(12));
        one.shard.commit();
        for (int second = 0; second < 200; second++) {
            one.background.pass(1);
            one.background.runAll();
        }
        assertThat(files()).singleElement().asString().contains("segments_");
    }

    @Test
    void aTombstoneLastsTenMinutesAndThenEverythingLeavesTheDisk() throws IOException {
        one.put(0, 2000);
        one.delete(0, 2000);
        one.logTime(Duration.ofMinutes(10));
        one.settle(100);
        assertThat(one.shard.get("d0")).isEqualTo(new Lookup.Deleted(new Version(2000, 1, 2)));
        one.logTime(Duration.ofMinutes(2));
        assertThat(one.shard.get("d0")).isEqualTo(new Lookup.Missing());
        one.settle(1);
        assertThat(files()).singleElement().asString().contains("segments_");
    }

    @Test
    void stepsOfTheLeadersClockDoNotChangeATombstonesLife() throws IOException {
        one.put(0, 1);
        one.delete(0, 1);
        for (int days : List.of(1, -2, 1)) {
            one.wallMillis += Duration.ofDays(days).toMillis();
            one.logTime(Duration.ofSeconds(200));
        }
        assertThat(one.shard.get("d0")).isInstanceOf(Lookup.Deleted.class);
        one.logTime(Duration.ofMinutes(2));
        assertThat(one.shard.get("d0")).isEqualTo(new Lookup.Missing());
    }

    @Test
    void aRowThatALeaseKeepsDoesNotOutliveItsTombstone() throws IOException {
        one.put(0, 1);
        one.shard.lease("slow", 0, Duration.ofHours(1));
        one.delete(0, 1);
        one.logTime(Duration.ofMinutes(12));
        one.settle(100);
        assertThat(one.rows(ALL, 0)).hasSize(1);
        assertThat(one.shard.get("d0")).isEqualTo(new Lookup.Missing());
    }

    @Test
    void aMergeDuringASlowCommitDropsNothingThatTheCommitNeeds() throws Exception {
        one.put(0, 200);
        one.delete(0, 100);
        one.shard.commit();
        one.put(200, 201);
        Thread merger = new Thread(one.background::runOne);
        one.atNextDiskWrite = () -> {
            one.delete(100, 200);
            one.logTime(Duration.ofMinutes(12));
            one.background.pass(100);
            merger.start();
            // Having merged, it waits for the commit to end before it serves the result.
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> merger.getState() == Thread.State.WAITING
                            && List.of(merger.getStackTrace()).toString().matches(".*Deferrable.lock.*Upkeep.merge.*"));
        };
        one.shard.commit();
        merger.join();
        one.shard.close();

        Shard reopened = OneShard.open(one.store, folder);
        assertThat(files()).noneMatch(file -> file.endsWith("_0.cfs"));
        assertThat(reopened.get("d0")).isInstanceOf(Lookup.Deleted.class);
        try (ShardReader reader = Scans.open(reopened, 300)) {
            assertThat(Scans.rows(one.store.scanner(OneShard.INDEX, ALL), reader, -1))
                    .hasSize(101);
        }
    }

    @Test
    void theSourceComesBackAsSent() throws IOException {
        byte[] source = " {\"n\" : 1.0,\n\"z\":\"\\u0041\"} ".getBytes(StandardCharsets.UTF_8);
        one.apply(List.of(new Write.Create("a", source)));
        one.settle(1);
        assertThat(((Lookup.Found) one.shard.get("a")).source()).isEqualTo(source);
    }

    /** A process gets 65,530 memory maps by default, and a node may hold thousands of shards. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aShardThatIsFlushedOftenTakesFewMemoryMaps() throws IOException {
        Path mapped = folder.resolve("mapped");
        ManualBackground background = new ManualBackground();
        try (LuceneShardStore store =
                TestStores.create(OneShard.ROOMY, background::nanoTime, background, LuceneShardStore::map)) {
            Shard shard = OneShard.open(store, mapped);
            for (int i = 0; i < 60; i++) {
                shard.apply(new Shard.Stamp(i, 1, 0), OneShard.MAPPING, List.of(OneShard.document("d" + i, i)));
                shard.commit();
                background.runAll();
            }
            assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                    .filteredOn(map -> map.contains(mapped.toString()))
                    .hasSizeBetween(1, 10);
        }
    }

    @Test
    void committingNothingWritesNothing() throws IOException {
        one.put(0, 10);
        one.settle(1);
        List<Path> before = files();
        one.settle(100);
        assertThat(files()).isEqualTo(before).hasSize(4);
    }

    @Test
    void anyDamagedOrMissingFileIsFoundOnOpening() throws IOException {
        one.put(0, 100);
        one.settle(1);
        one.shard.close();
        RandomGenerator random = new SplittableRandom(1);
        for (Path file : files()) {
            byte[] good = Files.readAllBytes(file);
            for (int i = 0; i < 100; i++) {
                byte[] bad = good.clone();
                int at = i < 60 ? i : random.nextInt(bad.length);
                bad[at] ^= (byte) (1 << random.nextInt(8));
                Files.write(file, i % 10 == 9 ? Arrays.copyOf(good, at) : bad);
                assertCorrupt("%s at %d".formatted(file, at));
            }
            Files.delete(file);
            assertCorrupt("without " + file);
            Files.write(file, good);
        }
        assertThat(OneShard.open(one.store, folder).count()).isEqualTo(100);
    }

    @Test
    void verifyFindsDamageToAnOpenShard() throws IOException {
        one.put(0, 100);
        one.settle(1);
        one.shard.verify();
        try (FileChannel file = FileChannel.open(folder.resolve("_0.cfs"), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {1, 2, 3}), file.size() / 2);
        }
        assertThatThrownBy(one.shard::verify).isInstanceOf(CorruptIndexException.class);
    }

    @Test
    void aReadOfWhatHasRottedSinceTheOpeningFailsAndSoDoesTheShard() throws IOException {
        one.put(0, 2000);
        // So little text is stored as it is. Its middle shares no block with another column.
        byte[] noted = ("{\"note\":\"" + " ".repeat(600) + "LANDMARK" + " ".repeat(600) + "\"}")
                .getBytes(StandardCharsets.UTF_8);
        one.shard.apply(
                new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0),
                OneShard.MAPPING.with(List.of(new Mapping.Field("note", FieldType.TEXT))),
                List.of(new Write.Index("d1234", noted, Optional.empty())));
        one.settle(1);
        Path file = folder.resolve("_0.cfs");
        int at = new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1).indexOf("LANDMARK");
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[] {'x'}), at + 1);
        }
        one.shard.get("d5");
        assertThatThrownBy(() -> one.shard.get("d1234")).isInstanceOf(CorruptIndexException.class);
        one.background.pass(1);
        one.background.runAll();
        assertThat(one.failures).singleElement().isInstanceOf(CorruptIndexException.class);
    }

    private void assertCorrupt(String damage) {
        assertThatThrownBy(() -> OneShard.open(one.store, folder), "%s", damage)
                .isInstanceOf(CorruptIndexException.class);
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            List<Path> all = files.sorted().toList();
            // All but the spare of the commit. Any older spare counts.
            return all.stream()
                    .filter(file -> all.stream().noneMatch(commit -> file.endsWith("spare-" + commit.getFileName())))
                    .toList();
        }
    }

    /** Closing any other mapping stops every thread of the node for a moment. */
    @Test
    void openingMapsASegmentForAllThreadsOnlyOnce() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 10);
            one.shard.commit();
        }
        List<String> shared = new ArrayList<>();
        ManualBackground background = new ManualBackground();
        IOFunction<Path, Directory> disk = path -> new FilterDirectory(LuceneShardStore.map(path)) {
            @Override
            public IndexInput openInput(String name, IOContext context) throws IOException {
                if (!context.hints().contains(ReadOnceHint.INSTANCE)) {
                    shared.add(name);
                }
                return super.openInput(name, context);
            }
        };
        try (LuceneShardStore store = TestStores.create(OneShard.ROOMY, background::nanoTime, background, disk)) {
            assertThat(OneShard.open(store, folder).count()).isEqualTo(10);
            assertThat(shared).containsExactly("_0.cfs");
        }
    }

    @Test
    void aDocumentThatIsWrittenAgainAfterItsDeletionIsFoundThoughTheFlushMakesSeveralSegments() throws IOException {
        try (OneShard small =
                new OneShard(folder.resolve("small"), new Limits(1 << 26, 1 << 26, 10_000, Duration.ofSeconds(60)))) {
            small.put(0, 1);
            small.delete(0, 1);
            small.put(0, 20_000);
            small.shard.commit();
            assertThat(small.shard.get("d0")).isInstanceOf(Lookup.Found.class);
        }
    }
}

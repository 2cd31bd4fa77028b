package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.SortKey;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three copies apply one log at their own pace, while flushing, merging, committing, losing power, failing and being
 * rebuilt from each other. A reader at any retained number, on any copy, must equal the model. The log maps the fields one
 * by one, and scans ask for all of them from the start.
 *
 * <p>{@code -Dcutline.seeds=N} runs more seeds, and {@code -Dcutline.firstSeed=S} starts elsewhere.
 */
class ShardPropertyTest {
    private static final int STEPS = 500;
    private static final int SHARD = 3;
    private static final UUID INDEX = new UUID(1, 2);

    private record Entry(Shard.Stamp stamp, Mapping mapping, List<Write> writes, List<WriteResult> results) {}

    private record Held(Scanner scanner, ShardReader reader, List<List<Object>> rows) {}

    @TempDir
    Path root;

    private final Model model = new Model(SHARD);
    private final List<Entry> log = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();
    private final Deque<Held> held = new ArrayDeque<>();
    private RandomGenerator random;
    private Draws draws;
    private long wallMillis = 1_700_000_000_000L;
    private int folders;
    private int rewound;
    private int entriesPerField;
    private boolean versioned;

    static LongStream seeds() {
        long first = Long.getLong("cutline.firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("cutline.seeds", 12));
    }

    /** Some writes have versions, and now and then tombstones are kept for longer. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void soTheyDoWithExternalVersions(long seed) {
        versioned = true;
        readersEqualTheModel(seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void readersEqualTheModel(long seed) {
        random = new SplittableRandom(seed);
        draws = new Draws(random, 10 << random.nextInt(9));
        entriesPerField = 1 + 8 * (int) (seed % 4);
        try {
            for (int i = 0; i < 3; i++) {
                copies.add(new Copy());
            }
            for (int step = 0; step < STEPS; step++) {
                step(anyCopy());
            }
            assertThat(rewound).as("scans of a number that had been passed").isGreaterThan(20);
        } catch (AssertionError | IOException | RuntimeException e) {
            throw new AssertionError("failed with -Dcutline.firstSeed=" + seed, e);
        } finally {
            held.forEach(open -> open.reader().close());
            copies.forEach(copy -> copy.store.close());
        }
    }

    private void step(Copy copy) throws IOException {
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3, 4, 5 -> {
                append();
                copy.catchUp();
            }
            case 6, 7 -> copy.background.pass(random.nextInt(30));
            case 8, 9 -> copy.background.runOne();
            case 10, 11 -> copy.shard.commit();
            case 12 -> copy.lease();
            case 13 -> upset(copy);
            case 14 -> checkNewest(copy);
            default -> checkScan(copy);
        }
    }

    private void upset(Copy copy) throws IOException {
        switch (random.nextInt(5)) {
            case 0 -> copy.reopen();
            case 1 -> copy.installFrom(anyCopy());
            case 2 -> copy.breakDisk();
            default -> copy.background.runAll();
        }
    }

    private void append() throws IOException {
        wallMillis += random.nextInt(-30_000, 60_000);
        Shard.Stamp stamp = new Shard.Stamp(2L * log.size(), 1 + log.size() / 40, wallMillis);
        int fields = Math.min(Draws.MAPPING.fields().size(), log.size() / entriesPerField);
        Mapping mapping = new Mapping(Draws.MAPPING.fields().subList(0, fields))
                .keepingDeletes(versioned && log.size() / 35 % 3 == 2 ? 86_400_000 : 0);
        List<Write> writes = Stream.generate(
                        () -> versioned && random.nextInt(3) == 0 ? draws.versionedWrite(model) : draws.write(model))
                .limit(random.nextInt(1 << random.nextInt(9)))
                .toList();
        log.add(new Entry(stamp, mapping, writes, model.apply(stamp, mapping, writes)));
    }

    private void checkNewest(Copy copy) throws IOException {
        copy.catchUp();
        assertThat(copy.shard.maxSeqNo()).isEqualTo(model.maxSeqNo());
        assertThat(copy.shard.count()).isEqualTo(model.count());
        assertThat(copy.shard.openReader(model.maxSeqNo() + 1)).isEqualTo(new Shard.Opened.Behind(model.maxSeqNo()));
        for (int i = 0; i < 30; i++) {
            String id = draws.id();
            Lookup lookup = copy.shard.get(id);
            if (model.source(id) == null) {
                assertThat(lookup)
                        .isEqualTo(model.version(id)
                                .<Lookup>map(Lookup.Deleted::new)
                                .orElse(new Lookup.Missing()));
            } else {
                Lookup.Found found = (Lookup.Found) lookup;
                assertThat(model.version(id)).contains(found.version());
                assertThat(Model.JSON.readTree(found.source())).isEqualTo(model.source(id));
            }
        }
    }

    private void checkScan(Copy copy) throws IOException {
        long floor = copy.floor();
        long seqNo = random.nextInt(4) == 0 ? floor : random.nextLong(floor, copy.shard.maxSeqNo() + 1);
        rewound += seqNo < copy.shard.maxSeqNo() ? 1 : 0;
        ScanSpec spec = draws.spec();
        List<List<Object>> expected = Scans.expected(model, seqNo, spec);
        Scanner scanner = copy.store.scanner(INDEX, spec);
        ShardReader reader = Scans.open(copy.shard, seqNo);
        held.add(new Held(scanner, reader, expected));
        assertThat(Scans.rows(scanner, reader, -1)).as("%s at %d", spec, seqNo).isEqualTo(expected);

        SortKey key = draws.sortKey();
        int limit = 1 + random.nextInt(40);
        Scans.Top top = new Scans.Top(key, limit);
        scanner.scanAll(List.of(reader), Optional.of(key), top);
        assertThat(top.rows)
                .as("%s by %s", spec, key)
                .isEqualTo(
                        expected.stream().sorted(Scans.order(key)).limit(limit).toList());
        assertThat(scanner.estimate(List.of(reader))).isGreaterThanOrEqualTo(Math.min(1, expected.size()));

        checkResume(anyCopy(), spec, seqNo, expected);
        if (held.size() > 20) {
            Held old = held.remove();
            assertThat(Scans.rows(old.scanner(), old.reader(), -1))
                    .as("a reader held open")
                    .isEqualTo(old.rows());
            old.reader().close();
        }
    }

    private void checkResume(Copy other, ScanSpec spec, long seqNo, List<List<Object>> expected) throws IOException {
        other.catchUp();
        if (seqNo >= other.floor()) {
            long after = random.nextLong(-1, seqNo + 1);
            int seqNoColumn = spec.columns().indexOf(Column.SEQ_NO);
            try (ShardReader reader = Scans.open(other.shard, seqNo)) {
                assertThat(Scans.rows(other.store.scanner(INDEX, spec), reader, after))
                        .as("%s at %d after %d", spec, seqNo, after)
                        .isEqualTo(expected.stream()
                                .filter(row -> (Long) row.get(seqNoColumn) > after)
                                .toList());
            }
        }
    }

    private Copy anyCopy() {
        return copies.get(random.nextInt(copies.size()));
    }

    /** One node with one copy. Its budgets are drawn, so that some evict all the time and some never. */
    private final class Copy {
        final ManualBackground background = new ManualBackground();
        final LuceneShardStore store;
        Shard shard;
        private Path folder = root.resolve("copy" + folders++);
        private int writesUntilFailure = Integer.MAX_VALUE;
        private int failuresTold;
        private long leased = Long.MAX_VALUE;
        private long leasedUntilNanos;

        Copy() throws IOException {
            long memtableBytes = 10_000L << random.nextInt(8);
            Limits limits =
                    new Limits(4_000L << (2 * random.nextInt(7)), memtableBytes, memtableBytes, Duration.ofSeconds(20));
            store = TestStores.create(
                    limits, background::nanoTime, background, path -> new FaultyDisk(path, this::maybeFail));
            open();
        }

        void catchUp() throws IOException {
            for (Entry entry : log) {
                if (entry.stamp().logIndex() > shard.appliedLogIndex()) {
                    List<WriteResult> results = shard.apply(entry.stamp(), entry.mapping(), entry.writes()).stream()
                            .map(result ->
                                    result instanceof WriteResult.Failed failed ? Model.failed(failed.code()) : result)
                            .toList();
                    assertThat(results).isEqualTo(entry.results());
                }
            }
        }

        long floor() {
            long floor = ((Shard.Opened.Expired) shard.openReader(-2)).floorSeqNo();
            if (leasedUntilNanos - background.nanoTime() > 0) {
                assertThat(floor).isLessThanOrEqualTo(leased);
            }
            return floor;
        }

        void lease() {
            leased = random.nextLong(floor(), shard.maxSeqNo() + 1);
            Duration duration = Duration.ofSeconds(random.nextInt(120));
            leasedUntilNanos = background.nanoTime() + duration.toNanos();
            shard.lease("holder", leased, duration);
        }

        void reopen() throws IOException {
            shard.close();
            open();
        }

        void installFrom(Copy source) throws IOException {
            source.shard.commit();
            long committed = source.shard.appliedLogIndex();
            Path received = Files.createDirectory(root.resolve("copy" + folders++));
            try (Shard.CommitFiles files = source.shard.pinCommit()) {
                append();
                source.catchUp();
                source.shard.commit();
                source.background.runAll();
                source.shard.commit();
                for (String name : files.names()) {
                    Files.copy(source.folder.resolve(name), received.resolve(name));
                }
            }
            folder = received;
            reopen();
            assertThat(shard.appliedLogIndex()).isEqualTo(committed);
        }

        /** Works until the disk fails, at a random write of a flush, a merge or a commit. */
        void breakDisk() throws IOException {
            shard.commit();
            long[] committed = {shard.appliedLogIndex()};
            writesUntilFailure = random.nextInt(30);
            assertThatThrownBy(() -> {
                        while (true) {
                            append();
                            catchUp();
                            background.runAll();
                            shard.commit();
                            committed[0] = shard.appliedLogIndex();
                        }
                    })
                    .isInstanceOf(IOException.class);
            assertThat(failuresTold).isEqualTo(1);
            assertThatThrownBy(this::applyNothing).isInstanceOf(IOException.class);
            writesUntilFailure = Integer.MAX_VALUE;
            reopen();
            assertThat(shard.appliedLogIndex()).isGreaterThanOrEqualTo(committed[0]);
        }

        private void maybeFail() throws IOException {
            if (writesUntilFailure-- <= 0) {
                throw new IOException("No space left on device");
            }
        }

        private void applyNothing() throws IOException {
            shard.apply(log.getLast().stamp(), Draws.MAPPING, List.of());
        }

        private void open() throws IOException {
            leased = Long.MAX_VALUE;
            failuresTold = 0;
            shard = store.open(folder, new ShardStore.Settings(INDEX, 0, SHARD, 1000), _ -> failuresTold++);
        }
    }
}

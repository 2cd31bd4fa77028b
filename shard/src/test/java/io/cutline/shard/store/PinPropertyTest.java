package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.shard.Pins;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardPins;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.Write.Pinning.Step;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three copies apply a log with pins in it, each at its own pace and with long pauses anywhere. They merge, lose power at any write to
 * disk, and are rebuilt from each other. A pin must read as the model on every copy, and in the end nothing may be kept that no pin sees.
 *
 * <p>{@code -Dcutline.seeds=N} runs more seeds, and {@code -Dcutline.firstSeed=S} starts elsewhere.
 */
class PinPropertyTest {
    private static final int STEPS = 300;
    private static final UUID INDEX = new UUID(1, 2);
    private static final List<Column> NUMBERS = List.of(Column.SEQ_NO);
    private static final ScanSpec ALL = new ScanSpec(NUMBERS, Expr.TRUE, List.of(), List.of(0));

    private record Entry(Shard.Stamp stamp, Mapping mapping, List<Write> writes, List<WriteResult> results) {}

    @TempDir
    Path root;

    private final Model model = new Model(0);
    private final List<Entry> log = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();
    private final Map<UUID, Long> held = new LinkedHashMap<>();
    private final Map<UUID, Long> fixed = new LinkedHashMap<>();
    private RandomGenerator random;
    private Draws draws;
    private int folders;
    private int readsOfArchives;

    static LongStream seeds() {
        long first = Long.getLong("cutline.firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("cutline.seeds", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aPinReadsAsTheModelAndKeepsOnlyWhatItSees(long seed) {
        random = new SplittableRandom(seed);
        draws = new Draws(random, 80 << random.nextInt(6));
        try {
            for (int i = 0; i < 3; i++) {
                copies.add(new Copy());
            }
            for (int step = 0; step < STEPS || readsOfArchives < 20; step++) {
                step(anyOf(copies));
            }
            endHolds();
            checkWhatIsKept();
            while (!fixed.isEmpty()) {
                release();
                checkWhatIsKept();
            }
        } catch (AssertionError | IOException | RuntimeException e) {
            throw new AssertionError("failed with -Dcutline.firstSeed=" + seed, e);
        } finally {
            copies.forEach(copy -> copy.store.close());
        }
    }

    private void step(Copy copy) throws IOException {
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3, 4 -> write();
            case 5, 6, 7, 8 -> copy.catchUp(random.nextInt(12));
            case 9, 10, 11 -> copy.background.pass(random.nextInt(90));
            case 12 -> copy.background.runOne();
            case 13 -> copy.background.runAll();
            case 14 -> copy.shard.commit();
            case 15, 16 -> changePins();
            case 17 -> upset(copy);
            default -> copy.checkPins(1);
        }
    }

    private void upset(Copy copy) throws IOException {
        switch (random.nextInt(4)) {
            case 0 -> copy.reopen();
            case 1 -> copy.installFrom(anyOf(copies));
            default -> copy.losePower();
        }
    }

    private void write() throws IOException {
        List<Write> writes = Stream.generate(() -> draws.write(model))
                .limit(random.nextInt(120))
                .toList();
        Entry entry = append(writes);
        entry.results().addAll(model.apply(entry.stamp(), entry.mapping(), writes));
    }

    /** Fields are mapped one by one. The clock stands still, so no tombstone expires. */
    private Entry append(List<Write> writes) {
        int fields = Math.min(Draws.MAPPING.fields().size(), log.size() / 8);
        log.add(new Entry(
                new Shard.Stamp(log.size(), 1, 0),
                new Mapping(Draws.MAPPING.fields().subList(0, fields)),
                writes,
                new ArrayList<>()));
        return log.getLast();
    }

    private void changePins() throws IOException {
        UUID pin = new UUID(7, log.size());
        if (!held.isEmpty() && random.nextInt(5) > 0) {
            UUID old = anyOf(List.copyOf(held.keySet()));
            fixed.put(old, random.nextLong(held.remove(old), model.maxSeqNo() + 1));
            append(List.of(new Write.Pinning(old, Step.FIX, Optional.of(fixed.get(old)), "")));
        } else if (fixed.size() > random.nextInt(1, 8)) {
            release();
        } else if (random.nextBoolean()) {
            held.put(pin, model.maxSeqNo());
            append(List.of(new Write.Pinning(pin, Step.HOLD)));
        } else {
            holdEarlier(pin, Math.max(-1, model.maxSeqNo() - random.nextInt(400)));
        }
    }

    /** Nothing has leased the number, so some copy may well have dropped its rows. */
    private void holdEarlier(UUID pin, long seqNo) throws IOException {
        append(List.of(new Write.Pinning(pin, Step.HOLD, Optional.of(seqNo), "")));
        for (Copy copy : copies) {
            copy.catchUp(log.size());
            if (!copy.shard.pins().secure(pin)) {
                append(List.of(new Write.Pinning(pin, Step.RELEASE)));
                return;
            }
        }
        held.put(pin, seqNo);
    }

    private void endHolds() {
        Stream.concat(held.keySet().stream(), fixed.keySet().stream())
                .forEach(pin -> append(List.of(new Write.Pinning(pin, Step.END_HOLD))));
    }

    private void release() {
        UUID pin = anyOf(List.copyOf(fixed.keySet()));
        fixed.remove(pin);
        append(List.of(new Write.Pinning(pin, Step.RELEASE)));
    }

    private void checkWhatIsKept() throws IOException {
        Set<List<Object>> superseded = new HashSet<>();
        fixed.values().forEach(seqNo -> superseded.addAll(model.rowsAt(seqNo, NUMBERS)));
        model.rowsAt(model.maxSeqNo(), NUMBERS).forEach(superseded::remove);
        for (Copy copy : copies) {
            copy.catchUp(log.size());
            copy.checkPins(0);
            for (int i = 0; i < 2 * PinnedReads.TICKS_UNTIL_IDLE; i++) {
                copy.background.pass(1);
                copy.background.runAll();
            }
            copy.shard.commit();
            ShardPins.Report report = copy.shard.pins().report();
            assertThat(report.pins().stream().map(kept -> kept.pin().id()))
                    .containsExactlyInAnyOrderElementsOf(fixed.keySet());
            assertThat(report.total().versions()).isLessThanOrEqualTo(superseded.size());
            assertThat(copy.archivedBytes()).isEqualTo(report.total().bytes());
            assertThat(copy.store.pinnedReads().bytes()).isZero();
        }
    }

    private <T> T anyOf(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    private final class Copy {
        final ManualBackground background = new ManualBackground();
        final LuceneShardStore store;
        Shard shard;
        private Path folder = root.resolve("copy" + folders++);
        private long diskWritesLeft = Long.MAX_VALUE;

        Copy() throws IOException {
            long memtableBytes = 40_000L << random.nextInt(6);
            var limits = new Limits(
                    random.nextInt(6) == 0 ? 200_000 : 1 << 26, memtableBytes, memtableBytes, Duration.ofSeconds(20));
            store = TestStores.create(
                    limits,
                    background::nanoTime,
                    background,
                    path -> new FaultyDisk(path, () -> {
                        if (diskWritesLeft-- <= 0) {
                            throw new IOException("the power is off");
                        }
                    }));
            open();
        }

        void catchUp(int mostEntries) throws IOException {
            int from = (int) shard.appliedLogIndex() + 1;
            for (Entry entry : log.subList(from, Math.min(log.size(), from + mostEntries))) {
                List<WriteResult> results = shard.apply(entry.stamp(), entry.mapping(), entry.writes());
                for (int i = 0; i < entry.results().size(); i++) {
                    assertThat(
                                    results.get(i) instanceof WriteResult.Failed failed
                                            ? Model.failed(failed.code())
                                            : results.get(i))
                            .as("%s", entry.writes().get(i))
                            .isEqualTo(entry.results().get(i));
                }
            }
        }

        /** @param scanned about how many of them also get a random scan */
        void checkPins(int scanned) {
            List<ShardPins.Kept> all = shard.pins().report().pins();
            for (ShardPins.Kept kept : all) {
                Pins.Pin pin = kept.pin();
                Shard.Opened opened = shard.pins().openReader(pin.id(), pin.seqNo());
                assertThat(opened instanceof Shard.Opened.Ready).isEqualTo(pin.fixed());
                assertThat(shard.pins().openReader(INDEX, pin.seqNo())).isInstanceOf(Shard.Opened.Expired.class);
                if (opened instanceof Shard.Opened.Ready(ShardReader reader)) {
                    try (reader) {
                        assertThat(Scans.rows(store.pinnedScanner(INDEX, ALL), reader, -1))
                                .isEqualTo(model.rowsAt(pin.seqNo(), NUMBERS));
                        if (random.nextInt(all.size()) < scanned) {
                            checkScan(reader, draws.spec());
                        }
                    }
                    readsOfArchives += kept.cost().versions() > 0 ? 1 : 0;
                }
            }
        }

        private void checkScan(ShardReader reader, ScanSpec spec) {
            List<List<Object>> expected = Scans.expected(model, reader.seqNo(), spec);
            Scanner scanner = store.pinnedScanner(INDEX, spec);
            assertThat(Scans.pageByPage(scanner, reader)).as("%s", spec).isEqualTo(expected);
            List<List<Object>> inAnyOrder = new ArrayList<>();
            scanner.scanAll(List.of(reader), Optional.empty(), batch -> inAnyOrder.addAll(Scans.boxed(batch)));
            assertThat(Scans.counts(inAnyOrder)).as("%s", spec).isEqualTo(Scans.counts(expected));
            SortKey key = draws.sortKey();
            Scans.Top top = new Scans.Top(key, 7);
            scanner.scanAll(List.of(reader), Optional.of(key), top);
            assertThat(top.rows)
                    .as("%s by %s", spec, key)
                    .isEqualTo(
                            expected.stream().sorted(Scans.order(key)).limit(7).toList());
        }

        /** The source goes on, and may drop the very archives that are being copied. */
        void installFrom(Copy source) throws IOException {
            Path received = Files.createDirectory(root.resolve("copy" + folders++));
            try (Shard.CommitFiles files = source.shard.pinCommit()) {
                source.work();
                for (String name : files.names()) {
                    Files.copy(source.folder.resolve(name), received.resolve(name));
                }
            }
            folder = received;
            reopen();
        }

        void losePower() throws IOException {
            diskWritesLeft = random.nextInt(80);
            try {
                while (diskWritesLeft >= 0) {
                    work();
                }
            } catch (IOException e) {
                assertThat(e).hasStackTraceContaining("the power is off");
            }
            diskWritesLeft = Long.MAX_VALUE;
            reopen();
        }

        private void work() throws IOException {
            write();
            catchUp(log.size());
            background.pass(30);
            background.runAll();
            shard.commit();
        }

        void reopen() throws IOException {
            shard.close();
            open();
        }

        private void open() throws IOException {
            shard = store.open(folder, new ShardStore.Settings(INDEX, 0, 0, 1000), _ -> {});
        }

        long archivedBytes() throws IOException {
            try (Stream<Path> files = Files.list(folder)) {
                return files.filter(file -> file.getFileName().toString().startsWith(ArchiveFolder.PREFIX))
                        .mapToLong(file -> file.toFile().length())
                        .sum();
            }
        }
    }
}

package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Threads that each write, commit, do background work and select, while the shard is renumbered and loses its numbers at random. */
class ConcurrentNumberingTest {
    private static final int THREADS = 4;
    private static final int ROUNDS = Integer.getInteger("cutline.rounds", 400);

    private final ManualBackground background = new ManualBackground();
    private final LuceneShardStore store = TestStores.create(
            ProjectionMode.RANDOM,
            new Limits(1 << 26, 1 << 20, 1 << 17, Duration.ofSeconds(20)),
            background::nanoTime,
            background,
            path -> new FaultyDisk(path, () -> {}));
    private final Set<Long> epochsChecked = ConcurrentHashMap.newKeySet();
    private Shard shard;

    @Test
    void aSetSpellsWhatAnOrdinaryScanGives(@TempDir Path folder) throws IOException {
        try (store;
                ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            shard = OneShard.open(store, folder);
            store.numberings()
                    .proposeThrough(
                            (_, _, entry) -> CompletableFuture.runAsync(() -> apply(List.of(entry)), Runnable::run));
            Stream.generate(() -> CompletableFuture.runAsync(this::work, threads))
                    .limit(THREADS)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(epochsChecked).hasSizeGreaterThan(3);
        assertThat(store.numberings().bytes()).isZero();
    }

    private void work() {
        RandomGenerator random = ThreadLocalRandom.current();
        for (int round = 0; round < ROUNDS; round++) {
            int values = 2 + round;
            apply(Stream.generate(() -> write(random, values)).limit(10).toList());
            if (random.nextInt(4) == 0) {
                tick();
            }
            background.runOne();
            if (shard.openReader(shard.maxSeqNo() - random.nextInt(10)) instanceof Shard.Opened.Ready(var reader)) {
                try (reader) {
                    check(reader, random.nextLong(values));
                }
            }
        }
    }

    private static Write write(RandomGenerator random, int values) {
        int id = random.nextInt(500);
        return switch (random.nextInt(6)) {
            case 0 -> new Write.Delete("d" + id, Optional.empty());
            case 1 -> OneShard.document("d" + id, "k" + random.nextInt(500), random.nextInt(values));
            default -> OneShard.document("d" + id, "k" + id, random.nextInt(values));
        };
    }

    private synchronized void tick() {
        background.pass(1);
    }

    private synchronized void apply(List<Write> writes) {
        try {
            shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, 0), OneShard.MAPPING, writes);
            if (shard.appliedLogIndex() % 200 == 0) {
                shard.commit();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void check(ShardReader reader, long least) {
        Expr filter = Exprs.compare(Op.GE, OneShard.N, new Expr.Literal(Type.BIGINT, least));
        Selection selection = store.numberings()
                .scanner(
                        OneShard.INDEX,
                        OneShard.COLUMNS.get(1),
                        new ScanSpec(OneShard.COLUMNS, filter, List.of(), List.of(2)))
                .select(List.of(reader), MemoryAccount.small());
        for (NumberSet set : selection.sets()) {
            store.numberings()
                    .spell(shard, set.extent().name(), 0, set.extent().count())
                    .ifPresent(spelling -> {
                        Vector keys = spelling.toVector(Type.TEXT).gather(set.numbers(), set.size());
                        Vector values = selection.values().column(0).gather(set.codes(), set.size());
                        List<String> expected = new ArrayList<>();
                        Scans.rows(store.scanner(OneShard.INDEX, OneShard.spec(filter)), reader, -1)
                                .forEach(row -> expected.add(row.get(1) + " " + row.get(2)));
                        assertThat(IntStream.range(0, set.size())
                                        .mapToObj(row -> keys.get(row) + " " + values.get(row))
                                        .sorted()
                                        .toList())
                                .isEqualTo(expected.stream().sorted().toList());
                        epochsChecked.add(set.extent().name().epoch());
                    });
        }
    }
}

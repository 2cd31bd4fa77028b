package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A few scans recur over groups of shards that are written, flushed, merged and reopened, so that projections are built, followed,
 * replaced and dropped. Whichever way a scan goes, it must equal the model at any retained numbers.
 */
class ProjectionPropertyTest {
    private static final int STEPS = 500;
    private static final UUID INDEX = new UUID(1, 3);

    @TempDir
    Path root;

    private final ManualBackground background = new ManualBackground();
    private final List<Member> members = new ArrayList<>();
    private RandomGenerator random;
    private Draws draws;
    private LuceneShardStore store;
    private long entries;
    private int entriesPerField;

    static LongStream seeds() {
        return ShardPropertyTest.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void scansEqualTheModel(long seed) throws IOException {
        random = new SplittableRandom(seed);
        draws = new Draws(random, 40 << random.nextInt(6));
        entriesPerField = 1 + 20 * (int) (seed % 3);
        boolean tight = seed % 4 == 3;
        Limits limits =
                new Limits(tight ? 100_000L << random.nextInt(4) : 1 << 28, 1 << 20, 1 << 17, Duration.ofSeconds(20));
        ChildPool offHeap = limits.pool().child(MemoryUse.PROJECTIONS);
        ProjectionMode mode =
                seed % 5 == 1 ? ProjectionMode.ON : seed % 5 == 2 ? ProjectionMode.RANDOM : ProjectionMode.AUTO;
        try (var opened = new LuceneShardStore(mode, limits, background::nanoTime, background, LuceneShardStore::map)) {
            store = opened;
            for (int shard = random.nextInt(1, 7); shard > 0; shard--) {
                members.add(new Member(shard));
            }
            List<ScanSpec> specs = Stream.generate(draws::keyedSpec).limit(12).toList();
            for (int step = 0; step < STEPS; step++) {
                step(members.get(random.nextInt(members.size())), specs.get(random.nextInt(specs.size())));
            }
            assertThat(store.projectedScans()).isGreaterThanOrEqualTo(tight ? 0 : 20);
        }
        assertThat(offHeap.usedBytes()).as("native memory left after closing").isZero();
    }

    private void step(Member member, ScanSpec spec) throws IOException {
        switch (random.nextInt(16)) {
            case 0, 1, 2, 3 -> member.write();
            case 4, 5 -> {
                background.pass(random.nextInt(60) == 0 ? 700 : 1);
                background.runAll();
            }
            case 6 -> member.shard.commit();
            case 7 -> {
                if (random.nextInt(8) == 0) {
                    member.startAgain();
                }
            }
            default -> check(spec, member);
        }
    }

    private void check(ScanSpec spec, Member writtenMeanwhile) throws IOException {
        List<ShardReader> readers = new ArrayList<>();
        List<List<Object>> expected = new ArrayList<>();
        int lag = 1 << random.nextInt(8);
        for (Member member : someMembers()) {
            long floor = ((Shard.Opened.Expired) member.shard.openReader(-2)).floorSeqNo();
            long seqNo = Math.max(floor, member.shard.maxSeqNo() - random.nextInt(lag));
            readers.add(Scans.open(member.shard, seqNo));
            expected.addAll(Scans.expected(member.model, seqNo, spec));
        }
        writtenMeanwhile.write();
        Scanner scanner = store.scanner(INDEX, spec);
        List<List<Object>> rows = new ArrayList<>();
        scanner.scanAll(readers, Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
        SortKey key = draws.sortKey();
        expected.sort(Scans.order(key));
        rows.sort(Scans.order(key));
        assertThat(rows).as("%s", spec).isEqualTo(expected);

        int limit = 1 + random.nextInt(1 << random.nextInt(9));
        Scans.Top top = new Scans.Top(key, limit);
        scanner.scanAll(readers, Optional.of(key), top);
        assertThat(top.rows)
                .as("%s by %s", spec, key)
                .isEqualTo(expected.stream().limit(limit).toList());
        checkPlaces(spec, readers, expected);
        readers.forEach(ShardReader::close);
    }

    /** A list of keywords may give each row's place in it, for its value. */
    private void checkPlaces(ScanSpec spec, List<ShardReader> readers, List<List<Object>> expected) {
        ScanSpec.Terms list = spec.terms().getFirst();
        if (list.values().type() != Type.TEXT) {
            return;
        }
        List<ScanSpec.Terms> terms = new ArrayList<>(spec.terms());
        terms.set(0, new ScanSpec.Terms(list.column(), list.values(), true));
        List<List<Object>> rows = new ArrayList<>();
        store.scanner(INDEX, spec.withTerms(terms)).scanAll(readers, Optional.empty(), batch -> {
            for (List<Object> row : Scans.boxed(batch)) {
                rows.add(new ArrayList<>(row));
                rows.getLast().set(list.column(), list.values().get(((Long) row.get(list.column())).intValue()));
            }
            return true;
        });
        assertThat(counts(rows)).as("%s by place", spec).isEqualTo(counts(expected));
    }

    private static Map<List<Object>, Long> counts(List<List<Object>> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    /** In a worker's order. Mostly all, often whole groups, and now and then any shards at all. */
    private List<Member> someMembers() {
        int groupsLeftOut = random.nextBoolean() ? 0 : random.nextInt(16);
        int shardsLeftOut = random.nextInt(4) == 0 ? random.nextInt(128) : 0;
        return members.reversed().stream()
                .filter(member ->
                        (groupsLeftOut >> member.group() & 1) == 0 && (shardsLeftOut >> member.number & 1) == 0)
                .toList();
    }

    private final class Member {
        private final int number;
        Model model;
        Shard shard;

        Member(int number) throws IOException {
            this.number = number;
            open();
        }

        int group() {
            return number / 2;
        }

        void write() throws IOException {
            Shard.Stamp stamp = new Shard.Stamp(entries++, 1, 1_700_000_000_000L);
            int fields = Math.min(Draws.MAPPING.fields().size(), (int) entries / entriesPerField);
            Mapping mapping = new Mapping(Draws.MAPPING.fields().subList(0, fields));
            List<Write> writes = Stream.generate(() -> draws.write(model))
                    .limit(random.nextInt(1 << random.nextInt(8)))
                    .toList();
            model.apply(stamp, mapping, writes);
            shard.apply(stamp, mapping, writes);
        }

        /** The same numbers come again, for other writes. */
        void startAgain() throws IOException {
            shard.close();
            open();
        }

        private void open() throws IOException {
            model = new Model(number);
            Path folder = Files.createTempDirectory(root, "shard");
            shard = store.open(folder, new ShardStore.Settings(INDEX, group(), number, 1000), _ -> {});
        }
    }
}

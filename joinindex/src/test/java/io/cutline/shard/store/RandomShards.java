package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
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
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;

/** A store with some groups of shards and a model of each, which are written, flushed, merged and reopened at random. Its seed also chooses its mode and its room. */
final class RandomShards implements AutoCloseable {
    static final UUID INDEX = new UUID(1, 3);

    /** Readers of some shards at retained numbers, and the rows that a spec should give there. */
    record Cut(List<ShardReader> readers, List<List<Object>> expected) implements AutoCloseable {
        @Override
        public void close() {
            readers.forEach(ShardReader::close);
        }
    }

    final RandomGenerator random;
    final Draws draws;
    final boolean isTight;
    final ProjectionMode mode;
    LuceneShardStore store;

    private final Path root;
    private final Limits limits;
    private ManualBackground background;
    private final List<Member> members = new ArrayList<>();
    private final ChildPool offHeap;
    private final int entriesPerField;
    private long entries;

    /** @param savesRows whether its join indices count as large */
    RandomShards(Path root, long seed, boolean savesRows) throws IOException {
        this.root = root;
        random = new SplittableRandom(seed);
        draws = new Draws(random, 40 << random.nextInt(6));
        entriesPerField = 1 + 20 * (int) (seed % 3);
        isTight = seed % 4 == 3;
        Limits usual =
                new Limits(isTight ? 100_000L << random.nextInt(4) : 1 << 28, 1 << 20, 1 << 17, Duration.ofSeconds(20));
        limits = new Limits(
                usual.pool(), usual.oneMemtableBytes(), usual.memtableAge(), savesRows ? 1 : usual.manyRows());
        offHeap = limits.pool().child(MemoryUse.PROJECTIONS);
        mode = seed % 5 == 1 ? ProjectionMode.ON : seed % 5 == 2 ? ProjectionMode.RANDOM : ProjectionMode.AUTO;
        openStore();
        for (int shard = random.nextInt(1, 7); shard > 0; shard--) {
            members.add(new Member(shard));
        }
    }

    private void openStore() throws IOException {
        background = new ManualBackground();
        store = TestStores.create(mode, limits, background::nanoTime, background, LuceneShardStore::map);
        store.saveJoinIndicesIn(root.resolve("joins"));
    }

    void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            background.pass(1);
            background.runAll();
        }
    }

    /** Stops the store, with nothing lost of the shards, and starts another on its files. */
    void restart() throws IOException {
        for (Member member : members) {
            member.shard.commit();
        }
        if (random.nextBoolean()) {
            store.saveJoinIndicesUntil(background.nanoTime());
        }
        close();
        openStore();
        for (Member member : members) {
            member.reopen();
        }
    }

    /** Changes something, or about half the time runs this instead. */
    void stepOr(IORunnable check) throws IOException {
        Member member = anyMember();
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
            default -> check.run();
        }
    }

    private Member anyMember() {
        return members.get(random.nextInt(members.size()));
    }

    /** Some shard is written once the readers are open. */
    Cut cut(ScanSpec spec) throws IOException {
        Cut cut = new Cut(new ArrayList<>(), new ArrayList<>());
        int lag = 1 << random.nextInt(8);
        for (Member member : someMembers()) {
            long floor = ((Shard.Opened.Expired) member.shard.openReader(-2)).floorSeqNo();
            long seqNo = Math.max(floor, member.shard.maxSeqNo() - random.nextInt(lag));
            cut.readers().add(Scans.open(member.shard, seqNo));
            cut.expected().addAll(Scans.expected(member.model, seqNo, spec));
        }
        anyMember().write();
        return cut;
    }

    @Override
    public void close() {
        store.close();
        assertThat(offHeap.usedBytes()).as("native memory left after closing").isZero();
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
        Path folder;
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
            folder = Files.createTempDirectory(root, "shard");
            reopen();
        }

        void reopen() throws IOException {
            shard = store.open(folder, new ShardStore.Settings(INDEX, group(), number, 1000), _ -> {});
        }
    }
}

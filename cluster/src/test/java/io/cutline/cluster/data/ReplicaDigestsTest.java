package io.cutline.cluster.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas on real shards, with the test in the place of Raft. A digest depends on the log, and on nothing else that befalls a replica. */
class ReplicaDigestsTest {
    private static final int SHARDS = 3;
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, SHARDS, List.of("n0"), List.of("n0"));
    private static final Mapping NUMBERS = new Mapping(List.of(new Mapping.Field("n", FieldType.LONG)));
    private static final Mapping WITH_TEXT = NUMBERS.with(List.of(new Mapping.Field("t", FieldType.KEYWORD)));

    private final ThreadScheduler scheduler = new ThreadScheduler("holds");
    private final List<Replica> replicas = new ArrayList<>();

    @TempDir
    Path root;

    @AfterEach
    void close() {
        replicas.forEach(Replica::close);
        scheduler.close();
    }

    /** The entries' levels alternate for a while, as when leaders hear of an upgrade at different times. Tombstones expire meanwhile. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void commitsRestartsAndSnapshotsAtDifferentTimesChangeNoDigest(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        List<WriteEntry> log = IntStream.range(0, 100)
                .mapToObj(i -> entry(
                        i * 60_000L,
                        i < 50 ? NUMBERS : WITH_TEXT,
                        i + random.nextInt(20) < 30 ? 0 : 10,
                        someWrites(random)))
                .toList();
        Replica steady = new Replica();
        Map<LogLineage.Mark, Long> expected = new HashMap<>();
        while (steady.next < log.size()) {
            steady.apply(log.get(steady.next));
            Digests.Sample newest = steady.machine.digests().samples().getFirst();
            expected.put(newest.entry(), newest.digest());
        }
        assertThat(expected).hasSameSizeAs(log);

        List<Replica> troubled = List.of(new Replica(), new Replica());
        while (troubled.stream().anyMatch(replica -> replica.next < log.size())) {
            int which = random.nextInt(2);
            Replica replica = troubled.get(which);
            switch (random.nextInt(30)) {
                case 0 -> replica.machine.checkpoint(() -> {});
                case 1, 2 ->
                    replica.machine.files().shard(random.nextInt(SHARDS)).commit();
                case 3 -> replica.restart();
                case 4 -> replica.installFrom(troubled.get(1 - which));
                default -> {
                    if (replica.next < log.size()) {
                        replica.apply(log.get(replica.next));
                    }
                }
            }
            assertThat(replica.machine.digests().samples())
                    .allMatch(sample -> expected.get(sample.entry()) == sample.digest());
        }
        assertThat(troubled).allMatch(replica -> replica.digest() == steady.digest());
    }

    @Test
    void anotherIdSourceValueOrOutcomeGivesAnotherDigestForGood() throws IOException {
        List<WriteEntry> readings = List.of(
                entry(NUMBERS, put("a", "{'n': 1, 't': 'x'}")),
                entry(NUMBERS, put("b", "{'n': 1, 't': 'x'}")),
                entry(NUMBERS, put("a", "{'n': 1, 't': 'y'}")),
                entry(WITH_TEXT, put("a", "{'n': 1, 't': 'x'}")),
                entry(NUMBERS, put("a", "{'n': 'refused'}")));
        List<Long> digests = new ArrayList<>();
        for (WriteEntry reading : readings) {
            Replica replica = new Replica();
            replica.apply(reading);
            replica.apply(entry(WITH_TEXT, put("c", "{}")));
            replica.machine.checkpoint(() -> {});
            replica.restart();
            digests.add(replica.digest());
        }
        assertThat(digests).doesNotHaveDuplicates();
    }

    /** A build that gave another would be taken for a faulty replica during an upgrade. */
    @Test
    void aDigestIsPartOfTheFormat() throws IOException {
        Replica replica = new Replica();
        replica.apply(entry(WITH_TEXT, put("a", "{'n': 1, 't': 'x'}")));
        replica.apply(entry(WITH_TEXT, put("b", "{'n': [1, 2], 't': '\\u00e9'}")));
        replica.apply(entry(WITH_TEXT, new Write.Delete("a", Optional.empty())));
        assertThat(replica.digest()).isEqualTo(-1343877845563734555L);
    }

    @Test
    void replicasThatAreFarApartStillShareASample() throws IOException {
        Replica ahead = new Replica();
        Replica behind = new Replica();
        for (int i = 0; i < 3000; i++) {
            ahead.apply(entry(NUMBERS));
            if (i < 1500) {
                behind.apply(entry(NUMBERS));
            }
        }
        assertThat(ahead.machine.digests().samples())
                .hasSizeLessThan(50)
                .containsAnyElementsOf(behind.machine.digests().samples());
    }

    private static List<WriteEntry.ShardWrites> someWrites(SplittableRandom random) {
        List<WriteEntry.ShardWrites> writes = new ArrayList<>();
        for (int i = random.nextInt(8); i > 0; i--) {
            String id = "d" + random.nextInt(6);
            String source = "{'n': %s, 't': 'x%d'}"
                    .formatted(random.nextInt(9) == 0 ? "'bad'" : random.nextInt(3), random.nextInt(2));
            Write write = switch (random.nextInt(4)) {
                case 0 -> new Write.Delete(id, Optional.empty());
                case 1 -> new Write.Update(id, json(source), Optional.empty(), Optional.empty(), true);
                default -> put(id, source);
            };
            writes.add(new WriteEntry.ShardWrites(random.nextInt(SHARDS), List.of(write)));
        }
        return writes;
    }

    private static Write put(String id, String source) {
        return new Write.Index(id, json(source), Optional.empty());
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private static WriteEntry entry(Mapping mapping, Write... writes) {
        return entry(
                0,
                mapping,
                10,
                writes.length == 0 ? List.of() : List.of(new WriteEntry.ShardWrites(0, List.of(writes))));
    }

    private static WriteEntry entry(long timeMillis, Mapping mapping, int level, List<WriteEntry.ShardWrites> writes) {
        return new WriteEntry(
                timeMillis,
                Optional.of(mapping),
                List.of(new WriteEntry.Part(new UUID(1, timeMillis), writes)),
                true,
                level);
    }

    private final class Replica {
        final Path folder = root.resolve("replica-" + replicas.size());
        final LuceneShardStore store = new LuceneShardStore(System::nanoTime);
        GroupMachine machine;
        int next;

        Replica() throws IOException {
            open();
            replicas.add(this);
        }

        private void open() throws IOException {
            machine = new GroupMachine(
                    folder,
                    GROUP,
                    (path, shard) -> store.open(path, new ShardStore.Settings(new UUID(0, 2), 0, shard, 100), _ -> {}),
                    new Timeline(scheduler),
                    GroupMemory.in(MemoryPool.withLimits(Map.of())));
            next = (int) machine.durable().index() + 1;
        }

        void apply(WriteEntry entry) throws IOException {
            machine.apply(
                    new Machine.Position(1 + next / 40, next),
                    Codec.of(WriteEntry.class).encode(entry));
            next++;
        }

        void restart() throws IOException {
            machine.close();
            open();
        }

        void installFrom(Replica other) throws IOException {
            if (other.machine.durable().index() >= machine.durable().index()) {
                Path copy = Files.createTempDirectory(root, "snapshot");
                try (Machine.Snapshot snapshot = other.machine.snapshot()) {
                    for (Map.Entry<String, Path> file : snapshot.files().entrySet()) {
                        Files.createDirectories(copy.resolve(file.getKey()).getParent());
                        Files.copy(file.getValue(), copy.resolve(file.getKey()));
                    }
                }
                machine.install(copy);
                next = (int) machine.durable().index() + 1;
            }
        }

        long digest() {
            return machine.digests().samples().getFirst().digest();
        }

        void close() {
            machine.close();
            store.close();
        }
    }
}

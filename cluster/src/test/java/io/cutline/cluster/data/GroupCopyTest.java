package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Turns;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.NotAppended;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group's machine and leader on real shards, with the test in the place of Raft. */
class GroupCopyTest {
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, List.of("n0"), List.of("n0"));
    private static final Mapping NUMBERED = new Mapping(List.of(new Mapping.Field("n", FieldType.LONG)));

    private final LuceneShardStore store = new LuceneShardStore(System::nanoTime);
    private final ThreadScheduler scheduler = new ThreadScheduler("holds");
    private final Timeline timeline = new Timeline(scheduler);
    private final GroupMemory memory =
            GroupMemory.in(MemoryPool.withLimits(Map.of(MemoryUse.WIDE_DOCUMENTS, 48L << 20)));
    private GroupMachine machine;
    private long index;

    @TempDir
    Path folder;

    @BeforeEach
    void open() throws IOException {
        machine = new GroupMachine(
                folder,
                GROUP,
                (path, shard) -> store.open(path, new ShardStore.Settings(new UUID(0, 2), 0, shard, 100), _ -> {}),
                timeline,
                memory);
    }

    @AfterEach
    void close() {
        machine.close();
        store.close();
        scheduler.close();
    }

    @Test
    void aWriteIsParsedByTheLogsMappingWhateverItsSenderKnew() throws IOException {
        Write wrongType = put("{\"n\": \"text\"}");
        assertThat(apply(0, Mapping.EMPTY, wrongType)).isInstanceOf(WriteResult.Applied.class);
        assertThat(apply(0, NUMBERED, wrongType)).isInstanceOf(WriteResult.Failed.class);
        assertThat(apply(0, Mapping.EMPTY, wrongType)).isInstanceOf(WriteResult.Failed.class);
        checkpointAndRestart();
        assertThat(apply(0, Mapping.EMPTY, wrongType)).isInstanceOf(WriteResult.Failed.class);
    }

    @Test
    void aRefusalIsSyncedInAGroupOfSeveralToo(@TempDir Path replica) throws IOException {
        Path events = replica.resolve("syncs.jfr");
        try (var voter = new GroupMachine(
                        replica,
                        GROUP.settledOn(List.of("a", "b", "c")),
                        (path, shard) ->
                                store.open(path, new ShardStore.Settings(new UUID(0, 3), 0, shard, 100), _ -> {}),
                        timeline,
                        memory);
                var syncs = new Recording()) {
            syncs.enable("jdk.FileForce").withoutThreshold();
            syncs.start();
            var part = new WriteEntry.Part(UUID.randomUUID(), onShard(put("{\"n\": \"text\"}")));

            voter.apply(
                    new Machine.Position(1, 0),
                    Codec.of(WriteEntry.class).encode(new WriteEntry(0, Optional.of(NUMBERED), List.of(part))));

            syncs.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events))
                .filteredOn(event -> event.hasField("path"))
                .map(event -> event.getString("path"))
                .contains(replica.resolve("refusals").toString());
    }

    @Test
    void aWideEntryStaysInTheLogWhileAnotherGroupAppliesOne() throws Exception {
        Write wide = put("{\"pad\":\"" + "x".repeat(1 << 20) + "\"}");
        byte[] entry = Codec.of(WriteEntry.class)
                .encode(new WriteEntry(
                        0, Optional.empty(), List.of(new WriteEntry.Part(UUID.randomUUID(), onShard(wide)))));
        AtomicBoolean read = new AtomicBoolean();
        FutureTask<Object> applying =
                new FutureTask<>(() -> machine.apply(new Machine.Position(1, 0), entry.length, () -> {
                    read.set(true);
                    return entry;
                }));

        try (Turns.Turn _ = memory.entries().take(16 << 20)) {
            Thread applier = Thread.ofPlatform().start(applying);
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> read.get() || applier.getState() == Thread.State.WAITING);
            assertThat(read).isFalse();
        }

        applying.get();
        assertThat(machine.files().shard(0).get("id")).isInstanceOf(Lookup.Found.class);
    }

    @Test
    void aWideEntryWaitsForRoomWithoutATurnSoThatALargeOneOfAnotherGroupPassesIt() throws Exception {
        CompletableFuture<Void> room = new CompletableFuture<>();
        ListShard waiting = new ListShard();
        waiting.awaitRoom = room::join;
        try (GroupMachine other =
                new GroupMachine(folder.resolve("other"), GROUP, (_, _) -> waiting, new Timeline(scheduler), memory)) {
            FutureTask<Object> wide = applyUntilItWaits(other, List.of(put("x".repeat(2 << 20))));
            assertThat(waiting.ids()).isEmpty();

            Write ordinary = put("{\"pad\":\"" + "x".repeat(1 << 10) + "\"}");
            applyUntilItWaits(machine, Collections.nCopies(2000, ordinary)).get(60, TimeUnit.SECONDS);

            room.complete(null);
            wide.get();
            assertThat(waiting.ids()).containsExactly("id");
        }
    }

    @Test
    void aModestDocumentPassesTheWideEntryOfAnotherGroupThatWaitsForRoom() throws Exception {
        CompletableFuture<Void> room = new CompletableFuture<>();
        ListShard waiting = new ListShard();
        waiting.awaitRoom = room::join;
        try (GroupMachine other =
                new GroupMachine(folder.resolve("other"), GROUP, (_, _) -> waiting, new Timeline(scheduler), memory)) {
            FutureTask<Object> wide = applyUntilItWaits(other, List.of(put("x".repeat(15 << 20))));

            Write modest = put("{\"pad\":\"" + "x".repeat(1_100_000) + "\"}");
            applyUntilItWaits(machine, List.of(modest)).get(60, TimeUnit.SECONDS);

            room.complete(null);
            wide.get();
        }
    }

    @Test
    void aWideDocumentWaitsOutsideTheLogWhereSmallWritesPassItAndItCanBeRefused() throws Exception {
        BlockingQueue<Optional<Shard.Room>> rooms = new LinkedBlockingQueue<>();
        ListShard shard = new ListShard();
        shard.reserveRoom = () -> await().atMost(Duration.ofSeconds(60)).until(rooms::poll, Objects::nonNull);
        shard.awaitRoom = () -> {
            throw new AssertionError("it waited in the log");
        };
        ChildPool underWay = MemoryPool.alone(MemoryUse.WRITES, 5 << 20);
        try (GroupMachine led = new GroupMachine(folder.resolve("led"), GROUP, (_, _) -> shard, timeline, memory)) {
            GroupLeader leader = new GroupLeader(
                    new OneReplica(led, false),
                    led,
                    timeline,
                    new WriteGate(folder, underWay),
                    scheduler,
                    InstantSource.system(),
                    OtherClocks.NONE);
            Function<Integer, CompletableFuture<GroupCalls.Reply>> send = size -> leader.answer(new GroupCalls.Request(
                    GROUP.id(),
                    1,
                    -1,
                    new GroupCalls.Operation.Apply(UUID.randomUUID(), Mapping.EMPTY, onShard(put("x".repeat(size))))));

            CompletableFuture<GroupCalls.Reply> late = send.apply(2 << 20);
            assertThat(send.apply(2 << 20).join()).isInstanceOf(GroupCalls.Reply.Refused.class);
            assertThat(send.apply(10).join()).isInstanceOf(GroupCalls.Reply.Done.class);
            rooms.add(Optional.empty());
            assertThat(((GroupCalls.Reply.Refused) late.join()).code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(shard.ids()).hasSize(1);

            AtomicBoolean closed = new AtomicBoolean();
            rooms.add(Optional.of(() -> closed.set(true)));
            assertThat(send.apply(2 << 20).join()).isInstanceOf(GroupCalls.Reply.Done.class);
            assertThat(shard.ids()).hasSize(2);
            assertThat(closed).isTrue();
            assertThat(underWay.usedBytes()).isZero();
        }
    }

    private static FutureTask<Object> applyUntilItWaits(GroupMachine target, List<Write> writes) {
        WriteEntry.Part part = new WriteEntry.Part(UUID.randomUUID(), List.of(new WriteEntry.ShardWrites(0, writes)));
        byte[] entry = Codec.of(WriteEntry.class).encode(new WriteEntry(0, Optional.empty(), List.of(part)));
        FutureTask<Object> applying =
                new FutureTask<>(() -> target.apply(new Machine.Position(1, 0), entry.length, () -> entry));
        Thread applier = Thread.ofPlatform().daemon().start(applying);
        await().atMost(Duration.ofSeconds(60))
                .until(() -> applying.isDone() || applier.getState() == Thread.State.WAITING);
        return applying;
    }

    /** Otherwise this replica would number the document's next version differently from a replica that never restarted. */
    @Test
    void aTombstoneThatExpiredUnderFailedWritesStaysExpiredAfterARestart() throws IOException {
        Write delete = new Write.Delete("id", Optional.empty());
        apply(0, Mapping.EMPTY, put("{}"));
        apply(0, Mapping.EMPTY, delete);
        machine.checkpoint(() -> {});
        for (int second = 0; second < 900; second += 10) {
            apply(1000L * second, Mapping.EMPTY, delete);
        }
        assertThat(machine.files().shard(0).get("id")).isInstanceOf(Lookup.Missing.class);
        checkpointAndRestart();
        assertThat(machine.files().shard(0).get("id")).isInstanceOf(Lookup.Missing.class);
    }

    @Test
    void aReplicaKnowsAfterARestartWhichEntriesItHasAndWhichItNeverHad() throws IOException {
        apply(1000, Mapping.EMPTY, put("{}"));
        apply(2000, Mapping.EMPTY, put("{}"));
        checkpointAndRestart();
        apply(3000, Mapping.EMPTY, put("{}"));
        checkpointAndRestart();
        LogLineage lineage = machine.files().checkpoint().lineage().orElseThrow();
        assertThat(lineage.lacks(new LogLineage.Mark(1, 1000, 1))).isFalse();
        assertThat(lineage.lacks(new LogLineage.Mark(1, 1000, 3)))
                .as("a later entry of its term")
                .isTrue();
        assertThat(lineage.lacks(new LogLineage.Mark(1, 900, 1)))
                .as("the same term, led before an old disk came back")
                .isTrue();
        assertThat(lineage.lacks(new LogLineage.Mark(2, 1000, 1)))
                .as("another term")
                .isTrue();
    }

    @Test
    void aWriteTurnedAwayByAHandOverThatFailsIsTakenWhenItComesAgain() throws IOException {
        GroupLeader leader = new GroupLeader(
                new OneReplica(machine, true),
                machine,
                timeline,
                new WriteGate(folder),
                scheduler,
                InstantSource.system(),
                OtherClocks.NONE);
        GroupCalls.Request request = new GroupCalls.Request(
                GROUP.id(),
                1,
                -1,
                new GroupCalls.Operation.Apply(UUID.randomUUID(), Mapping.EMPTY, onShard(put("{}"))));
        assertThatThrownBy(leader.answer(request)::join).hasCauseInstanceOf(NotAppended.class);
        assertThat(leader.answer(request).join()).isInstanceOf(GroupCalls.Reply.Done.class);
        assertThat(leader.answer(request).join()).isInstanceOf(GroupCalls.Reply.Done.class);
        assertThat(machine.files().seqNos()).containsExactly(0);
    }

    @Test
    void aSendersMappingAddsFieldsToTheLogsAndMovesOrRetypesNone() throws IOException {
        GroupLeader leader = new GroupLeader(
                new OneReplica(machine, true),
                machine,
                timeline,
                new WriteGate(folder),
                scheduler,
                InstantSource.system(),
                OtherClocks.NONE);
        Mapping.Field number = NUMBERED.fields().getFirst();
        Mapping.Field a = new Mapping.Field("a", FieldType.LONG);
        Mapping.Field b = new Mapping.Field("b", FieldType.LONG);
        List<List<Mapping.Field>> sent = List.of(
                List.of(), List.of(number), List.of(a), List.of(b, a, new Mapping.Field("n", FieldType.DOUBLE)));
        for (List<Mapping.Field> fields : sent) {
            var apply = new GroupCalls.Operation.Apply(UUID.randomUUID(), new Mapping(fields), onShard(put("{}")));
            leader.answer(new GroupCalls.Request(GROUP.id(), 1, -1, apply))
                    .exceptionally(_ -> null)
                    .join();
        }
        assertThat(machine.mapping().fields()).containsExactly(number, a, b);
    }

    @Test
    void aSnapshotFromARottenDiskDoesNotReplaceASoundState(@TempDir Path incoming) throws IOException {
        apply(0, NUMBERED, put("{\"n\": 1}"));
        machine.checkpoint(() -> {});
        Path received = incoming.resolve("snapshot");
        try (Machine.Snapshot snapshot = machine.snapshot()) {
            for (Map.Entry<String, Path> file : snapshot.files().entrySet()) {
                byte[] bytes = Files.readAllBytes(file.getValue());
                if (file.getKey().endsWith(".cfs")) {
                    bytes[bytes.length / 2] ^= 1;
                }
                Files.createDirectories(received.resolve(file.getKey()).getParent());
                Files.write(received.resolve(file.getKey()), bytes);
            }
        }

        // Not as damage, for which the replica would be given up.
        assertThatThrownBy(() -> machine.install(received))
                .isExactlyInstanceOf(IOException.class)
                .hasNoCause();
        machine.close();
        open();
        assertThat(machine.files().shard(0).count()).isEqualTo(1);
    }

    private final class OneReplica implements LeaderLog {
        private final GroupMachine machine;
        private boolean refused;

        OneReplica(GroupMachine machine, boolean refusesOnce) {
            this.machine = machine;
            refused = !refusesOnce;
        }

        @Override
        public RaftReplica.Status status() {
            return new RaftReplica.Status(RaftReplica.Role.LEADER, 1, Optional.empty(), GROUP.members(), -1, -1);
        }

        @Override
        public CompletableFuture<Object> submit(long term, byte[] entry) {
            if (!refused) {
                refused = true;
                return CompletableFuture.failedFuture(new NotAppended(ErrorCode.UNAVAILABLE, "handing over"));
            }
            try {
                return CompletableFuture.completedFuture(
                        machine.apply(new Machine.Position(term, index++), entry.length, () -> entry));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long term) {
            return CompletableFuture.completedFuture(true);
        }
    }

    private void checkpointAndRestart() throws IOException {
        machine.checkpoint(() -> {});
        machine.close();
        open();
    }

    private WriteResult apply(long timeMillis, Mapping known, Write write) throws IOException {
        WriteEntry entry = new WriteEntry(
                timeMillis, Optional.of(known), List.of(new WriteEntry.Part(UUID.randomUUID(), onShard(write))));
        return machine.apply(
                        new Machine.Position(1, index++),
                        Codec.of(WriteEntry.class).encode(entry))
                .getFirst()
                .results()
                .getFirst();
    }

    private static List<WriteEntry.ShardWrites> onShard(Write write) {
        return List.of(new WriteEntry.ShardWrites(0, List.of(write)));
    }

    private static Write put(String source) {
        return new Write.Index("id", source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }
}

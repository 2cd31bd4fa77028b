package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Fences;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.transport.NettyTransport;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.RaftSettings;
import io.cutline.raft.RatisHost;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node's replicas in the moments before they are closed. */
class DataServiceTest {
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, List.of("n0"), List.of("n0"));
    private static final IndexInfo INDEX =
            new IndexInfo("i", new UUID(0, 2), 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of(GROUP));

    private final AtomicReference<ClusterState> state = new AtomicReference<>(ClusterState.EMPTY.withIndex(INDEX));
    private final MetadataView catalog = new MetadataView() {
        @Override
        public ClusterState state() {
            return state.get();
        }

        @Override
        public boolean holdsWriteLease() {
            return leasedOnArrival;
        }

        @Override
        public CompletableFuture<ClusterState> writeLeased() {
            return lease.thenApply(_ -> state());
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return CompletableFuture.completedFuture(state());
        }
    };

    private volatile CompletableFuture<Void> lease = CompletableFuture.completedFuture(null);

    private volatile boolean leasedOnArrival = true;

    @TempDir
    Path folder;

    @Test
    void onlyASurvivorSpeaksForTheNextEpochAndNobodyForTheLast() throws IOException {
        try (NettyTransport transport =
                        new NettyTransport("n0", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                ThreadScheduler scheduler = new ThreadScheduler("raft");
                RatisHost raft = new RatisHost(
                        transport, scheduler, new PeerHealth(transport, scheduler), RaftSettings.DEFAULT);
                LuceneShardStore store = new LuceneShardStore(System::nanoTime);
                DataService data = new DataService(
                        transport,
                        catalog,
                        emptyLedger(transport),
                        raft,
                        store,
                        new WriteGate(folder),
                        MemoryPool.withLimits(Map.of()),
                        new CpuScheduler(1),
                        InstantSource.system());
                GroupReplica _ = data.open(INDEX, GROUP, folder.resolve("replica"), _ -> {})) {
            await().atMost(Duration.ofSeconds(60)).until(() -> vouches(data));
            assertThat(data.shard(INDEX.uuid(), 0, 0)).isPresent();
            assertThat(data.shard(new UUID(0, 3), 0, 0)).isEmpty();

            goOnWith(GROUP.rescuedOn(List.of("n0")));
            assertThat(data.shard(INDEX.uuid(), 0, 0)).isEmpty();
            assertThat(data.shard(INDEX.uuid(), 1, 0)).isPresent();
            assertThat(vouches(data)).isTrue();

            // This node was out of reach, and is already wanted for a new replica.
            goOnWith(GROUP.rescuedOn(List.of("n1")).movingTo(List.of("n1", "n0")));
            assertThat(vouches(data)).isFalse();
            assertThat(data.shard(INDEX.uuid(), 1, 0)).isEmpty();
        }
    }

    @Test
    void anIdleReplicaThatTheSlackCannotBearIsChargedToThePool() throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.MEMTABLES, 32L << 10));
        try (NettyTransport transport =
                        new NettyTransport("n0", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                ThreadScheduler scheduler = new ThreadScheduler("raft");
                RatisHost raft = new RatisHost(
                        transport, scheduler, new PeerHealth(transport, scheduler), RaftSettings.DEFAULT);
                DataService data = new DataService(
                        transport,
                        catalog,
                        emptyLedger(transport),
                        raft,
                        new ListStore(() -> {}),
                        new WriteGate(folder),
                        pool,
                        new CpuScheduler(1),
                        InstantSource.system())) {
            try (GroupReplica _ = data.open(INDEX, GROUP, folder.resolve("replica"), _ -> {})) {
                await().atMost(Duration.ofSeconds(60))
                        .until(() -> pool.child(MemoryUse.SEGMENTS).usedBytes() == 80 << 10);
            }
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> pool.child(MemoryUse.SEGMENTS).usedBytes() == 0);
        }
    }

    @Test
    void aReplicaThatIsOrMayBeGivenUpAcknowledgesNothing() throws IOException {
        Duration patience = Duration.ofSeconds(60);
        try (NettyTransport transport =
                        new NettyTransport("n0", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                ThreadScheduler scheduler = new ThreadScheduler("raft");
                RatisHost raft = new RatisHost(
                        transport, scheduler, new PeerHealth(transport, scheduler), RaftSettings.DEFAULT);
                DataService data = new DataService(
                        transport,
                        catalog,
                        emptyLedger(transport),
                        raft,
                        new ListStore(() -> {}),
                        new WriteGate(folder),
                        MemoryPool.withLimits(Map.of()),
                        new CpuScheduler(1),
                        InstantSource.system());
                GroupReplica replica = data.open(INDEX, GROUP, folder.resolve("replica"), _ -> {})) {
            await().atMost(patience).until(replica::leading, GroupCalls.Leading.Yes.class::isInstance);
            Supplier<CompletableFuture<String>> write = () -> {
                RaftReplica.Status leading = replica.raft().status();
                var entry = new GroupCalls.Operation.Apply(UUID.randomUUID(), Mapping.EMPTY, List.of());
                var request = new GroupCalls.Request(GROUP.id(), leading.term(), leading.appliedIndex(), entry);
                return transport
                        .call("n0", GroupCalls.REQUEST, request, patience)
                        .handle((reply, failure) -> failure == null ? reply.toString() : failure.getMessage());
            };
            assertThat(write.get().join()).startsWith("Done");

            lease = CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("it lapsed on the way"));
            assertThat(write.get().join()).contains("it lapsed on the way");

            leasedOnArrival = false;
            assertThat(write.get().join()).startsWith("Fenced").contains("its lease has lapsed");
            leasedOnArrival = true;

            // The lease is renewed together with the news that the override took effect.
            lease = new CompletableFuture<>();
            CompletableFuture<String> held = write.get();
            await().atMost(patience).until(() -> lease.getNumberOfDependents() > 0);
            goOnWith(GroupInfo.unstarted(new UUID(0, 5), 0, 1, List.of("n1")));
            lease.complete(null);
            assertThat(held.join()).contains("has given up");

            goOnWith(GROUP.rescuedOn(List.of("n1")));
            assertThat(write.get().join()).contains("has given up");

            state.set(ClusterState.EMPTY);
            assertThat(write.get().join()).as("to a deleted index").contains("has given up");

            var freeze = new Fences.Freeze(new UUID(0, 6), INDEX.name(), List.of(GROUP.id()), List.of());
            state.set(ClusterState.EMPTY.withIndex(INDEX).withFences(Fences.NONE.with(freeze)));
            assertThat(write.get().join()).contains("is giving up");

            goOnWith(GROUP.rescuedOn(List.of("n0")));
            replica.raft().skipToTerm(RaftReplica.firstTermOf(1)).join();
            await().atMost(patience).until(replica::leading, GroupCalls.Leading.Yes.class::isInstance);
            assertThat(write.get().join()).startsWith("Done");
        }
    }

    @Test
    void documentsThatWaitToBeSentAreChargedAndTheRestRefused() throws IOException {
        Duration patience = Duration.ofSeconds(60);
        ChildPool writes = MemoryPool.alone(MemoryUse.WRITES, 4 << 20);
        try (NettyTransport transport =
                        new NettyTransport("n0", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                ThreadScheduler scheduler = new ThreadScheduler("raft");
                RatisHost raft = new RatisHost(
                        transport, scheduler, new PeerHealth(transport, scheduler), RaftSettings.DEFAULT);
                LuceneShardStore store = new LuceneShardStore(System::nanoTime);
                DataService data = new DataService(
                        transport,
                        catalog,
                        emptyLedger(transport),
                        raft,
                        store,
                        new WriteGate(folder, writes),
                        MemoryPool.withLimits(Map.of()),
                        new CpuScheduler(1),
                        InstantSource.system());
                GroupReplica replica = data.open(INDEX, GROUP, folder.resolve("replica"), _ -> {})) {
            var leading = (GroupCalls.Leading.Yes)
                    await().atMost(patience).until(replica::leading, GroupCalls.Leading.Yes.class::isInstance);
            Function<GroupCalls.Operation, CompletableFuture<GroupCalls.Reply>> send = operation -> transport.call(
                    "n0",
                    GroupCalls.REQUEST,
                    new GroupCalls.Request(GROUP.id(), leading.term(), leading.appliedIndex(), operation),
                    patience.multipliedBy(2));
            byte[] source = "{\"a\": \"%s\"}".formatted("x".repeat(250_000)).getBytes(StandardCharsets.UTF_8);
            var put = new WriteEntry.ShardWrites(0, List.of(new Write.Create("1", source)));
            send.apply(new GroupCalls.Operation.Apply(UUID.randomUUID(), Mapping.EMPTY, List.of(put)))
                    .join();

            lease = new CompletableFuture<>();
            List<CompletableFuture<GroupCalls.Reply>> reads = Stream.generate(
                            () -> send.apply(new GroupCalls.Operation.Get(0, "1", 0, false)))
                    .limit(40)
                    .toList();
            // The pool has room for 16 at the very most, and a quarter of it for 5.
            await().atMost(patience)
                    .until(() ->
                            reads.stream().filter(CompletableFuture::isDone).count() >= 24);
            lease.complete(null);
            assertThat(reads.stream().map(CompletableFuture::join))
                    .hasAtLeastOneElementOfType(GroupCalls.Reply.Done.class)
                    .hasAtLeastOneElementOfType(GroupCalls.Reply.Refused.class);
            assertThat(writes.usedBytes()).isZero();
        }
    }

    /** Each commit ends only once the other has begun. */
    @Test
    void aStoppingNodeCheckpointsItsReplicasSideBySide() throws IOException {
        GroupInfo other = new GroupInfo(new UUID(0, 4), 1, 1, List.of("n0"), List.of("n0"));
        Phaser commits = new Phaser(2);
        try (NettyTransport transport =
                        new NettyTransport("n0", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                ThreadScheduler scheduler = new ThreadScheduler("raft");
                RatisHost raft = new RatisHost(
                        transport, scheduler, new PeerHealth(transport, scheduler), RaftSettings.DEFAULT);
                DataService data = new DataService(
                        transport,
                        catalog,
                        emptyLedger(transport),
                        raft,
                        new ListStore(commits::arriveAndAwaitAdvance),
                        new WriteGate(folder),
                        MemoryPool.withLimits(Map.of()),
                        new CpuScheduler(1),
                        InstantSource.system());
                GroupReplica first = data.open(INDEX, GROUP, folder.resolve("first"), _ -> {});
                GroupReplica second = data.open(INDEX, other, folder.resolve("second"), _ -> {})) {
            applyAnEntry(first, GROUP);
            applyAnEntry(second, other);
            try {
                assertThat(data.checkpointNow()).succeedsWithin(Duration.ofSeconds(60));
                assertThat(commits.getPhase()).isEqualTo(1);
            } finally {
                commits.forceTermination();
            }
        }
    }

    @Test
    void aNodeKnowsItsRoomOnDiskThoughItLeadsNothing() throws IOException {
        try (NettyTransport transport =
                        new NettyTransport("n0", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                DataService data = new DataService(
                        transport,
                        catalog,
                        emptyLedger(transport),
                        null,
                        null,
                        new WriteGate(folder),
                        MemoryPool.withLimits(Map.of()),
                        new CpuScheduler(1),
                        InstantSource.system())) {
            await().atMost(Duration.ofSeconds(60)).until(() -> data.room().diskBytes() > 0);
        }
    }

    private LedgerChecks emptyLedger(NettyTransport transport) {
        return new LedgerChecks(transport, catalog, () -> Optional.of(transport.self()))
                .serving(() -> CompletableFuture.completedFuture(new byte[0]), _ -> Map.of());
    }

    private static void applyAnEntry(GroupReplica replica, GroupInfo group) {
        var leading = (GroupCalls.Leading.Yes) await().atMost(Duration.ofSeconds(60))
                .until(replica::leading, GroupCalls.Leading.Yes.class::isInstance);
        var entry = new GroupCalls.Operation.Apply(UUID.randomUUID(), Mapping.EMPTY, List.of());
        var request = new GroupCalls.Request(group.id(), leading.term(), leading.appliedIndex(), entry);
        assertThat(replica.answer(request, CompletableFuture::completedFuture).join())
                .isInstanceOf(GroupCalls.Reply.Done.class);
    }

    private record ListStore(Runnable duringCommit) implements ShardStore {
        @Override
        public Numberings numberings() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Shard open(Path folder, Settings settings, Consumer<IOException> onFailure) {
            ListShard shard = new ListShard();
            shard.duringCommit = duringCommit;
            return shard;
        }

        @Override
        public Scanner scanner(UUID index, ScanSpec spec) {
            throw new AssertionError("nothing is scanned");
        }

        @Override
        public void close() {}
    }

    private void goOnWith(GroupInfo group) {
        state.set(ClusterState.EMPTY.withIndex(INDEX.inNextEpoch().withGroups(List.of(group))));
    }

    private static boolean vouches(DataService data) {
        long now = System.nanoTime();
        return data.committedAt(GROUP.id(), now, now - 1).join().isPresent();
    }
}

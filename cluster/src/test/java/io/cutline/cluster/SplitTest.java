package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.IndexSettings;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Shard;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Groups that split, on real nodes. */
@Execution(CONCURRENT)
class SplitTest {
    private static final int SHARDS = 12;

    /** Where five other nodes keep the metadata, so that a split can be held up after its seal. */
    private static final int[] DATA = {5, 6, 7};

    @TempDir
    Path root;

    private static void create(TestCluster cluster, int replicas) {
        cluster.admin()
                .createIndex("a", new IndexSettings(SHARDS, replicas, 65_000, 1), TestCluster.MAPPING)
                .join();
        cluster.awaitGreen();
    }

    private static void awaitGroups(TestCluster cluster, int count) {
        eventually()
                .until(() -> cluster.groups("a").size() == count
                        && cluster.groups("a").stream().noneMatch(GroupInfo::splitting));
    }

    private static Shard shard(TestCluster cluster, int node, int number) {
        IndexInfo index = cluster.state().requireIndex("a");
        return cluster.node(node)
                .data()
                .shard(index.uuid(), index.epoch(), number)
                .orElseThrow();
    }

    private static WriteResult put(TestCluster cluster, int node, String id, String source) {
        Write write = new Write.Index(id, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
        return cluster.node(node)
                .documents()
                .write(cluster.state().requireIndex("a"), List.of(write))
                .join()
                .getFirst();
    }

    /** Creates new documents without a pause. One that was applied twice would be answered with a conflict. */
    private static final class Writers {
        private final AtomicBoolean stopped = new AtomicBoolean();
        private final AtomicLong ids = new AtomicLong();
        private final Queue<WriteResult> results = new ConcurrentLinkedQueue<>();
        private final List<Thread> threads;

        Writers(ClusterNode node) {
            threads = IntStream.range(0, 4)
                    .mapToObj(_ -> Thread.ofPlatform().daemon().start(() -> write(node)))
                    .toList();
        }

        private void write(ClusterNode node) {
            while (!stopped.get()) {
                List<Write> writes = IntStream.range(0, 10)
                        .<Write>mapToObj(_ ->
                                new Write.Create("w" + ids.incrementAndGet(), "{}".getBytes(StandardCharsets.UTF_8)))
                        .toList();
                results.addAll(node.documents()
                        .write(node.catalog().state().requireIndex("a"), writes)
                        .join());
            }
        }

        /** How many were written. All must have been acknowledged. */
        long stop() throws InterruptedException {
            stopped.set(true);
            for (Thread thread : threads) {
                thread.join();
            }
            assertThat(results).hasSize((int) ids.get()).allMatch(WriteResult.Applied.class::isInstance);
            return ids.get();
        }
    }

    @Test
    void underLoadEveryWriteIsAppliedOnceAndShardsStayOpen() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            create(cluster, 2);
            GroupInfo parent = cluster.groups("a").getFirst();
            Version before = ((WriteResult.Applied) put(cluster, 0, "x", "{}")).version();
            Shard open = shard(cluster, 1, SHARDS - 1);
            Writers writers = new Writers(cluster.node(0));

            cluster.admin().setGroups("a", SHARDS).join();
            cluster.admin()
                    .putMapping("a", new Mapping(List.of(new Mapping.Field("m", FieldType.LONG))))
                    .join();
            awaitGroups(cluster, SHARDS);
            cluster.awaitGreen();
            long documents = writers.stop() + 1;

            cluster.assertEveryReplicaHas("a", documents);
            assertThat(shard(cluster, 1, SHARDS - 1)).isSameAs(open);
            for (GroupInfo child : cluster.groups("a")) {
                long now = System.nanoTime();
                assertThat(IntStream.range(0, 3)
                                .mapToObj(node -> cluster.node(node).data().committedAt(child.id(), now, now))
                                .filter(answer -> answer.join().isPresent()))
                        .as("once a child has a leader, no other replica vouches for it")
                        .hasSizeLessThan(2);
            }
            Version after = ((WriteResult.Applied) put(cluster, 0, "x", "{}")).version();
            assertThat(after.seqNo()).isGreaterThan(before.seqNo());
            assertThat(after.term()).isGreaterThan(before.term());
            assertThat(put(cluster, 0, "y", "{\"m\": \"no number\"}")).isInstanceOf(WriteResult.Failed.class);
            assertThatThrownBy(() -> cluster.admin().setGroups("a", 2).join())
                    .hasMessageContaining("can only be raised");
            eventually()
                    .until(() -> IntStream.range(0, 3).noneMatch(node -> Files.exists(cluster.folder(node, parent))));

            cluster.crash(0, 1, 2);
            cluster.start(0, 1, 2).awaitGreen();
            cluster.assertEveryReplicaHas("a", documents);
        }
    }

    @Test
    void childrenSpreadToNewSetsOfNodesWithTheirLearners() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            create(cluster, 2);
            Writers writers = new Writers(cluster.node(0));
            cluster.start(3, 4, 5);
            eventually().until(() -> cluster.state().nodes().size() == 6);
            cluster.admin().setGroups("a", 2).join();
            eventually()
                    .until(() -> cluster.groups("a").stream()
                                            .flatMap(group -> group.members().stream())
                                            .distinct()
                                            .count()
                                    == 6
                            && cluster.groups("a").stream().noneMatch(GroupInfo::moving));

            cluster.admin().setReplicas("a", 3, false).join();
            eventually()
                    .until(() -> cluster.groups("a").stream()
                            .allMatch(group -> group.readers().size() == 4));
            cluster.admin().setGroups("a", 4).join();
            awaitGroups(cluster, 4);
            cluster.awaitGreen();
            cluster.assertEveryReplicaHas("a", writers.stop());
        }
    }

    @Test
    void aGroupWithoutReplicasSplits() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            create(cluster, 0);
            cluster.write("a", 100);
            cluster.admin().setGroups("a", 3).join();
            awaitGroups(cluster, 3);
            cluster.write("a", 100);
            cluster.crash(0);
            cluster.start(0).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    private TestCluster withSeparateMetadata() throws IOException {
        TestCluster cluster = new TestCluster(root, 5)
                .withDataFrom(DATA[0])
                .start(0, 1, 2, 3, 4)
                .start(DATA);
        eventually().until(() -> cluster.state().nodes().size() == 8);
        create(cluster, 2);
        cluster.write("a", 200);
        return cluster;
    }

    /** Begins a split into three, and takes the metadata's majority away so that it stops once every replica is sealed. */
    private static GroupInfo sealAndHold(TestCluster cluster) {
        ReplicaCalls calls = new ReplicaCalls(cluster.node(0).transport());
        // The seal waits for a multiple of five seconds, and this leaves most of the time until then.
        eventually()
                .pollInterval(Duration.ofMillis(20))
                .until(() -> (System.currentTimeMillis() + 4_800) % 5_000 < 500);
        cluster.admin().setGroups("a", 3).join();
        eventually()
                .until(() -> IntStream.of(DATA)
                        .allMatch(node -> cluster.node(node)
                                .catalog()
                                .state()
                                .dataGroups()
                                .allMatch(GroupInfo::splitting)));
        GroupInfo parent = cluster.groups("a").getFirst();
        cluster.crash(2, 3, 4);
        eventually()
                .until(() -> calls.ask(parent.members()).join().values().stream()
                                .flatMap(report -> report.replicas().get(parent.id()).running().stream())
                                .filter(running -> running.durableSeal().isPresent())
                                .count()
                        == 3);
        return parent;
    }

    private static void assertRecovers(TestCluster cluster) {
        awaitGroups(cluster, 3);
        cluster.awaitGreen();
        cluster.write("a", 50);
        cluster.assertNothingLost("a");
    }

    @Test
    void theChildrenTakeWritesThoughTheLeaderDiedAfterTheSealAndItsDiskThenReturnsFromBefore() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            int leader =
                    TestCluster.number(cluster.groups("a").getFirst().members().getFirst());
            cluster.crash(leader);
            Path old = cluster.copyDisk(leader);
            cluster.start(leader).awaitGreen();
            cluster.write("a", 50);
            GroupInfo parent = sealAndHold(cluster);

            cluster.crash(leader);
            cluster.start(2, 3, 4);
            cluster.write("a", 50);
            assertThat(cluster.groups("a")).hasSize(3);

            cluster.restoreDisk(leader, old);
            cluster.start(leader);
            assertRecovers(cluster);
            eventually().until(() -> !Files.exists(cluster.folder(leader, parent)));
        }
    }

    @Test
    void afterTheSealAllStopAndOneDiskIsWiped() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            sealAndHold(cluster);
            cluster.crash(DATA);
            cluster.wipe(DATA[0]);
            cluster.start(2, 3, 4).start(DATA);
            assertRecovers(cluster);
        }
    }

    /** No child has a write yet, so each disk is as a power cut just after the metadata's change would leave it. */
    @Test
    void allStopBeforeOrWhileTheyMoveTheirShardsAndOneDiskIsWiped() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            GroupInfo parent = sealAndHold(cluster);
            cluster.crash(DATA);
            Path untouched = cluster.copyDisk(DATA[0]);
            Path halfway = cluster.copyDisk(DATA[1]);
            cluster.start(2, 3, 4).start(DATA);
            awaitGroups(cluster, 3);

            cluster.crash(DATA);
            cluster.restoreDisk(DATA[0], untouched);
            cluster.restoreDisk(DATA[1], halfway);
            cluster.wipe(DATA[2]);
            Path child = cluster.folder(DATA[1], cluster.groups("a").getFirst());
            Files.move(
                    cluster.folder(DATA[1], parent).resolve("shards/shard-0"),
                    Files.createDirectories(child.resolve("shards")).resolve("shard-0"));
            Files.createFile(child.resolve("inheriting"));
            cluster.start(DATA[1]);
            eventually()
                    .until(() -> cluster.groups("a").stream()
                            .allMatch(group ->
                                    Files.exists(cluster.folder(DATA[1], group).resolve("whole"))));
            cluster.start(DATA[0], DATA[2]);
            assertRecovers(cluster);
        }
    }

    /** It makes the children afresh from its parent, and they know nothing of what their last selves acknowledged. */
    @Test
    void aDiskFromTheSealDoesNotHelpALaggingReplicaToLead() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            sealAndHold(cluster);
            cluster.crash(DATA[0]);
            Path sealed = cluster.copyDisk(DATA[0]);
            cluster.start(DATA[0]).start(2, 3, 4);
            assertRecovers(cluster);
            cluster.crash(DATA[1]);
            cluster.write("a", 50);

            cluster.crash(DATA[0], DATA[2]);
            cluster.restoreDisk(DATA[0], sealed);
            cluster.start(DATA[0], DATA[1]);
            eventually()
                    .until(() -> Files.exists(
                            cluster.folder(DATA[0], cluster.groups("a").getFirst())
                                    .resolve("whole")));
            IndexInfo index = cluster.state().requireIndex("a");
            TestCluster.throughout()
                    .until(() -> cluster.node(DATA[0])
                            .data()
                            .shard(index.uuid(), index.epoch(), 0)
                            .isEmpty());
            cluster.start(DATA[2]);
            assertRecovers(cluster);
        }
    }

    /** The survivor had missed the seal, so it is sealed afresh, at another entry than the disks that return. */
    @Test
    void aLossIsAcceptedWhileTheGroupIsSealed() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            cluster.crash(DATA[0]);
            Path old = cluster.copyDisk(DATA[0]);
            cluster.start(DATA[0]).awaitGreen();
            put(cluster, 0, "lost", "{}");
            sealAndHold(cluster);
            cluster.crash(DATA);
            cluster.restoreDisk(DATA[0], old);
            cluster.start(2, 3, 4, DATA[0]);
            eventually()
                    .until(() -> cluster.admin().health().join().replicas().stream()
                            .anyMatch(replica -> replica.docs().isPresent()));

            cluster.admin().acceptDataLoss("a").join();
            awaitGroups(cluster, 3);
            cluster.start(DATA[1], DATA[2]);
            eventually()
                    .until(() -> cluster.groups("a").stream()
                            .allMatch(group -> group.members().size() == 3));
            assertRecovers(cluster);
        }
    }

    /** For a moment the metadata names children that no node has opened, which looks like groups that have lost every replica. */
    @Test
    void aLossThatIsAcceptedJustAsTheChildrenAppearDropsNothing() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            sealAndHold(cluster);
            cluster.start(2, 3, 4);
            eventually()
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> cluster.groups("a").size() == 3);
            cluster.admin().acceptDataLoss("a").join();
            assertRecovers(cluster);
        }
    }

    @Test
    void norDoesOneThatIsAcceptedJustAsTheNodesRestart() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            cluster.crash(DATA);
            cluster.start(DATA[0]);
            cluster.admin().acceptDataLoss("a").join();
            assertThat(cluster.count("a")).isEqualTo(200);
        }
    }

    @Test
    void anIndexIsDeletedWhileItsGroupIsSealed() throws Exception {
        try (TestCluster cluster = withSeparateMetadata()) {
            sealAndHold(cluster);
            cluster.start(2, 3, 4);
            cluster.admin().deleteIndex("a").join();
            for (int node : DATA) {
                eventually().until(() -> !DataFolder.holdsReplicas(cluster.disk(node)));
            }
        }
    }
}

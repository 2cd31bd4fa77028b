package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.name;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Replicas beyond the three voters, on real nodes. */
@Execution(CONCURRENT)
class LearnersTest {
    @TempDir
    Path root;

    private static GroupInfo group(TestCluster cluster) {
        return cluster.groups("a").getFirst();
    }

    private static int[] numbers(List<String> nodes) {
        return nodes.stream().mapToInt(TestCluster::number).toArray();
    }

    /** What the node would let a scan see of the index's only shard. */
    private static Optional<Long> readable(TestCluster cluster, int node) {
        return readable(cluster, cluster.state().requireIndex("a"), node);
    }

    private static Optional<Long> readable(TestCluster cluster, IndexInfo index, int node) {
        return cluster.node(node).data().shard(index.uuid(), index.epoch(), 0).map(Shard::count);
    }

    private static void awaitReplicas(TestCluster cluster, int voters, int learners) {
        eventually()
                .until(() -> cluster.groups("a").stream()
                        .allMatch(group -> group.members().size() == voters
                                && group.hosts().size() == voters + learners
                                && group.readers().size() == voters + learners));
        cluster.awaitGreen();
        cluster.assertNothingLost("a");
    }

    @Test
    void theNumberOfReplicasRisesAndFallsBetweenWrites() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3, 4)) {
            cluster.awaitGreen();
            cluster.admin()
                    .createIndex("a", new IndexSettings(4, 2, 10, 2), TestCluster.MAPPING)
                    .join();
            assertThatThrownBy(cluster.admin().setReplicas("a", 1, false)::join).hasMessageContaining("force=true");
            for (int replicas : List.of(4, 3, 0, 4)) {
                cluster.write("a", 50);
                cluster.admin().setReplicas("a", replicas, replicas < 2).join();
                cluster.write("a", 50);
                awaitReplicas(cluster, Math.min(3, replicas + 1), Math.max(0, replicas - 2));
            }
        }
    }

    @Test
    void aNodeThatWishesForASmallIndexReadsItUntilItNoLongerDoes() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 20);
            int guest = IntStream.range(0, 4)
                    .filter(node -> !group(cluster).isOn(TestCluster.name(node)))
                    .findAny()
                    .orElseThrow();

            cluster.node(guest)
                    .catalog()
                    .wishFor(Set.of(cluster.state().requireIndex("a").uuid()));
            eventually().until(() -> group(cluster).readers().contains(TestCluster.name(guest)));
            cluster.awaitGreen();
            cluster.write("a", 20);
            eventually().until(() -> readable(cluster, guest).equals(Optional.of(40L)));

            cluster.node(guest).catalog().wishFor(Set.of());
            awaitReplicas(cluster, 3, 0);
        }
    }

    @Test
    void aDiskFromWhileTheLastOtherVoterWasRemovedDoesNotLeadAloneLater() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 1);
            cluster.write("a", 20);
            GroupInfo two = group(cluster);
            cluster.admin().setReplicas("a", 0, true).join();
            awaitReplicas(cluster, 1, 0);
            int last = numbers(group(cluster).members())[0];
            cluster.stop(last);
            // As it was after its log had changed, and before the metadata recorded that.
            Files.delete(cluster.folder(last, two).resolve("alone"));
            Files.write(cluster.folder(last, two).resolve("going-alone"), new byte[0]);
            Path old = cluster.copyDisk(last);

            cluster.start(last).awaitGreen();
            cluster.admin().setReplicas("a", 2, false).join();
            awaitReplicas(cluster, 3, 0);
            cluster.write("a", 20);
            cluster.crash(last);
            cluster.restoreDisk(last, old);
            cluster.start(last);
            assertThat(cluster.node(last).joined()).succeedsWithin(TestCluster.PATIENCE);
            assertThat(eventually()
                            .pollInterval(Duration.ofMillis(1))
                            .until(() -> readable(cluster, last), Optional::isPresent))
                    .contains(40L);
            awaitReplicas(cluster, 3, 0);
        }
    }

    /** Nodes 0 to 4 are the metadata's voters, and it keeps its majority while any two are away. */
    private TestCluster withTwoLearners(Duration rebuildAfter) throws IOException {
        TestCluster cluster =
                new TestCluster(root, 5).rebuildAfter(rebuildAfter).start(0, 1, 2, 3, 4);
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 4);
        cluster.write("a", 20);
        awaitReplicas(cluster, 3, 2);
        return cluster;
    }

    private TestCluster withTwoLearners() throws IOException {
        return withTwoLearners(Duration.ofMinutes(10));
    }

    @Test
    void learnersAreNeitherWaitedForNorCounted() throws IOException {
        try (TestCluster cluster = withTwoLearners()) {
            int[] voters = numbers(group(cluster).members());
            int[] learners = numbers(group(cluster).learners().members());
            cluster.crash(learners);
            cluster.write("a", 20);
            assertThat(cluster.awaitHealth(Health.Status.YELLOW).status()).isEqualTo(Health.Status.YELLOW);
            cluster.start(learners).awaitGreen();
            assertThat(eventually().until(() -> readable(cluster, learners[0]), Optional::isPresent))
                    .contains(40L);

            cluster.crash(voters[1], voters[2]);
            eventually()
                    .untilAsserted(
                            () -> assertThat(cluster.admin().health().join().problems())
                                    .contains("[a] shards 0 to 0: no leader"));
            throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);
        }
    }

    @Test
    void aLearnerOnAnOldOrEmptyDiskAnswersOnlyOnceItHasCaughtUp() throws IOException {
        try (TestCluster cluster = withTwoLearners()) {
            GroupInfo group = group(cluster);
            int[] learners = numbers(group.learners().members());
            cluster.stop(learners[0]);
            Path old = cluster.copyDisk(learners[0]);
            cluster.start(learners[0]).awaitGreen();
            cluster.write("a", 20);
            awaitReplicas(cluster, 3, 2);

            cluster.crash(learners);
            cluster.restoreDisk(learners[0], old);
            cluster.wipe(learners[1]);
            IndexInfo index = cluster.state().requireIndex("a");
            cluster.start(learners);
            for (int learner : learners) {
                assertThat(eventually()
                                .pollInterval(Duration.ofMillis(1))
                                .until(() -> readable(cluster, index, learner), Optional::isPresent))
                        .contains(40L);
            }
        }
    }

    @Test
    void aLearnerTakesALostVotersPlaceWithTheFilesThatItHas() throws IOException {
        try (TestCluster cluster = withTwoLearners(Duration.ofSeconds(1))) {
            GroupInfo before = group(cluster);
            int lost = numbers(before.members())[0];
            for (int learner : numbers(before.learners().members())) {
                Files.createFile(cluster.folder(learner, before).resolve("witness"));
            }
            cluster.crash(lost);
            eventually().until(() -> !group(cluster).isOn(name(lost)));
            assertThat(group(cluster).members()).hasSize(3);
            for (int learner : numbers(before.learners().members())) {
                assertThat(cluster.folder(learner, before).resolve("witness")).exists();
            }
            cluster.write("a", 20);
            cluster.start(lost);
            awaitReplicas(cluster, 3, 2);
        }
    }

    @Test
    void whenEveryVoterIsLostTheGroupWaitsAndAnOperatorGoesOnWithTheLearners() throws IOException {
        try (TestCluster cluster = withTwoLearners()) {
            GroupInfo before = group(cluster);
            int[] voters = numbers(before.members());
            cluster.crash(voters);
            for (int voter : voters) {
                IOUtils.rm(cluster.folder(voter, before));
            }
            cluster.start(voters);
            eventually()
                    .until(() ->
                            cluster.admin().health().join().metadataLeader().isPresent());
            throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);

            cluster.admin().acceptDataLoss("a").join();
            assertThat(group(cluster).rescue().survivors())
                    .containsExactlyInAnyOrderElementsOf(before.learners().members());
            awaitReplicas(cluster, 3, 2);
        }
    }

    /** Leaves the first voter with 20 writes and the learners with 60, and all the voters down. */
    private static void outrunFirstVoterAndCrashAll(TestCluster cluster, GroupInfo group) {
        int[] voters = numbers(group.members());
        IndexInfo index = cluster.state().requireIndex("a");
        cluster.crash(voters[0]);
        // More entries than a later leader's own, which it may write in the same term.
        for (int entry = 0; entry < 20; entry++) {
            cluster.write("a", 2);
        }
        for (int learner : numbers(group.learners().members())) {
            eventually().until(() -> readable(cluster, index, learner).equals(Optional.of(60L)));
        }
        cluster.crash(voters[1], voters[2]);
    }

    private static Callable<Boolean> complains(TestCluster cluster, Health.Status status, String problem) {
        return () -> {
            Health health = cluster.admin().health().join();
            return health.status() == status
                    && health.problems().stream()
                                    .filter(text -> text.contains(problem))
                                    .count()
                            == 2;
        };
    }

    @Test
    void aGroupThatLostTwoDisksWaitsForTheOperatorAndGoesOnFromItsLearners() throws IOException {
        try (TestCluster cluster = withTwoLearners()) {
            GroupInfo group = group(cluster);
            int[] voters = numbers(group.members());
            outrunFirstVoterAndCrashAll(cluster, group);
            IOUtils.rm(cluster.folder(voters[1], group), cluster.folder(voters[2], group));
            cluster.start(voters);
            eventually().until(complains(cluster, Health.Status.RED, "sure to have every write"));
            throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);

            cluster.admin().acceptDataLoss("a").join();
            awaitReplicas(cluster, 3, 2);
        }
    }

    @Test
    void aReplicaThatLivedThroughARecoveryElectionServesNoCutUntilALaterOneHasVouchedForIt() throws IOException {
        try (TestCluster cluster = withTwoLearners()) {
            int[] voters = numbers(group(cluster).members());
            int learner = numbers(group(cluster).learners().members())[0];
            UUID index = cluster.state().requireIndex("a").uuid();
            long before = BootClock.nanoTime();
            assertThat(cluster.node(learner).data().shard(index, 0, 0, before)).isPresent();

            cluster.crash(voters[1], voters[2]);
            cluster.start(voters[1], voters[2]).awaitGreen();
            cluster.write("a", 1);
            cluster.assertNothingLost("a");
            for (int node : List.of(voters[0], learner)) {
                LocalShards shards = cluster.node(node).data();
                eventually()
                        .until(() ->
                                shards.shard(index, 0, 0, BootClock.nanoTime()).isPresent());
                assertThat(shards.shard(index, 0, 0, before)).isEmpty();
            }
        }
    }

    /** Old disks say nothing of what they lack, so the voters elect a leader. */
    @Test
    void aLearnerWithWritesThatTheVotersLostStopsTheIndexAndThenSuppliesThem() throws IOException {
        try (TestCluster cluster = withTwoLearners()) {
            GroupInfo group = group(cluster);
            int[] voters = numbers(group.members());
            int[] learners = numbers(group.learners().members());
            cluster.crash(voters[1], voters[2]);
            Map<Integer, Path> oldDisks =
                    Map.of(voters[1], cluster.copyDisk(voters[1]), voters[2], cluster.copyDisk(voters[2]));
            cluster.start(voters[1], voters[2]).awaitGreen();
            outrunFirstVoterAndCrashAll(cluster, group);
            cluster.crash(learners[0]);
            for (Map.Entry<Integer, Path> old : oldDisks.entrySet()) {
                Path replica = cluster.folder(old.getKey(), group);
                IOUtils.rm(replica);
                Files.move(old.getValue().resolve(cluster.disk(old.getKey()).relativize(replica)), replica);
            }
            Path witness = Files.createFile(cluster.folder(learners[0], group).resolve("witness"));
            cluster.start(voters).start(learners[0]);
            eventually().until(complains(cluster, Health.Status.RED, "holds writes that its group has lost"));
            throughout().until(() -> Files.exists(witness));
            assertThatThrownBy(() -> cluster.count("a")).hasMessageContaining("accept-data-loss a");

            cluster.admin().acceptDataLoss("a").join();
            awaitReplicas(cluster, 3, 2);
            eventually()
                    .untilAsserted(() -> assertThat(IntStream.range(0, 5).mapToObj(node -> readable(cluster, node)))
                            .containsOnly(Optional.of(60L)));
        }
    }
}

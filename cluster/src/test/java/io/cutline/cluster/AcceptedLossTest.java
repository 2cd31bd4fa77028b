package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.PATIENCE;
import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.Era;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.Succession;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.core.access.Rights;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.User;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** The two overrides give up what is gone, and nothing else. */
class AcceptedLossTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void anIntactReplicaThatCannotOpenIsNotGivenUp() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 30);
            Path shards = cluster.folder(0, cluster.groups("a").getFirst()).resolve("shards");
            cluster.stop(0);
            // As on a full disk, opening fails for a reason that is no damage.
            Path kept = Files.move(shards, root.resolve("kept"));
            Files.createFile(shards);
            cluster.start(0);
            assertThat(cluster.node(0).joined()).succeedsWithin(PATIENCE);

            assertThatThrownBy(cluster.admin().acceptDataLoss("a")::join).hasMessageContaining("[n0] may still have");

            cluster.stop(0);
            Files.delete(shards);
            Files.move(kept, shards);
            cluster.start(0).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theReplicasOfAnIndexThatTheMetadataForgotAreKept() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.crash(0);
            eventually().until(() -> !cluster.state().isUp("n0"));
            cluster.createIndex("forgotten", 1, 0);
            cluster.write("forgotten", 10);
            GroupInfo group = cluster.groups("forgotten").getFirst();
            int host = TestCluster.number(group.members().getFirst());
            cluster.crash(1, 2);
            cluster.start(0);
            eventually()
                    .ignoreExceptions()
                    .until(() -> cluster.admin().acceptMetadataLoss().join() == null);

            cluster.start(1, 2).rejoin("changes to the metadata", 1, 2).awaitGreen();
            eventually().until(() -> Files.notExists(cluster.folder(host, group)));
            assertThat(cluster.disk(host).resolve("forgotten"))
                    .isDirectoryRecursivelyContaining("glob:**/" + group.id() + "-*/**/log_*");

            // What the metadata takes away knowingly is still deleted.
            cluster.createIndex("deleted", 1, 2);
            cluster.write("deleted", 10);
            cluster.assertNothingLost("deleted");
            GroupInfo deleted = cluster.groups("deleted").getFirst();
            cluster.admin().deleteIndex("deleted").join();
            eventually().until(() -> Files.notExists(cluster.folder(host, deleted)));
            assertThat(cluster.disk(host).resolve("forgotten"))
                    .isDirectoryNotContaining("glob:**/" + deleted.id() + "*");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aGroupMayWriteToOneDiskOnlyFromItsRescueUntilItHasGrownAgain() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 10);
            cluster.assertNothingLost("a");
            cluster.admin().acceptDataLoss("a").join();
            assertThat(wouldAwaitASecondReplica(cluster.state())).isTrue();

            cluster.crash(1, 2);
            cluster.admin().acceptMetadataLoss().join();
            cluster.admin().acceptDataLoss("a").join();
            cluster.write("a", 10);

            cluster.start(1, 2).awaitGreen();
            assertThat(wouldAwaitASecondReplica(cluster.state())).isTrue();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFieldThatTheMetadataForgotComesBackOnlyWithItsType() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            createAnIndexAndStopTheSurvivor(cluster);
            cluster.admin()
                    .putMapping("a", List.of(new Mapping.Field("price", FieldType.LONG)))
                    .join();
            cluster.crash(0, 1);
            acceptMetadataLoss(cluster.start(2), 2, 2);
            cluster.start(0, 1).rejoin("changes to the metadata", 0, 1).awaitGreen();

            assertThatThrownBy(
                            cluster.admin().putMapping("a", List.of(new Mapping.Field("price", FieldType.DOUBLE)))
                                    ::join)
                    .hasMessageContaining("[price] cannot be changed");
            cluster.admin()
                    .putMapping("a", List.of(new Mapping.Field("price", FieldType.LONG)))
                    .join();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aForgottenFieldThatRefusesDocumentsIsShownAgain() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            createAnIndexAndStopTheSurvivor(cluster);
            cluster.admin()
                    .putMapping("a", List.of(new Mapping.Field("price", FieldType.LONG)))
                    .join();
            cluster.crash(0, 1);
            acceptMetadataLoss(cluster.start(2), 2, 2);
            cluster.start(0, 1).rejoin("changes to the metadata", 0, 1).awaitGreen();

            TestCluster.eventually()
                    .until(() -> cluster.state()
                            .requireIndex("a")
                            .mapping()
                            .field("price")
                            .isPresent());
            Write unfit = new Write.Create("unfit", "{\"price\":\"free\"}".getBytes(StandardCharsets.UTF_8));
            assertThat(cluster.node(2)
                            .documents()
                            .write(cluster.state().requireIndex("a"), List.of(unfit))
                            .join())
                    .singleElement()
                    .isInstanceOfSatisfying(
                            WriteResult.Failed.class,
                            failed -> assertThat(failed.reason()).contains("price"));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aWriterFindsAForgottenFieldWithItsTypeAndLaterChangesReachTheGroups() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            createAnIndexAndStopTheSurvivor(cluster);
            Mapping.Field price = new Mapping.Field("price", FieldType.LONG);
            cluster.admin().putMapping("a", List.of(price)).join();
            cluster.admin().keepDeletes("a", 1).join();
            cluster.admin().keepDeletes("a", 2).join();
            cluster.crash(0, 1);
            acceptMetadataLoss(cluster.start(2), 2, 2);
            cluster.start(0, 1).rejoin("changes to the metadata", 0, 1).awaitGreen();

            cluster.admin()
                    .putMapping("a", new Mapping(List.of(), Map.of(Mapping.ROOT, Mapping.Dynamic.TRUE), "", 0, 0))
                    .join();
            IndexInfo index = cluster.admin()
                    .offerFields(
                            cluster.state().requireIndex("a"),
                            _ -> List.of(new Mapping.Field("price", FieldType.DOUBLE)))
                    .join();
            assertThat(index.mapping().field("price")).contains(price);
            assertThat(cluster.node(2).documents().groupMappings(index).join()).containsOnly(index.mapping());
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anEpochThatTheMetadataForgotIsNotUsedAgain() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            createAnIndexAndStopTheSurvivor(cluster);
            cluster.awaitHealth(Health.Status.YELLOW);
            cluster.admin().acceptDataLoss("a").join();
            int forgotten = cluster.state().requireIndex("a").epoch();
            cluster.crash(0, 1);
            acceptMetadataLoss(cluster.start(2), 2, 2);
            assertThat(cluster.state().requireIndex("a").epoch()).isLessThan(forgotten);

            cluster.admin().acceptDataLoss("a").join();
            assertThat(cluster.state().requireIndex("a").epoch()).isGreaterThan(forgotten);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeThatSawMoreThanTheSurvivorCanAcceptTheMetadatasLoss() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.stop(2);
            for (int change = 0; change < 20; change++) {
                cluster.admin()
                        .putUser("u" + change, Optional.of(""), Optional.of(Rights.NONE), Optional.empty())
                        .join();
            }
            cluster.crash(0, 1);

            acceptMetadataLoss(cluster.start(2), 3, 2);
            assertThat(cluster.node(3).catalog().leased().join().users().values())
                    .hasSize(20)
                    .allMatch(User::suspended);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aSecondLossOfMetadataUsesNoNumberOfAFirstThatItsSurvivorMissed() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.crash(0, 1, 2);
            acceptMetadataLoss(cluster.start(0), 0, 0);
            long term = cluster.node(0).metadataBlob().leadingTerm().orElseThrow();
            long version = cluster.state().version();
            long cutIds = cluster.node(0).metadataBlob().cutIds();
            Instant first = Instant.now();
            cluster.crash(0);
            // Only the clock tells the two apart, and it counts seconds.
            eventually().until(() -> Instant.now().isAfter(first.plusSeconds(1)));

            acceptMetadataLoss(cluster.start(1), 1, 1);
            assertThat(cluster.state().version()).isGreaterThan(version);
            assertThat(Era.of(cluster.node(1).metadataBlob().leadingTerm().orElseThrow())
                            .start())
                    .as("what versions start from")
                    .isGreaterThan(term);
            assertThat(cluster.node(1).metadataBlob().cutIds()).isPositive().isNotEqualTo(cutIds);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLossIsNotAcceptedOnceANodeThatItGivesUpHasReturned() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            ClusterState state = cluster.state();
            Command late = new Command.AcceptLoss("a", List.of(), List.of("n0"));
            assertThatThrownBy(() -> late.applyTo(state)).hasMessageContaining("has returned");
        }
    }

    @Test
    void twoLossesThatTheClockCannotTellApartHaveDifferentEras() {
        Random random = new Random(1);
        Instant now = Instant.parse("2030-01-01T00:00:00Z");
        Era justBegun = Era.of(7).next(now, random);
        for (Instant clock : List.of(now.minusSeconds(60), Instant.EPOCH)) {
            assertThat(justBegun.next(clock, random)).isNotEqualTo(justBegun.next(clock, random));
        }
    }

    @Test
    void ofTwoLossesSoonAfterAThirdTheLaterHasTheHigherEra() {
        Random random = new Random(1);
        Instant third = Instant.parse("2030-01-01T00:00:00Z");
        Era knownToBoth = Era.of(7).next(third, random);
        assertThat(IntStream.range(0, 1500)
                        .mapToLong(i -> knownToBoth
                                .next(third.plusSeconds(2L * i), random)
                                .start())
                        .toArray())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void withRightClocksTheLatestLossHasTheHighestEraWhateverItsSurvivorMissed() {
        Random random = new Random(1);
        Instant now = Instant.parse("2030-01-01T00:00:00Z");
        List<Era> eras = new ArrayList<>(List.of(Era.of(7)));
        for (int loss = 0; loss < 100; loss++) {
            now = now.plusSeconds(random.nextInt(1, 600));
            Era next = eras.get(random.nextInt(eras.size())).next(now, random);
            assertThat(next.number()).isGreaterThan(eras.getLast().number());
            eras.add(next);
        }
    }

    /** The second survivor has just the disk that the first had, and its clock is set back, so its numbers are the lower. */
    @Test
    void aLossThatNobodyInReachSawDoesNotOutrankALaterOneIfTheClockIsSetBack() {
        Instant firstLoss = Instant.parse("2030-01-01T00:00:00Z");
        ClusterState first = afterLoss(1, firstLoss);
        ClusterState second = afterLoss(2, firstLoss.minusSeconds(1));

        assertThat(second.version()).isLessThan(first.version());
        assertThat(Roster.of(first).sharesHistoryWith(Roster.of(second))).isFalse();
        assertThat(first.ancestry().isBetterThan(second.ancestry())).isFalse();
        assertThat(first.ancestry().keepsChangesOf(second.ancestry())).isFalse();
        assertThat(first.history().lastLoss().cutIds())
                .isNotEqualTo(second.history().lastLoss().cutIds());
    }

    private static ClusterState afterLoss(int survivor, Instant clock) {
        List<String> survivors = List.of(name(survivor));
        ClusterState knownToBoth = ClusterState.EMPTY.withVersion(7);
        LossPlan plan = new LossPlan(survivor, Era.of(7).next(clock, new Random(1)), survivors, knownToBoth);
        return Succession.next(knownToBoth, new Command.BeginHistory(plan, survivors), survivor);
    }

    static void acceptMetadataLoss(TestCluster cluster, int asked, int survivor) {
        ClusterNode node = cluster.node(asked);
        eventually()
                .until(() -> node.clusterId().isPresent()
                        && new ReplicaCalls(node.transport())
                                        .ask(List.of(name(survivor)))
                                        .join()
                                        .size()
                                == 1);
        node.admin().acceptMetadataLoss().join();
    }

    /** If the group had one member again, as when {@code number_of_replicas} is lowered to 0 and raised. */
    private static boolean wouldAwaitASecondReplica(ClusterState state) {
        IndexInfo index = state.requireIndex("a");
        return state.awaitsSecondReplica(index, index.groups().getFirst().settledOn(List.of(name(0))));
    }

    private static void createAnIndexAndStopTheSurvivor(TestCluster cluster) throws IOException {
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 2);
        cluster.awaitGreen();
        // Without n1 a change needs n2, which then has the index whatever it misses later.
        cluster.stop(1);
        cluster.admin().drain(name(0), false).join();
        cluster.start(1).awaitGreen();
        cluster.stop(2);
    }
}

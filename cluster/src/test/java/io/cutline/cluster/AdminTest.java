package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.MAPPING;
import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.number;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.meta.MetadataClient;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataBlob;
import io.cutline.simulation.Stalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

class AdminTest {
    /** On top of a poll that was held, this makes a node silent, and a change does not wait for such a one. */
    private static final Duration SILENCE = Duration.ofSeconds(1);

    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void fieldsThatWereTypedForADeletedIndexAreToBeSentAgainAndReachNoOther() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            Mapping dynamic = new Mapping(List.of(), Map.of(Mapping.ROOT, Mapping.Dynamic.TRUE), "", 0, 0);
            cluster.admin().createIndex("a", IndexSettings.DEFAULT, dynamic).join();
            IndexInfo first = cluster.state().requireIndex("a");
            cluster.admin().deleteIndex("a").join();
            assertRefused(
                    cluster.admin().offerFields(first, _ -> MAPPING.fields()).thenAccept(_ -> {}),
                    ErrorCode.UNAVAILABLE);

            cluster.admin().createIndex("a", IndexSettings.DEFAULT, dynamic).join();
            assertRefused(
                    cluster.admin().offerFields(first, _ -> MAPPING.fields()).thenAccept(_ -> {}),
                    ErrorCode.UNAVAILABLE);

            IndexInfo second = cluster.state().requireIndex("a");
            assertThat(second.mapping().fields()).isEmpty();
            assertThat(cluster.admin()
                            .offerFields(second, _ -> MAPPING.fields())
                            .join()
                            .mapping()
                            .field("n"))
                    .isPresent();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void newFieldsAreTypedByTheAcknowledgedMapping() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            var dynamic = Map.of(Mapping.ROOT, Mapping.Dynamic.TRUE);
            cluster.admin()
                    .createIndex("a", IndexSettings.DEFAULT, new Mapping(List.of(), dynamic, "", 0, 0))
                    .join();
            IndexInfo stale = cluster.state().requireIndex("a");
            cluster.admin()
                    .putMapping("a", new Mapping(List.of(), dynamic, "", 0, 0, Map.of(), Optional.of(List.of())))
                    .join();

            IndexInfo wider = cluster.admin()
                    .offerFields(stale, now -> now.templates().isPresent() ? MAPPING.fields() : List.of())
                    .join();
            assertThat(wider.mapping().field("n")).isPresent();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theFieldsOfAWriteWaitForNoSilentNodesLease() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0, 1);
                Stalls stalls = new Stalls(root)) {
            cluster.awaitGreen();
            Mapping dynamic = new Mapping(List.of(), Map.of(Mapping.ROOT, Mapping.Dynamic.TRUE), "", 0, 0);
            cluster.admin()
                    .createIndex("a", new IndexSettings(1, 0, 1), dynamic)
                    .join();
            IndexInfo index = cluster.state().requireIndex("a");
            CompletableFuture<Void> woken = new CompletableFuture<>();
            ((MetadataClient) cluster.node(1).catalog()).listen(_ -> woken.join());
            try {
                long startNanos = System.nanoTime();
                IndexInfo wider = cluster.node(0)
                        .admin()
                        .offerFields(index, _ -> MAPPING.fields())
                        .join();
                Duration took = Duration.ofNanos(System.nanoTime() - startNanos);

                assertThat(wider.mapping().field("n")).isPresent();
                stalls.assertUnlessStalledFor(SILENCE, () -> assertThat(took).isLessThan(Duration.ofSeconds(5)));
            } finally {
                woken.complete(null);
            }
        }
    }

    @Test
    @Execution(CONCURRENT)
    void everyNodeKnowsAChangeOnceItIsAcknowledged() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3);
                Stalls stalls = new Stalls(root)) {
            cluster.awaitGreen();
            Supplier<Stream<Optional<IndexInfo>>> views = () -> IntStream.range(0, 4)
                    .mapToObj(node -> cluster.node(node).catalog().state().index("a"));
            cluster.createIndex("a", 8, 2);
            stalls.assertUnlessStalledFor(
                    SILENCE,
                    () -> assertThat(views.get())
                            .allMatch(index -> index.filter(IndexInfo::open).isPresent()));
            assertRefused(cluster.admin().createIndex("a", IndexSettings.DEFAULT, MAPPING), ErrorCode.INDEX_EXISTS);
            assertRefused(
                    cluster.admin().createIndex("../a", IndexSettings.DEFAULT, MAPPING), ErrorCode.BAD_INDEX_NAME);

            cluster.admin()
                    .putMapping("a", List.of(new Mapping.Field("k", FieldType.KEYWORD)))
                    .join();
            stalls.assertUnlessStalledFor(
                    SILENCE,
                    () -> assertThat(views.get())
                            .allMatch(index -> index.flatMap(
                                            known -> known.mapping().field("k"))
                                    .isPresent()));
            assertRefused(
                    cluster.admin().putMapping("a", List.of(new Mapping.Field("k", FieldType.LONG))),
                    ErrorCode.BAD_REQUEST);

            List<GroupInfo> groups = cluster.groups("a");
            cluster.crash(3);
            cluster.admin().deleteIndex("a").join();
            cluster.start(3).awaitGreen();
            assertThat(views.get()).allMatch(Optional::isEmpty);
            assertRefused(cluster.admin().deleteIndex("a"), ErrorCode.INDEX_NOT_FOUND);
            eventually()
                    .until(() -> groups.stream()
                            .allMatch(group -> group.members().stream()
                                    .noneMatch(node -> Files.exists(cluster.folder(number(node), group)))));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anIndexIsCreatedAlthoughTheMetadatasLeaderHasJustDied() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 4).start(0, 1, 2, 3)) {
            cluster.crash(number(cluster.awaitGreen().metadataLeader().orElseThrow()));
            cluster.createIndex("a", 4, 2);
            cluster.write("a", 40);
            cluster.awaitHealth(Health.Status.YELLOW);
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOperatorCanGoOnWithWhatIsLeft() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("copied", 3, 2);
            cluster.createIndex("single", 3, 0);
            cluster.write("copied", 60);
            cluster.write("single", 60);
            cluster.assertNothingLost("copied");
            assertRefused(cluster.admin().acceptMetadataLoss(), ErrorCode.BAD_REQUEST);
            cluster.crash(0);
            cluster.write("copied", 40);
            cluster.node(1).data().checkpointNow().join();
            cluster.crash(1, 2);
            Path withTheLostWrites = cluster.copyDisk(1);
            cluster.start(0);
            assertThat(cluster.admin().health().join().status()).isEqualTo(Health.Status.RED);

            cluster.admin().acceptMetadataLoss().join();
            eventually()
                    .until(() -> cluster.admin().health().join().replicas().stream()
                                    .filter(replica -> replica.docs().isPresent())
                                    .count()
                            == 3);
            cluster.awaitProblem(0, "The silent nodes [n1, n2]");
            cluster.admin().acceptDataLoss("copied").join();
            cluster.admin().acceptDataLoss("single").join();
            int era = cluster.state().metadata().rescue().number();
            assertThat(cluster.state().indices().values())
                    .map(index -> index.epoch())
                    .doesNotHaveDuplicates()
                    .allMatch(epoch -> epoch >= era);
            assertThat(cluster.count("copied")).isEqualTo(60);
            assertThat(cluster.count("single")).isBetween(1L, 59L);

            // Its only replicas would spread to the disk that is rolled back below, and rightly stay red.
            cluster.admin().deleteIndex("single").join();

            // The others return with the writes that were given up, and must not bring them back.
            cluster.start(1, 2).rejoin("may have writes to index", 1, 2).awaitGreen();
            cluster.assertEveryReplicaHas("copied", 60);
            cluster.crash(1);
            cluster.restoreDisk(1, withTheLostWrites);
            cluster.start(1).rejoin("may have writes to index", 1).awaitGreen();
            cluster.assertEveryReplicaHas("copied", 60);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aMappingThatIsMeantForOneIndexDoesNotReachTheNextOfItsName() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            IndexInfo first = cluster.state().requireIndex("a");
            cluster.admin().deleteIndex("a").join();
            cluster.createIndex("a", 1, 0);
            Mapping added = new Mapping(List.of(new Mapping.Field("late", FieldType.LONG)));

            assertThat(cluster.admin().putMapping(first, added)).failsWithin(Duration.ofMinutes(1));
            assertThat(cluster.state().requireIndex("a").mapping().field("late"))
                    .isEmpty();

            cluster.admin().putMapping(cluster.state().requireIndex("a"), added).join();
            assertThat(cluster.state().requireIndex("a").mapping().field("late"))
                    .isPresent();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void acceptingALossWhileEveryGroupHasALeaderOnlyStartsAnEpoch() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 3, 2);
            cluster.write("a", 30);
            cluster.admin().acceptDataLoss("a").join();
            assertThat(cluster.state().requireIndex("a").epoch()).isEqualTo(1);
            cluster.write("a", 30);
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theMetadataBlobOutlivesItsLog() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            Lead lead = eventually()
                    .until(() -> postPastACheckpoint(cluster), Optional::isPresent)
                    .orElseThrow();
            int leader = lead.node();
            assertThat(cluster.node(leader).metadataBlob().post(lead.term() - 1, new byte[] {8}))
                    .failsWithin(TestCluster.PATIENCE);
            assertThat(cluster.node(leader).metadataBlob().post(lead.term() + 1000, new byte[] {8}))
                    .failsWithin(TestCluster.PATIENCE);

            cluster.crash(0, 1, 2);
            cluster.wipe(leader);
            cluster.start(0, 1, 2).awaitGreen();
            eventually()
                    .until(() -> IntStream.range(0, 3)
                            .allMatch(node -> Arrays.equals(
                                    cluster.node(node).metadataBlob().current(), new byte[] {7})));
        }
    }

    private record Lead(int node, long term) {}

    /** Ends with a post of 7. Empty if nobody leads, or the lead moved meanwhile. A post may fail for no other reason. */
    private static Optional<Lead> postPastACheckpoint(TestCluster cluster) {
        for (int node = 0; node < 3; node++) {
            MetadataBlob blob = cluster.node(node).metadataBlob();
            OptionalLong term = blob.leadingTerm();
            if (term.isEmpty()) {
                continue;
            }
            try {
                CompletableFuture.allOf(IntStream.range(0, 600)
                                .mapToObj(_ -> blob.post(term.getAsLong(), new byte[2000]))
                                .toArray(CompletableFuture<?>[]::new))
                        .join();
                blob.post(term.getAsLong(), new byte[] {7}).join();
                return Optional.of(new Lead(node, term.getAsLong()));
            } catch (CompletionException failure) {
                eventually()
                        .alias(failure.toString())
                        .until(() -> !blob.leadingTerm().equals(term));
            }
        }
        return Optional.empty();
    }

    private static void assertRefused(CompletableFuture<Void> call, ErrorCode code) {
        assertThatThrownBy(call::join)
                .satisfies(failure -> assertThat(CutlineException.of(failure).code())
                        .as(failure.toString())
                        .isEqualTo(code));
    }
}

package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.MAPPING;
import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.name;
import static io.cutline.cluster.TestCluster.number;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.data.ForgottenReplica;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Learners;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

class DeletionTest {
    /** With such write leases, a deletion ends only when enough replicas have closed. */
    private static final Duration ENDLESS = Duration.ofDays(1);

    @TempDir
    Path root;

    @Test
    void aGroupIsFencedOnceNoQuorumOfAnyOfItsVotersIsOpen() {
        GroupInfo three = new GroupInfo(new UUID(0, 1), 0, 1, List.of("a", "b", "c"), List.of("a", "b", "c"));
        assertThat(unfenced(three, "a")).containsExactly("b", "c");
        assertThat(unfenced(three, "a", "b")).isEmpty();
        assertThat(unfenced(three.settledOn(List.of("a", "b")), "a")).isEmpty();
        assertThat(unfenced(three.settledOn(List.of("a")))).containsExactly("a");

        GroupInfo widened = three.withLearners(new Learners(List.of("x"), List.of("x", "y")));
        assertThat(unfenced(widened, "a", "b")).isEmpty();
        assertThat(unfenced(widened, "a", "x", "y")).containsExactly("b", "c");
        assertThat(unfenced(three.settledOn(List.of("a", "b")).movingTo(List.of("a")), "b"))
                .containsExactly("a");

        GroupInfo moving = three.movingTo(List.of("a", "b", "d"));
        assertThat(unfenced(moving, "a", "c")).containsExactly("b", "d");
        assertThat(unfenced(moving.movingTo(three.members()), "a", "c")).containsExactly("b", "d");
        assertThat(unfenced(moving, "a", "b", "d")).isEmpty();
        assertThat(unfenced(three.settledOn(List.of("a")).movingTo(three.members()), "b", "c"))
                .containsExactly("a");
        assertThat(unfenced(GroupInfo.unstarted(three.id(), 0, 1, three.members())))
                .isEmpty();
    }

    private static List<String> unfenced(GroupInfo group, String... closed) {
        return new Deletion(new UUID(0, 2), List.of(group), false).unfenced(Set.of(closed)::contains, _ -> false);
    }

    @Test
    @Execution(CONCURRENT)
    void aDeletionOutlivesItsCallerAndTheMetadatasLeader() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 5).writeLease(ENDLESS).start(0, 1, 2, 3, 4)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 5, 0);
            int leader = number(cluster.awaitGreen().metadataLeader().orElseThrow());
            int away = (leader + 1) % 5;
            cluster.crash(away);

            CompletableFuture<Void> deleted = cluster.node(leader).admin().deleteIndex("a");
            eventually().until(() -> cluster.state().deletions().containsKey("a"));
            cluster.crash(leader);
            assertThat(deleted).failsWithin(TestCluster.PATIENCE);
            assertThatThrownBy(cluster.admin().createIndex("a", IndexSettings.DEFAULT, MAPPING)::join)
                    .hasMessageContaining("is being deleted");

            cluster.start(leader, away);
            eventually()
                    .until(() -> cluster.node((away + 1) % 5)
                            .catalog()
                            .state()
                            .deletions()
                            .isEmpty());
            cluster.createIndex("a", 5, 0);
            assertThat(cluster.count("a")).isZero();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDeletionThatWasNotMeantDestroysNoLastCopy() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 10);
            Path kept = cluster.disk(0)
                    .resolve("deleted/a-" + cluster.state().requireIndex("a").uuid());
            assumeThat(root.toFile().getUsableSpace()).isGreaterThan(10L << 30);

            cluster.admin().deleteIndex("a").join();

            assertThat(kept).isNotEmptyDirectory();
            List<String> ids = new ArrayList<>();
            ForgottenReplica.read(kept.toFile().listFiles()[0].toPath(), (id, _) -> ids.add(id));
            assertThat(ids).hasSize(10);
        }
    }

    /** Nobody can tell that n3 has crashed. If it only hung, it could wake beside the node that is away, and take writes. */
    @Test
    @Execution(CONCURRENT)
    void aReplacementThatNoGroupHasAdmittedDoesNotSpeakForItsPredecessor() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).writeLease(ENDLESS).start(0, 1, 2, 3)) {
            int away = createIndexAndPickAPeerOfN3(cluster, true);
            cluster.crash(away, 3);
            assertThat(cluster.startAs(4, "n3", cluster.disk(4)).joined()).succeedsWithin(TestCluster.PATIENCE);

            assertThatThrownBy(cluster.admin().deleteIndex("a")::join)
                    .hasMessageContaining("waits for nodes [" + name(away) + "]");

            cluster.start(away);
            ClusterNode replacement = cluster.node(4);
            eventually().until(() -> !replacement.catalog().state().isSupplanting("n3"));
            assertThat(replacement.catalog().state().deletions()).isEmpty();
        }
    }

    /** It is still listed as supplanting, for its predecessor's lease, when the deletion closes its replicas. */
    @Test
    @Execution(CONCURRENT)
    void oneThatAllItsGroupsHaveAdmittedDoes() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).writeLease(ENDLESS).start(0, 1, 2, 3)) {
            // A failover of the metadata would use up some of the lease, within which the deletion must begin.
            int away = createIndexAndPickAPeerOfN3(cluster, false);
            cluster.crash(3);
            assertThat(cluster.startAs(4, "n3", cluster.disk(4)).joined()).succeedsWithin(TestCluster.PATIENCE);
            cluster.awaitGreen();
            cluster.crash(away);

            cluster.admin().deleteIndex("a");
            eventually()
                    .until(
                            cluster::state,
                            state -> state.indices().isEmpty()
                                    && state.deletions().isEmpty());
        }
    }

    private static int createIndexAndPickAPeerOfN3(TestCluster cluster, boolean leadingTheMetadata) {
        cluster.awaitGreen();
        cluster.createIndex("a", 4, 2);
        String leader = cluster.awaitGreen().metadataLeader().orElseThrow();
        return number(cluster.groups("a").stream()
                .filter(group -> group.isOn("n3"))
                .flatMap(group -> group.members().stream())
                .filter(node -> !node.equals("n3") && node.equals(leader) == leadingTheMetadata)
                .findFirst()
                .orElseThrow());
    }

    @Test
    @Execution(CONCURRENT)
    void aDeletionWaitsOutTheLeaseOfANodeThatHangsEvenIfThatIsForgotten() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 4, 0);
            IndexInfo index = cluster.state().requireIndex("a");
            assertThat(cluster.state().metadata().hosts()).doesNotContain(name(3));
            try (TestCluster.Deafness _ = cluster.deafen(3)) {
                cluster.admin().deleteIndex("a");
                eventually().until(() -> cluster.state().indices().isEmpty());
                cluster.admin().forgetNode(name(3)).join();

                eventually().until(() -> cluster.state().deletions().isEmpty());
                assertThat(cluster.node(3).catalog().holdsWriteLease()).isFalse();
            }
            GroupInfo onN3 = index.groupsOn(name(3)).getFirst();
            eventually().until(() -> Files.notExists(cluster.folder(3, onN3)));
            cluster.createIndex("a", 1, 2);
            cluster.awaitGreen();
        }
    }
}

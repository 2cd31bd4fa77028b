package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.cluster.NodeConfig;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A user is deleted while one of three nodes is out of touch. */
class RevokedUserTest {
    private static final int AWAY = 2;

    @Test
    void aNodeThatMissedAnAcknowledgedDeletionDoesNotAdmitTheUser() throws IOException {
        try (SecuredCluster cluster = new SecuredCluster(LocalCluster.ofNodes(3))) {
            Login ana = cluster.user("ana", "'sales': 'write'");
            deleteAnaUnheard(cluster).require();
            leaveAlone(cluster);
            assertThat(sendAway(cluster, ana, "GET /").status()).isEqualTo(503);
            sendAway(cluster, cluster.admin, "GET /").require();
        }
    }

    @Test
    void norDoesOneThatIsAGroupsMajority() throws IOException {
        try (SecuredCluster cluster = new SecuredCluster(LocalCluster.ofNodes(3))) {
            Login ana = cluster.user("ana", "'lone': 'write'");
            cluster.send(cluster.admin, "PUT /lone", "{'settings': {'number_of_shards': 3, 'number_of_replicas': 0}}")
                    .require();
            cluster.send(cluster.admin, "PUT /_security/role/readers", "{'rights': {'lone': 'read'}}")
                    .require();
            long began = System.nanoTime();
            deafen(cluster);
            List<CompletableFuture<Response>> changes = List.of(
                    sendAside(cluster, "DELETE /_security/user/ana", ""),
                    sendAside(cluster, "POST /_sql", "{'query': 'REVOKE SELECT ON lone FROM readers'}"));
            CompletableFuture.anyOf(changes.getFirst(), changes.getLast()).join();
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(NodeConfig.WRITE_LEASE);
            changes.forEach(change -> change.join().require());
            leaveAlone(cluster);
            assertThat(sendAway(cluster, ana, "GET /").status()).isEqualTo(503);
        }
    }

    @Test
    void aNodeThatIsAGroupsMajorityAdmitsUsersWhileItsLeaseLasts() throws IOException {
        try (SecuredCluster cluster = new SecuredCluster(LocalCluster.ofNodes(3))) {
            Login bob = cluster.user("bob", "'lone': 'write'");
            cluster.send(cluster.admin, "PUT /lone", "{'settings': {'number_of_shards': 3, 'number_of_replicas': 0}}")
                    .require();
            cluster.nodes.kill(0);
            cluster.nodes.kill(1);
            await("the shorter lease, on queries, lapses")
                    .atMost(Duration.ofSeconds(40))
                    .until(() -> sendAway(cluster, cluster.admin, "GET /lone/_mapping")
                                    .status()
                            == 503);
            sendAway(cluster, bob, "GET /").require();
        }
    }

    @Test
    void afterALossOfMetadataUsersAndRolesReturnOnlyByName() throws IOException {
        try (SecuredCluster cluster = new SecuredCluster(LocalCluster.ofNodes(3))) {
            Login ana = cluster.user("ana", "'*': 'admin'");
            Login bob = cluster.user("bob", "");
            cluster.send(cluster.admin, "PUT /_security/role/ops", "{'rights': {'*': 'admin'}}")
                    .require();
            cluster.send(cluster.admin, "PUT /_security/user/bob", "{'roles': ['ops']}")
                    .require();
            deleteAnaUnheard(cluster).require();
            leaveAlone(cluster);
            sendAway(cluster, cluster.admin, "POST /_cluster/_accept_metadata_loss")
                    .require();
            assertThat(sendAway(cluster, bob, "POST /_security/_resume/bob").status())
                    .isEqualTo(401);
            assertThat(sendAway(cluster, cluster.admin, "POST /_security/_resume/bob,nobody")
                            .body())
                    .contains("no such user or role");
            assertThat(sendAway(cluster, bob, "GET /").status()).isEqualTo(401);

            sendAway(cluster, cluster.admin, "POST /_security/_resume/bob").require();
            assertThat(sendAway(cluster, bob, "POST /_security/_resume/ops").status())
                    .isEqualTo(403);
            sendAway(cluster, cluster.admin, "POST /_security/_resume/ops").require();
            assertThat(sendAway(cluster, bob, "GET /_security/user")
                            .require()
                            .at("/ana/suspended")
                            .asBoolean())
                    .isTrue();
            assertThat(sendAway(cluster, ana, "GET /").status()).isEqualTo(401);
        }
    }

    private static Response deleteAnaUnheard(SecuredCluster cluster) {
        deafen(cluster);
        return cluster.send(cluster.admin, "DELETE /_security/user/ana", "");
    }

    private static CompletableFuture<Response> sendAside(SecuredCluster cluster, String request, String body) {
        return CompletableFuture.supplyAsync(
                () -> cluster.send(cluster.admin, request, body), Thread::startVirtualThread);
    }

    private static void deafen(SecuredCluster cluster) {
        cluster.send(cluster.admin, "GET /_cluster/health?wait_for_status=green&timeout=90s", "")
                .require();
        cluster.nodes.pause(AWAY);
        // This answers the paused node's last poll, so that news of the deletion cannot lie waiting in its socket.
        cluster.send(cluster.admin, "PUT /_security/user/other", "{'password': 'any will do', 'rights': {}}");
    }

    private static void leaveAlone(SecuredCluster cluster) {
        cluster.nodes.kill(0);
        cluster.nodes.kill(1);
        cluster.nodes.resume(AWAY);
    }

    private static Response sendAway(SecuredCluster cluster, Login login, String request) {
        return cluster.send(cluster.nodes.node(AWAY).http(), login, request, "");
    }
}

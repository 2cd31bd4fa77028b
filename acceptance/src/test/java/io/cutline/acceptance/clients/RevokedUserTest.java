package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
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
    void aNodeThatIsAGroupsMajorityGoesOnAndSoTheDeletionIsNotAcknowledged() throws IOException {
        try (SecuredCluster cluster = new SecuredCluster(LocalCluster.ofNodes(3))) {
            cluster.user("ana", "");
            Login bob = cluster.user("bob", "'lone': 'write'");
            cluster.send(cluster.admin, "PUT /lone", "{'settings': {'number_of_shards': 3, 'number_of_replicas': 0}}")
                    .require();
            cluster.send(cluster.admin, "PUT /_security/role/readers", "{'rights': {'lone': 'read'}}")
                    .require();
            Response deletion = deleteAnaUnheard(cluster);
            assertThat(deletion.status()).isEqualTo(503);
            assertThat(deletion.body())
                    .contains("every node but [" + cluster.nodes.node(AWAY).name() + "]");
            Response revocation =
                    cluster.send(cluster.admin, "POST /_sql", "{'query': 'REVOKE SELECT ON lone FROM readers'}");
            assertThat(revocation.status()).isEqualTo(503);
            assertThat(revocation.body()).contains("every node but [");
            leaveAlone(cluster);
            sendAway(cluster, bob, "GET /").require();
        }
    }

    private static Response deleteAnaUnheard(SecuredCluster cluster) {
        cluster.send(cluster.admin, "GET /_cluster/health?wait_for_status=green&timeout=90s", "")
                .require();
        cluster.nodes.pause(AWAY);
        // This answers the paused node's last poll, so that news of the deletion cannot lie waiting in its socket.
        cluster.send(cluster.admin, "PUT /_security/user/other", "{'password': 'any will do', 'rights': {}}");
        return cluster.send(cluster.admin, "DELETE /_security/user/ana", "");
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

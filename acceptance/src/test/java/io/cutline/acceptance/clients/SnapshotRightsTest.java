package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.tools.client.Login;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SecuredCluster.Shared.class)
class SnapshotRightsTest {
    @Test
    void onlyAnAdminOfTheClusterChangesAnythingAndOnlyAMonitorOfItLists(SecuredCluster cluster) {
        Login monitor = cluster.user("snapshot-monitor", "'*': 'write', 'sales': 'admin'");
        Login owner = cluster.user("snapshot-owner", "'sales': 'admin'");
        for (String request : List.of(
                "GET /_snapshot",
                "GET /_snapshot/r",
                "PUT /_snapshot/r",
                "DELETE /_snapshot/r",
                "POST /_snapshot/r/_verify",
                "POST /_adopt/sales-00000000-0000-0000-0000-000000000000?as=sales",
                "POST /_snapshot/r/_cleanup",
                "PUT /_snapshot/r/s",
                "DELETE /_snapshot/r/s",
                "POST /_snapshot/r/s/_restore")) {
            assertThat(cluster.send(monitor, request, "").status()).as(request).isEqualTo(403);
            assertThat(cluster.send(cluster.admin, request, "").status())
                    .as(request)
                    .isIn(200, 400, 404);
        }
        for (String request : List.of("GET /_snapshot/r/_all", "GET /_snapshot/r/s/_status", "GET /_cat/snapshots/r")) {
            assertThat(cluster.send(owner, request, "").status()).as(request).isEqualTo(403);
            assertThat(cluster.send(monitor, request, "").body()).contains("repository_missing_exception");
        }
        assertThat(cluster.send(owner, "GET /_adopt", "").status()).isEqualTo(403);
        assertThat(cluster.send(monitor, "GET /_adopt", "").status()).isEqualTo(200);
    }
}

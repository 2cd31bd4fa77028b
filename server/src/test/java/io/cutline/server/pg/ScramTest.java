package io.cutline.server.pg;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.meta.Logins;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.server.FakeSessions;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Ports;
import io.cutline.server.security.AuditLog;
import io.cutline.server.security.Authority;
import io.cutline.server.security.Credentials;
import io.cutline.server.security.FirstUser;
import io.cutline.server.security.Security;
import io.cutline.server.security.Verifier;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a whole cluster cannot easily be made to show of logging in. */
class ScramTest implements MetadataView {
    private static final String PASSWORD = "a-password";

    private final Ports ports = new Ports();
    private Security security;

    @BeforeEach
    void issue(@TempDir Path dir) throws Exception {
        SimNode node = new Simulation(0).start("a");
        Authority authority = Authority.in(dir);
        authority.setFirstUser(new FirstUser("admin", Verifier.of(PASSWORD).format()));
        security = Credentials.read(authority.issue(List.of("localhost")))
                .forClients(this, new Logins(node, node, this, _ -> new CompletableFuture<>()));
    }

    @AfterEach
    void close() {
        ports.close();
    }

    @Test
    void aLoginThatWasMadeForAnotherCertificateFails() throws Exception {
        // The client sees one certificate and the node has another, as when someone is in the middle.
        int port = listen(new Security(security.tls(), new byte[32], security.users()));
        logIn(port, "admin", "disable");
        assertThatThrownBy(() -> logIn(port, "admin", "require")).hasMessageContaining("authentication failed");
        logIn(listen(security), "admin", "require");
    }

    @Test
    void aNodeThatHasNotJoinedAdmitsTheFirstUserAndCallsNoPasswordWrong() throws Exception {
        int port = listen(security);
        logIn(port, "admin", "prefer");
        assertThatThrownBy(() -> logIn(port, "ana", "prefer")).hasMessageContaining("has not joined");
    }

    @Override
    public ClusterState state() {
        return ClusterState.EMPTY;
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return CompletableFuture.completedFuture(state());
    }

    private int listen(Security secured) throws IOException {
        var protocol = new PgProtocol(
                new FakeSessions(),
                new Budget(1 << 20),
                new Budget(1 << 20),
                new SimpleMeterRegistry(),
                Optional.of(secured),
                AuditLog.OFF);
        return ports.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                protocol,
                Thread.ofVirtual().factory());
    }

    private static void logIn(int port, String user, String binding) throws SQLException {
        String url =
                "jdbc:postgresql://127.0.0.1:%s/cutline?sslmode=require&assumeMinServerVersion=15&channelBinding=%s"
                        .formatted(port, binding);
        DriverManager.getConnection(url, user, PASSWORD).close();
    }
}

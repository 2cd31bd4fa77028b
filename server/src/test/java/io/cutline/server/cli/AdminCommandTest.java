package io.cutline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminCommandTest {
    private final List<String> paths = new CopyOnWriteArrayList<>();

    /** As from a gateway in front of the node, or another program on its port. */
    @ParameterizedTest
    @CsvSource({"504, '{\"message\": \"timeout\"}'", "302, ''", "200, '{\"status\": \"up\"}'", "502, ''", "200, <html>"
    })
    void onlyANodesAcknowledgementIsASuccess(int status, String body) {
        assertThatIOException()
                .isThrownBy(() -> against(status, body, admin -> admin.forgetNode("n1")))
                .withMessageContaining("127.0.0.1");
    }

    @Test
    void aNameArrivesAsItWasTyped() throws IOException {
        against(200, "{\"acknowledged\": true}", admin -> admin.resume(List.of("ana b")));
        assertThat(paths).containsExactly("/_security/_resume/ana b");
    }

    @ParameterizedTest
    @CsvSource({"ours, true, false", "ours, false, true", "another, true, true"})
    void aLossOfMetadataIsNotAcceptedBesideAVoterThatHasALeader(String cluster, boolean isLed, boolean isAccepted)
            throws IOException {
        HttpServer voter =
                serve(200, "{\"cluster_uuid\": \"%s\", \"discovered_cluster_manager\": %b}".formatted(cluster, isLed));
        String node = "{\"cluster_uuid\": \"ours\", \"acknowledged\": true, \"http\": {\"n1\": \"%s\"}}"
                .formatted(addressOf(voter));
        try {
            Throwable refusal = catchThrowable(() -> against(200, node, AdminCommand::acceptMetadataLoss));

            assertThat(paths.contains("/_cluster/_accept_metadata_loss")).isEqualTo(isAccepted);
            assertThat(String.valueOf(refusal)).contains(isAccepted ? "null" : "a leader among nodes [n1]");
        } finally {
            voter.stop(0);
        }
    }

    private static String addressOf(HttpServer server) {
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private HttpServer serve(int status, String body) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                paths.add(exchange.getRequestURI().getPath());
                exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : 0);
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
        return server;
    }

    private void against(int status, String body, IOConsumer<AdminCommand> command) throws IOException {
        HttpServer server = serve(status, body);
        try {
            AdminCommand admin = new AdminCommand();
            admin.http = addressOf(server);
            command.accept(admin);
        } finally {
            server.stop(0);
        }
    }
}

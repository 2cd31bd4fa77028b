package io.cutline.server.cli;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start that fails stops its nodes. */
class ClusterCommandTest {
    @TempDir
    Path data;

    @Test
    void aStartGoesOnIfAnotherHasJustFoundedTheCluster() {
        assertThatCode(() -> foundThroughANodeThatRefuses("some-cluster")).doesNotThrowAnyException();
    }

    @Test
    void anyOtherRefusalFailsIt() {
        assertThatIOException()
                .isThrownBy(() -> foundThroughANodeThatRefuses("_na_"))
                .withMessage("refused");
    }

    private void foundThroughANodeThatRefuses(String cluster) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                boolean founds = exchange.getRequestMethod().equals("POST");
                String body =
                        founds ? "{\"error\": {\"reason\": \"refused\"}}" : "{\"cluster_uuid\": \"" + cluster + "\"}";
                exchange.sendResponseHeaders(founds ? 400 : 200, 0);
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
        });
        node.start();
        try {
            String http = "127.0.0.1:" + node.getAddress().getPort();
            var member = new Layout.Member("n0", ProcessHandle.current().pid(), "", http, "", data.toString(), "");
            ClusterCommand.found(new Layout(List.of(member), List.of(), null, null, null, null, true));
        } finally {
            node.stop(0);
        }
    }
}

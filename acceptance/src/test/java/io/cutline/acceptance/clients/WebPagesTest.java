package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A cluster on loopback, with no passwords, gets the requests that a browser would send for a hostile page. */
@ExtendWith(SharedCluster.class)
class WebPagesTest {
    private final LocalCluster cluster;
    private final String own;

    WebPagesTest(LocalCluster cluster) {
        this.cluster = cluster;
        own = cluster.node(0).http();
    }

    @Test
    void anotherOriginIsRefused() throws IOException {
        cluster.rest(0).put("/forged", "{}").require();
        for (String origin :
                List.of("http://evil.example", "null", "http://127.0.0.1:1", "http://" + own + ".evil.example")) {
            assertThat(status("POST /forged/_doc", "Host: " + own, "Origin: " + origin))
                    .isEqualTo(403);
        }
        assertThat(status("GET /parts/_count", "Host: " + own, "Sec-Fetch-Site: cross-site"))
                .isEqualTo(403);
        assertThat(status("GET /", "Host: " + own, "Sec-Fetch-Site: same-site", "Sec-Fetch-Dest: iframe"))
                .isEqualTo(403);
        assertThat(cluster.rest(0).get("/forged/_count").require().path("count").asInt())
                .isZero();
    }

    @Test
    void aNameThatWasPointedAtLoopbackIsRefused() throws IOException {
        for (String host : List.of("evil.example:9240", "localhost.evil.example", "127.0.0.1.evil.example")) {
            assertThat(status("GET /parts/_count", "Host: " + host)).isEqualTo(403);
            assertThat(status("POST /_refresh", "Host: " + host, "Origin: http://" + host))
                    .isEqualTo(403);
        }
    }

    @Test
    void theNodesOwnPagesLinksAndPlainClientsAreServed() throws IOException {
        assertThat(status("POST /parts/_count", "Host: " + own, "Origin: http://" + own, "Sec-Fetch-Site: same-origin"))
                .isEqualTo(200);
        assertThat(status("GET /", "Host: " + own, "Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"))
                .isEqualTo(200);
        for (String host : List.of("localhost:9240", "[::1]:9240", "127.0.0.1")) {
            assertThat(status("GET /parts/_count", "Host: " + host)).isEqualTo(200);
        }
    }

    @Test
    void theSqlPortTakesNoHttp() throws IOException {
        assertThat(send(cluster.node(0).sql(), "POST / HTTP/1.1\r\n\r\n")).contains("FATAL", "invalid message length");
    }

    private int status(String request, String... headers) throws IOException {
        String head = request + " HTTP/1.1\r\n" + String.join("\r\n", headers);
        return Integer.parseInt(send(own, head + "\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}")
                .substring(9, 12));
    }

    private static String send(String address, String text) throws IOException {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(address.replaceFirst(".*:", "")))) {
            socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
        }
    }
}

package io.cutline.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client that has hung up may have made a new snapshot of the same name, before the store answers the listing of its deletion. */
class AbandonedSnapshotDeletionTest {
    private static final UUID ID = new UUID(1, 1);

    private final CompletableFuture<Void> listing = new CompletableFuture<>();
    private final CompletableFuture<Void> hungUp = new CompletableFuture<>();
    private final List<String> deleted = new CopyOnWriteArrayList<>();

    @Test
    void itDeletesNothing() throws IOException {
        HttpServer store = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        store.createContext("/", this::answer);
        store.start();
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            cluster.rest(0)
                    .put("/_snapshot/r?verify=false", """
                    {"type": "s3", "settings": {"bucket": "bucket", "endpoint": "http://127.0.0.1:%d", "access_key": "ACCESS", "secret_key": "SECRET"}}""".formatted(
                                    store.getAddress().getPort()))
                    .require();
            URI node = URI.create("http://" + cluster.node(0).http());
            try (Socket client = new Socket(node.getHost(), node.getPort())) {
                client.setSoTimeout(60_000);
                client.getOutputStream()
                        .write("DELETE /_snapshot/r/renewed HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
                assertThat(listing).succeedsWithin(Duration.ofMinutes(1));
                client.shutdownOutput();
                assertThat(client.getInputStream().read()).isEqualTo(-1);
            } finally {
                hungUp.complete(null);
            }
            cluster.rest(0).delete("/_snapshot/r/unwanted").require();

            assertThat(deleted).containsExactly("/bucket/snapshots/unwanted." + ID);
        } finally {
            store.stop(0);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            listing.complete(null);
            hungUp.join();
            if (exchange.getRequestMethod().equals("DELETE")) {
                deleted.add(exchange.getRequestURI().getPath());
                exchange.sendResponseHeaders(204, -1);
                return;
            } else if (exchange.getRequestMethod().equals("PUT")) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, -1);
                return;
            } else if (exchange.getRequestURI().getQuery() == null) {
                exchange.sendResponseHeaders(404, 0);
                exchange.getResponseBody().write("<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
                return;
            }
            String page = Stream.of("renewed", "unwanted")
                    .filter(_ -> deleted.isEmpty())
                    .filter(_ -> exchange.getRequestURI().getQuery().contains("prefix=snapshots"))
                    .map(name -> "<Contents><Key>snapshots/" + name + "." + ID + "</Key><Size>1</Size></Contents>")
                    .collect(Collectors.joining(
                            "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(page.getBytes(UTF_8));
        }
    }
}

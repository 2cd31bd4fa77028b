package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.Documents;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.ClusterState;
import io.cutline.server.http.Authenticator;
import io.cutline.server.http.HttpProtocol;
import io.cutline.server.http.Json;
import io.cutline.server.http.Router;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Ports;
import io.cutline.server.security.AuditLog;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bulks of three times the memory for requests. There is no index, so each item is answered with 404. */
class LargeBulkTest {
    private static final List<String> IDS =
            IntStream.range(0, 90_000).mapToObj(Integer::toString).toList();
    private static final String BODY = IDS.stream()
            .map("{\"index\":{\"_id\":\"%s\"}}\r\n{\"k\":1}\n"::formatted)
            .collect(Collectors.joining());

    @TempDir
    Path folder;

    private final Ports ports = new Ports();
    private final AtomicInteger lookUps = new AtomicInteger();
    private int port;

    @BeforeEach
    void listen() throws IOException {
        SimNode door = new Simulation(1).start("door");
        Catalog catalog = new Catalog() {
            @Override
            public ClusterState state() {
                return ClusterState.EMPTY;
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                lookUps.incrementAndGet();
                return CompletableFuture.completedFuture(state());
            }
        };
        var meters = new SimpleMeterRegistry();
        Router router = new Router();
        new BulkEndpoint(catalog, new Documents(door, door, new PeerHealth(door, door), catalog), null, null, meters)
                .addTo(router, folder.resolve("spill"));
        port = ports.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new HttpProtocol(router, new Budget(1 << 20), meters, new Authenticator.Open(), AuditLog.OFF),
                Thread.ofVirtual().factory());
    }

    @AfterEach
    void stop() {
        ports.close();
    }

    private HttpResponse<String> post(String body) throws IOException, InterruptedException {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/t/_bulk"))
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    @Test
    void everyItemIsAnsweredInOrder() throws IOException, InterruptedException {
        HttpResponse<String> reply = post(BODY);
        assertThat(reply.statusCode()).isEqualTo(200);
        var json = Json.MAPPER.readTree(reply.body());
        assertThat(json.get("errors").asBoolean()).isTrue();
        assertThat(json.findValuesAsText("_id")).isEqualTo(IDS);
        assertThat(lookUps).hasValue(1);
    }

    @Test
    void aLastLineThatNamesNoActionRefusesAllBeforeAnyIsSent() throws IOException, InterruptedException {
        assertThat(post(BODY + "{}\n").body()).contains("line 180001 should name an action");
        assertThat(lookUps).hasValue(0);
    }

    @Test
    void aDiskThatTakesNoFileRefusesAllBeforeAnyIsSent() throws IOException, InterruptedException {
        Files.createFile(folder.resolve("spill"));
        assertThat(post(BODY).statusCode()).isEqualTo(503);
        assertThat(lookUps).hasValue(0);
    }
}

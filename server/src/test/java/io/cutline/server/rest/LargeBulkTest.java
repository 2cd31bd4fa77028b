package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.Portion;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.ingest.Ingest;
import io.cutline.metadata.Admin;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.server.http.Authenticator;
import io.cutline.server.http.HttpProtocol;
import io.cutline.server.http.Json;
import io.cutline.server.http.Router;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Ports;
import io.cutline.server.security.AuditLog;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulks of three times the memory for requests. Unless a test makes the index, each item is answered with 404. */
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
    private final CompletableFuture<IndexInfo> mapped = new CompletableFuture<>();
    private final AtomicLong seqNos = new AtomicLong();
    private volatile ClusterState known = ClusterState.EMPTY;
    private volatile Runnable atTheLastWrite;
    private volatile boolean isOutOfTouch;
    private int port;

    @BeforeEach
    void listen() throws IOException {
        SimNode door = new Simulation(1).start("door");
        MetadataView catalog = new MetadataView() {
            @Override
            public ClusterState state() {
                return known;
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                lookUps.incrementAndGet();
                return isOutOfTouch
                        ? CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no leader"))
                        : CompletableFuture.completedFuture(state());
            }
        };
        var meters = new SimpleMeterRegistry();
        Router router = new Router();
        Documents documents = new Documents(door, door, new PeerHealth(door, door), catalog);
        Admin admin = Reflection.newProxy(Admin.class, (_, _, _) -> mapped);
        new BulkEndpoint(
                        new Ingest(catalog, documents, admin, IndexDefinition::fromTemplates, this::save), null, meters)
                .addTo(router, folder.resolve("spill"));
        port = ports.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new HttpProtocol(router, new Budget(1 << 20), meters, new Authenticator.Open(), AuditLog.OFF),
                Thread.ofVirtual().factory());
    }

    private CompletableFuture<List<WriteResult>> save(IndexInfo index, List<Write> writes, Portion portion) {
        if (writes.stream().anyMatch(write -> write.id().equals("last"))) {
            atTheLastWrite.run();
        }
        return CompletableFuture.completedFuture(writes.stream()
                .<WriteResult>map(_ -> new WriteResult.Applied(
                        WriteResult.Effect.CREATED, new Version(seqNos.getAndIncrement(), 1, 1)))
                .toList());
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
                            .timeout(Duration.ofSeconds(60))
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
    void aFieldThatCannotBeMappedHoldsUpAndFailsNoOtherDocumentOfALaterSlice()
            throws IOException, InterruptedException {
        atTheLastWrite = () -> mapped.completeExceptionally(ErrorCode.UNAVAILABLE.error("a group has no leader"));
        assertThat(writeTwiceToADocumentWithANewField())
                .map(item -> item.get("status").asInt())
                .containsExactly(503, 503);
    }

    @Test
    void writesThatWaitedForTheirFieldAreAppliedOnceAndInOrder() throws IOException, InterruptedException {
        atTheLastWrite = () -> mapped.complete(known.requireIndex("t"));
        assertThat(writeTwiceToADocumentWithANewField())
                .map(item -> item.get("_seq_no").asInt())
                .containsExactly(IDS.size() + 1, IDS.size() + 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWritePassesOneToItsDocumentThatFailedUnderAnotherName(boolean inALaterSlice)
            throws IOException, InterruptedException {
        known = known.withIndex(index("t", Mapping.EMPTY))
                .withIndex(index("u", Mapping.EMPTY).withAliases(Map.of("alias", AliasWrites.ALWAYS), 0));
        isOutOfTouch = true;
        String item = "{\"create\":{\"_index\":\"%s\",\"_id\":\"%s\"}}\n{}\n";
        String body = item.formatted("u", "a")
                + item.formatted("alias", "a")
                + item.formatted("u", "a")
                + (inALaterSlice ? BODY : "")
                + item.formatted("u", "b")
                + item.formatted("t", "a")
                + item.formatted("u", "a");

        assertThat(Json.MAPPER.readTree(post(body).body()).findValues("create"))
                .map(result -> result.get("status").asInt())
                .containsExactly(201, 503, 503, 201, 201, 503);
    }

    private static IndexInfo index(String name, Mapping mapping) {
        var group = new GroupInfo(new UUID(1, name.hashCode()), 0, 1, List.of("a"), List.of("a"));
        return new IndexInfo(
                name, new UUID(0, name.hashCode()), 0, true, new IndexSettings(1, 0, 1), mapping, List.of(group));
    }

    /** Gives the results of those two writes. All others must be saved. */
    private List<JsonNode> writeTwiceToADocumentWithANewField() throws IOException, InterruptedException {
        var mapping = new Mapping(
                List.of(new Mapping.Field("k", FieldType.LONG, Map.of())), Map.of("", Mapping.Dynamic.TRUE), "", 0, 0);
        known = known.withIndex(index("t", mapping));
        String item = "{\"index\":{\"_id\":\"%s\"}}\n{\"%s\":1}\n";
        String body = item.formatted("a", "new") + BODY + item.formatted("a", "k") + item.formatted("last", "k");
        List<JsonNode> items =
                new ArrayList<>(Json.MAPPER.readTree(post(body).body()).findValues("index"));
        List<JsonNode> both = List.of(items.removeFirst(), items.remove(IDS.size()));
        assertThat(items)
                .hasSize(IDS.size() + 1)
                .allMatch(saved -> saved.get("status").asInt() == 201);
        assertThat(items.subList(0, IDS.size()))
                .map(saved -> saved.get("_id").asText())
                .isEqualTo(IDS);
        return both;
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

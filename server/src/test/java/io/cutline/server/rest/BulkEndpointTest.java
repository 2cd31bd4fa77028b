package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.cluster.write.Documents;
import io.cutline.core.access.Caller;
import io.cutline.core.data.Mapping;
import io.cutline.ingest.Ingest;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.net.Budget;
import io.cutline.shard.Write;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One index is flooded. The catalog then forgets every index, so that an item that finds room is answered at once, with 404. */
class BulkEndpointTest {
    private static final IndexInfo FLOODED = new IndexInfo(
            "flooded",
            new UUID(0, 0),
            0,
            true,
            new IndexSettings(1, 0, 1),
            Mapping.EMPTY,
            List.of(new GroupInfo(new UUID(1, 0), 0, 1, List.of("away"), List.of("away"))));

    private Budget budget = new Budget(64 << 20);
    private ClusterState known = ClusterState.EMPTY.withIndex(FLOODED);
    private BulkEndpoint endpoint;

    @BeforeEach
    void flood() {
        Simulation sim = new Simulation(1);
        SimNode door = sim.start("door");
        MetadataView catalog = new MetadataView() {
            @Override
            public ClusterState state() {
                return known;
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return CompletableFuture.completedFuture(known);
            }
        };
        Documents documents = new Documents(door, door, new PeerHealth(door, door), catalog);
        for (int i = 0; i < 20; i++) {
            documents.write(FLOODED, List.of(new Write.Create("id" + i, new byte[200_000])));
        }
        sim.run(Duration.ofMillis(500));
        known = ClusterState.EMPTY;
        endpoint = new BulkEndpoint(
                new Ingest(catalog, documents, null, IndexDefinition::fromTemplates), null, new SimpleMeterRegistry());
    }

    @Test
    void aBulkThatIsNearlyAllForAFloodedIndexIsRefusedItemByItemWhateverComesFirst() throws IOException {
        for (int before : List.of(0, 1, 30)) {
            assertThat(statuses(items("calm", before) + items("flooded", 500)))
                    .hasSize(before + 500)
                    .containsOnly("429");
        }
        assertThat(statuses(items("flooded", 100))).hasSize(100).containsOnly("429");
    }

    @Test
    void eachRefusedItemHasItsOwnActionIndexAndId() throws IOException {
        String body = numbered("{\"create\":{\"_index\":\"flooded\",\"_id\":\"%d\"}}\n{}\n", 500) + """
                {"create":{"_index":"flooded","_id":"é\\u0041"}}
                {}
                {"create":{"_index":"flooded","_id":"a\\"}}
                {}
                {"delete":{"_id":7,"_index":"calm"}}""";
        JsonNode reply = reply(body);
        assertThat(reply.get("errors").asBoolean()).isTrue();
        assertThat(reply.findValuesAsText("type")).hasSize(503).containsOnly("rejected_execution_exception");
        assertThat(reply.at("/items/0/create/error/reason").asText()).contains("faster");
        assertThat(reply.at("/items/499/create/_id").asText()).isEqualTo("499");
        assertThat(reply.at("/items/500/create/_id").asText()).isEqualTo("éA");
        assertThat(reply.at("/items/502/delete").toString()).startsWith("{\"_index\":\"calm\",\"_id\":\"7\"");
    }

    @Test
    void anAliasSharesTheRoomOfItsIndex() throws IOException {
        // Not open, so that an item that finds room is answered at once.
        var index = new IndexInfo("flooded", FLOODED.uuid(), 0, false, FLOODED.settings(), Mapping.EMPTY, List.of());
        known = ClusterState.EMPTY.withIndex(index.withAliases(Map.of("live", AliasWrites.IF_ALONE), 1));
        assertThat(statuses(items("live", 500) + items("flooded", 10))).containsOnly("429");
    }

    /** Each item that is parsed is charged for. With the smaller budgets the bulk would be applied in slices, and with the least it is too large for memory. */
    @ParameterizedTest
    @ValueSource(ints = {64 << 10, 1 << 20, 64 << 20})
    void aBulkIsRefusedWithoutBeingParsed(int budgetBytes) throws IOException {
        budget = new Budget(budgetBytes);
        String body = numbered("{\"index\": {\"_index\": \"flooded\", \"_id\": \"%d\"}}\n{\"k\":1}\n", 500)
                + numbered("{\"delete\":{\"_id\":\"d%d\",\"_index\":\"flooded\"}}\r\n", 500);
        assertThat(statuses(items("calm", 1) + "\n" + body)).hasSize(1001).containsOnly("429");
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void soIsOneWhoseActionsAlternateOrWhoseDocumentsAreLong() throws IOException {
        String body = numbered(
                "{\"update\":{\"_index\":\"flooded\",\"_id\":\"%1$d\"}}\n{\"doc\":{\"k\":\"" + "x".repeat(20_000)
                        + "\"}}\n{\"delete\":{\"_index\":\"flooded\",\"_id\":\"%1$d\"}}\n",
                50);
        assertThat(statuses(body)).hasSize(100).containsOnly("429");
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void linesThatOnlyLookLikeAFloodedIndexsAreNotRefusedWithIt() throws IOException {
        String flooded = "{\"delete\":{\"_id\":\"%d\",\"_index\":\"flooded\"}}\n";
        assertThat(statuses(numbered(flooded, 100) + numbered(flooded.replace("flooded", "floated"), 500))
                        .subList(100, 600))
                .containsOnly("404");

        String sourceLikeAction = "{\"index\":{\"_index\":\"calm\"}}\n" + flooded;
        assertThat(statuses(numbered(flooded, 100) + numbered(sourceLikeAction, 500))
                        .subList(100, 600))
                .containsOnly("404");
    }

    @Test
    void aSmallPartForAFloodedIndexIsRefusedAlone() throws IOException {
        List<String> statuses = statuses(items("flooded", 30) + items("calm", 1000));
        assertThat(statuses.subList(0, 30)).containsOnly("429");
        assertThat(statuses.subList(30, 1030)).containsOnly("404");
    }

    @Test
    void aLargePartForAFloodedIndexGetsNoneOfACalmOnesItemsRefused() throws IOException {
        List<String> statuses = statuses(items("calm", 500) + items("flooded", 500));
        assertThat(statuses.subList(0, 500)).containsOnly("404");
        assertThat(statuses.subList(500, 1000)).containsOnly("429");
    }

    @Test
    void aBulkOfNothingButLightPartsIsNotTakenLikeASingleWrite() throws IOException {
        String others =
                IntStream.range(0, 50).mapToObj(i -> items("calm" + i, 10)).collect(Collectors.joining());
        List<String> statuses = statuses(items("flooded", 10) + others);
        assertThat(statuses.subList(0, 10)).containsOnly("429");
        assertThat(statuses.subList(10, 510)).containsOnly("404");
    }

    @Test
    void oneItemForAFloodedIndexIsTakenLikeASingleWrite() throws IOException {
        assertThat(statuses(items("flooded", 1) + items("calm", 500))).containsOnly("404");
    }

    private static String items(String index, int count) {
        return "{\"index\":{\"_index\":\"%s\"}}\n{\"k\":1234567890}\n"
                .formatted(index)
                .repeat(count);
    }

    private static String numbered(String pattern, int count) {
        return IntStream.range(0, count).mapToObj(pattern::formatted).collect(Collectors.joining());
    }

    private List<String> statuses(String body) throws IOException {
        return reply(body).findValuesAsText("status");
    }

    private JsonNode reply(String body) throws IOException {
        Budget.Share memory = budget.newShare();
        Reply reply = endpoint.bulk(
                new Request(Map.of(), body.getBytes(StandardCharsets.UTF_8), memory, null, Caller.UNRESTRICTED, false));
        StringWriter text = new StringWriter();
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            ((Reply.Streamed) reply).body().write(json);
        }
        return Json.MAPPER.readTree(text.toString());
    }
}

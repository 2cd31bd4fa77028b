package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.server.http.Spool;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answer to a bulk that is refused unparsed. */
class RefusedItemsTest {
    private static final List<String> IDS =
            List.of("plain", "with space", "é€", "back\\slash", "tab\t", "x".repeat(400));
    private static final List<String> ACTIONS = List.of("index", "create", "update", "delete");

    private final Map<String, Integer> tally = new HashMap<>();

    @ParameterizedTest(name = "pretty: {0}")
    @ValueSource(booleans = {false, true})
    void eachItemHasItsOwnActionIndexAndId(boolean pretty) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        StringBuilder body = new StringBuilder();
        List<String> expected = new ArrayList<>();
        for (int item = 0; item < 3000; item++) {
            String action = ACTIONS.get(random.nextInt(ACTIONS.size()));
            String index = random.nextBoolean() ? "usual" : "índex";
            String id = IDS.get(random.nextInt(4) > 0 ? 0 : random.nextInt(IDS.size())) + item;
            String named = index.equals("usual") ? "" : "\"_index\":\"" + index + "\",";
            body.append("{\"%s\":{%s\"_id\":%s}}\n".formatted(action, named, Json.MAPPER.writeValueAsString(id)))
                    .append(action.equals("delete") ? "" : "{\"doc\":{}}\n")
                    .append(random.nextInt(20) == 0 ? "\n" : "");
            expected.add(action + " " + index + " " + id + " 429 " + (item == 0 ? "too fast" : "try again shortly"));
        }

        assertThat(refusalOf(body.toString(), pretty).valueStream().map(RefusedItemsTest::describe))
                .containsExactlyElementsOf(expected);
        assertThat(tally).containsOnlyKeys("usual", "índex");
    }

    @Test
    void itemsWithoutAnIdAreCountedAndAnswered() throws IOException {
        String item = "{\"index\":{}}\n{\"k\":1}\n";
        JsonNode items = refusalOf(item.repeat(2000), false);

        assertThat(items)
                .hasSize(2000)
                .allMatch(one -> !one.at("/index/_id").asText().isEmpty());
        assertThat(tally).containsExactly(Map.entry("usual", 2000 * (item.length() - 1)));
    }

    private JsonNode refusalOf(String body, boolean pretty) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (Spool spool = Spool.inMemory();
                JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            spool.write(body.getBytes(StandardCharsets.UTF_8));
            if (pretty) {
                json.useDefaultPrettyPrinter();
            }
            json.writeStartArray();
            RefusedItems items = new RefusedItems(json, ErrorCode.OVERLOADED.error("too fast"));
            BulkSkimmer.skim(spool, "usual", (index, bytes) -> tally.merge(index, bytes, Integer::sum))
                    .orElseThrow()
                    .forEachItem(items);
            assertThat(items.finish()).isPositive();
            json.writeEndArray();
        }
        return Json.MAPPER.readTree(text.toByteArray());
    }

    private static String describe(JsonNode item) {
        String action = item.fieldNames().next();
        JsonNode its = item.get(action);
        return String.join(
                " ",
                action,
                its.get("_index").asText(),
                its.get("_id").asText(),
                its.get("status").asText(),
                its.at("/error/reason").asText());
    }
}

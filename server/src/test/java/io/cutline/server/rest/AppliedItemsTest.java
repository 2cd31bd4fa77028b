package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.core.data.Mapping;
import io.cutline.ingest.WriteOutcome;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.server.http.Json;
import io.cutline.shard.Version;
import io.cutline.shard.WriteResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AppliedItemsTest {
    private static final List<IndexInfo> INDICES = Stream.of(
                    "orders", "bücher-😀", "a\",\"_shard\":,\"_primary_term\":")
            .map(AppliedItemsTest::index)
            .toList();
    private static final List<String> IDS = List.of("7", "PO 17/a", "a\"b", "a\\b", "a\nb", "é", "😀", "x".repeat(512));

    private int taken;

    @Test
    void theyAreSpelledAsAnyItemIs() throws IOException {
        assertThat(reply(true, false)).isEqualTo(reply(false, false));
        assertThat(taken).isGreaterThan(100);
        assertThat(reply(true, true)).isEqualTo(reply(false, true));
    }

    private String reply(boolean framed, boolean pretty) throws IOException {
        var random = new SplittableRandom(1);
        var applied = new AppliedItems();
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
            if (pretty) {
                json.useDefaultPrettyPrinter();
            }
            json.writeStartArray();
            for (int item = 0; item < 1000; item++) {
                Action action = any(List.of(Action.values()), random);
                IndexInfo index = any(INDICES, random);
                String id = any(IDS, random);
                var result = new WriteResult.Applied(
                        any(List.of(WriteResult.Effect.values()), random),
                        new Version(random.nextLong(1L << 40), random.nextInt(99), random.nextLong(Long.MAX_VALUE)));
                if (framed && applied.write(json, action, id, index, result)) {
                    taken++;
                } else {
                    BulkItems.write(json, action, index.name(), id, new WriteOutcome.InIndex(index, result));
                }
            }
            json.writeEndArray();
        }
        return bytes.toString(StandardCharsets.UTF_8);
    }

    private static <T> T any(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static IndexInfo index(String name) {
        var group = new GroupInfo(new UUID(1, 0), 0, 20, List.of("a"), List.of("a"));
        return new IndexInfo(
                name,
                new UUID(0, name.hashCode()),
                0,
                true,
                new IndexSettings(20, name.length() % 3, 1),
                Mapping.EMPTY,
                List.of(group));
    }
}

package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.core.data.Batch;
import io.cutline.core.expr.value.Zone;
import io.cutline.server.encode.RandomRows;
import io.cutline.server.http.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonRowsTest {
    @Test
    void plainRowsAreWhatJacksonWrites() throws IOException {
        RandomRows random = new RandomRows(1);
        for (int round = 0; round < 1500; round++) {
            Batch batch = random.batch();
            Zone zone = random.zone();

            assertThat(twice(json -> ResultJson.rows(json, batch, zone)))
                    .isEqualTo(twice(json ->
                            IntStream.range(0, batch.rows()).forEach(row -> ResultJson.row(json, batch, row, zone))));
        }
    }

    /** Jackson escapes a character of four bytes, which means the same. */
    private static String twice(Consumer<JsonGenerator> rows) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
            json.writeStartArray();
            rows.accept(json);
            rows.accept(json);
            json.writeEndArray();
        }
        return out.toString(StandardCharsets.UTF_8).replace("\\uD83D\\uDE00", "😀");
    }
}

package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.WireLevel;
import io.cutline.server.http.Json;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SinkMappingsTest {
    @AfterEach
    void finishUpgrade() {
        WireLevel.startProcessAt(WireLevel.NEWEST);
    }

    @Test
    void whatAnEarlierBuildRefusesWaitsForTheEndOfTheUpgrade() {
        ObjectNode wide = Json.object();
        for (int i = 0; i <= Mapping.MAX_FIELDS; i++) {
            wide.withObjectProperty("properties").putObject("f" + i).put("type", "long");
        }
        ObjectNode wordy = Json.object();
        wordy.putArray(MappingJson.TEMPLATES).addObject().putObject("x".repeat(16 << 10));

        for (ObjectNode mappings : List.of(Json.object().put("date_detection", false), wide, wordy)) {
            WireLevel.startProcessAt(6);
            SinkMappings.requireUsableByAll(Json.object().put("date_detection", true));
            assertThatThrownBy(() -> SinkMappings.requireUsableByAll(mappings)).hasMessageContaining("finish-upgrade");
            WireLevel.startProcessAt(7);
            SinkMappings.requireUsableByAll(mappings);
        }
    }
}

package io.cutline.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.server.http.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetypedFieldsTest {
    private final ObjectNode mappings = json("""
            {'properties': {
              'o': {'properties': {'at': {'type': 'date', 'format': 'epoch_second'}}},
              'tag': {'type': 'text', 'fields': {'raw': {'type': 'keyword', 'ignore_above': 9}}},
              'n': {'type': 'integer', 'ignore_malformed': true}}}""");

    private static ObjectNode json(String text) {
        return Json.parse(text.replace('\'', '"').getBytes(UTF_8), "a mapping");
    }

    @Test
    void aFieldKeepsItsSubFieldsAndTheOptionsThatItsTypeTakes() {
        assertThat(RetypedFields.of(mappings, Map.of("o.at", "date_nanos", "tag.raw", "long", "n", "long")))
                .isEqualTo(json("""
                        {'o.at': {'type': 'date_nanos', 'format': 'epoch_second'},
                         'tag': {'type': 'text', 'fields': {'raw': {'type': 'long'}}},
                         'n': {'type': 'long', 'ignore_malformed': true}}"""));
    }

    @Test
    void anOptionThatWouldHideNewMisfitsIsNotKeptUnasked() {
        assertThatThrownBy(() -> RetypedFields.of(mappings, Map.of("n", "byte")))
                .hasMessageContaining("has ignore_malformed");
    }
}

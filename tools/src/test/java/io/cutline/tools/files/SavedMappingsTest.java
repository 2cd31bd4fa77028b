package io.cutline.tools.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The mappings that a reshape at wire level 9 could leave, and that no request makes. */
class SavedMappingsTest {
    private static JsonNode field(String definition) {
        return Json.parse(("{'properties': {'tag': " + definition + "}}").replace('\'', '"'));
    }

    @Test
    void aFieldBelowAValueIsASubFieldAgain() {
        JsonNode saved = field("{'type': 'text', 'properties': {'raw': {'type': 'long'}}}");

        SavedMappings.spellOut(saved, new Manifest(Manifest.FORMAT, 9, "", null, List.of(), null, null));

        assertThat(saved).isEqualTo(field("{'type': 'text', 'fields': {'raw': {'type': 'long'}}}"));
    }

    @Test
    void aFifthSubFieldIsLeftOutAndNamed() {
        JsonNode saved = field("""
                {'type': 'text', 'fields': {'a': {'type': 'text'}, 'b': {'type': 'text'}, 'c': {'type': 'text'},
                                            'd': {'type': 'text'}, 'e': {'type': 'date'}}}""");

        assertThat(SavedMappings.dropExcessSubFields(saved)).containsExactly("tag.d");
        assertThat(saved.at("/properties/tag/fields").fieldNames()).toIterable().containsExactly("a", "b", "c", "e");
    }
}

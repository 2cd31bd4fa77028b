package io.cutline.server.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Mapping;
import io.cutline.server.http.Json;
import io.cutline.shard.document.DocumentParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingJsonTest {
    private static final String WITH_NULL_VALUE = """
            {"properties": {"n": {"type": "long", "null_value": 7}}}""";

    private static Mapping parse(String json, Mapping existing) {
        return existing.with(MappingJson.parse(Json.parse(json.getBytes(UTF_8), "a mapping"), existing));
    }

    private static Object valueOfEmptyText(Mapping mapping) {
        return new DocumentParser(mapping).parse("{\"n\": \"\"}".getBytes(UTF_8))[0];
    }

    @Test
    void aFieldFromBeforeTheUpgradeReadsEmptyTextAsItsLogDid() {
        Mapping earlier = parse(WITH_NULL_VALUE.replace("7", "7, \"empty_takes_null_value\": false"), Mapping.EMPTY);

        assertThat(valueOfEmptyText(earlier)).isNull();
        assertThat(valueOfEmptyText(parse(WITH_NULL_VALUE, Mapping.EMPTY))).isEqualTo(7L);
        assertThat(parse(WITH_NULL_VALUE, earlier)).as("sent again").isEqualTo(earlier);
        assertThat(parse(MappingJson.render(earlier).toString(), Mapping.EMPTY))
                .as("copied")
                .isEqualTo(earlier);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"enabled": false}                                        | cannot be disabled
            {"properties": {"o": {"enabled": false}}}                 | [o.a] is mapped
            {"properties": {"o": {"type": "binary"}}}                 | [o.a] is mapped
            {"properties": {"l": {"type": "nested", "enabled": false}}} | [l] is mapped
            {"properties": {"l": {"type": "object"}}}                 | from NESTED to OBJECT
            {"properties": {"n": {"properties": {}}}}                 | from LONG to OBJECT
            """)
    void aChangeThatWouldNotBeMadeIsRefused(String change, String reason) {
        String first = """
                {"properties": {"n": {"type": "long"}, "o.a": {"type": "long"}, "l": {"type": "nested"}, "oa": {"enabled": false}}}""";
        Mapping existing = parse(first, Mapping.EMPTY);

        assertThatThrownBy(() -> parse(change, existing)).hasMessageContaining(reason);
        assertThat(parse(first, existing)).isEqualTo(existing);
        assertThat(parse("{\"properties\": {\"l\": {\"properties\": {}}}}", existing))
                .isEqualTo(existing);
    }
}

package io.cutline.server.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Mapping;
import io.cutline.server.http.Json;
import io.cutline.server.reshape.ChangedValues;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which values a reshape may change, by what its request says. Each case runs on a field of the document, and on one of a nested field. */
class ChangedValuesTest {
    private static byte[] bytes(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private static ObjectNode mappings(String around, String definition) {
        return Json.parse(
                bytes(around.replace("?", "{'properties': {'v': {'type': " + definition + "}}}")), "a mapping");
    }

    private static Optional<String> change(String around, String was, String now, String source) {
        Mapping old = MappingJson.parse(mappings(around, was), Mapping.EMPTY);
        ReshapedMapping next = ReshapedMapping.of(mappings(around, now), old);
        return new ChangedValues(old, next.mapping(), next.changed()).firstIn(bytes(source));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'date', 'format': 'epoch_second'      | 'date_nanos'                           | 1704067200       | [format]
            'date', 'format': 'epoch_second'      | 'date_nanos', 'format': 'epoch_second' | 1704067200       |
            'date', 'format': 'epoch_second'      | 'date', 'format': null                 | 1704067200       |
            'date', 'format': 'epoch_second'      | 'date', 'format': 'epoch_millis'       | 1704067200       |
            'date', 'format': 'epoch_second'      | 'long'                                 | 1704067200       |
            'date', 'format': 'yyyy-MM-dd'        | 'date'                                 | '2024-01-02'     |
            'date'                                | 'date_nanos'                           | '2024-01-02T03:04:05.000006Z' |
            'date_nanos'                          | 'date'                                 | '2024-01-02T03:04:05.000006Z' | coerce
            'date_nanos'                          | 'date', 'coerce': true                 | '2024-01-02T03:04:05.000006Z' |
            'scaled_float', 'scaling_factor': 100 | 'double'                               | 1.005            | [scaling_factor]
            'scaled_float', 'scaling_factor': 100 | 'double'                               | 1.01             |
            'scaled_float', 'scaling_factor': 100 | 'double', 'scaling_factor': null       | 1.005            |
            'double'                              | 'scaled_float', 'scaling_factor': 100  | 1.005            |
            'long'                                | 'double'                               | 9007199254740993 | coerce
            'long'                                | 'double'                               | 9007199254740992 |
            'long', 'coerce': true                | 'double'                               | 19.99            | [coerce]
            'long', 'coerce': true                | 'double', 'coerce': false              | 19.99            |
            'long', 'null_value': -1              | 'double'                               | null             | [null_value]
            'long', 'null_value': -1              | 'double', 'ignore_malformed': true     | null             | [null_value]
            'long', 'null_value': -1              | 'double', 'null_value': null           | null             |
            'long', 'null_value': -1              | 'double', 'null_value': -2             | null             |
            'long', 'null_value': -1              | 'double', 'null_value': null           | 9007199254740993 | coerce
            'long'                                | 'double', 'null_value': 0              | 9007199254740993 | coerce
            'long', 'coerce': true                | 'double', 'coerce': false              | 9007199254740993 | coerce
            'date_nanos'                          | 'date', 'format': 'strict_date_optional_time' | '2024-01-02T03:04:05.000006Z' | coerce
            'date_nanos', 'format': 'epoch_second' | 'date', 'format': 'epoch_millis'      | 1704067200       |
            'scaled_float', 'scaling_factor': 1   | 'double', 'scaling_factor': null       | 9007199254740993 | coerce
            'scaled_float', 'scaling_factor': 100 | 'scaled_float', 'scaling_factor': 3    | -1.165           |
            'scaled_float', 'scaling_factor': 10  | 'scaled_float', 'scaling_factor': 1000 | 1.25             |
            'keyword'                             | 'long'                                 | ''               | ignore_malformed
            'keyword'                             | 'long', 'ignore_malformed': true       | 'none'           |
            'keyword', 'ignore_above': 2          | 'keyword'                              | 'long'           |
            'long'                                | 'keyword'                              | 7                |
            'long'                                | 'double', 'meta': {'array': 'true'}    | 7                |
            'long', 'meta': {'array': 'true'}     | 'double', 'meta': {'array': 'true'}    | [1, null, 9007199254740993] | coerce
            """)
    void aValueChangesOnlyIfThatIsAskedFor(String was, String now, String value, String remedy) {
        Optional<String> own = change("?", was, now, "{'v': " + value + "}");
        Optional<String> nested = change(
                "{'properties': {'lines': {'type': 'nested', 'properties': {'o': ?}}}}",
                was,
                now,
                "{'lines': [{}, {'o': {'v': " + value + "}}]}");

        if (remedy == null) {
            assertThat(own).isEmpty();
            assertThat(nested).isEmpty();
        } else {
            assertThat(own.orElseThrow()).contains("field [v]", remedy);
            assertThat(nested.orElseThrow()).contains("field [lines.o.v]", remedy);
        }
    }
}

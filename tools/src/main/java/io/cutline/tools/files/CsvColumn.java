package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutline.tools.client.Json;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** CSV has only text, which would stay so in a source, so a column's cells get their type here. */
record CsvColumn(String type, Function<String, JsonNode> reader) {
    private static final Map<String, Boolean> TRUTHS = Map.of("t", true, "true", true, "f", false, "false", false);

    static CsvColumn ofText(String type) {
        return new CsvColumn(type, TextNode::valueOf);
    }

    /** A number keeps its digits. */
    static CsvColumn ofNumbers(String name, String type, DecimalMark mark) {
        return parsed(name, type, cell -> mark.read(cell).map(number -> new POJONode(new RawValue(number))));
    }

    static CsvColumn ofBooleans(String name) {
        return parsed(
                name,
                "boolean",
                cell -> Optional.ofNullable(TRUTHS.get(cell.toLowerCase(Locale.ROOT)))
                        .map(BooleanNode::valueOf));
    }

    static CsvColumn ofDates(String name, String type, List<DateSpelling> spellings) {
        return parsed(
                name,
                type,
                cell -> spellings.stream()
                        .flatMap(spelling -> spelling.read(cell).stream())
                        .findFirst()
                        .map(TextNode::valueOf));
    }

    private static CsvColumn parsed(String name, String type, Function<String, Optional<JsonNode>> parser) {
        return new CsvColumn(
                type,
                cell -> cell.isBlank()
                        ? NullNode.getInstance()
                        : parser.apply(cell.strip())
                                .orElseThrow(() -> new IllegalArgumentException(
                                        "%s in %s is no %s".formatted(Json.write(cell), name, type))));
    }

    /** Throws {@link IllegalArgumentException} if the cell is not of the type. */
    JsonNode toJson(String cell) {
        return reader.apply(cell);
    }
}

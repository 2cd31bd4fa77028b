package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutline.core.date.DateText;
import io.cutline.tools.client.Json;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** CSV has only text, which would stay so in a source, so a column's cells get their type here. */
record CsvColumn(String type, Function<String, JsonNode> reader) {
    private static final Map<String, Boolean> TRUTHS = Map.of("t", true, "true", true, "f", false, "false", false);

    static CsvColumn ofText(String type) {
        return new CsvColumn(type, TextNode::valueOf);
    }

    /** Its cells go into no source. */
    static CsvColumn leftOut(String type) {
        return new CsvColumn(type, _ -> MissingNode.getInstance());
    }

    /** A number keeps its digits. */
    static CsvColumn ofNumbers(String name, String type, DecimalMark mark) {
        return parsed(name, type, cell -> mark.read(cell).map(number -> new POJONode(new RawValue(number))));
    }

    static CsvColumn ofBooleans(String name, String type) {
        return parsed(
                name,
                type,
                cell -> Optional.ofNullable(TRUTHS.get(cell.toLowerCase(Locale.ROOT)))
                        .map(BooleanNode::valueOf));
    }

    /** @param spelling of the cells that are not in ISO 8601 */
    static CsvColumn ofDates(String name, String type, Optional<DateSpelling> spelling) {
        return parsed(
                name,
                type,
                cell -> spelling.flatMap(own -> own.read(cell).map(instant -> inIso(instant, cell, own)))
                        .or(() -> Optional.of(cell).filter(DateSpelling::isIso).map(iso -> iso.replace(' ', 'T')))
                        .or(() -> DateSpelling.readStandard(cell).map(Instant::toString))
                        .map(TextNode::valueOf));
    }

    /** A day that had no time gets none. */
    private static String inIso(Instant instant, String cell, DateSpelling spelling) {
        boolean mayBeDay = cell.indexOf(':') < 0 && !spelling.pattern().startsWith("epoch_");
        return mayBeDay ? instant.toString().replace("T00:00:00Z", "") : instant.toString();
    }

    /** For a field with a format of its own. A cell that means the same by that stays as it is spelled, and any other is written in it. */
    static CsvColumn ofFormattedDates(String name, String type, Optional<DateSpelling> spelling, String format) {
        DateSpelling ofField = DateSpelling.ofField(format);
        List<DateText> printers = Stream.of(format.split("\\|\\|", -1))
                .map(each -> new DateText(each, ZoneOffset.UTC))
                .toList();
        return parsed(
                name,
                type,
                cell -> spelling.flatMap(own -> own.read(cell))
                        .or(() -> DateSpelling.readStandard(cell))
                        .flatMap(instant -> Stream.concat(
                                        Stream.of(cell, instant.toString()),
                                        printers.stream().map(printer -> printer.format(instant)))
                                .filter(text -> ofField.read(text).equals(Optional.of(instant)))
                                .findFirst())
                        .map(TextNode::valueOf));
    }

    /** The column whose cells are arrays of such values. */
    CsvColumn asArray(String name) {
        return new CsvColumn(type, cell -> {
            if (cell.isEmpty()) {
                return NullNode.getInstance();
            }
            ArrayNode array = Json.MAPPER.createArrayNode();
            ArrayCells.elementsOf(cell)
                    .orElseThrow(() -> misfit(cell, name, type))
                    .forEach(element -> array.add(element == null ? NullNode.getInstance() : toJson(element)));
            return ArrayCells.isArray(cell) ? array : array.get(0);
        });
    }

    private static IllegalArgumentException misfit(String cell, String name, String type) {
        return new IllegalArgumentException("%s in %s is no %s".formatted(Json.write(cell), name, type));
    }

    private static CsvColumn parsed(String name, String type, Function<String, Optional<JsonNode>> parser) {
        return new CsvColumn(
                type,
                cell -> cell.isBlank()
                        ? NullNode.getInstance()
                        : parser.apply(cell.strip()).orElseThrow(() -> misfit(cell, name, type)));
    }

    /** Throws {@link IllegalArgumentException} if the cell is not of the type. */
    JsonNode toJson(String cell) {
        return reader.apply(cell);
    }
}

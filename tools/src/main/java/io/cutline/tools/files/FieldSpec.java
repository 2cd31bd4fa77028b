package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.math.BigInteger;
import java.util.Optional;

/**
 * A field's type as {@code --type} spells it, such as {@code keyword[]}, {@code decimal:2} or {@code date:dd/MM/yyyy}.
 *
 * @param name what a mapping calls the type
 * @param detail the places of a decimal, or the format of a date
 */
record FieldSpec(String name, Optional<String> detail, boolean isArray) {
    /** With a number of decimal places after it, this stands for the {@code scaled_float} that keeps so many. */
    static final String DECIMAL = "decimal:";

    static final String ARRAY = "[]";

    static FieldSpec of(String type) {
        boolean isArray = type.endsWith(ARRAY);
        String element = isArray ? type.substring(0, type.length() - ARRAY.length()) : type;
        String[] parts = element.split(":", 2);
        if (element.matches(DECIMAL + "\\d\\d?")) {
            return new FieldSpec("scaled_float", Optional.of(parts[1]), isArray);
        }
        return parts.length == 2 && isDate(parts[0])
                ? new FieldSpec(parts[0], Optional.of(parts[1]), isArray)
                : new FieldSpec(element, Optional.empty(), isArray);
    }

    /** What {@link #of} takes, with as much of a mapped field as decides how cells are read for it. */
    static String describing(JsonNode definition) {
        return definition.path("type").asText()
                + (definition.has("format") ? ":" + definition.get("format").asText() : "")
                + (definition.at("/meta/array").asBoolean() ? ARRAY : "");
    }

    private static boolean isDate(String name) {
        return name.equals("date") || name.equals("date_nanos");
    }

    boolean isDate() {
        return isDate(name);
    }

    Optional<String> format() {
        return detail.filter(_ -> isDate());
    }

    ObjectNode definition() {
        ObjectNode definition = Json.MAPPER.createObjectNode().put("type", name);
        if (isArray) {
            definition.putObject("meta").put("array", "true");
        }
        format().ifPresent(format -> definition.put("format", format));
        detail.filter(_ -> !isDate())
                .ifPresent(places -> definition.put("scaling_factor", BigInteger.TEN.pow(Integer.parseInt(places))));
        return definition;
    }
}

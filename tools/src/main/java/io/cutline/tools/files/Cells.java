package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutline.tools.client.Json;
import java.util.Set;
import java.util.regex.Pattern;

/** CSV has only text, which would stay so in a source, so cells get their types here. */
final class Cells {
    /** As JSON spells them, so the zeros of a postcode are not lost. */
    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d{0,300})(\\.\\d{1,300})?([eE][-+]?\\d{1,3})?");

    private static final Pattern BOOLEAN = Pattern.compile("t|true|f|false", Pattern.CASE_INSENSITIVE);

    private static final Set<String> TEXT_TYPES = Set.of("keyword", "text", "wildcard", "match_only_text");

    private Cells() {}

    /** A cell that is not of the type stays a string, for the index to refuse with its own reason. A number keeps its spelling. */
    static JsonNode toJson(String cell, String type) {
        if (TEXT_TYPES.contains(type)) {
            return TextNode.valueOf(cell);
        }
        if (NUMBER.matcher(cell).matches()) {
            return new POJONode(new RawValue(cell));
        }
        return cell.isEmpty() ? NullNode.getInstance() : guess(cell);
    }

    /** What the cell looks like. */
    static JsonNode guess(String cell) {
        if (NUMBER.matcher(cell).matches()) {
            return Json.parse(cell);
        }
        if (BOOLEAN.matcher(cell).matches()) {
            return BooleanNode.valueOf(Character.toLowerCase(cell.charAt(0)) == 't');
        }
        String iso = cell.replace(' ', 'T');
        return TextNode.valueOf(Proposal.isDate(iso) ? iso : cell);
    }
}

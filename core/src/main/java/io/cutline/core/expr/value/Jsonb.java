package io.cutline.core.expr.value;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Utf8;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** PostgreSQL's {@code jsonb}, kept as the text that it writes for one. So {@link JsonText} finds its parts. */
public final class Jsonb {
    /** While it is a tree, in characters of two bytes. */
    public static final int WORKING_CHARS_PER_CHAR = 12;

    /** By exponents that are written out. */
    private static final int MOST_ADDED_CHARS = 1 << 18;

    /** Shorter ones come first. */
    private record Key(String name, int bytes) implements Comparable<Key> {
        Key(String name) {
            this(name, Utf8.encodedLength(name));
        }

        @Override
        public int compareTo(Key other) {
            return bytes == other.bytes ? Values.compare(name, other.name) : Integer.compare(bytes, other.bytes);
        }
    }

    private Jsonb() {}

    static String normalized(String json) {
        StringBuilder text = new StringBuilder();
        write(treeOf(JsonText.checked(json)), text, 2L * json.length() + MOST_ADDED_CHARS);
        return text.toString();
    }

    /** The cast of a number or a truth value. */
    static Object scalar(String json, Type to) {
        return switch (treeOf(json)) {
            case Boolean truth when to == Type.BOOLEAN -> truth;
            case BigDecimal number when to != Type.BOOLEAN -> Casts.cast(number, Type.NUMERIC, to);
            default ->
                throw ErrorCode.BAD_REQUEST.error("cannot cast jsonb ", JsonText.kind(json), " to type ", to.sqlName());
        };
    }

    /** As {@link JsonText#element}, but a scalar is an array of itself. */
    public static String element(String json, long place) {
        boolean isScalar = json.charAt(0) != '[' && json.charAt(0) != '{';
        return JsonText.element(isScalar ? "[" + json + "]" : json, place);
    }

    /** Whether the text is one of its keys, one of its elements, or itself. */
    public static boolean has(String json, String text) {
        return JsonText.read(json, parser -> {
            JsonToken sought =
                    parser.currentToken() == JsonToken.START_OBJECT ? JsonToken.FIELD_NAME : JsonToken.VALUE_STRING;
            if (parser.currentToken().isStructStart()) {
                parser.nextToken();
            }
            for (; parser.hasCurrentToken(); parser.skipChildren().nextToken()) {
                Effort.step();
                if (parser.currentToken() == sought && parser.getText().equals(text)) {
                    return true;
                }
            }
            return false;
        });
    }

    public static boolean contains(String json, String part) {
        Object whole = treeOf(json);
        Object sought = treeOf(part);
        boolean isScalar = !(sought instanceof Map || sought instanceof List);
        return holds(whole, whole instanceof List && isScalar ? List.of(sought) : sought);
    }

    private static boolean holds(Object whole, Object part) {
        Effort.step();
        return switch (part) {
            case Map<?, ?> members ->
                whole instanceof Map<?, ?> object
                        && members.entrySet().stream()
                                .allMatch(member -> holds(object.get(member.getKey()), member.getValue()));
            case List<?> elements ->
                whole instanceof List<?> array
                        && elements.stream().allMatch(element -> array.stream().anyMatch(own -> holds(own, element)));
            case BigDecimal number -> whole instanceof BigDecimal own && own.compareTo(number) == 0;
            default -> part.equals(whole);
        };
    }

    private static Object treeOf(String json) {
        return JsonText.read(json, Jsonb::tree);
    }

    /** Only {@link #write} expands exponents, so a tree is never much larger than its text. */
    private static Object tree(JsonParser parser) throws IOException {
        Effort.step();
        Effort.spend(parser.getTextLength());
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<Key, Object> members = new TreeMap<>();
                while (parser.nextToken() == JsonToken.FIELD_NAME) {
                    Key name = new Key(text(parser));
                    parser.nextToken();
                    members.put(name, tree(parser));
                }
                yield members;
            }
            case START_ARRAY -> {
                List<Object> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(tree(parser));
                }
                yield elements;
            }
            case VALUE_STRING -> text(parser);
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case VALUE_NULL -> JsonToken.VALUE_NULL;
            default -> TextFormat.decimal(parser.getText());
        };
    }

    private static String text(JsonParser parser) throws IOException {
        String text = parser.getText();
        if (text.codePoints().anyMatch(c -> c == 0 || Character.getType(c) == Character.SURROGATE)) {
            throw ErrorCode.INVALID_TEXT.error("jsonb cannot hold U+0000, or half of a surrogate pair");
        }
        return text;
    }

    private static void write(Object value, StringBuilder text, long mostChars) {
        if (text.length() > mostChars) {
            throw ErrorCode.TOO_LARGE.error("the numbers of a jsonb value are too long when written out");
        }
        Effort.step();
        int start = text.length() + 1;
        switch (value) {
            case Map<?, ?> members -> {
                text.append('{');
                members.forEach((name, member) -> {
                    write(name, text.append(text.length() > start ? ", " : ""), mostChars);
                    write(member, text.append(": "), mostChars);
                });
                text.append('}');
            }
            case List<?> elements -> {
                text.append('[');
                elements.forEach(element -> write(element, text.append(text.length() > start ? ", " : ""), mostChars));
                text.append(']');
            }
            case Key key -> write(key.name(), text, mostChars);
            case String string -> text.append(JsonOutput.write(string, JsonOutput.Form.STRING, _ -> {}));
            case BigDecimal number -> text.append(TextFormat.format(Type.NUMERIC, number));
            case Boolean truth -> text.append(truth);
            default -> text.append("null");
        }
    }
}

package io.cutline.core.expr.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.SqlArray;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** PostgreSQL's {@code json}: text that is kept as it was written, and parsed whenever a part is wanted. */
public final class JsonText {
    private static final long BYTES_PER_ELEMENT = 56;

    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    interface Reading<T> {
        /** @param parser at the first token */
        T apply(JsonParser parser) throws IOException;
    }

    private JsonText() {}

    static String checked(String text) {
        if (!read(
                text,
                parser -> parser.hasCurrentToken() && parser.skipChildren().nextToken() == null)) {
            throw invalid();
        }
        return text;
    }

    /** The last member of this name, or null if there is none, or no object. */
    public static String member(String json, String name) {
        return read(json, parser -> {
            String found = null;
            if (parser.currentToken() == JsonToken.START_OBJECT) {
                while (parser.nextToken() == JsonToken.FIELD_NAME) {
                    boolean wanted = parser.currentName().equals(name);
                    parser.nextToken();
                    found = wanted ? value(json, parser) : found;
                    parser.skipChildren();
                }
            }
            return found;
        });
    }

    /** The element at this place, counted from 0 or from the end, or null if there is none, or no array. */
    public static String element(String json, long place) {
        long wanted = place < 0 ? place + length(json) : place;
        return read(json, parser -> {
            if (parser.currentToken() == JsonToken.START_ARRAY) {
                for (long at = 0; parser.nextToken() != JsonToken.END_ARRAY; at++) {
                    if (at == wanted) {
                        return value(json, parser);
                    }
                    parser.skipChildren();
                }
            }
            return null;
        });
    }

    /** Where a path of names and places leads, or null. */
    public static String path(String json, SqlArray path) {
        if (path.size() == 0) {
            // PostgreSQL leaves the space before a scalar.
            return read(json, parser -> parser.currentToken().isScalarValue()) ? json.stripTrailing() : json.strip();
        }
        String part = json;
        for (int i = 0; i < path.size() && part != null; i++) {
            Effort.spend(part.length());
            if (!(path.get(i) instanceof String step)) {
                return null;
            }
            boolean isPlace = read(part, JsonParser::isExpectedStartArrayToken) && step.matches("\\s*[-+]?\\d{1,9}");
            part = isPlace ? element(part, Long.parseLong(step.strip())) : member(part, step);
        }
        return part;
    }

    /** A string without its quotes and escapes, NULL for null, and anything else as it stands. */
    public static String text(String json) {
        return read(json, parser -> switch (parser.currentToken()) {
            case VALUE_STRING -> parser.getText();
            case VALUE_NULL -> null;
            default -> json;
        });
    }

    public static String kind(String json) {
        return read(json, parser -> switch (parser.currentToken()) {
            case START_OBJECT -> "object";
            case START_ARRAY -> "array";
            case VALUE_STRING -> "string";
            case VALUE_NULL -> "null";
            case VALUE_TRUE, VALUE_FALSE -> "boolean";
            default -> "number";
        });
    }

    /** The count of an array's elements, or -1 for anything else. */
    public static long length(String json) {
        return read(json, parser -> {
            if (!parser.isExpectedStartArrayToken()) {
                return -1L;
            }
            long count = 0;
            for (; parser.nextToken() != JsonToken.END_ARRAY; parser.skipChildren()) {
                count++;
            }
            return count;
        });
    }

    /** The elements of an array. */
    public static List<String> elements(String json, ValueBudget budget) {
        return read(json, parser -> {
            if (!parser.isExpectedStartArrayToken()) {
                throw ErrorCode.BAD_REQUEST.error("cannot extract elements from a non-array");
            }
            List<String> elements = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                Effort.step();
                budget.cover(ValueBudget.BYTES_PER_BUILT_CHAR * json.length() + BYTES_PER_ELEMENT * elements.size());
                elements.add(value(json, parser));
            }
            return elements;
        });
    }

    /** The text of the value that the parser is at, which it leaves at that value's last token. */
    private static String value(String json, JsonParser parser) throws IOException {
        if (parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_STRING) {
            return parser.getText();
        }
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        return json.substring(start, (int) parser.currentLocation().getCharOffset());
    }

    static <T> T read(String json, Reading<T> reading) {
        // From an array, since the offsets of tokens are not exact where a parser refills its buffer.
        try (JsonParser parser = PARSERS.createParser(json.toCharArray())) {
            parser.nextToken();
            return reading.apply(parser);
        } catch (IOException _) {
            throw invalid();
        }
    }

    private static CutlineException invalid() {
        return ErrorCode.INVALID_TEXT.error("invalid input syntax for type json");
    }
}

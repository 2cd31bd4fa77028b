package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.SqlArray;
import java.util.HexFormat;

/** Writes values as PostgreSQL's {@code to_json} does, from their texts, since only the cast to text knows the session's zone. */
public final class JsonOutput {
    /** What a text stands for. */
    public enum Form {
        NUMBER_OR_BOOLEAN,
        TIMESTAMP,
        STRING
    }

    private static final String SPECIAL = "\"\\\b\f\n\r\t";
    private static final String ESCAPED = "\"\\bfnrt";

    private JsonOutput() {}

    /** @param value a string, or an array of them */
    public static String write(Object value, Form form, ValueBudget budget) {
        return write(value, form, "", "", budget);
    }

    /** @param space follows each comma, and {@code beforeValue} then precedes anything but a null */
    public static String write(Object value, Form form, String space, String beforeValue, ValueBudget budget) {
        StringBuilder json = new StringBuilder();
        if (value instanceof SqlArray array) {
            json.append('[');
            for (int i = 0; i < array.size(); i++) {
                if (i > 0) {
                    json.append(',').append(space).append(array.get(i) == null ? "" : beforeValue);
                }
                append(json, (String) array.get(i), form, budget);
            }
            json.append(']');
        } else {
            append(json, (String) value, form, budget);
        }
        return json.toString();
    }

    private static void append(StringBuilder json, String text, Form form, ValueBudget budget) {
        Effort.step();
        if (text == null) {
            json.append("null");
        } else if (form == Form.NUMBER_OR_BOOLEAN && !text.equals("NaN") && !text.endsWith("Infinity")) {
            budget.cover(ValueBudget.BYTES_PER_BUILT_CHAR * (json.length() + text.length()));
            json.append(text);
        } else {
            quote(
                    json,
                    form == Form.TIMESTAMP
                            ? text.replaceFirst(" ", "T").replaceFirst("(:[0-9.]+[-+]\\d\\d)($| )", "$1:00$2")
                            : text,
                    budget);
        }
    }

    private static void quote(StringBuilder json, String text, ValueBudget budget) {
        long controls =
                text.chars().filter(c -> c < ' ' || c == '"' || c == '\\').count();
        budget.cover(ValueBudget.BYTES_PER_BUILT_CHAR * (json.length() + text.length() + 5 * controls));
        json.append('"');
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (SPECIAL.indexOf(c) >= 0) {
                json.append('\\').append(ESCAPED.charAt(SPECIAL.indexOf(c)));
            } else if (c < ' ') {
                json.append("\\u00").append(HexFormat.of().toHexDigits((byte) c));
            } else {
                json.append(c);
            }
        }
        json.append('"');
    }
}

package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import java.util.StringJoiner;

/** The text of an array, such as <code>{1,NULL,"a b"}</code>. */
final class ArrayText {
    private static final String SPACE = " \t\n\r\f\u000B";
    private static final String NEEDS_QUOTES = SPACE + "{},\"\\";

    private final String text;
    private int at;

    private ArrayText(String text) {
        this.text = text;
    }

    static String format(SqlArray array, Zone zone) {
        StringJoiner joined = new StringJoiner(",", "{", "}");
        array.stream()
                .forEach(element -> joined.add(
                        element == null
                                ? "NULL"
                                : quoted(TextFormat.format(array.elements().type(), element, zone))));
        return joined.toString();
    }

    private static String quoted(String element) {
        boolean bare = !element.isEmpty()
                && !element.equalsIgnoreCase("null")
                && element.chars().noneMatch(c -> NEEDS_QUOTES.indexOf(c) >= 0);
        return bare ? element : '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    /** @param type that of the elements */
    static SqlArray parse(Type type, String text, Zone zone) {
        return new ArrayText(text).array(type, zone);
    }

    private SqlArray array(Type type, Zone zone) {
        if (accept('[')) {
            throw ErrorCode.UNSUPPORTED.error("an array with explicit bounds is not supported");
        }
        require(accept('{'));
        if (accept('{')) {
            throw ErrorCode.UNSUPPORTED.error("an array of more than one dimension is not supported");
        }
        VectorBuilder elements = new VectorBuilder(type, 8);
        DigitCount digits = new DigitCount();
        if (!accept('}')) {
            do {
                Effort.step();
                DigitCount.requireFewElements(elements.size() + 1);
                String element = accept('"') ? inQuotes() : bare();
                elements.add(element == null ? null : digits.add(TextFormat.parse(type, element, zone)));
            } while (accept(','));
            require(accept('}'));
        }
        skipSpace();
        require(at == text.length());
        return new SqlArray(elements.build());
    }

    private String inQuotes() {
        StringBuilder element = new StringBuilder();
        for (char c = take(); c != '"'; c = take()) {
            element.append(c == '\\' ? take() : c);
        }
        return element.toString();
    }

    /** Null for NULL. */
    private String bare() {
        StringBuilder element = new StringBuilder();
        int withoutTrailingSpace = 0;
        boolean escaped = false;
        for (char c = take(); c != ',' && c != '}'; c = take()) {
            require(c != '{' && c != '"');
            element.append(c == '\\' ? take() : c);
            escaped |= c == '\\';
            withoutTrailingSpace = SPACE.indexOf(c) < 0 ? element.length() : withoutTrailingSpace;
        }
        at--;
        require(withoutTrailingSpace > 0);
        String trimmed = element.substring(0, withoutTrailingSpace);
        return !escaped && trimmed.equalsIgnoreCase("null") ? null : trimmed;
    }

    private char take() {
        require(at < text.length());
        return text.charAt(at++);
    }

    private boolean accept(char symbol) {
        skipSpace();
        boolean seen = at < text.length() && text.charAt(at) == symbol;
        at += seen ? 1 : 0;
        return seen;
    }

    private void skipSpace() {
        while (at < text.length() && SPACE.indexOf(text.charAt(at)) >= 0) {
            at++;
        }
    }

    private void require(boolean wellFormed) {
        if (!wellFormed) {
            throw ErrorCode.INVALID_TEXT.error("malformed array literal: \"", Strings.left(text, 200), "\"");
        }
    }
}

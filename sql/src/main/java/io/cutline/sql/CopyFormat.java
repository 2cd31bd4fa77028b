package io.cutline.sql;

import java.util.List;

/** How {@code COPY TO} spells a row: as CSV, or in PostgreSQL's text or binary format. */
public record CopyFormat(boolean binary, boolean csv, boolean header, char delimiter, String nullText) {
    /** Its rows are no lines. */
    public static final CopyFormat BINARY = new CopyFormat(true, false, false, '\t', "");

    /** Alone on a line, it would end the data for whoever reads it back. */
    private static final String END_MARKER = "\\.";

    private static final String SPECIAL = "\b\f\n\r\t\013\\";
    private static final String ESCAPED = "bfnrtv\\";

    /** In octal. The protocol cannot carry the byte itself, and CSV has no escapes. */
    private static final String ESCAPED_ZERO = "\\000";

    public CopyFormat(boolean csv, boolean header, char delimiter, String nullText) {
        this(false, csv, header, delimiter, nullText);
    }

    /** With its line break. A null value is SQL's NULL. */
    public String line(List<String> values) {
        StringBuilder line = new StringBuilder();
        for (int i = 0; i < values.size(); i++) {
            if (i > 0) {
                line.append(delimiter);
            }
            String value = values.get(i);
            if (value == null) {
                line.append(nullText);
            } else if (!csv) {
                escape(value, line);
            } else if (needsQuotes(value) || (values.size() == 1 && value.equals(END_MARKER))) {
                line.append('"').append(value.replace("\"", "\"\"")).append('"');
            } else {
                line.append(value);
            }
        }
        return line.append('\n').toString();
    }

    private boolean needsQuotes(String value) {
        for (int i = 0; i < value.length(); i++) {
            char c = value.charAt(i);
            if (c == delimiter || c == '"' || c == '\n' || c == '\r') {
                return true;
            }
        }
        return value.equals(nullText);
    }

    private void escape(String value, StringBuilder line) {
        for (int i = 0; i < value.length(); i++) {
            char c = value.charAt(i);
            if (c == 0) {
                line.append(ESCAPED_ZERO);
                continue;
            }
            int special = SPECIAL.indexOf(c);
            if (special >= 0 || c == delimiter) {
                line.append('\\');
            }
            line.append(special >= 0 ? ESCAPED.charAt(special) : c);
        }
    }
}

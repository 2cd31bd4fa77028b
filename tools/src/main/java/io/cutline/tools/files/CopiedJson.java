package io.cutline.tools.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Optional;

/** Lines of JSON in the text format of {@code COPY}, which doubles each backslash. Most are then still JSON, of other values. */
final class CopiedJson {
    private static final String ESCAPES = "\\nrt";
    private static final String ESCAPED = "\\\n\r\t";

    private CopiedJson() {}

    /** Refuses a file that is JSON once its escapes are undone, if it has any. */
    static void requireNone(TextFile file) throws IOException {
        long first = 0;
        try (BufferedReader lines = file.open()) {
            long number = 1;
            for (String line = lines.readLine(); line != null; line = lines.readLine(), number++) {
                if (line.indexOf('\\') < 0) {
                    continue;
                } else if (unescaped(line)
                        .filter(json -> JsonRows.row(0, json, new Ids.ByLine("")) instanceof Row.Document)
                        .isEmpty()) {
                    return;
                }
                first = first == 0 ? number : first;
            }
        }
        if (first > 0) {
            throw new Ambiguity(
                    "line %d has a backslash that may be JSON's own, or one that a database's COPY has added; give --backslashes if COPY wrote it, or --no-backslashes"
                            .formatted(first));
        }
    }

    /** Empty if {@code COPY} cannot have written it. */
    static Optional<String> unescaped(String line) {
        var text = new StringBuilder(line.length());
        int from = 0;
        for (int at = line.indexOf('\\'); at >= 0; at = line.indexOf('\\', from)) {
            int kind = at + 1 < line.length() ? ESCAPES.indexOf(line.charAt(at + 1)) : -1;
            if (kind < 0) {
                return Optional.empty();
            }
            text.append(line, from, at).append(ESCAPED.charAt(kind));
            from = at + 2;
        }
        return Optional.of(text.append(line, from, line.length()).toString());
    }
}

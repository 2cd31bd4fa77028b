package io.cutline.tools.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the backslashes in a table of text show. PostgreSQL and MySQL write a tab, a line break, a backslash and NULL with one.
 *
 * @param firstEscape null if there is none
 * @param firstUnreadable likewise, of MySQL's zero bytes, which cannot be told from PostgreSQL's octal codes
 * @param someAreText whether one begins no escape of theirs
 */
record Backslashes(Cell firstEscape, Cell firstUnreadable, boolean hasNull, boolean someAreText) {
    static final String NULL = "\\N";

    static final String ZERO = "\\000";

    private static final Pattern ESCAPE = Pattern.compile("\\\\(\\\\N|.|$)", Pattern.DOTALL);

    static Backslashes in(TextFile file, char delimiter) throws IOException {
        Cell firstEscape = null;
        Cell firstUnreadable = null;
        boolean hasNull = false;
        boolean someAreText = false;
        try (BufferedReader lines = file.open()) {
            long number = 1;
            for (String line = lines.readLine(); line != null; line = lines.readLine(), number++) {
                if (line.indexOf('\\') < 0) {
                    continue;
                }
                for (Matcher found = ESCAPE.matcher(line); found.find(); ) {
                    String after = found.group(1);
                    boolean isCell = (found.start() == 0 || line.charAt(found.start() - 1) == delimiter)
                            && (found.end() == line.length() || line.charAt(found.end()) == delimiter);
                    boolean isNull = isCell && after.equals("N");
                    boolean unreadable = after.equals("0") && !line.startsWith(ZERO, found.start());
                    var cell = new Cell(number, "a cell", found.group());
                    firstEscape = firstEscape == null ? cell : firstEscape;
                    firstUnreadable = firstUnreadable == null && unreadable ? cell : firstUnreadable;
                    hasNull |= isNull;
                    someAreText |= !isNull && !after.equals(NULL) && !("\\tnrbfv0" + delimiter).contains(after);
                }
            }
        }
        return new Backslashes(firstEscape, firstUnreadable, hasNull, someAreText);
    }

    boolean areEscapes() throws Ambiguity {
        if (firstEscape != null && someAreText == hasNull) {
            throw new Ambiguity(
                    firstEscape + ", which may be text or a database's escape; give --backslashes or --no-backslashes");
        }
        return hasNull;
    }

    void requireReadable() throws IOException {
        if (firstUnreadable != null) {
            throw new IOException(firstUnreadable + ", an escape that is not supported; export the table as CSV");
        }
    }
}

package io.cutline.tools.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/** Undoes those escapes of {@code COPY} that the CSV parser does not know. Pass its cells through {@link #restored}. */
final class RareEscapes extends Reader {
    /** Keeps the parser from taking the text \N for NULL. It has half of a pair, which no sound text has alone. */
    private static final String NOT_NULL = "\\" + Character.MIN_LOW_SURROGATE + "N";

    private final BufferedReader text;
    private String pending = "";

    RareEscapes(BufferedReader text) {
        this.text = text;
    }

    static String restored(String cell) {
        return cell == null ? null : cell.replace(NOT_NULL, Backslashes.NULL);
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        int count = 0;
        for (int next; count < length && (next = next()) >= 0; count++) {
            into[offset + count] = (char) next;
        }
        return count == 0 && length > 0 ? -1 : count;
    }

    private int next() throws IOException {
        if (pending.isEmpty()) {
            int next = text.read();
            if (next != '\\') {
                return next;
            }
            pending = escape();
        }
        char first = pending.charAt(0);
        pending = pending.substring(1);
        return first;
    }

    private String escape() throws IOException {
        if (accept("v")) {
            return "\u000b";
        } else if (accept(Backslashes.ZERO.substring(1))) {
            return "\0";
        } else if (accept(Backslashes.NULL)) {
            return "\\" + NOT_NULL;
        }
        return accept("\\") ? "\\\\" : "\\";
    }

    private boolean accept(String expected) throws IOException {
        text.mark(expected.length());
        for (int i = 0; i < expected.length(); i++) {
            if (text.read() != expected.charAt(i)) {
                text.reset();
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}

package io.cutline.server.http;

import com.fasterxml.jackson.databind.JsonNode;

/** About what a body of JSON will take as a tree, found before it is parsed. Two bytes of it can take a hundred. */
public final class TreeSize {
    private static final int BYTES_PER_OBJECT = 160;
    private static final int BYTES_PER_ARRAY = 104;
    private static final int BYTES_PER_STRING = 64;
    private static final int BYTES_PER_MEMBER = 40;
    private static final int BYTES_PER_ITEM = 24;
    private static final int BYTES_PER_FRACTION = 40;

    /** A string is gathered as characters, and then in a builder that may have to widen. */
    private static final int BUFFER_BYTES_PER_BYTE = 6;

    private TreeSize() {}

    public static long of(byte[] json) {
        return of(json, 0);
    }

    /** Of a tree that has been built. */
    static long of(JsonNode tree) {
        if (tree.isValueNode()) {
            return (long) BYTES_PER_STRING
                    + (tree.isTextual() ? tree.textValue().length() : 0);
        }
        long own = tree.isObject()
                ? BYTES_PER_OBJECT + (long) BYTES_PER_MEMBER * tree.size()
                : BYTES_PER_ARRAY + (long) BYTES_PER_ITEM * tree.size();
        for (JsonNode inner : tree) {
            own += of(inner);
        }
        return own;
    }

    /** With the buffers for its longest string. */
    static long whileParsing(byte[] json) {
        return of(json, BUFFER_BYTES_PER_BYTE);
    }

    private static long of(byte[] json, long perByteOfLongestString) {
        int stringStart = 0;
        int longest = 0;
        long bytes = (long) Character.BYTES * json.length;
        boolean inString = false;
        for (int at = 0; at < json.length; at++) {
            if (inString) {
                inString = json[at] != '"';
                at += json[at] == '\\' ? 1 : 0;
                longest = Math.max(longest, at - stringStart);
            } else {
                stringStart = at;
                inString = json[at] == '"';
                bytes += switch (json[at]) {
                    case '{' -> BYTES_PER_OBJECT;
                    case '[' -> BYTES_PER_ARRAY;
                    case '"' -> BYTES_PER_STRING;
                    case ':' -> BYTES_PER_MEMBER;
                    case ',' -> BYTES_PER_ITEM;
                    case '.' -> BYTES_PER_FRACTION;
                    default -> 0;
                };
            }
        }
        return bytes + perByteOfLongestString * longest;
    }
}

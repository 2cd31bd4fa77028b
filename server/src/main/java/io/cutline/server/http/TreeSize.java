package io.cutline.server.http;

/** About what a body of JSON will take as a tree, found before it is parsed. Two bytes of it can take a hundred. */
public final class TreeSize {
    private static final int BYTES_PER_OBJECT = 160;
    private static final int BYTES_PER_ARRAY = 104;
    private static final int BYTES_PER_STRING = 64;
    private static final int BYTES_PER_MEMBER = 40;
    private static final int BYTES_PER_ITEM = 24;
    private static final int BYTES_PER_FRACTION = 40;

    private TreeSize() {}

    public static long of(byte[] json) {
        long bytes = (long) Character.BYTES * json.length;
        boolean inString = false;
        for (int at = 0; at < json.length; at++) {
            if (inString) {
                inString = json[at] != '"';
                at += json[at] == '\\' ? 1 : 0;
            } else {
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
        return bytes;
    }
}

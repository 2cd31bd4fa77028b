package io.cutline.tools.files;

import io.cutline.tools.client.Json;

/** A value and its place, for a message. */
record Cell(long line, String column, String text) {
    private static final int LONGEST_SHOWN = 60;

    @Override
    public String toString() {
        String shown = text.length() > LONGEST_SHOWN ? text.substring(0, LONGEST_SHOWN) + "..." : text;
        return "line %d has %s in %s".formatted(line, Json.write(shown), column);
    }

    /** The option that keeps this cell's column as it is spelled. */
    String asText() {
        return "--type '" + column + "=keyword'";
    }
}

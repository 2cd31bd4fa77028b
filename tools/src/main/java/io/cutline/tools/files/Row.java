package io.cutline.tools.files;

/** What a file holds at one place. */
sealed interface Row {
    /** Where the row starts, from 1. */
    long line();

    /** @param source a JSON object on one line */
    record Document(long line, String id, String source) implements Row {}

    record Rejected(long line, String reason) implements Row {}
}

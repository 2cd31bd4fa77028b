package io.cutline.tools.files;

import java.util.OptionalLong;

/** What a file holds at one place. */
sealed interface Row {
    /** Where the row starts, from 1. In a JSON array or in Parquet, its position among the rows. */
    long line();

    /**
     * @param source a JSON object on one line
     * @param version the one that it has in the index that it is copied from
     */
    record Document(long line, String id, String source, OptionalLong version) implements Row {
        /** The source of a tombstone. */
        static final String DELETED = "";

        Document(long line, String id, String source) {
            this(line, id, source, OptionalLong.empty());
        }

        boolean isDeleted() {
            return source.equals(DELETED);
        }
    }

    record Rejected(long line, String reason) implements Row {}
}

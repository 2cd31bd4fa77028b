package io.cutline.tools.files;

import java.util.Optional;
import java.util.OptionalLong;

/** What a file holds at one place. */
sealed interface Row {
    /** Where the row starts, from 1. In a JSON array or in Parquet, its position among the rows. */
    long line();

    /**
     * @param source a JSON object on one line
     * @param version the one that it has in the index that it is copied from
     * @param action that of a bulk, which names the id and is sent as it is
     */
    record Document(long line, String id, String source, OptionalLong version, Optional<BulkAction> action)
            implements Row {
        /** The source of a tombstone. */
        static final String DELETED = "";

        Document(long line, String id, String source) {
            this(line, id, source, OptionalLong.empty());
        }

        Document(long line, String id, String source, OptionalLong version) {
            this(line, id, source, version, Optional.empty());
        }

        boolean isDeleted() {
            return source.equals(DELETED);
        }
    }

    record Rejected(long line, String reason) implements Row {}
}

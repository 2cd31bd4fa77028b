package io.cutline.tools.files;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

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

        /** Its source is what the action stores if no document has the id, as far as it says. */
        static Document of(long line, String id, BulkAction action) {
            String source = action.source().or(action::doc).orElse(action.verb().equals("delete") ? DELETED : "{}");
            return new Document(line, id, source, OptionalLong.empty(), Optional.of(action));
        }

        /** Each object whose values it may write. */
        List<String> documents() {
            return action.map(BulkAction::documents).orElseGet(() -> List.of(source));
        }

        boolean differsIfRepeated() {
            return action.filter(BulkAction::differsIfRepeated).isPresent();
        }

        /** The same row, with another form of its action. */
        Document as(UnaryOperator<BulkAction> form) {
            return of(line, id, form.apply(action.orElseThrow()));
        }

        boolean isDeleted() {
            return source.equals(DELETED);
        }
    }

    record Rejected(long line, String reason) implements Row {}
}

package io.cutline.sql;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import java.util.List;
import java.util.Optional;

/** A statement that is ready to run, any number of times. It holds nothing that needs closing. */
public interface Prepared {
    List<Type> parameterTypes();

    /**
     * Whether this parameter, counted from 0, is a {@code timestamp} that meets a {@code date} field. Drivers send an instant
     * as text with an offset and leave its type to the server, so here the offset must count.
     */
    default boolean isInstant(int parameter) {
        return false;
    }

    /** Whether this {@code timestamp} column, counted from 0, is a local time, and not an instant from a {@code date} field. */
    default boolean isLocalTime(int column) {
        return false;
    }

    /** Reads a parameter's text, in the session's zone. */
    default Object parse(int parameter, Type type, String text, Zone zone) {
        return isInstant(parameter) ? TextFormat.parseInstant(text) : TextFormat.parse(type, text, zone);
    }

    /** Empty if the statement gives no rows, as SET does. */
    Optional<List<Column>> columns();

    /** What it keeps beyond what was made of its text, which a session has charged on reading that. */
    default long extraBytes() {
        return 0;
    }

    /** The cursor that a FETCH reads. Its columns are the statement's, although {@link #columns} cannot know them. */
    default Optional<String> fetchesFrom() {
        return Optional.empty();
    }

    /** Whether the text held no statement at all. Running it does nothing. */
    boolean isEmpty();
}

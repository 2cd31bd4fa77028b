package io.cutline.sql;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A statement that is ready to run, any number of times. It holds nothing that needs closing. */
public interface Prepared {
    List<Type> parameterTypes();

    /** Empty if the statement gives no rows, as SET does. */
    Optional<List<Column>> columns();

    /** What its text takes, with the tokens and the plan that such a text usually makes. */
    default long textBytes() {
        return 0;
    }

    /** What it keeps beyond {@link #textBytes}. */
    default long extraBytes() {
        return 0;
    }

    /** The cursor that a FETCH reads. Its columns are the statement's, although {@link #columns} cannot know them. */
    default Optional<String> fetchesFrom() {
        return Optional.empty();
    }

    /** Whether it answers with the rows of a query, so that its result can wait as a cursor. */
    default boolean isQuery() {
        return false;
    }

    /** Starts a run whose client is yet to be told the columns, so that those may still change. */
    default <T> T undescribed(Supplier<T> start) {
        return start.get();
    }

    /** Whether the text held no statement at all. Running it does nothing. */
    boolean isEmpty();
}

package io.cutline.server.search;

import java.util.List;
import java.util.function.Consumer;

/**
 * A statement, and what takes each of its rows. The values are boxed as their types describe.
 *
 * @param finisher runs after the last row, as part of the statement
 */
record Step(Sql sql, Consumer<List<Object>> reader, Runnable finisher) {
    Step(Sql sql, Consumer<List<Object>> reader) {
        this(sql, reader, () -> {});
    }
}

package io.cutline.server.search;

import java.util.List;
import java.util.function.Consumer;

/** A statement, and what takes each of its rows. The values are boxed as their types describe. */
record Step(Sql sql, Consumer<List<Object>> reader) {}

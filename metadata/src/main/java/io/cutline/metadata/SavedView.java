package io.cutline.metadata;

import io.cutline.core.data.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A query that has a name. It refers to its tables by their names alone, so it means the same in any cluster that has those.
 *
 * @param sql as it was written
 * @param zone the setting {@code TimeZone} in which its literals are read
 * @param sources the tables that it names, as they were when it was defined
 */
public record SavedView(String name, String sql, String zone, List<Attribute> columns, List<Source> sources) {
    public record Attribute(String name, Type type) {}

    /** @param columns the only ones that the query sees, so that a later one changes neither {@code *} nor what a name means */
    public record Source(String name, boolean isView, List<Attribute> columns) {}

    public Optional<Source> source(String table) {
        return sources.stream().filter(source -> source.name.equals(table)).findAny();
    }

    /** The names of the views among its sources. */
    public Stream<String> innerViews() {
        return sources.stream().filter(Source::isView).map(Source::name);
    }

    /** In characters. */
    public long size() {
        return name.length()
                + sql.length()
                + Stream.concat(columns.stream(), sources.stream().flatMap(source -> source.columns.stream()))
                        .mapToLong(column -> column.name.length() + 1L)
                        .sum();
    }
}

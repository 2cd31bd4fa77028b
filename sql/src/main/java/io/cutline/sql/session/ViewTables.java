package io.cutline.sql.session;

import com.google.common.collect.Streams;
import io.cutline.core.data.Column;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.SavedViews;
import io.cutline.metadata.TableName;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Token;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the catalog says of saved views. */
public final class ViewTables {
    private ViewTables() {}

    /** {@code cutline.views}, in an order in which they can be created. */
    static BaseTables.Table views(ClusterState state) {
        return new BaseTables.Table(
                List.of(
                        new Column("view_name", Type.TEXT),
                        new Column("number", Type.INTEGER),
                        new Column("indices", Type.TEXT_ARRAY),
                        new Column("views", Type.TEXT_ARRAY),
                        new Column("statement", Type.TEXT)),
                Streams.mapWithIndex(
                                SavedViews.innermostFirst(state, state.views().keySet()).stream(),
                                (view, i) -> List.<Object>of(
                                        view.name(),
                                        i + 1,
                                        array(indicesOf(view, state)),
                                        array(view.innerViews()),
                                        statementFor(view, state)))
                        .toList());
    }

    /** Those of {@link #views}. */
    public static List<String> statements(ClusterState state) {
        return SavedViews.innermostFirst(state, state.views().keySet()).stream()
                .map(view -> statementFor(view, state))
                .toList();
    }

    /** The names of all that a view reads, at any depth. None if there is no such view. */
    static Stream<String> tablesUnder(ClusterState state, String view) {
        return SavedViews.innermostFirst(state, Set.of(view)).stream()
                .flatMap(each -> each.sources().stream())
                .map(SavedView.Source::name);
    }

    private static Stream<String> indicesOf(SavedView view, ClusterState state) {
        return view.sources().stream()
                .flatMap(source -> SavedViews.indicesNamed(state, source.name()).stream())
                .map(IndexInfo::name)
                .distinct();
    }

    /** It makes the same view in any session, and over tables that have since gained or lost columns. */
    private static String statementFor(SavedView view, ClusterState state) {
        StringJoiner options = new StringJoiner(", ").add("time_zone = " + Token.quotedString(view.zone()));
        for (SavedView.Source source : view.sources()) {
            Set<SavedView.Attribute> present = presentColumnsOf(source, state);
            options.add(source.columns().stream()
                    .map(column -> Token.quotedName(column.name())
                            + (present.contains(column)
                                    ? ""
                                    : " AS " + Token.quotedString(column.type().sqlName())))
                    .collect(Collectors.joining(", ", "TABLE " + Token.quotedName(source.name()) + " (", ")")));
        }
        return "CREATE VIEW %s WITH (%s) AS %s".formatted(Token.quotedName(view.name()), options, view.sql());
    }

    /** The name of an index or an alias may have passed to another index. Any other table keeps its columns. */
    private static Set<SavedView.Attribute> presentColumnsOf(SavedView.Source source, ClusterState state) {
        TableName table = TableName.resolve(source.name(), state);
        List<IndexInfo> indices = state.named(table.index());
        return indices.isEmpty()
                ? Set.copyOf(source.columns())
                : new Table(indices.getFirst().mapping(), table.nesting())
                        .fields().stream()
                                .map(field -> new SavedView.Attribute(field.nameInTable(), field.sqlType()))
                                .collect(Collectors.toSet());
    }

    private static SqlArray array(Stream<String> names) {
        return new SqlArray(Vector.of(Type.TEXT, names.toList()));
    }
}

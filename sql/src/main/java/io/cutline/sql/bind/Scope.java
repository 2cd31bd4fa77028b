package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.expr.Expr;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a name may mean at one place in a statement.
 *
 * @param parent the enclosing scope, or null
 * @param with the WITH queries that this scope adds
 * @param clause the clause that is being bound, for messages
 * @param aggregates where this query's aggregates are gathered, or null if the clause allows none
 */
record Scope(Scope parent, Names names, Map<String, Output> with, String clause, Grouping aggregates) {
    static final Scope OUTERMOST = new Scope(null, Names.NONE, Map.of(), "this place", null);

    /** A scope inside this one, for a clause that allows no aggregate. */
    Scope nest(Names inner, String innerClause) {
        return new Scope(this, inner, Map.of(), innerClause, null);
    }

    Scope nest(Names inner, Grouping grouping) {
        return new Scope(this, inner, Map.of(), "SELECT", grouping);
    }

    Scope nest(Map<String, Output> queries) {
        return new Scope(this, Names.NONE, queries, clause, null);
    }

    /** This scope, then those around it. */
    Stream<Scope> outwards() {
        return Stream.iterate(this, Objects::nonNull, Scope::parent);
    }

    Optional<Output> withQuery(String name) {
        return outwards()
                .map(scope -> scope.with.get(name))
                .filter(Objects::nonNull)
                .findFirst();
    }

    /** {@code a.b} is column b of table a if there is one, however far out, and otherwise the field {@code "a.b"}. */
    Field column(Term.Name name) {
        List<String> parts = name.parts().size() > 2 ? withoutAnySchema(name.parts()) : name.parts();
        String qualified = String.join(".", parts.subList(1, parts.size()));
        Optional<Field> ofTable = parts.size() > 1
                ? table(parts.getFirst()).flatMap(fields -> Names.find(fields, qualified, name.at()))
                : Optional.empty();
        if (ofTable.isPresent()) {
            return ofTable.get();
        }
        for (Scope scope = this; scope != null; scope = scope.parent) {
            List<Field> table = parts.size() > 1 ? scope.names.tables().get(parts.getFirst()) : null;
            Optional<Field> field = Names.find(scope.names.fields(), String.join(".", name.parts()), name.at());
            if (field.isPresent()) {
                return field.get();
            } else if (table != null) {
                throw noColumn(parts.getFirst() + "." + qualified, qualified, table, name.at());
            }
        }
        if (parts.size() > 1) {
            throw noTable(parts.getFirst(), name.at());
        } else if (table(parts.getFirst()).isPresent()) {
            return scalar(parts.getFirst())
                    .orElseThrow(() -> SqlException.unsupported("a whole row as a value", name.at()));
        }
        List<Field> all =
                outwards().flatMap(scope -> scope.names.fields().stream()).toList();
        throw noColumn('"' + parts.getFirst() + '"', parts.getFirst(), all, name.at());
    }

    /** The whole row of this table, under the table's name, if it is a function of one column. */
    Optional<Field> scalar(String table) {
        return outwards()
                .map(Scope::names)
                .filter(level -> level.tables().containsKey(table))
                .findFirst()
                .filter(level -> level.scalars().contains(table))
                .map(level -> level.tables().get(table).getFirst())
                .map(column -> new Field(table, column.value(), column.object()));
    }

    /** Whether a name means a function's whole row, where that is not the {@code value} of JSON's elements. */
    boolean isWholeRow(Term.Name name) {
        String first = name.parts().getFirst();
        return name.parts().size() == 1
                && scalar(first).isPresent()
                && !table(first).orElseThrow().getFirst().name().equals("value")
                && outwards()
                        .allMatch(scope -> Names.find(scope.names.fields(), first, name.at())
                                .isEmpty());
    }

    List<Field> expand(Term.Star star) {
        if (star.table().isEmpty()) {
            if (names.tables().isEmpty() && names.fields().isEmpty()) {
                throw new SqlException(
                        ErrorCode.SYNTAX_ERROR, "SELECT * with no tables specified is not valid", star.at());
            }
            return Names.shown(names.fields());
        }
        String table = String.join(".", withoutSchema(star.table()));
        return Names.shown(table(table).orElseThrow(() -> noTable(table, star.at())));
    }

    /** What is NULL just where an outer join has made up an index's whole row. */
    Expr id(Term.Star row) {
        String table = String.join(".", withoutSchema(row.table()));
        return table(table).orElseThrow(() -> noTable(table, row.at())).stream()
                .filter(Field::marksRow)
                .map(Field::value)
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported("a whole row as a value", row.at()));
    }

    /** Every index is in the schema {@code public} of the database {@code cutline}. */
    static List<String> withoutSchema(List<String> parts) {
        if (parts.size() > 2 && parts.get(0).equals("cutline") && parts.get(1).equals("public")) {
            return parts.subList(2, parts.size());
        }
        return parts.size() > 1 && parts.getFirst().equals("public") ? parts.subList(1, parts.size()) : parts;
    }

    private static List<String> withoutAnySchema(List<String> parts) {
        return CatalogBinder.VIEW_SCHEMAS.contains(parts.getFirst())
                ? parts.subList(1, parts.size())
                : withoutSchema(parts);
    }

    private Optional<List<Field>> table(String name) {
        return outwards()
                .map(scope -> scope.names.tables().get(name))
                .filter(Objects::nonNull)
                .findFirst();
    }

    private static SqlException noColumn(String written, String name, List<Field> among, int at) {
        return new SqlException(
                ErrorCode.UNDEFINED_COLUMN,
                "column " + written + " does not exist",
                at,
                Spelling.hint(name, Lists.map(among, Field::name), "columns"));
    }

    private SqlException noTable(String name, int at) {
        List<String> known = outwards()
                .flatMap(scope -> scope.names.tables().keySet().stream())
                .toList();
        return new SqlException(
                ErrorCode.INDEX_NOT_FOUND,
                "missing FROM-clause entry for table \"" + name + '"',
                at,
                Spelling.hint(name, known, "tables"));
    }
}

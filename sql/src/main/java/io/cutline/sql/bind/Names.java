package io.cutline.sql.bind;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.cutline.core.ErrorCode;
import io.cutline.core.expr.Expr;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.sql.parse.Declared;
import io.cutline.sql.parse.SqlException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The names that some items of FROM bring into sight.
 *
 * @param fields what a bare name may mean, in the order of {@code *}
 * @param tables what each table's name qualifies
 * @param scalars those tables that are functions of one column. Such a table's whole row is that column
 * @param hasUnnamed whether one of the items is no table, since it has no name
 * @param hasOuterJoin whether the row of some item may be made up
 */
record Names(
        List<Field> fields,
        Map<String, List<Field>> tables,
        Set<String> scalars,
        boolean hasUnnamed,
        boolean hasOuterJoin) {
    static final Names NONE = new Names(List.of(), Map.of(), Set.of(), false, false);

    /**
     * @param value a variable, or for a column of USING perhaps a cast or a COALESCE of variables
     * @param hidden whether {@code *} leaves it out
     * @param declared plain for every column. An operand that is a parameter has yet to pass {@link Conversions}
     * @param marksRow whether it is NULL just where an outer join has made up the whole row of its table
     */
    record Field(String name, Expr value, ObjectType object, boolean hidden, Declared declared, boolean marksRow) {
        Field(String name, Expr value, ObjectType object, boolean hidden, Declared declared) {
            this(name, value, object, hidden, declared, false);
        }

        Field(String name, Expr value, ObjectType object, boolean hidden) {
            this(name, value, object, hidden, Declared.PLAIN);
        }

        Field(String name, Expr value, ObjectType object) {
            this(name, value, object, false);
        }

        Field with(Expr other) {
            return new Field(name, other, object, hidden, declared, marksRow);
        }

        Field markingRow(boolean marks) {
            return new Field(name, value, object, hidden, declared, marks);
        }
    }

    static Names table(String name, List<Field> fields) {
        return new Names(fields, Map.of(name, fields), Set.of(), false, false);
    }

    static Names unnamed(List<Field> fields) {
        return new Names(fields, Map.of(), Set.of(), true, false);
    }

    /** For the one table of a function of one column. */
    Names asScalar() {
        return new Names(fields, tables, tables.keySet(), hasUnnamed, hasOuterJoin);
    }

    /** The same tables, with other meanings for bare names. */
    Names with(List<Field> bare) {
        return new Names(bare, tables, scalars, hasUnnamed, hasOuterJoin);
    }

    Names plus(Names more, int at) {
        Map<String, List<Field>> both = new LinkedHashMap<>(tables);
        more.tables.forEach((table, itsFields) -> {
            if (both.put(table, itsFields) != null) {
                throw new SqlException(
                        ErrorCode.DUPLICATE_ALIAS,
                        "table name \"" + table + "\" specified more than once",
                        at,
                        "Give one of them an alias.");
            }
        });
        return new Names(
                Lists.concat(fields, more.fields),
                both,
                ImmutableSet.copyOf(Sets.union(scalars, more.scalars)),
                hasUnnamed || more.hasUnnamed,
                hasOuterJoin || more.hasOuterJoin);
    }

    /** These names as those of a join, whose row may be there without any one of its tables' rows. */
    Names joined(boolean isOuter) {
        return new Names(
                Lists.map(fields, field -> field.markingRow(false)),
                tables,
                scalars,
                hasUnnamed,
                hasOuterJoin || isOuter);
    }

    BitSet variables() {
        BitSet variables = Terms.variables(Lists.map(fields, Field::value));
        tables.values().forEach(itsFields -> variables.or(Terms.variables(Lists.map(itsFields, Field::value))));
        return variables;
    }

    /** The one field of this name among these, if any. */
    static Optional<Field> find(List<Field> fields, String name, int at) {
        List<Field> found = Lists.filter(fields, field -> field.name().equals(name));
        if (found.size() > 1) {
            throw new SqlException(
                    ErrorCode.AMBIGUOUS_COLUMN,
                    "column reference \"" + name + "\" is ambiguous",
                    at,
                    "Put the name of its table before it.");
        }
        return found.stream().findFirst();
    }

    static List<Field> shown(List<Field> fields) {
        return Lists.filter(fields, field -> !field.hidden());
    }
}

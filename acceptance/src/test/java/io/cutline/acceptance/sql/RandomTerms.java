package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Term.Kind;
import java.util.List;
import java.util.function.Supplier;

/** Random values and conditions that raise no error, since SQL leaves open on which rows they are evaluated. */
final class RandomTerms {
    private final Dice dice;

    RandomTerms(Dice dice) {
        this.dice = dice;
    }

    /** Mostly a bare column, since those take the special paths. */
    Term value(List<Term> scope) {
        Term column = dice.pick(scope);
        return dice.percent(80) ? column : derive(column, scope);
    }

    /** A value to compare with one of this kind, and usually of that very kind. */
    Term valueLike(Kind kind, List<Term> scope) {
        boolean exact = dice.percent(75);
        List<Term> fitting = scope.stream()
                .filter(term -> exact ? term.kind() == kind : term.kind().comparesWith(kind))
                .toList();
        if (fitting.isEmpty()) {
            return new Term(typedLiteral(kind), kind);
        }
        Term column = dice.pick(fitting);
        return dice.percent(88) ? column : derive(column, scope);
    }

    private Term derive(Term term, List<Term> scope) {
        Kind kind = term.kind();
        String template = switch (dice.below(6)) {
            case 0 -> "coalesce(#, " + typedLiteral(kind) + ")";
            case 1 -> "nullif(#, " + typedLiteral(kind) + ")";
            case 2 -> "CASE WHEN " + test(scope) + " THEN # " + dice.pick("", "ELSE " + typedLiteral(kind)) + " END";
            default ->
                switch (kind) {
                    case SMALL -> dice.pick("(# + 1)", "(# % 5)", "(# * 2)", "abs(#)", "(# / 3)");
                    case LARGE -> dice.pick("(# % 7)", "greatest(#, 5)");
                    case REAL -> dice.pick("(# * 2)", "floor(#)", "(# - 0.5)");
                    case TEXT -> dice.pick("lower(#)", "left(#, 2)", "('k' || #)", "upper(#)");
                    case WORDS -> "upper(#)";
                    case BOOLEAN -> dice.pick("(NOT #)", "(# IS TRUE)");
                    case TIME -> dice.pick("date_trunc('day', #)", "(# + interval '12 hours')");
                };
        };
        return term.in(template, kind);
    }

    /** A condition, with AND, OR and NOT over what {@code leaf} gives. */
    String condition(Supplier<String> leaf) {
        return switch (dice.below(12)) {
            case 0, 1 -> "(" + condition(leaf) + " OR " + condition(leaf) + ")";
            case 2, 3 -> "(" + condition(leaf) + " AND " + condition(leaf) + ")";
            case 4 -> "NOT (" + condition(leaf) + ")";
            default -> leaf.get();
        };
    }

    String test(List<Term> scope) {
        Term left = value(scope);
        Kind kind = left.kind();
        String not = dice.percent(30) ? " NOT" : "";
        return switch (dice.below(9)) {
            case 0 -> left + " IS" + dice.pick(" NOT", " NOT", "") + " NULL";
            case 1 -> left + not + " IN (" + String.join(", ", dice.several(5, () -> literal(kind))) + ")";
            case 2 -> left + not + " BETWEEN " + literal(kind) + " AND " + literal(kind);
            case 3 -> compare(left, valueLike(kind, scope).sql());
            case 4, 5 ->
                switch (kind) {
                    case TEXT ->
                        left + not + dice.pick(" LIKE ", " ILIKE ") + dice.pick("'k%'", "'_'", "'%1%'", "'K1_'");
                    case WORDS -> not + " match(" + left + ", '" + RandomTables.words(dice) + "')";
                    case BOOLEAN -> not + " " + left;
                    default -> compare(left, literal(kind));
                };
            default -> compare(left, literal(kind));
        };
    }

    String compare(Term left, String right) {
        return left + dice.pick(" = ", " <> ", " < ", " <= ", " > ", " >= ", " IS DISTINCT FROM ") + right;
    }

    Term aggregate(List<Term> scope) {
        Term arg = value(scope);
        String tail = (dice.percent(20) ? "(DISTINCT #)" : "(#)")
                + (dice.percent(15) ? " FILTER (WHERE " + test(scope) + ")" : "");
        boolean number = arg.kind().comparesWith(Kind.SMALL);
        return switch (dice.below(7)) {
            case 0 -> new Term("count(*)", Kind.SMALL);
            case 1, 2 ->
                arg.in(
                        dice.pick(arg.kind() == Kind.BOOLEAN ? List.of("bool_and", "bool_or") : List.of("min", "max"))
                                + tail,
                        arg.kind());
            case 3, 4 -> arg.in((number ? "sum" : "count") + tail, arg.kind() == Kind.REAL ? Kind.REAL : Kind.LARGE);
            case 5 -> arg.in(number ? "round(avg" + tail + "::numeric)" : "count" + tail, Kind.LARGE);
            default -> arg.in("count" + tail, Kind.SMALL);
        };
    }

    /** A constant to compare with: sometimes NULL, a parameter, or a number of another type. */
    private String literal(Kind kind) {
        if (dice.percent(3)) {
            return "NULL";
        }
        return switch (kind) {
            case SMALL, LARGE, REAL ->
                switch (dice.below(10)) {
                    case 0 -> typedLiteral(Kind.LARGE);
                    case 1 -> String.valueOf(RandomTables.real(dice));
                    case 2 -> "?{" + dice.pick("int", "long", "double", "any") + " " + dice.below(12) + "}";
                    default -> typedLiteral(kind);
                };
            case TEXT -> dice.percent(10) ? "?{text " + RandomTables.text(dice) + "}" : quote(RandomTables.text(dice));
            case TIME -> quote(RandomTables.time(dice)) + dice.pick("", "", "::date", "::timestamp");
            case WORDS, BOOLEAN -> typedLiteral(kind);
        };
    }

    String typedLiteral(Kind kind) {
        return switch (kind) {
            case SMALL -> "(" + (dice.below(dice.percent(70) ? 10 : 100) - 1) + ")";
            case LARGE -> "(" + RandomTables.key(dice) + ")";
            case REAL -> "(" + RandomTables.real(dice) + ")::float8";
            case TEXT -> quote(RandomTables.text(dice)) + "::text";
            case WORDS -> quote(RandomTables.words(dice)) + "::text";
            case BOOLEAN -> dice.pick("true", "false");
            case TIME -> "timestamptz " + quote(RandomTables.time(dice));
        };
    }

    private static String quote(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}

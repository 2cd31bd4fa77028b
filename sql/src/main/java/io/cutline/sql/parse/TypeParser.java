package io.cutline.sql.parse;

import io.cutline.core.wire.WireLevel;
import io.cutline.sql.parse.Token.Kind;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Parses the names of types, some of which are several words. */
final class TypeParser {
    private static final Set<String> INTERVAL_UNITS = Tokens.words("year month day hour minute second");

    private final Tokens tokens;

    TypeParser(Tokens tokens) {
        this.tokens = tokens;
    }

    /** Whether a type and then a string come next, as in {@code DATE '2024-01-31'}. */
    boolean seesLiteral() {
        if (!tokens.seesName()) {
            return false;
        }
        int name = tokens.sees("pg_catalog", ".") ? 2 : 0;
        int end = afterModifiers(name + (tokens.peek(1).is("varying") ? 2 : 1));
        Token following = tokens.peek(end);
        return following.kind() == Kind.STRING
                || following.kind() == Kind.PARAMETER
                || tokens.sees("double", "precision")
                || tokens.sees("national", "character")
                || ((following.is("with") || following.is("without"))
                        && tokens.peek(end + 1).is("time"));
    }

    /** How far ahead the next token is, once any numbers in parentheses at this distance are passed. */
    private int afterModifiers(int start) {
        int end = start;
        while (tokens.peek(end).is(end == start ? "(" : ",")
                && tokens.peek(end + 1).kind() == Kind.NUMBER) {
            end += 2;
        }
        return end > start && tokens.peek(end).is(")") ? end + 1 : start;
    }

    Term literal(Supplier<Term> string) {
        int at = tokens.at();
        Term.Cast type = castOf(null, at);
        Term value = string.get();
        if (type.type().equals("interval") && tokens.peek().isIn(INTERVAL_UNITS)) {
            String unit = tokens.take().text();
            tokens.refuse("a range of interval fields", "to");
            tokens.refuse("the precision of an interval", "(");
            if (!(value instanceof Term.Text(String count, int start) && count.matches(" *[-+]?[0-9]+ *"))) {
                throw SqlException.unsupported("an interval field after anything but a whole number", at);
            }
            value = new Term.Text(count + " " + unit, start);
        }
        return new Term.Cast(value, type.type(), type.modifiers(), at);
    }

    /** Reads a type, and casts the operand to it. */
    Term.Cast castOf(Term operand, int at) {
        tokens.accept("pg_catalog", ".");
        tokens.refuse("the type national character", "national");
        String name = tokens.accept("information_schema", ".") ? domainBase() : internalName();
        tokens.refuse("a type of the schema " + name, ".");
        List<Integer> modifiers = modifiers();
        if (name.equals("timestamp") || name.equals("time")) {
            tokens.accept("without", "time", "zone");
            name += tokens.accept("with", "time", "zone") ? "tz" : "";
        } else if (name.equals("interval") && tokens.peek().isIn(INTERVAL_UNITS)) {
            throw SqlException.unsupported("a cast to an interval field", tokens.at());
        } else if (name.equals("float")) {
            name = !modifiers.isEmpty() && modifiers.getFirst() <= 24 ? "float4" : "float8";
            modifiers = List.of();
        }
        if (tokens.accept("array") || tokens.sees("[")) {
            name = "_" + name;
        }
        // As in PostgreSQL, the sizes say nothing.
        while (tokens.accept("[")) {
            if (!tokens.sees("]")) {
                modifier();
            }
            tokens.expect("]");
        }
        return new Term.Cast(operand, name, modifiers, at);
    }

    /** The type under one of the standard's domains. */
    private String domainBase() {
        WireLevel.require(9, "a type of information_schema");
        int at = tokens.at();
        String name = tokens.label();
        return switch (name) {
            case "cardinal_number" -> "int4";
            case "character_data", "yes_or_no" -> "varchar";
            case "sql_identifier" -> "name";
            case "time_stamp" -> "timestamptz";
            default -> throw SqlException.unsupported("the type information_schema." + name, at);
        };
    }

    private String internalName() {
        if (tokens.accept("double", "precision")) {
            return "float8";
        } else if (tokens.accept("character", "varying") || tokens.accept("char", "varying")) {
            return "varchar";
        }
        String name = tokens.name();
        return switch (name) {
            case "smallint" -> "int2";
            case "int", "integer" -> "int4";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "dec", "decimal" -> "numeric";
            case "boolean" -> "bool";
            case "char", "character" -> "bpchar";
            default -> name;
        };
    }

    List<Integer> modifiers() {
        return tokens.sees("(") ? tokens.inParentheses(() -> tokens.list(this::modifier)) : List.of();
    }

    private int modifier() {
        int sign = tokens.accept("-") ? -1 : 1;
        if (!tokens.peek().text().matches("[0-9]{1,9}")) {
            throw tokens.unexpected("a whole number");
        }
        return sign * Integer.parseInt(tokens.take().text());
    }
}

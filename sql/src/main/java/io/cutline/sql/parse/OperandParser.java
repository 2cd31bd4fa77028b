package io.cutline.sql.parse;

import io.cutline.core.ErrorCode;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Parses what operators stand between: literals, names, calls, CASE and subqueries. */
final class OperandParser {
    private static final int MAX_PARAMETERS = 65_535;
    static final Set<String> NEED_NO_PARENTHESES = Tokens.words("""
            current_date current_time current_timestamp localtime localtimestamp current_catalog current_schema
            current_user current_role session_user user""");
    private static final Set<String> RESERVED_FUNCTIONS = Tokens.words("left right");

    private final Tokens tokens;
    private final TermParser terms;
    private final TypeParser types;
    private final Supplier<Query> subquery;

    OperandParser(Tokens tokens, TermParser terms, TypeParser types, Supplier<Query> subquery) {
        this.tokens = tokens;
        this.terms = terms;
        this.types = types;
        this.subquery = subquery;
    }

    Term operand() {
        int at = tokens.at();
        return switch (tokens.peek().kind()) {
            case NUMBER -> new Term.Numeral(tokens.take().text(), at);
            case STRING -> new Term.Text(tokens.take().text(), at);
            case PARAMETER -> parameter(tokens.take(), at);
            case WORD, QUOTED -> worded(at);
            case SYMBOL, END -> parenthesized(at);
        };
    }

    private static Term parameter(Token token, int at) {
        int number = token.number();
        if (number < 1 || number > MAX_PARAMETERS) {
            throw new SqlException(ErrorCode.UNDEFINED_PARAMETER, "there is no parameter $" + token.digits(), at);
        }
        return new Term.Parameter(number - 1, token.declared(), at);
    }

    private Term parenthesized(int at) {
        if (!tokens.sees("(")) {
            throw tokens.unexpected("an expression");
        } else if (tokens.seesSubquery()) {
            return tokens.orUnsupported(() -> new Term.Scalar(subquery.get(), at));
        }
        List<Term> items = terms.termsInParentheses();
        int dot = tokens.at();
        if (tokens.accept(".")) {
            Token field = tokens.take();
            // The one composite value that clients ask for has an array's elements and their places.
            if (items.getFirst() instanceof Term.Call call
                    && call.name().equals("information_schema._pg_expandarray")
                    && field.text().matches("[xn]")) {
                List<Term> args = field.text().equals("x")
                        ? call.args()
                        : Lists.concat(call.args(), List.of(new Term.Numeral("1", at)));
                return new Term.Call(call.name() + "." + field.text(), args, at);
            }
            return new Term.Unsupported("a composite value is not supported", items, dot);
        }
        return items.size() == 1 ? items.getFirst() : new Term.Row(items, at);
    }

    private Term worded(int at) {
        tokens.refuse("VARIADIC", "variadic");
        tokens.refuse("COLLATION FOR", "collation", "for");
        tokens.refuse("an empty row", "row", "(", ")");
        if (tokens.accept("array", "[")) {
            tokens.refuse("an array of more than one dimension", "[");
            List<Term> items = tokens.sees("]") ? List.of() : tokens.list(terms::term);
            tokens.expect("]");
            return new Term.Array(items, at);
        } else if (tokens.accept("array")) {
            return new Term.ArrayOfRows(subquery.get(), at);
        } else if (tokens.accept("null")) {
            return new Term.Null(at);
        } else if (tokens.sees("true") || tokens.sees("false")) {
            return new Term.Truth(tokens.take().is("true"), at);
        } else if (tokens.accept("case")) {
            return caseWhen(at);
        } else if (tokens.sees("exists", "(")) {
            tokens.take();
            return new Term.Exists(subquery.get(), at);
        } else if (tokens.sees("row", "(")) {
            tokens.take();
            return new Term.Row(terms.termsInParentheses(), at);
        } else if (tokens.accept("cast")) {
            return tokens.inParentheses(() -> cast(at));
        } else if (types.seesLiteral()) {
            return types.literal(this::operand);
        } else if (tokens.peek().isIn(NEED_NO_PARENTHESES)) {
            return keywordCall(tokens.take().text(), at);
        } else if (tokens.peek().isIn(RESERVED_FUNCTIONS) && tokens.peek(1).is("(")) {
            return call(tokens.take().text(), at);
        } else if (!tokens.seesName()) {
            throw tokens.unexpected("an expression");
        }
        return named(at);
    }

    /** The number after {@code current_timestamp} or {@code localtimestamp} is the precision of its type. */
    private Term keywordCall(String name, int at) {
        Term bare = new Term.Call(name, List.of(), at);
        if (!tokens.sees("(")) {
            return bare;
        } else if (name.endsWith("timestamp") && tokens.peek(1).kind() == Kind.NUMBER) {
            return new Term.Cast(
                    bare, name.equals("localtimestamp") ? "timestamp" : "timestamptz", types.modifiers(), at);
        }
        return call(name, at);
    }

    private Term named(int at) {
        List<String> parts = new ArrayList<>(List.of(tokens.name()));
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Term.Star(parts, at);
            }
            parts.add(tokens.label());
        }
        if (!tokens.sees("(")) {
            return new Term.Name(parts, at);
        }
        return call(parts.getFirst().equals("pg_catalog") ? parts.getLast() : String.join(".", parts), at);
    }

    private Term cast(int at) {
        Term operand = terms.term();
        tokens.expect("as");
        return types.castOf(operand, at);
    }

    private Term caseWhen(int at) {
        Term operand = tokens.sees("when") ? null : terms.term();
        List<Term> whens = new ArrayList<>();
        List<Term> thens = new ArrayList<>();
        do {
            tokens.expect("when");
            whens.add(terms.term());
            tokens.expect("then");
            thens.add(terms.term());
        } while (tokens.sees("when"));
        Term otherwise = tokens.accept("else") ? terms.term() : null;
        tokens.expect("end");
        return new Term.Case(operand, whens, thens, otherwise, at);
    }

    private Term call(String name, int at) {
        // A name that is quoted or has a schema is no keyword, so its arguments have commas between them.
        Token last = tokens.takenSince(tokens.mark() - 1).getFirst();
        boolean keyword = last.at() == at && last.kind() == Kind.WORD;
        tokens.expect("(");
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        String function = name.equals("trim") ? trimFunction() : name;
        List<Term> args = tokens.sees(")") ? List.of() : arguments(keyword ? name : "");
        List<Query.Order> order = terms.orderBy();
        tokens.refuse("a named argument", "=>");
        tokens.refuse("a named argument", ":");
        tokens.expect(")");
        boolean withinGroup = order.isEmpty() && tokens.accept("within", "group");
        order = withinGroup ? tokens.inParentheses(terms::orderBy) : order;
        Term filter = null;
        if (tokens.accept("filter", "(", "where")) {
            filter = terms.term();
            tokens.expect(")");
        }
        Query.Window over = tokens.accept("over") ? new WindowParser(tokens, terms).over() : null;
        return new Term.Call(function, args, distinct, order, withinGroup, filter, over, at);
    }

    /** Some of the standard's functions have keywords where others have commas. */
    private List<Term> arguments(String function) {
        if (tokens.sees("*")) {
            return List.of(new Term.Star(List.of(), tokens.take().at()));
        }
        return switch (function) {
            case "extract" -> extractArguments();
            case "position" -> positionArguments();
            case "substring" -> substringArguments();
            case "trim" -> trimArguments();
            case "overlay",
                    "normalize",
                    "treat",
                    "xmlelement",
                    "xmlexists",
                    "xmlforest",
                    "xmlparse",
                    "xmlpi",
                    "xmlroot",
                    "xmlserialize" -> throw SqlException.unsupported("the function " + function, tokens.at());
            default -> tokens.list(terms::term);
        };
    }

    private List<Term> extractArguments() {
        int at = tokens.at();
        String field = tokens.peek().kind() == Kind.STRING ? tokens.take().text() : tokens.name();
        tokens.expect("from");
        return List.of(new Term.Text(field, at), terms.term());
    }

    private List<Term> positionArguments() {
        Term sought = terms.arithmetic();
        tokens.expect("in");
        return List.of(terms.arithmetic(), sought);
    }

    private List<Term> substringArguments() {
        List<Term> args = tokens.list(terms::term);
        if (args.size() == 1 && tokens.accept("for")) {
            Term length = terms.term();
            args.add(tokens.accept("from") ? terms.term() : new Term.Numeral("1", length.at()));
            args.add(length);
        } else if (args.size() == 1 && tokens.accept("from")) {
            args.add(terms.term());
            if (tokens.accept("for")) {
                args.add(terms.term());
            }
        }
        return args;
    }

    private String trimFunction() {
        if (tokens.accept("leading")) {
            return "ltrim";
        }
        return !tokens.accept("both") && tokens.accept("trailing") ? "rtrim" : "btrim";
    }

    private List<Term> trimArguments() {
        tokens.accept("from");
        List<Term> args = tokens.list(terms::term);
        if (args.size() == 1 && tokens.accept("from")) {
            args.addFirst(terms.term());
        }
        return args;
    }
}

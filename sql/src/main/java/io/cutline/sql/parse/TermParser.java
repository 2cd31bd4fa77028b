package io.cutline.sql.parse;

import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Letters;
import io.cutline.sql.parse.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Parses operators, by climbing PostgreSQL's precedence table. */
final class TermParser {
    /** From the loosest to the tightest. */
    private enum Level {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PATTERN,
        OTHER,
        SUM,
        PRODUCT,
        POWER,
        ZONE,
        COLLATE,
        SIGN,
        CAST
    }

    private static final Set<String> PATTERN_WORDS = Tokens.words("between in like ilike similar");
    private static final Set<String> QUANTIFIERS = Tokens.words("any some all");
    private static final Set<String> OTHER_TESTS = Tokens.words("normalized nfc nfd nfkc nfkd document");
    private static final Set<String> BYTEWISE_COLLATIONS = Tokens.words("C POSIX default ucs_basic pg_c_utf8");

    private final Tokens tokens;
    private final Supplier<Query> subquery;
    private final TypeParser types;
    private final OperandParser operands;

    /** @param subquery parses a query and the parentheses around it */
    TermParser(Tokens tokens, Supplier<Query> subquery) {
        this.tokens = tokens;
        this.subquery = subquery;
        this.types = new TypeParser(tokens);
        this.operands = new OperandParser(tokens, this, types, subquery);
    }

    Term term() {
        return above(Level.NONE);
    }

    /** A term that stops before IN, LIKE and BETWEEN. */
    Term arithmetic() {
        return above(Level.PATTERN);
    }

    List<Term> termsInParentheses() {
        return tokens.inParentheses(() -> tokens.list(this::term));
    }

    /** Empty if no ORDER BY comes next. */
    List<Query.Order> orderBy() {
        return tokens.accept("order", "by") ? tokens.list(this::order) : List.of();
    }

    private Query.Order order() {
        Term term = term();
        tokens.refuse("ORDER BY USING", "using");
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst = tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
        return new Query.Order(term, descending, nullsFirst);
    }

    /** A term whose operators all bind tighter than {@code floor}. */
    private Term above(Level floor) {
        int depth = tokens.descend();
        Term left = prefixed();
        for (Level level = nextLevel(); level.compareTo(floor) > 0; level = nextLevel()) {
            tokens.descend();
            left = extend(left, level);
        }
        tokens.ascendTo(depth);
        return left;
    }

    private Level nextLevel() {
        Token token = tokens.peek();
        if (token.kind() != Kind.WORD && token.kind() != Kind.SYMBOL) {
            return Level.NONE;
        }
        return switch (token.text()) {
            case "or" -> Level.OR;
            case "and" -> Level.AND;
            case "is", "isnull", "notnull" -> Level.IS;
            case "=", "<>", "<", "<=", ">", ">=" -> Level.COMPARISON;
            case "between", "in", "like", "ilike", "similar", "overlaps" -> Level.PATTERN;
            case "not" -> tokens.peek(1).isIn(PATTERN_WORDS) ? Level.PATTERN : Level.NONE;
            case "+", "-" -> Level.SUM;
            case "*", "/", "%" -> Level.PRODUCT;
            case "^" -> Level.POWER;
            case "at" -> tokens.sees("at", "time", "zone") ? Level.ZONE : Level.NONE;
            case "collate" -> Level.COLLATE;
            case "=>" -> Level.NONE;
            case "::", "[" -> Level.CAST;
            case "operator" -> tokens.sees("operator", "(") ? Level.OTHER : Level.NONE;
            default -> Lexer.isOperatorChar(token.text().charAt(0)) ? Level.OTHER : Level.NONE;
        };
    }

    private Term prefixed() {
        int at = tokens.at();
        if (tokens.accept("not")) {
            Term operand = above(Level.NOT);
            return new Term.Logic(Op.NOT, List.of(operand), operand.at());
        } else if (tokens.sees("+") || tokens.sees("-")) {
            String sign = tokens.take().text();
            Term operand = above(Level.SIGN);
            // The sign belongs to the literal, which makes -2147483648 an integer.
            if (sign.equals("-") && operand instanceof Term.Numeral numeral) {
                String digits = numeral.text();
                return new Term.Numeral(digits.startsWith("-") ? digits.substring(1) : sign + digits, at);
            }
            return new Term.Prefix(sign, operand, at);
        } else if (nextLevel() == Level.OTHER) {
            tokens.refuse("the prefix operator ~", "~");
            return new Term.Prefix(symbol(), above(Level.OTHER), at);
        }
        return operands.operand();
    }

    private Term extend(Term left, Level level) {
        int at = tokens.at();
        if (tokens.accept("[")) {
            return subscript(left, at);
        }
        return switch (level) {
            case OR -> chain(left, Op.OR, "or", level);
            case AND -> chain(left, Op.AND, "and", level);
            case IS -> test(left, at);
            case PATTERN -> negatablePattern(left, at);
            case ZONE -> {
                tokens.accept("at", "time", "zone");
                yield new Term.Call("timezone", List.of(above(level), left), at);
            }
            case COLLATE -> collate(left);
            case CAST -> {
                tokens.expect("::");
                yield types.castOf(left, at);
            }
            default -> infix(left, level, at);
        };
    }

    private Term chain(Term first, Op op, String word, Level level) {
        int at = tokens.at();
        List<Term> args = new ArrayList<>(List.of(first));
        while (tokens.accept(word)) {
            args.add(above(level));
        }
        return new Term.Logic(op, args, at);
    }

    private Term infix(Term left, Level level, int at) {
        String symbol = symbol();
        if (tokens.peek().isIn(QUANTIFIERS)) {
            return quantified(left, symbol, tokens.take().is("all"), at);
        }
        Term right = above(level);
        if (level == Level.COMPARISON && nextLevel() == Level.COMPARISON) {
            throw tokens.unexpected("parentheses around one of the two comparisons");
        }
        return new Term.Infix(symbol, left, right, at);
    }

    private String symbol() {
        return tokens.accept("operator")
                ? tokens.inParentheses(this::qualifiedSymbol)
                : tokens.take().text();
    }

    private String qualifiedSymbol() {
        tokens.accept("pg_catalog", ".");
        return tokens.take(Kind.SYMBOL, "an operator").text();
    }

    private Term subscript(Term array, int at) {
        List<Term> places = new ArrayList<>(List.of(tokens.sees(":") ? new Term.Numeral("0", at) : term()));
        if (tokens.accept(":")) {
            places.add(tokens.sees("]") ? new Term.Numeral(String.valueOf(Integer.MAX_VALUE), at) : term());
        }
        tokens.expect("]");
        tokens.refuse("an array of more than one dimension", "[");
        return new Term.Subscript(array, places, at);
    }

    private Term quantified(Term left, String symbol, boolean all, int at) {
        return tokens.seesSubquery()
                ? new Term.Quantified(left, symbol, all, subquery.get(), at)
                : new Term.Elementwise(left, symbol, all, tokens.inParentheses(this::term), at);
    }

    private Term test(Term left, int at) {
        Token word = tokens.take();
        boolean negated = word.is("is") ? tokens.accept("not") : word.is("notnull");
        if (!word.is("is") || tokens.accept("null")) {
            return new Term.IsNull(left, negated, at);
        } else if (tokens.accept("distinct", "from")) {
            Term same = new Term.NotDistinct(left, above(Level.IS), at);
            return negated ? same : not(same);
        }
        Token truth = tokens.peek();
        if (truth.isIn(OTHER_TESTS)) {
            throw SqlException.unsupported("IS NORMALIZED or IS DOCUMENT", truth.at());
        }
        if (!tokens.acceptAny("true", "false", "unknown")) {
            throw tokens.unexpected("NULL, TRUE, FALSE, UNKNOWN or DISTINCT FROM");
        }
        Term test = new Term.IsTruth(left, truth.is("unknown") ? null : truth.is("true"), at);
        return negated ? not(test) : test;
    }

    private Term negatablePattern(Term left, int at) {
        boolean negated = tokens.accept("not");
        if ((tokens.sees("like") || tokens.sees("ilike")) && tokens.peek(1).isIn(QUANTIFIERS)) {
            String symbol = (negated ? "!" : "") + (tokens.take().is("like") ? "~~" : "~~*");
            return quantified(left, symbol, tokens.take().is("all"), at);
        }
        return negated ? not(pattern(left, at)) : pattern(left, at);
    }

    private Term pattern(Term left, int at) {
        tokens.refuse("SIMILAR TO", "similar");
        tokens.refuse("OVERLAPS", "overlaps");
        if (tokens.accept("in")) {
            return tokens.seesSubquery()
                    ? new Term.Quantified(left, "=", false, subquery.get(), at)
                    : new Term.In(left, termsInParentheses(), at);
        } else if (tokens.accept("between")) {
            return between(left, at);
        }
        boolean ignoreCase = tokens.take().is("ilike");

        return new Term.Like(left, arithmetic(), tokens.accept("escape") ? arithmetic() : null, ignoreCase, at);
    }

    private Term between(Term value, int at) {
        boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        Term one = above(Level.IS);
        tokens.expect("and");
        Term other = arithmetic();
        Term forwards = within(value, one, other, at);
        return symmetric ? new Term.Logic(Op.OR, List.of(forwards, within(value, other, one, at)), at) : forwards;
    }

    private static Term within(Term value, Term low, Term high, int at) {
        return new Term.Logic(
                Op.AND, List.of(new Term.Infix(">=", value, low, at), new Term.Infix("<=", value, high, at)), at);
    }

    private Term collate(Term left) {
        int at = tokens.take().at();
        tokens.accept("pg_catalog", ".");
        String collation = tokens.label();
        if (!BYTEWISE_COLLATIONS.contains(collation)) {
            throw SqlException.unsupported("the collation \"" + collation + '"', at);
        }
        if (collation.equals("pg_c_utf8")) {
            Letters.requireUnicode("the collation \"pg_c_utf8\"");
        }
        return new Term.Collated(left, !collation.equals("default") && !collation.equals("pg_c_utf8"), at);
    }

    private static Term not(Term term) {
        return new Term.Negated(term, term.at());
    }
}

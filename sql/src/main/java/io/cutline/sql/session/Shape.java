package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Folding;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.wire.Tags;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.bind.StatementZones;
import io.cutline.sql.parse.Token;
import io.cutline.sql.parse.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A query with parameters in place of the literals that dashboards vary, so that one plan serves them all.
 *
 * <p>A number's parameter is declared with the number's type, and a string's is inferred just as the string's would be. So
 * the meaning can change only where a literal is no expression ({@code ORDER BY 1}), where it is typed more than once
 * ({@code '1' BETWEEN a AND b}), or where two must be equal ({@code SELECT a = 1 GROUP BY a = 1}). The first two are never
 * lifted, and the third fails to bind, after which the query is planned as written. But two unequal keys of
 * grouping sets bind well, as do two windows that would have shared one order, so such a query keeps all its literals.
 *
 * @param literals what the parameters stand for
 * @param rowByRow whether its subqueries are to run only for the rows that reach them
 * @param zones which the plan holds wherever they matter
 */
record Shape(
        List<Token> tokens, List<Type> declared, List<Expr.Literal> literals, StatementZones zones, boolean rowByRow) {
    private static final Set<String> BEFORE = Set.of(
            "=", "<>", "<", "<=", ">", ">=", "like", "ilike", "between", "and", "date", "timestamp", "timestamptz");
    private static final Set<String> NOT_AFTER = Set.of("between", "in", "not");
    private static final Set<String> LISTS = Set.of("in", "match");

    private static final Set<String> GROUPING_SETS = Set.of("rollup", "cube", "sets");

    /** The query as it is. */
    static Shape unlifted(List<Token> tokens, List<Type> declared, StatementZones zones) {
        return new Shape(tokens, declared, List.of(), zones, false);
    }

    /** The query must have no parameters of its own. */
    static Shape lifted(List<Token> written, StatementZones zones) {
        int windows = 0;
        List<Token> tokens = new ArrayList<>(written);
        List<Expr.Literal> literals = new ArrayList<>();
        boolean inList = false;
        for (int i = 1; i < tokens.size() - 1; i++) {
            Token before = written.get(i - 1);
            Token token = written.get(i);
            if ((token.is("(") && before.isIn(GROUPING_SETS)) || (token.is("over") && ++windows > 1)) {
                return unlifted(written, List.of(), zones);
            } else if (token.is("(") || token.is(")") || token.is("select") || token.is("table")) {
                inList = token.is("(") && before.isIn(LISTS);
            } else if ((token.kind() == Kind.STRING || token.kind() == Kind.NUMBER)
                    && (before.isIn(BEFORE) || (inList && (before.is("(") || before.is(","))))
                    && !written.get(i + 1).isIn(NOT_AFTER)
                    && constantOf(token) instanceof Expr.Literal literal) {
                literals.add(literal);
                tokens.set(i, new Token(Kind.PARAMETER, Integer.toString(literals.size()), token.at()));
            }
        }
        return new Shape(tokens, Lists.map(literals, Expr::type), literals, zones, false);
    }

    Shape takenRowByRow() {
        return new Shape(tokens, declared, literals, zones, true);
    }

    /** Equal for statements that differ only in their constants, and rarely for others. It needs no parsing. */
    static int hash(List<Token> tokens) {
        int hash = 0;
        for (Token token : tokens) {
            if (token.kind() != Kind.STRING && token.kind() != Kind.NUMBER) {
                hash = 31 * hash + token.text().hashCode();
            }
        }
        return hash;
    }

    private static Expr constantOf(Token token) {
        return token.kind() == Kind.STRING ? Typing.string(token.text()) : Typing.number(token.text());
    }

    /** Equal for shapes that mean the same, whatever their blanks, comments, case and zone. */
    String key() {
        StringBuilder key =
                new StringBuilder(512).append(rowByRow ? "row by row" : "").append(declared);
        for (Token token : tokens.subList(0, tokens.size() - 1)) {
            key.append((char) ('a' + Tags.of(token.kind())))
                    .append(token.text().length())
                    .append(':')
                    .append(token.text());
        }
        return key.toString();
    }

    /** The literals, each as the type that its parameter was given. */
    List<Expr.Literal> values(List<Type> types) {
        List<Expr.Literal> values = new ArrayList<>(literals);
        for (int i = 0; i < values.size(); i++) {
            if (values.get(i).type() == Type.UNKNOWN) {
                values.set(i, read((String) values.get(i).value(), types.get(i)));
            }
        }
        return values;
    }

    /** Nothing is charged for a value but its text. */
    private Expr.Literal read(String text, Type type) {
        if (!Typing.isReadLate(type, text)
                && Folding.ofText(text, type, TextFormat.parse(type, text, zones.ofLiterals()))
                        instanceof Expr.Literal value) {
            return value;
        }
        throw ErrorCode.TOO_LARGE.error("a value that is much larger than its text must stay a literal");
    }
}

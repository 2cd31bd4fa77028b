package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.sql.Prepared;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.StatementText;
import io.cutline.sql.parse.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * {@code EXECUTE}.
 *
 * @param columns as the statement of that name had them when this was prepared
 */
record PreparedCall(Statement.Execute call, StatementText text, Optional<List<Column>> columns) implements Prepared {
    private static final int BYTES_PER_COLUMN = 96;

    /** A query whose one row has the arguments, as these types. */
    List<Token> argumentsAs(List<Type> types) {
        if (types.size() != call.arguments().size()) {
            throw ErrorCode.SYNTAX_ERROR.error(
                    "wrong number of parameters for prepared statement \"", call.name(), "\"");
        }
        List<Token> query = new ArrayList<>(tokensOf("select"));
        for (int i = 0; i < types.size(); i++) {
            query.addAll(tokensOf(i == 0 ? "cast(" : ", cast("));
            query.addAll(call.arguments().get(i));
            query.addAll(tokensOf("as " + types.get(i).sqlName() + ")"));
        }
        query.add(new Token(Token.Kind.END, "", 0));
        return query;
    }

    private static List<Token> tokensOf(String sql) {
        List<Token> tokens = Lexer.statements(sql).getFirst();
        return tokens.subList(0, tokens.size() - 1);
    }

    @Override
    public List<Type> parameterTypes() {
        return List.of();
    }

    @Override
    public long textBytes() {
        return text.bytes();
    }

    /** Its columns outlast a DEALLOCATE of the statement that they came from. */
    @Override
    public long extraBytes() {
        return columns.stream()
                .flatMap(List::stream)
                .mapToLong(column -> BYTES_PER_COLUMN + ObjectVector.widthOf(column.name()))
                .sum();
    }

    @Override
    public boolean isEmpty() {
        return false;
    }
}

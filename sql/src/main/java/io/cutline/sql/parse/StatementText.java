package io.cutline.sql.parse;

import java.util.List;
import java.util.Optional;

/**
 * One statement as it was read. Whatever is made of it goes by this for its charge and its cut key.
 *
 * @param tokens closed by an END token
 * @param length in characters, with its comments
 * @param cutKey the first that one of those comments names
 */
public record StatementText(List<Token> tokens, int length, Optional<String> cutKey) {
    /** Two in the text, and two in its tokens. */
    static final long BYTES_PER_CHARACTER = 4;

    /** The token, and its share of the syntax tree and the plan. */
    static final long BYTES_PER_TOKEN = 200;

    /** Of a statement that no client has sent. */
    public static StatementText of(List<Token> tokens) {
        return new StatementText(tokens, 0, Optional.empty());
    }

    /** What it takes, with all that is made of it. */
    public long bytes() {
        return BYTES_PER_CHARACTER * length + BYTES_PER_TOKEN * tokens.size();
    }

    /** The query that it holds, as a PREPARE does. */
    public StatementText query(List<Token> inner) {
        return new StatementText(inner, length, cutKey);
    }

    /** With that key, if it has none of its own. */
    public StatementText orKey(Optional<String> other) {
        return new StatementText(tokens, length, cutKey.or(() -> other));
    }
}

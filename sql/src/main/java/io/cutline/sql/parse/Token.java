package io.cutline.sql.parse;

import java.util.Set;

/**
 * One word, literal or symbol.
 *
 * @param text a word in lower case, or a string or quoted name without its quotes and escapes
 * @param at its offset in the text that the client sent
 */
public record Token(Kind kind, String text, int at) {
    public enum Kind {
        WORD,
        QUOTED,
        STRING,
        NUMBER,
        PARAMETER,
        SYMBOL,
        END
    }

    /** Whether it is this keyword or symbol. */
    public boolean is(String keyword) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(keyword);
    }

    public boolean isIn(Set<String> keywords) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && keywords.contains(text);
    }

    boolean isWord() {
        return kind == Kind.WORD || kind == Kind.QUOTED;
    }
}

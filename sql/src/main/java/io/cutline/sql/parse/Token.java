package io.cutline.sql.parse;

import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.Set;

/**
 * One word, literal or symbol.
 *
 * @param text a word in lower case, or a string or quoted name without its quotes and escapes
 * @param at its offset in the text that the client sent
 */
public record Token(Kind kind, String text, int at) {
    public enum Kind {
        @Tag(0)
        WORD,
        @Tag(1)
        QUOTED,
        @Tag(2)
        STRING,
        @Tag(3)
        NUMBER,
        @Tag(4)
        PARAMETER,
        @Tag(5)
        SYMBOL,
        @Tag(6)
        END
    }

    /** Whether it is this keyword or symbol. */
    public boolean is(String keyword) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(keyword);
    }

    public boolean isIn(Set<String> keywords) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && keywords.contains(text);
    }

    /** This parameter with its declared type, which thus reaches the binder and the key of its plan. */
    public Token declared(Declared type) {
        return type == Declared.PLAIN ? this : new Token(kind, digits() + ":" + type.name(), at);
    }

    /** Of a parameter. */
    Declared declared() {
        int colon = text.indexOf(':');
        return colon < 0 ? Declared.PLAIN : Declared.valueOf(text.substring(colon + 1));
    }

    /** A parameter's number, counted from 1, or 0 if it is far too large. */
    public int number() {
        return digits().length() > 9 ? 0 : Integer.parseInt(digits());
    }

    String digits() {
        int colon = text.indexOf(':');
        return colon < 0 ? text : text.substring(0, colon);
    }

    /** A statement for people to read: on one line, without comments or passwords, and cut short after about this many characters. */
    public static String spell(List<Token> tokens, int mostCharacters) {
        StringBuilder text = new StringBuilder();
        int end = tokens.getFirst().at();
        for (int i = 0; i < tokens.size() && text.length() <= mostCharacters; i++) {
            String spelling = tokens.get(i).spelling();
            text.append(tokens.get(i).at() > end ? " " : "").append(isPassword(tokens, i) ? "'***'" : spelling);
            end = tokens.get(i).at() + spelling.length();
        }
        return text.length() > mostCharacters
                ? text.substring(0, mostCharacters) + "..."
                : text.toString().strip();
    }

    /** A missing semicolon makes CREATE USER part of the query before it. */
    private static boolean isPassword(List<Token> tokens, int i) {
        return tokens.get(i).kind == Kind.STRING
                && i > 0
                && (tokens.get(i - 1).is("password")
                        || (i > 1 && tokens.get(i - 2).is("password")));
    }

    private String spelling() {
        return switch (kind) {
            case QUOTED -> quotedName(text);
            case STRING -> quotedString(text);
            case PARAMETER -> "$" + digits();
            case WORD, NUMBER, SYMBOL -> text;
            case END -> "";
        };
    }

    public static String quotedName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quotedString(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    public boolean isWord() {
        return kind == Kind.WORD || kind == Kind.QUOTED;
    }
}

package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import java.util.Arrays;

/** A LIKE pattern whose escape character is the backslash. Matching takes at most text times pattern steps. */
public final class Like {
    private static final int ANY_ONE = -1;
    private static final int ANY_RUN = -2;
    private static final int DANGLING_ESCAPE = -3;

    /** Code points to match as they are, and the markers above. */
    private final int[] tokens;

    private final boolean ignoreCase;

    private Like(int[] tokens, boolean ignoreCase) {
        this.tokens = tokens;
        this.ignoreCase = ignoreCase;
    }

    public static Like compile(String pattern, boolean ignoreCase) {
        int[] written =
                (ignoreCase ? Strings.lower(pattern) : pattern).codePoints().toArray();
        int[] tokens = new int[written.length];
        int count = 0;
        int next = 0;
        while (next < written.length) {
            int character = written[next++];
            tokens[count++] = switch (character) {
                case '_' -> ANY_ONE;
                case '%' -> ANY_RUN;
                case '\\' -> next < written.length ? written[next++] : DANGLING_ESCAPE;
                default -> character;
            };
        }
        return new Like(Arrays.copyOf(tokens, count), ignoreCase);
    }

    /** Rewrites a pattern that has another escape character, or none, to use the backslash. */
    public static String withBackslashes(String pattern, String escape) {
        if (Strings.length(escape) > 1) {
            throw ErrorCode.INVALID_ESCAPE.error("invalid escape string: it must be empty or one character");
        }
        StringBuilder result = new StringBuilder();
        boolean escaped = false;
        for (int character : pattern.codePoints().toArray()) {
            boolean escapes = !escaped && escape.indexOf(character) == 0;
            if (escapes || (!escaped && character == '\\')) {
                result.append('\\');
            }
            if (!escapes) {
                result.appendCodePoint(character);
            }
            escaped = escapes;
        }
        return result.toString();
    }

    /** On a mismatch, only the latest {@code %} need take one more character: earlier ones could gain nothing. */
    public boolean matches(String value) {
        String text = ignoreCase ? Strings.lower(value) : value;
        int token = 0;
        int position = 0;
        int afterRun = -1;
        int runEnd = 0;
        while (position < text.length()) {
            int character = text.codePointAt(position);
            if (token < tokens.length && tokens[token] == ANY_RUN) {
                afterRun = ++token;
                runEnd = position;
                if (token == tokens.length) {
                    return true;
                }
            } else if (token < tokens.length && accepts(tokens[token], character)) {
                token++;
                position += Character.charCount(character);
            } else if (afterRun >= 0) {
                token = afterRun;
                runEnd += Character.charCount(text.codePointAt(runEnd));
                position = runEnd;
            } else {
                return false;
            }
        }
        while (token < tokens.length && tokens[token] == ANY_RUN) {
            token++;
        }
        return token == tokens.length;
    }

    private static boolean accepts(int token, int character) {
        if (token == DANGLING_ESCAPE) {
            throw ErrorCode.INVALID_ESCAPE.error("LIKE pattern must not end with escape character");
        }
        return token == character || token == ANY_ONE;
    }
}

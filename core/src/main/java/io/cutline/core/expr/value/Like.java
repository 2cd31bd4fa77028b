package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import java.util.Arrays;
import java.util.Optional;

/** A LIKE pattern whose escape character is the backslash. Matching is linear, except that a piece after a {@code %} that has a {@code _} may take its length times the text's. */
public final class Like {
    private static final int ANY_ONE = -1;
    private static final int ANY_RUN = -2;
    private static final int DANGLING_ESCAPE = -3;

    /** Code points to match as they are, and the markers above. */
    private final int[] tokens;

    /** Present if their case is ignored. */
    private final Optional<Letters> folding;

    /** Some characters that every match holds in a row. Searching for them is much faster than matching. */
    private final String clue;

    /** If case is ignored, the characters that the clue may begin with. */
    private final int[] starts;

    private Like(int[] tokens, Optional<Letters> folding) {
        this.tokens = tokens;
        this.clue = longestLiteral(tokens);
        this.folding = folding;
        this.starts = folding.filter(_ -> !clue.isEmpty())
                .map(letters -> letters.spellingsOf(clue.codePointAt(0)))
                .orElse(new int[0]);
    }

    /** @param folding present to ignore the case of those */
    public static Like compile(String pattern, Optional<Letters> folding) {
        int[] written = folding.map(letters -> letters.lower(pattern))
                .orElse(pattern)
                .codePoints()
                .toArray();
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
        return new Like(Arrays.copyOf(tokens, count), folding);
    }

    /** Empty for a pattern that may raise an error, which only matching can tell. */
    private static String longestLiteral(int[] tokens) {
        int bestStart = 0;
        int bestLength = 0;
        for (int start = 0, end = 0; end < tokens.length; end++) {
            if (tokens[end] == DANGLING_ESCAPE) {
                return "";
            } else if (tokens[end] < 0) {
                start = end + 1;
            } else if (end + 1 - start > bestLength) {
                bestStart = start;
                bestLength = end + 1 - start;
            }
        }
        return new String(tokens, bestStart, bestLength);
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

    public boolean matches(String text) {
        if (folding.isEmpty() || clue.length() > Needle.LONGEST_PLAIN) {
            String folded = folding.isEmpty() ? text : folding.get().lower(text);
            return Needle.find(folded, clue, 0) >= 0 && matchesExactly(folded);
        }
        boolean possible = clue.isEmpty();
        for (int i = 0; i < starts.length && !possible; i++) {
            possible = hasClueFrom(starts[i], text);
        }
        return possible && matchesExactly(folding.get().lower(text));
    }

    /** May err towards true, since Java takes more characters for cases of one letter. */
    private boolean hasClueFrom(int first, String text) {
        for (int at = text.indexOf(first); at >= 0; at = text.indexOf(first, at + 1)) {
            if (text.regionMatches(true, at, clue, 0, clue.length())) {
                return true;
            }
            spendOnRetry(text, clue.length());
        }
        return false;
    }

    private static void spendOnRetry(String text, int compared) {
        if (text.length() > Values.NARROW_WIDTH) {
            Effort.spend(1L + compared);
        }
    }

    /** On a mismatch, only the latest {@code %} need take one more character: earlier ones could gain nothing. */
    private boolean matchesExactly(String text) {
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
                String piece = longPieceAt(token);
                if (piece != null) {
                    token += piece.codePointCount(0, piece.length());
                    if (token == tokens.length) {
                        return text.length() - piece.length() >= position && text.endsWith(piece);
                    }
                    int found = Needle.find(text, piece, position);
                    if (found < 0) {
                        return false;
                    }
                    position = found + piece.length();
                }
            } else if (token < tokens.length && accepts(tokens[token], character)) {
                token++;
                position += Character.charCount(character);
            } else if (afterRun >= 0) {
                spendOnRetry(text, token - afterRun);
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

    /** The characters from here to the next {@code %} or the end. Null if they are few, or if a marker is among them. */
    private String longPieceAt(int start) {
        if (clue.length() <= Needle.LONGEST_PLAIN) {
            return null;
        }
        int end = start;
        while (end < tokens.length && tokens[end] >= 0) {
            end++;
        }
        boolean whole = end == tokens.length || tokens[end] == ANY_RUN;
        return whole && end - start > Needle.LONGEST_PLAIN ? new String(tokens, start, end - start) : null;
    }

    private static boolean accepts(int token, int character) {
        if (token == DANGLING_ESCAPE) {
            throw ErrorCode.INVALID_ESCAPE.error("LIKE pattern must not end with escape character");
        }
        return token == character || token == ANY_ONE;
    }
}

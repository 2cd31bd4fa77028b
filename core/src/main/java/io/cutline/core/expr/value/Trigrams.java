package io.cutline.core.expr.value;

import com.ibm.icu.lang.UCharacter;
import io.cutline.core.cpu.Effort;
import java.util.Arrays;

/** The runs of three characters in a text's words, as PostgreSQL's {@code pg_trgm} takes them: in lower case, and padded with spaces. */
public final class Trigrams {
    private static final int BITS_PER_CHARACTER = 21;
    private static final long TWO_SPACES = (long) ' ' << BITS_PER_CHARACTER | ' ';

    /** The first {@link #count} are distinct, and rise. */
    private final long[] sorted;

    private final int count;

    public Trigrams(String text) {
        Effort.spend(text.length());
        sorted = new long[text.length() + 1];
        int found = 0;
        long last = TWO_SPACES;
        for (int at = 0; at <= text.length(); ) {
            int character = at < text.length() ? text.codePointAt(at) : ' ';
            at += Character.charCount(character);
            boolean inWord = Letters.UNICODE.isLetterOrDigit(character) || UCharacter.isDigit(character);
            if (inWord || last != TWO_SPACES) {
                sorted[found] = (last << BITS_PER_CHARACTER | (inWord ? Letters.UNICODE.lower(character) : ' '))
                        & Long.MAX_VALUE;
                last = inWord ? sorted[found] : TWO_SPACES;
                found++;
            }
        }
        Arrays.sort(sorted, 0, found);
        int distinct = 0;
        for (int i = 0; i < found; i++) {
            if (i == 0 || sorted[i] != sorted[i - 1]) {
                sorted[distinct++] = sorted[i];
            }
        }
        count = distinct;
    }

    /** The share of all their trigrams that both have. */
    public float similarityTo(Trigrams other) {
        int shared = 0;
        for (int i = 0; i < other.count; i++) {
            shared += Arrays.binarySearch(sorted, 0, count, other.sorted[i]) >= 0 ? 1 : 0;
        }
        return shared == 0 ? 0 : (float) shared / (count + other.count - shared);
    }
}

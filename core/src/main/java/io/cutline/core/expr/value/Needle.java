package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The search for one text in another. {@link String#indexOf} can take the product of the two lengths, and holds up every collection
 * meanwhile, which stops the whole node. So a long needle is found by a rolling hash, after Karp and Rabin, which needs no memory.
 */
public final class Needle {
    static final int LONGEST_PLAIN = 64;

    private static final long PRIME = Integer.MAX_VALUE;

    /** How many places are tried between two chances to stop. */
    private static final int STRETCH = 1 << 16;

    private Needle() {}

    /** Equals {@code text.indexOf(part, from)}. */
    public static int find(String text, String part, int from) {
        int length = part.length();
        if (length <= LONGEST_PLAIN || text.length() - from - length < LONGEST_PLAIN) {
            return findPlainly(text, part, from);
        }
        // Drawn anew, so that no text can be made to collide.
        long base = ThreadLocalRandom.current().nextLong(2, PRIME);
        long wanted = 0;
        long window = 0;
        long leavingWeight = 1;
        for (int i = 0; i < length; i++) {
            wanted = (wanted * base + part.charAt(i)) % PRIME;
            window = (window * base + text.charAt(from + i)) % PRIME;
            leavingWeight = leavingWeight * base % PRIME;
        }
        for (int at = from; ; at++) {
            if (at % STRETCH == 0) {
                Effort.spend(STRETCH);
            }
            if (window == wanted && text.startsWith(part, at)) {
                return at;
            }
            if (at + length == text.length()) {
                return -1;
            }
            window = (window * base + text.charAt(at + length) + (PRIME - leavingWeight) * text.charAt(at)) % PRIME;
        }
    }

    private static int findPlainly(String text, String part, int from) {
        int start = from;
        for (; text.length() - start - part.length() > STRETCH; start += STRETCH) {
            int found = text.indexOf(part, start, start + STRETCH + part.length());
            if (found >= 0) {
                return found;
            }
            Effort.spend(STRETCH);
        }
        return text.indexOf(part, start);
    }
}

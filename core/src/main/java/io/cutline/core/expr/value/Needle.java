package io.cutline.core.expr.value;

/**
 * A text to search for. {@link String#indexOf} can take the product of the two lengths, and holds up every collection meanwhile,
 * which stops the whole node. So a long needle is found by the method of Knuth, Morris and Pratt.
 */
final class Needle {
    private static final int LONGEST_PLAIN = 64;

    private final String part;

    /** For each prefix, the length of its longest proper prefix that is also its suffix. Null until a long search needs it. */
    private int[] borders;

    Needle(String part) {
        this.part = part;
    }

    private boolean isLong() {
        return part.length() > LONGEST_PLAIN;
    }

    /** Equals {@code text.indexOf(part, from)}. */
    int find(String text, int from) {
        if (!isLong() || text.length() - from - part.length() < LONGEST_PLAIN) {
            return text.indexOf(part, from);
        }
        if (borders == null) {
            borders = new int[part.length()];
            for (int at = 1; at < borders.length; at++) {
                borders[at] = extend(borders[at - 1], part.charAt(at));
            }
        }
        for (int at = from, matched = 0; at < text.length(); at++) {
            matched = extend(matched, text.charAt(at));
            if (matched == part.length()) {
                return at + 1 - matched;
            }
        }
        return -1;
    }

    private int extend(int matched, char next) {
        int length = matched;
        while (length > 0 && part.charAt(length) != next) {
            length = borders[length - 1];
        }
        return part.charAt(length) == next ? length + 1 : 0;
    }
}

package io.cutline.core.expr.value;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import java.util.HashMap;
import java.util.Map;

/** PostgreSQL's {@code unaccent}. Its rules are made from the same two sources: Unicode's decompositions, and the CLDR's Latin-ASCII. */
public final class Accents {
    private static final UnicodeSet DROPPED =
            new UnicodeSet("[\\u0300-\\u0362\\u20dd-\\u20e0\\u20e2-\\u20e4]").freeze();
    private static final UnicodeSet PLAIN = new UnicodeSet("[a-zA-Z\\u03b1-\\u03c9\\u0391-\\u03a9]").freeze();
    private static final Map<Integer, String> REPLACEMENTS = replacements();

    private Accents() {}

    public static String removed(String text) {
        StringBuilder result = new StringBuilder(text.length());
        text.codePoints().forEach(character -> {
            String replacement = character < 0x80 ? null : REPLACEMENTS.get(character);
            if (replacement == null) {
                result.appendCodePoint(character);
            } else {
                result.append(replacement);
            }
        });
        return result.toString();
    }

    private static Map<Integer, String> replacements() {
        Map<Integer, String> found = new HashMap<>(Map.of(
                0x401, "\u0415", 0x451, "\u0435", 0x2103, "\u00b0C", 0x2109, "\u00b0F", 0x2117, "(P)", 0x3007, "0"));
        DROPPED.forEach(mark -> found.put(mark.codePointAt(0), ""));
        Transliterator toAscii = Transliterator.getInstance("Latin-ASCII");
        for (String each :
                new UnicodeSet("[[[:Latin:][:Common:][:Greek:]]-[[:ASCII:]\\u2190-\\u2194\\U0001D400-\\U0001D7FF]]")) {
            String parts = Normalizer2.getNFKDInstance().getRawDecomposition(each.codePointAt(0));
            boolean hasParts = parts != null && parts.codePointCount(0, parts.length()) > 1;
            String ascii = Normalizer2.getNFDInstance().isNormalized(each) ? toAscii.transliterate(each) : each;
            String bare = Normalizer2.getNFKDInstance().normalize(each).replaceAll("\\p{M}", "");
            if (!ascii.equals(each)
                    && !ascii.isBlank()
                    && !ascii.isEmpty()
                    && ascii.chars().allMatch(c -> c < 0x80)) {
                found.putIfAbsent(each.codePointAt(0), ascii);
            } else if (hasParts
                    && Character.isLetter(each.codePointAt(0))
                    && !bare.isEmpty()
                    && PLAIN.containsAll(bare)) {
                found.putIfAbsent(each.codePointAt(0), bare);
            }
        }
        return Map.copyOf(found);
    }
}

package io.cutline.core.expr.value;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.ibm.icu.lang.UCharacter;
import io.cutline.core.wire.WireLevel;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Which characters are letters, and have a case. The tables come with the build, so all nodes agree whatever their JDKs. */
public enum Letters {
    /** As in PostgreSQL's collation C, and in every build below wire level 9. */
    ASCII,
    /** As in PostgreSQL 17's C.UTF-8, which maps each code point to one other: the capital of ß is ß. */
    UNICODE;

    private static final int UNICODE_SINCE = 9;
    private static final int END_OF_ASCII = 0x80;

    /** No later plane has a letter with a case. */
    private static final int END_OF_CASES = 0x20000;

    private static final Supplier<ImmutableListMultimap<Integer, Integer>> BY_LOWER_CASE = Suppliers.memoize(() -> {
        ImmutableListMultimap.Builder<Integer, Integer> found = ImmutableListMultimap.builder();
        IntStream.range(0, END_OF_CASES)
                .filter(character -> UNICODE.lower(character) != character)
                .forEach(character -> found.put(UNICODE.lower(character), character));
        return found.build();
    });

    /** For a statement that is planned now. An earlier build's worker knows only ASCII, and an answer must not mix the two. */
    public static Letters inForce() {
        return WireLevel.allows(UNICODE_SINCE) ? UNICODE : ASCII;
    }

    /** For what an earlier build refuses, and would otherwise be answered by the letters of ASCII. */
    public static void requireUnicode(String what) {
        WireLevel.require(UNICODE_SINCE, what);
    }

    public int lower(int character) {
        if (character < END_OF_ASCII || this == ASCII) {
            return character >= 'A' && character <= 'Z' ? character - 'A' + 'a' : character;
        }
        return UCharacter.toLowerCase(character);
    }

    public int upper(int character) {
        if (character < END_OF_ASCII || this == ASCII) {
            return character >= 'a' && character <= 'z' ? character - 'a' + 'A' : character;
        }
        return UCharacter.toUpperCase(character);
    }

    /** Only ASCII has digits. */
    public boolean isLetterOrDigit(int character) {
        if (character < END_OF_ASCII || this == ASCII) {
            return lower(character) != upper(character) || (character >= '0' && character <= '9');
        }
        return UCharacter.isUAlphabetic(character);
    }

    /** The characters that {@link #lower} turns into this small one. The Kelvin sign is a k. */
    int[] spellingsOf(int small) {
        IntStream others = this == ASCII
                ? IntStream.of(upper(small))
                : BY_LOWER_CASE.get().get(small).stream().mapToInt(Integer::intValue);
        return IntStream.concat(IntStream.of(small), others).distinct().toArray();
    }

    public String lower(String text) {
        return mapped(text, this::lower);
    }

    public String upper(String text) {
        return mapped(text, this::upper);
    }

    public String initcap(String text) {
        StringBuilder result = new StringBuilder(text.length());
        boolean inWord = false;
        for (int at = 0; at < text.length(); ) {
            int character = text.codePointAt(at);
            result.appendCodePoint(inWord ? lower(character) : upper(character));
            inWord = isLetterOrDigit(character);
            at += Character.charCount(character);
        }
        return result.toString();
    }

    /** No character has its other case in another plane, so each keeps its place. */
    private static String mapped(String text, IntUnaryOperator mapping) {
        char[] chars = text.toCharArray();
        for (int at = 0; at < chars.length; ) {
            at += Character.toChars(mapping.applyAsInt(Character.codePointAt(chars, at)), chars, at);
        }
        return new String(chars);
    }
}

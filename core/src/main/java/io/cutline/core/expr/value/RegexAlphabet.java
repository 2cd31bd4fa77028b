package io.cutline.core.expr.value;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.UnicodeSet;
import io.cutline.core.cpu.Effort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Gives one code to all the characters outside ASCII that a pattern cannot tell apart. Both the pattern and the text are then
 * written in those codes, so {@code \w} is a few ranges and not 750. RE2/J takes time by the square of a pattern's length.
 *
 * <p>A code is as many chars as its characters, so every place in a text stays where it was.
 */
final class RegexAlphabet {
    /** For a pattern without a large class. Each character stands for itself. */
    private static final RegexAlphabet PLAIN = new RegexAlphabet(List.of());

    private static final int MOST_RANGES_OF_A_SMALL_CLASS = 16;
    private static final int END_OF_ASCII = 0x80;
    private static final int STEPS_PER_RANGE = 16;

    /** From here on come more characters without a case than a pattern can have codes. RE2/J would join two cases into one. */
    private static final int FIRST_CODE_OF_ONE_CHAR = 0x3400;

    private static final int FIRST_CODE_OF_TWO_CHARS = 0xF0000;

    /** Brings the members of each named class together. */
    private static final Comparator<Integer> BY_KIND = Comparator.<Integer, Boolean>comparing(
                    Character::isSupplementaryCodePoint)
            .thenComparing(UCharacter::isUAlphabetic)
            .thenComparing(UCharacter::isUUppercase)
            .thenComparing(UCharacter::isULowercase)
            .thenComparing(UCharacter::isUWhiteSpace)
            .thenComparingInt(UCharacter::getType)
            .thenComparing(Comparator.naturalOrder());

    /** One character of each code, in the order of the codes. */
    private final int[] samples;

    /** In rising order, the first character of each run that has one code, with the place of its sample in the low half. */
    private final long[] runs;

    private RegexAlphabet(List<UnicodeSet> alike) {
        samples = alike.stream().mapToInt(set -> set.getRangeStart(0)).toArray();
        runs = new long[alike.stream().mapToInt(UnicodeSet::getRangeCount).sum()];
        for (int sample = 0, run = 0; sample < samples.length; sample++) {
            for (int range = 0; range < alike.get(sample).getRangeCount(); range++) {
                runs[run++] = (long) alike.get(sample).getRangeStart(range) << Integer.SIZE | sample;
            }
        }
        Arrays.sort(runs);
    }

    /** @param classes what each item of the pattern matches, of those that tell any two characters outside ASCII apart */
    static RegexAlphabet of(Collection<UnicodeSet> classes) {
        if (classes.stream().allMatch(set -> set.getRangeCount() <= MOST_RANGES_OF_A_SMALL_CLASS)) {
            return PLAIN;
        }
        List<UnicodeSet> alike = new ArrayList<>(List.of(
                new UnicodeSet(END_OF_ASCII, Character.MAX_VALUE),
                new UnicodeSet(Character.MIN_SUPPLEMENTARY_CODE_POINT, Character.MAX_CODE_POINT)));
        for (UnicodeSet members : classes) {
            for (int i = alike.size() - 1; i >= 0; i--) {
                UnicodeSet all = alike.get(i);
                Effort.spend((long) STEPS_PER_RANGE * (all.getRangeCount() + members.getRangeCount()));
                if (members.containsSome(all) && !members.containsAll(all)) {
                    alike.add(new UnicodeSet(all).retainAll(members).compact());
                    all.removeAll(members).compact();
                }
            }
        }
        alike.sort(Comparator.comparing(set -> set.getRangeStart(0), BY_KIND));
        return new RegexAlphabet(alike);
    }

    /** @param members one of the classes that this was made of */
    UnicodeSet codesOf(UnicodeSet members) {
        if (this == PLAIN) {
            return members;
        }
        Effort.spend((long) STEPS_PER_RANGE * samples.length);
        UnicodeSet codes = new UnicodeSet(0, END_OF_ASCII - 1).retainAll(members);
        for (int sample = 0; sample < samples.length; sample++) {
            if (members.contains(samples[sample])) {
                codes.add(code(sample));
            }
        }
        return codes;
    }

    String encoded(String text) {
        if (this == PLAIN) {
            return text;
        }
        char[] chars = null;
        for (int at = 0; at < text.length(); at++) {
            if (text.charAt(at) >= END_OF_ASCII) {
                Effort.spend(STEPS_PER_RANGE);
                chars = chars == null ? text.toCharArray() : chars;
                at += Character.toChars(codeOf(text.codePointAt(at)), chars, at) - 1;
            }
        }
        return chars == null ? text : new String(chars);
    }

    private int codeOf(int character) {
        int next = -Arrays.binarySearch(runs, (long) character << Integer.SIZE | Integer.MAX_VALUE) - 1;
        return code((int) runs[next - 1]);
    }

    private int code(int sample) {
        return sample + (Character.isBmpCodePoint(samples[sample]) ? FIRST_CODE_OF_ONE_CHAR : FIRST_CODE_OF_TWO_CHARS);
    }
}

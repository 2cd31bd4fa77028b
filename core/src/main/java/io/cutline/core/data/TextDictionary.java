package io.cutline.core.data;

/** Distinct texts, each with a code from 0. An entry never changes, though more may be added. Thread-safe. */
public interface TextDictionary {
    /** The code of NULL, and of a text that is absent. */
    int NONE = -1;

    int size();

    /** No text has more characters. */
    int longest();

    String value(int code);

    /** Adds the value of each of the first codes, and NULL for {@link #NONE}. It stops, and gives false, at one that is too long. */
    default boolean addUtf8(int[] codes, int count, Utf8Text.Builder into) {
        for (int i = 0; i < count; i++) {
            if (!into.add(codes[i] == NONE ? null : value(codes[i]))) {
                return false;
            }
        }
        return true;
    }

    /** As {@link String#hashCode} gives it. */
    int hash(int code);

    /** As {@code SeededHash} gives it for the text. */
    long seededHash(int code);

    /** Each string's code, or {@link #NONE}. None of them is null. */
    int[] findEach(Object[] wanted);
}

package io.cutline.core.data;

/** Distinct texts, each with a code from 0. An entry never changes, though more may be added. Thread-safe. */
public interface TextDictionary {
    /** The code of NULL, and of a text that is absent. */
    int NONE = -1;

    int size();

    /** No text has more characters. */
    int longest();

    String value(int code);

    /** As {@link String#hashCode} gives it. */
    int hash(int code);

    /** As {@code SeededHash} gives it for the text. */
    long seededHash(int code);

    /** Each string's code, or {@link #NONE}. None of them is null. */
    int[] findEach(Object[] wanted);
}

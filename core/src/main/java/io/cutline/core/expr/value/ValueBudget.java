package io.cutline.core.expr.value;

/** What a function calls when it cannot tell beforehand how much memory one value will take. */
public interface ValueBudget {
    /** A builder of text has two bytes for a character, doubles as it grows, and is copied at the end. */
    long BYTES_PER_BUILT_CHAR = 6;

    /** Called before the value, and what is needed to make it, grow to this many bytes in all. It throws if they may not. */
    void cover(long bytes);
}

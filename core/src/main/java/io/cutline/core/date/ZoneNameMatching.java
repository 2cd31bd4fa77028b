package io.cutline.core.date;

import java.util.function.Supplier;

/**
 * How a format with several optional zones, such as {@code [z][zzzz]}, finds the names in a text. That decides whether a write takes a
 * sequence number, so a log entry is applied as the release that made it did. See journal/bugs/701-builds-disagree-on-a-date.md.
 */
public enum ZoneNameMatching {
    /** Each zone of the pattern takes the longest name or region at its place, as in the JDK. Up to wire level 8. */
    GREEDY,

    /** Any choice of names by which the whole text fits. It splits {@code SystemV/EST5EDT} into two zones. Wire level 9. */
    BACKTRACKING,

    /** It reads all that either of the others has accepted. */
    GREEDY_FIRST;

    private static final ScopedValue<ZoneNameMatching> CHOSEN = ScopedValue.newInstance();

    public static ZoneNameMatching atWireLevel(int level) {
        return level <= 8 ? GREEDY : level == 9 ? BACKTRACKING : GREEDY_FIRST;
    }

    static ZoneNameMatching current() {
        return CHOSEN.orElse(GREEDY_FIRST);
    }

    public <T> T call(Supplier<T> work) {
        return this == current() ? work.get() : ScopedValue.where(CHOSEN, this).call(work::get);
    }
}

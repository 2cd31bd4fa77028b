package io.cutline.shard.numbering;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;

/** The keys that go along with each set of one numbering: those of the numbers that scans have first seen just now. Thread-safe. */
final class NewestKeys {
    /** A key goes along for between this long and twice as long. */
    private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

    /** More are not worth sending with every set, and are asked for. */
    private static final int MOST_KEYS = 16;

    private static final int MOST_BYTES = 1024;

    private final NumberingName name;
    private long periodStartNanos = System.nanoTime();

    // How many numbers had been seen when the last period began, when this one did, and now.
    private int from;
    private int nextFrom;
    private int seenCount;

    NewestKeys(NumberingName name) {
        this.name = name;
        from = name.sorted();
        nextFrom = from;
        seenCount = from;
    }

    Optional<KeysByNumber> of(Tail.Seen seen) {
        int first = firstFor(seen.count());
        if (first >= seen.count() || seen.count() - first > MOST_KEYS) {
            return Optional.empty();
        }
        try {
            return Optional.of(KeysByNumber.of(
                            name,
                            first,
                            seen.count() - first,
                            number -> seen.keys()[number - name.sorted()],
                            MOST_BYTES))
                    .filter(keys -> keys.bytes().length < MOST_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized int firstFor(int count) {
        long nowNanos = System.nanoTime();
        if (nowNanos - periodStartNanos > PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            from = nextFrom;
            nextFrom = seenCount;
        }
        seenCount = Math.max(seenCount, count);
        return from;
    }
}

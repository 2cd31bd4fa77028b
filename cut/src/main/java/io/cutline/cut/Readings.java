package io.cutline.cut;

import io.cutline.cut.CutCalls.Reading;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** The readings that a child in the tree has lately sent, each with its parent's own from when it came. */
final class Readings {
    private static final long KEEP_NANOS = Duration.ofSeconds(6).toNanos();

    /** Counts for a clock that stands still. */
    private static final int MOST_KEPT = 256;

    private static final int MOST_OVERTAKEN = 4;

    private record Received(long place, Reading reading) {}

    private final Deque<Received> recent = new ArrayDeque<>();

    void add(long receivedPlace, Reading reading) {
        recent.addLast(new Received(receivedPlace, reading));
        while (recent.size() > MOST_KEPT || receivedPlace - recent.getFirst().place() > KEEP_NANOS) {
            recent.removeFirst();
        }
    }

    /**
     * The latest of those that came before that reading of the parent's, though replies may overtake one another. That it is the earlier of
     * the two needs no faith in any clock.
     */
    Optional<Reading> lastBefore(long place) {
        return recent.reversed().stream()
                .filter(received -> received.place() < place)
                .limit(MOST_OVERTAKEN)
                .map(Received::reading)
                .reduce((best, other) -> other.clock() == best.clock() && other.place() > best.place() ? other : best);
    }
}

package io.cutline.cluster.recovery;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** How many groups one group's documents and writes call for. */
final class SplitDemand {
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

    private record Sample(long writes, long nanos) {}

    private final long documentsPerGroup;
    private final long writesPerMinute;
    private final Deque<Sample> samples = new ArrayDeque<>();

    SplitDemand(long documentsPerGroup, long writesPerMinute) {
        this.documentsPerGroup = documentsPerGroup;
        this.writesPerMinute = writesPerMinute;
    }

    void forget() {
        samples.clear();
    }

    /**
     * Groups never merge, so a burst counts only once it amounts to a whole minute's allowance. It then counts at its full
     * rate, so that a bulk load reaches its number of groups in one or two steps.
     *
     * @param writes how many the group has ever taken
     */
    int groupsFor(long documents, long writes, long nowNanos) {
        samples.addLast(new Sample(writes, nowNanos));
        while (nowNanos - samples.getFirst().nanos() > MINUTE_NANOS) {
            samples.removeFirst();
        }
        double forWrites = samples.reversed().stream()
                .filter(sample -> writes - sample.writes() > writesPerMinute)
                .findFirst()
                .map(since -> (double) (writes - since.writes())
                        / writesPerMinute
                        * MINUTE_NANOS
                        / (nowNanos - since.nanos()))
                .orElse(1.0);
        return (int) Math.ceil(Math.max(forWrites, (double) documents / documentsPerGroup));
    }
}

package io.cutline.server;

import io.cutline.sql.session.QueryReplay;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how long a node that starts keeps its clients out. Large shards may need all its cores for longer than a replay lasts.
 * It waits for those only if clients have other nodes to go to.
 *
 * @param isWarming whether such shards still lack what they had in memory
 */
record Opening(BooleanSupplier isWarming, LongSupplier nanoTime, Consumer<Duration> pause) {
    static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

    private static final Logger LOG = LoggerFactory.getLogger(Opening.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);

    /** @param replay runs queries for at most some time, and says how many were answered, as this does */
    int run(long startNanos, boolean othersTakeClients, ToIntFunction<Duration> replay) {
        int answered = replay.applyAsInt(QueryReplay.LONGEST.minusNanos(nanoTime.getAsLong() - startNanos));
        if (!othersTakeClients || !isWarming.getAsBoolean()) {
            return answered;
        }
        LOG.info("keeping clients out until the large shards here are warm");
        while (isWarming.getAsBoolean() && nanoTime.getAsLong() - startNanos < LONGEST_WAIT.toNanos()) {
            pause.accept(LOOK_EVERY);
        }
        // Other nodes did the scans of the first.
        return answered + replay.applyAsInt(QueryReplay.LONGEST);
    }
}

package io.cutline.net.health;

import io.cutline.core.rpc.Scheduler;
import io.cutline.net.health.RoundTrips.Spread;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Finds which of a node's many fellows reaches it best. They ping it already, so one question to each is enough, where
 * to try them a few at a time would take most of a second for each few. Used only on the scheduler's thread.
 */
final class Scouts {
    private static final long ASK_EVERY_NANOS = Duration.ofSeconds(2).toNanos();

    private record Search(long sinceNanos, Map<String, Spread> opinions) {}

    private final Scheduler scheduler;
    private final PeerHealth health;
    private final Map<String, Search> searches = new HashMap<>();

    Scouts(Scheduler scheduler, PeerHealth health) {
        this.scheduler = scheduler;
        this.health = health;
    }

    /** Ask several times a second, as the answers come later. */
    Optional<String> nearest(String node, Collection<String> fellows) {
        long now = scheduler.nanoTime();
        searches.values().removeIf(search -> now - search.sinceNanos() > ASK_EVERY_NANOS);
        return searches.computeIfAbsent(node, _ -> begin(node, fellows)).opinions().entrySet().stream()
                .min(Comparator.comparingLong(opinion -> opinion.getValue().highNanos()))
                .map(Map.Entry::getKey);
    }

    private Search begin(String node, Collection<String> fellows) {
        Map<String, Spread> opinions = new ConcurrentSkipListMap<>();
        fellows.forEach(fellow -> health.askOpinion(fellow, node).thenAccept(opinion -> opinions.put(fellow, opinion)));
        return new Search(scheduler.nanoTime(), opinions);
    }
}

package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.Roster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** What the nodes of this cluster have lately said of their histories. Thread-safe. */
final class RecentGreetings {
    /** A node without a leader greets some voter several times in this time. */
    private static final long REMEMBERED_NANOS = Duration.ofSeconds(5).toNanos();

    private record Greeting(Hello hello, long nanos) {}

    private final Map<String, Greeting> byAddress = new ConcurrentSkipListMap<>();

    void hear(List<Hello> peers, long nowNanos) {
        byAddress.values().removeIf(greeting -> nowNanos - greeting.nanos() > REMEMBERED_NANOS);
        peers.forEach(peer -> byAddress.put(peer.address(), new Greeting(peer, nowNanos)));
    }

    List<Stranger> strangersTo(Roster own) {
        return hellos().filter(peer -> !peer.sharesHistoryWith(own))
                .map(peer -> new Stranger(
                        peer.name(), peer.address(), peer.http(), peer.roster().orElseThrow(), peer.led()))
                .toList();
    }

    List<Stranger> successorsTo(Roster own) {
        return strangersTo(own).stream()
                .filter(stranger -> stranger.succeeds(own))
                .toList();
    }

    /** Whether a node that has just started would bring back a history that was given up, and that no other node keeps going. */
    boolean haveReplaced(Roster own) {
        return !successorsTo(own).isEmpty() && hellos().noneMatch(peer -> peer.led() && peer.sharesHistoryWith(own));
    }

    private Stream<Hello> hellos() {
        return byAddress.values().stream().map(Greeting::hello);
    }
}

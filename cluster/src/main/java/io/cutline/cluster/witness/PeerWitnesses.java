package io.cutline.cluster.witness;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes another node a witness, for an only voter that answers its own node. Otherwise nothing outside this machine would know of the entry.
 * A node that reaches no other goes on without one, as promise 8 demands. Thread-safe.
 */
public final class PeerWitnesses {
    /** More peers are told after this long, and again whenever the wait has doubled. So a peer that falls silent costs this much, once. */
    private static final Duration WIDEN_AFTER = Duration.ofMillis(10);

    private static final int WIDEN_BY = 3;
    private static final Duration PATIENCE = OtherClocks.CATCH_UP_PATIENCE;
    private static final Duration CALL_LIMIT = Duration.ofSeconds(5);

    @Since(9)
    record Sight(UUID group, WitnessedEntry entry) {}

    private record Telling(WitnessedEntry entry, CompletableFuture<Void> ended) {}

    private static final Rpc<Sight, Rpc.Empty> TELL =
            Rpc.of("witness.tell", Rpc.Lane.CONTROL, Sight.class, Rpc.Empty.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private final MetadataView catalog;

    /** By group. The requests of one entry share a call, and reads of an idle group need none. */
    private final Map<UUID, Telling> lastTelling = new ConcurrentHashMap<>();

    private volatile Optional<String> quickest = Optional.empty();

    /** Whether a telling has run out of patience, and no peer has answered since. */
    private volatile boolean areOutOfReach;

    private int turn;

    public PeerWitnesses(Transport transport, Scheduler scheduler, MetadataView catalog) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
    }

    static void serve(Transport transport, Witness witness) {
        transport.serve(TELL, (_, sight) -> {
            witness.saw(sight.group(), sight.entry());
            return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
        });
    }

    /** Completes once another node has heard of the entry, or none can be reached. Never fails. */
    public CompletableFuture<Void> tell(UUID group, WitnessedEntry entry) {
        Telling own = new Telling(entry, new CompletableFuture<>());
        Telling shared = lastTelling.merge(group, own, (last, _) -> last.entry().implies(entry) ? last : own);
        if (shared.equals(own)) {
            begin(new Sight(group, entry), own.ended());
        }
        return shared.ended().copy();
    }

    /** For a replica that has closed. */
    public void forget(UUID group) {
        lastTelling.remove(group);
    }

    private void begin(Sight sight, CompletableFuture<Void> ended) {
        boolean isHopeless = areOutOfReach || catalog.otherClocks().areOutOfReach();
        ClusterState state = catalog.state();
        List<String> first = quickest.filter(peer -> !isHopeless && state.isUp(peer))
                .map(List::of)
                .orElseGet(() -> nextPeers(1));
        first.forEach(peer -> call(peer, sight, ended));
        if (first.isEmpty() || isHopeless) {
            ended.complete(null);
        } else {
            widenAfter(WIDEN_AFTER, Duration.ZERO, sight, ended);
        }
    }

    private void widenAfter(Duration pause, Duration waited, Sight sight, CompletableFuture<Void> ended) {
        Duration total = waited.plus(pause);
        Scheduler.Timer timer = scheduler.schedule(pause, () -> {
            if (total.compareTo(PATIENCE) < 0) {
                nextPeers(WIDEN_BY).forEach(peer -> call(peer, sight, ended));
                widenAfter(Collections.min(List.of(total, PATIENCE.minus(total))), total, sight, ended);
            } else if (!ended.isDone()) {
                areOutOfReach = true;
                ended.complete(null);
            }
        });
        ended.thenRun(timer::cancel);
    }

    private void call(String peer, Sight sight, CompletableFuture<Void> ended) {
        transport.call(peer, TELL, sight, CALL_LIMIT).thenRun(() -> {
            areOutOfReach = false;
            if (!ended.isDone()) {
                quickest = Optional.of(peer);
                ended.complete(null);
            }
        });
    }

    private synchronized List<String> nextPeers(int most) {
        ClusterState state = catalog.state();
        List<String> up = state.nodes().keySet().stream()
                .filter(node -> state.isUp(node) && !node.equals(transport.self()))
                .toList();
        return up.stream()
                .limit(most)
                .map(_ -> up.get(Math.floorMod(turn++, up.size())))
                .toList();
    }
}

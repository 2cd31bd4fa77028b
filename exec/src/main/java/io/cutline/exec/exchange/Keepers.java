package io.cutline.exec.exchange;

import io.cutline.core.rpc.Transport;
import io.cutline.exec.task.WorkerCalls;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The nodes that keep one scan's fragment for this node. On a relay it outlasts a request. Thread-safe. */
final class Keepers {
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

    /** A node keeps a fragment as a relay and as a worker apart. */
    record Keeper(String node, boolean relay) {}

    private final Transport transport;
    private final UUID scan;
    private final Set<Keeper> known = new HashSet<>();
    /** A request that was given up may have left the fragment behind as well. */
    private final Set<Keeper> possible = new LinkedHashSet<>();

    Keepers(Transport transport, UUID scan) {
        this.transport = transport;
        this.scan = scan;
    }

    synchronized boolean has(Keeper keeper) {
        return known.contains(keeper);
    }

    synchronized void add(Keeper keeper) {
        known.add(keeper);
        possible.add(keeper);
    }

    synchronized void addPossible(Keeper keeper) {
        possible.add(keeper);
    }

    synchronized void remove(Keeper keeper) {
        known.remove(keeper);
    }

    void release() {
        for (Keeper keeper : drain()) {
            transport.call(keeper.node, keeper.relay ? Relay.RELEASE : WorkerCalls.RELEASE, scan, RELEASE_TIMEOUT);
        }
    }

    private synchronized List<Keeper> drain() {
        List<Keeper> all = List.copyOf(possible);
        possible.clear();
        return all;
    }
}

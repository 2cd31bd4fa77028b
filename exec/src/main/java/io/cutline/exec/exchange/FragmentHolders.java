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
final class FragmentHolders {
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

    /** A node keeps a fragment as a relay and as a worker apart. */
    record Holder(String node, boolean relay) {}

    private final Transport transport;
    private final UUID scan;
    private final Set<Holder> known = new HashSet<>();
    /** A request that was given up may have left the fragment behind as well. */
    private final Set<Holder> possible = new LinkedHashSet<>();

    FragmentHolders(Transport transport, UUID scan) {
        this.transport = transport;
        this.scan = scan;
    }

    synchronized boolean has(Holder holder) {
        return known.contains(holder);
    }

    synchronized void add(Holder holder) {
        known.add(holder);
        possible.add(holder);
    }

    synchronized void addPossible(Holder holder) {
        possible.add(holder);
    }

    synchronized void remove(Holder holder) {
        known.remove(holder);
    }

    void release() {
        for (Holder holder : drain()) {
            transport.call(holder.node, holder.relay ? Relay.RELEASE : WorkerCalls.RELEASE, scan, RELEASE_TIMEOUT);
        }
    }

    private synchronized List<Holder> drain() {
        List<Holder> all = List.copyOf(possible);
        possible.clear();
        return all;
    }
}

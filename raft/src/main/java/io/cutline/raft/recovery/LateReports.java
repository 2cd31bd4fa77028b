package io.cutline.raft.recovery;

import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The reports of nodes that answer, but later than a {@link Canvass} waits. A round that waited for them would wait as long for a
 * node that is gone, so the calls go on beside the rounds. Thread-safe.
 *
 * <p>Such a report may be of any age. So its sender either promises, and then checks the claim against its own log and term, or is
 * heard again before the claimant leads. They are forgotten at a claim, under a leader, and at a new {@link Roll}.
 */
final class LateReports {
    /** The transport gives up on a node that is wholly silent much sooner. */
    public static final Duration PATIENCE = Duration.ofSeconds(20);

    private final Transport transport;
    private final UUID group;
    private final Map<String, Object> awaited = new ConcurrentHashMap<>();
    private final Map<String, RecoveryGate.Report> last = new ConcurrentHashMap<>();

    LateReports(Transport transport, UUID group) {
        this.transport = transport;
        this.group = group;
    }

    /** Asks a node that has missed a round for its next report, unless that is under way. */
    public void await(String node) {
        Object call = new Object();
        if (awaited.putIfAbsent(node, call) == null) {
            transport
                    .call(node, RecoveryElection.REPORT, group, PATIENCE)
                    .whenComplete((report, _) -> arrived(node, call, Optional.ofNullable(report)));
        }
    }

    private synchronized void arrived(String node, Object call, Optional<RecoveryGate.Report> report) {
        if (awaited.remove(node, call)) {
            report.ifPresentOrElse(heard -> last.put(node, heard), () -> last.remove(node));
        }
    }

    public Optional<RecoveryGate.Report> of(String node) {
        return Optional.ofNullable(last.get(node));
    }

    /** Those that are on their way too. */
    public synchronized void forget() {
        awaited.clear();
        last.clear();
    }
}

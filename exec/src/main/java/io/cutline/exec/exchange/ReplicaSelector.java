package io.cutline.exec.exchange;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Chooses a replica for each part in turn: the one that would finish it soonest, given what the others already got. */
final class ReplicaSelector {
    /** Each further node must decode and look up the keys, and is one more that may be slow. So light scans use few. */
    private static final double NEW_NODE_NANOS = 4e6;

    /** Where every node has a queue, their waits differ by chance, and spreading a scan only lengthens them all. */
    private static final double NEW_NODE_WAITS = 4;

    /** Enough to keep light scans away. A heavy one gains more from another node than it loses to a cold one. */
    private static final double ON_TRIAL_NANOS = 1e8;

    private static final double SETBACK_NANOS = 1e12;
    private static final double SUSPECT_NANOS = 1e13;

    private final ExchangeManager exchanges;
    private final ClusterState state;
    private final double nanosPerShard;
    private final double newNodeNanos;
    private final long nowNanos;
    private final Map<String, Double> busyNanos = new HashMap<>();
    private final Map<String, Integer> partsLeftByNode = new HashMap<>();
    private final Map<String, List<Split>> partsByNode = new LinkedHashMap<>();

    ReplicaSelector(ExchangeManager exchanges, LatencyTracker latency) {
        this.exchanges = exchanges;
        state = exchanges.catalog.state();
        newNodeNanos = Math.max(NEW_NODE_NANOS, NEW_NODE_WAITS * exchanges.peers.usualWaitNanos());
        nanosPerShard = latency.nanosPerShard();
        nowNanos = exchanges.scheduler.nanoTime();
    }

    /** Says whether each had a replica that could be asked. This node's own come first, so that it is likely to be among the few. */
    boolean addAll(List<Split> parts, List<GroupInfo> groups) {
        List<Split> ordered = new ArrayList<>();
        for (Split part : parts) {
            List<String> members = groups.get(part.group).members();
            members.forEach(node -> partsLeftByNode.merge(node, 1, Integer::sum));
            ordered.add(members.contains(exchanges.transport.self()) ? 0 : ordered.size(), part);
        }
        boolean all = true;
        for (int i = 0; i < ordered.size(); i++) {
            List<String> members = groups.get(ordered.get(i).group).members();
            all &= add(ordered.get(i), members, ordered.size() - i);
            members.forEach(node -> partsLeftByNode.merge(node, -1, Integer::sum));
        }
        return all;
    }

    private boolean add(Split part, List<String> candidates, int partsLeft) {
        String best = null;
        double least = Double.POSITIVE_INFINITY;
        for (String node : candidates) {
            double cost = part.mayAsk(node, nowNanos) ? cost(part, node, partsLeft) : Double.POSITIVE_INFINITY;
            if (cost < least) {
                best = node;
                least = cost;
            }
        }
        if (best == null) {
            return false;
        }
        partsByNode.computeIfAbsent(best, _ -> new ArrayList<>()).add(part);
        busyNanos.merge(best, part.cursors().size() * nanosPerShard, Double::sum);
        return true;
    }

    /** A node's groups go in one request, and each range in one of its own. */
    void forEachRequest(BiConsumer<String, List<Split>> send) {
        partsByNode.forEach((node, parts) -> {
            List<Split> groups = new ArrayList<>();
            for (Split part : parts) {
                if (part.isRange()) {
                    send.accept(node, List.of(part));
                } else {
                    groups.add(part);
                }
            }
            if (!groups.isEmpty()) {
                send.accept(node, groups);
            }
        });
    }

    private double cost(Split part, String node, int partsLeft) {
        return busyNanos.computeIfAbsent(node, this::startingCost)
                + (partsByNode.containsKey(node) ? 0 : newNodeCost(node, partsLeft))
                + (part.wasSetBackBy(node) ? SETBACK_NANOS : 0);
    }

    /** Parts that a node lacks will need yet another. This node needs no message. */
    private double newNodeCost(String node, int partsLeft) {
        double shareLacked = 1 - (double) partsLeftByNode.get(node) / partsLeft;
        return newNodeNanos * (shareLacked + (node.equals(exchanges.transport.self()) ? 0.5 : 1));
    }

    private double startingCost(String node) {
        WorkerHealth.Peer peer = exchanges.peers.get(node);
        NodeInfo info = state.nodes().get(node);
        boolean suspect = peer.isSuspect() || (info != null && !info.up());
        return peer.waitNanos()
                + (exchanges.shadowTraffic.isOn(node) ? ON_TRIAL_NANOS : 0)
                + (suspect ? SUSPECT_NANOS : 0);
    }
}

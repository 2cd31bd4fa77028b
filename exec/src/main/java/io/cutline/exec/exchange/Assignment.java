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

/** Chooses a copy for each part in turn: the one that would finish it soonest, given what the others already got. */
final class Assignment {
    /** Each further node must decode and look up the keys, and is one more that may be slow. So light scans use few. */
    private static final double NEW_NODE_NANOS = 4e6;

    /** Where every node has a queue, their waits differ by chance, and spreading a scan only lengthens them all. */
    private static final double NEW_NODE_WAITS = 4;

    /** Enough to keep light scans away. A heavy one gains more from another node than it loses to a cold one. */
    private static final double ON_TRIAL_NANOS = 1e8;

    private static final double SETBACK_NANOS = 1e12;
    private static final double SUSPECT_NANOS = 1e13;

    private final Dispatcher dispatcher;
    private final ClusterState state;
    private final double nanosPerShard;
    private final double newNodeNanos;
    private final long nowNanos;
    private final Map<String, Double> busyNanos = new HashMap<>();
    private final Map<String, Integer> partsLeftByNode = new HashMap<>();
    private final Map<String, List<Part>> partsByNode = new LinkedHashMap<>();

    Assignment(Dispatcher dispatcher, Pace pace) {
        this.dispatcher = dispatcher;
        state = dispatcher.catalog.state();
        newNodeNanos = Math.max(NEW_NODE_NANOS, NEW_NODE_WAITS * dispatcher.peers.usualWaitNanos());
        nanosPerShard = pace.nanosPerShard();
        nowNanos = dispatcher.scheduler.nanoTime();
    }

    /** Says whether each had a copy that could be asked. This node's own come first, so that it is likely to be among the few. */
    boolean addAll(List<Part> parts, List<GroupInfo> groups) {
        List<Part> ordered = new ArrayList<>();
        for (Part part : parts) {
            List<String> members = groups.get(part.group).members();
            members.forEach(node -> partsLeftByNode.merge(node, 1, Integer::sum));
            ordered.add(members.contains(dispatcher.transport.self()) ? 0 : ordered.size(), part);
        }
        boolean all = true;
        for (int i = 0; i < ordered.size(); i++) {
            List<String> members = groups.get(ordered.get(i).group).members();
            all &= add(ordered.get(i), members, ordered.size() - i);
            members.forEach(node -> partsLeftByNode.merge(node, -1, Integer::sum));
        }
        return all;
    }

    private boolean add(Part part, List<String> candidates, int partsLeft) {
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
    void forEachRequest(BiConsumer<String, List<Part>> send) {
        partsByNode.forEach((node, parts) -> {
            List<Part> groups = new ArrayList<>();
            for (Part part : parts) {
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

    private double cost(Part part, String node, int partsLeft) {
        return busyNanos.computeIfAbsent(node, this::startingCost)
                + (partsByNode.containsKey(node) ? 0 : newNodeCost(node, partsLeft))
                + (part.wasSetBackBy(node) ? SETBACK_NANOS : 0);
    }

    /** Parts that a node lacks will need yet another. This node needs no message. */
    private double newNodeCost(String node, int partsLeft) {
        double shareLacked = 1 - (double) partsLeftByNode.get(node) / partsLeft;
        return newNodeNanos * (shareLacked + (node.equals(dispatcher.transport.self()) ? 0.5 : 1));
    }

    private double startingCost(String node) {
        Peers.Peer peer = dispatcher.peers.get(node);
        NodeInfo info = state.nodes().get(node);
        boolean suspect = peer.isSuspect() || (info != null && !info.up());
        return peer.waitNanos() + (dispatcher.trials.isOn(node) ? ON_TRIAL_NANOS : 0) + (suspect ? SUSPECT_NANOS : 0);
    }
}

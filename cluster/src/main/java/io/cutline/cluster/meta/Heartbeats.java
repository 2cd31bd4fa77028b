package io.cutline.cluster.meta;

import com.google.common.collect.Maps;
import io.cutline.cluster.disk.DiskRoom;
import io.cutline.cluster.placement.Disks;
import io.cutline.cluster.placement.Rooms;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Holder;
import io.cutline.metadata.NodeInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** When the metadata's leader last heard from each node. It starts afresh in each term. Not thread-safe. */
final class Heartbeats {
    private record Beat(NodeInfo node, long version, long unwritableMillis, boolean slowDisk, long atNanos) {}

    /** A node whose replica was moved for failing has none left to show whether it is mended. */
    private static final long SHUNNED_NANOS = Duration.ofMinutes(10).toNanos();

    private final Map<String, Beat> beats = new HashMap<>();
    private final Map<String, DiskRoom> rooms = new HashMap<>();
    private final Map<String, Set<UUID>> stalled = new HashMap<>();
    private final Map<String, Set<UUID>> wishes = new HashMap<>();
    private final Map<String, Map<UUID, Long>> failingMillis = new HashMap<>();
    private final Map<String, Long> lastFailingNanos = new HashMap<>();
    private final long electedNanos;
    /** Silence before this proves nothing, since nobody was listening. */
    private long listeningSinceNanos;

    Heartbeats(long nowNanos) {
        electedNanos = nowNanos;
        listeningSinceNanos = nowNanos;
    }

    /** For a leader that wakes from a pause. */
    void listenAfresh(long nowNanos) {
        listeningSinceNanos = nowNanos;
    }

    /** The address of another live node that has this one's name. One that is listed as up counts as heard at the election. */
    Optional<String> rival(NodeInfo node, ClusterState state, long nowNanos) {
        return Optional.ofNullable(beats.get(node.name()))
                .or(() -> Optional.ofNullable(state.nodes().get(node.name()))
                        .filter(NodeInfo::up)
                        .map(listed -> new Beat(listed, 0, 0, false, electedNanos)))
                .filter(beat -> nowNanos - beat.atNanos() < patienceNanos(beat.node(), MembershipTimeouts.of(state)))
                .map(beat -> Holder.of(beat.node()))
                .filter(other -> !Holder.of(node).isInPlaceOf(other))
                .map(Holder::transport);
    }

    void heard(MetadataCalls.Poll poll, long nowNanos) {
        stalled.put(poll.node().name(), poll.stalled());
        wishes.put(poll.node().name(), poll.wishes());
        failingMillis.put(poll.node().name(), poll.failingMillis());
        poll.room().ifPresent(room -> rooms.put(poll.node().name(), room));
        beats.put(
                poll.node().name(),
                new Beat(poll.node(), poll.held().version(), poll.unwritableMillis(), poll.slowDisk(), nowNanos));
    }

    /** It may have been long on its way, so it only renews what the node last said itself, and brings back none that is down. */
    void heardOf(NodeInfo node, ClusterState state, long nowNanos) {
        Beat last = beats.get(node.name());
        if (last != null
                && last.node().transport().equals(node.transport())
                && nowNanos - last.atNanos()
                        < MembershipTimeouts.of(state).down(node).toNanos()) {
            beats.put(
                    node.name(),
                    new Beat(last.node(), last.version(), last.unwritableMillis(), last.slowDisk(), nowNanos));
        }
    }

    /** The nodes that the state lacks, or is wrong about, as they should be. */
    List<NodeInfo> corrections(ClusterState state, long nowNanos) {
        MembershipTimeouts pace = MembershipTimeouts.of(state);
        Map<String, NodeInfo> truth = new TreeMap<>(state.nodes());
        truth.replaceAll(
                (name, node) -> silenceNanos(name, nowNanos) < patienceNanos(node, pace) ? node : node.asDown());
        beats.forEach((name, beat) -> {
            if (nowNanos - beat.atNanos() < pace.silent(beat.node()).toNanos()) {
                NodeInfo heard = beat.node();
                NodeInfo known = state.nodes().get(name);
                truth.put(
                        name,
                        known == null
                                ? heard.withSupplanting(followsAForgottenNode(heard, state))
                                : heard.listedAfter(known));
            }
        });
        // A cluster of one may change its address freely, so no newcomer is listed before it has had the chance.
        onlyNodeOf(state)
                .filter(only -> !beats.containsKey(only.name()) || !only.equals(truth.get(only.name())))
                .ifPresent(only -> truth.keySet().retainAll(Set.of(only.name())));
        return truth.values().stream()
                .filter(node -> !node.equals(state.nodes().get(node.name())))
                .toList();
    }

    /** That may still have its lease, and count in the groups of an index that is being deleted. */
    private static boolean followsAForgottenNode(NodeInfo node, ClusterState state) {
        return state.holdersNamed(node.name())
                .anyMatch(holder ->
                        !holder.equals(Holder.UNKNOWN) && !Holder.of(node).isInPlaceOf(holder));
    }

    private static Optional<NodeInfo> onlyNodeOf(ClusterState state) {
        return state.nodes().values().stream()
                .findFirst()
                .filter(node ->
                        state.nodes().size() == 1 && state.metadata().members().equals(List.of(node.name())));
    }

    /** A node that has yet to find this leader may be waiting its turn. */
    private long patienceNanos(NodeInfo node, MembershipTimeouts pace) {
        boolean mayBeWaiting = !beats.containsKey(node.name()) && pace.waitsItsTurn(node);
        return pace.down(node)
                .plus(mayBeWaiting ? pace.longestWaitForTurn() : Duration.ZERO)
                .toNanos();
    }

    /** The nodes that have been down for this long, or have been unable to write. */
    Set<String> goneFor(Duration time, Absences absences, ClusterState state, long nowNanos) {
        long unwritableMillis =
                Math.max(time.toMillis(), MembershipTimeouts.of(state).down().toMillis());
        return state.nodes().keySet().stream()
                .filter(node -> (!state.isUp(node) && awayNanos(node, absences, state, nowNanos) >= time.toNanos())
                        || (beats.containsKey(node) && beats.get(node).unwritableMillis() >= unwritableMillis))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The node may have come back while nobody listened, so earlier time counts only once it has had the chance to say so. */
    private long awayNanos(String node, Absences absences, ClusterState state, long nowNanos) {
        long silence = silenceNanos(node, nowNanos);
        return silence < patienceNanos(state.nodes().get(node), MembershipTimeouts.of(state))
                ? silence
                : Math.max(silence, absences.nanosOf(node, nowNanos));
    }

    /** The nodes that are listed as up, and last said that their disks were slow, hung or failing. */
    Set<String> withBadDisks(ClusterState state) {
        return beats.values().stream()
                .filter(Beat::slowDisk)
                .map(beat -> beat.node().name())
                .filter(state::isUp)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The groups that cannot fill a new replica now, by the word of all their hosts that are up. */
    Set<UUID> stalledGroups(ClusterState state) {
        return state.indices().values().stream()
                .flatMap(
                        index -> index.groups().stream().filter(group -> index.lostWrites() || isStalled(group, state)))
                .map(GroupInfo::id)
                .collect(Collectors.toSet());
    }

    private boolean isStalled(GroupInfo group, ClusterState state) {
        return Stream.concat(group.members().stream(), group.target().stream())
                .filter(state::isUp)
                .allMatch(node -> stalled.getOrDefault(node, Set.of()).contains(group.id()));
    }

    /** @param time for how long a replica may keep failing */
    Disks disks(Duration time, ClusterState state, long nowNanos) {
        Map<String, Set<UUID>> failing = new TreeMap<>();
        failingMillis.forEach((node, groups) -> {
            Set<UUID> overdue = Maps.filterValues(groups, millis -> millis >= time.toMillis())
                    .keySet();
            if (state.isUp(node) && !overdue.isEmpty()) {
                failing.put(node, Set.copyOf(overdue));
                lastFailingNanos.put(node, nowNanos);
            }
        });
        lastFailingNanos.values().removeIf(last -> nowNanos - last >= SHUNNED_NANOS);
        lastFailingNanos.keySet().forEach(node -> failing.putIfAbsent(node, Set.of()));
        return new Disks(Rooms.low(rooms(state)), failing);
    }

    /** The indices that each node last wished a replica of. */
    Map<String, Set<UUID>> wishes() {
        return Collections.unmodifiableMap(wishes);
    }

    /** What the nodes that are listed as up last said of their disks. */
    Map<String, DiskRoom> rooms(ClusterState state) {
        return Map.copyOf(Maps.filterKeys(rooms, state::isUp));
    }

    /** The nodes that are listed as up, but have not been heard from as they would be if they were well. */
    List<String> silent(ClusterState state, long nowNanos) {
        MembershipTimeouts pace = MembershipTimeouts.of(state);
        return state.nodes().values().stream()
                .filter(node -> node.up() && isSilent(node, pace, nowNanos))
                .map(NodeInfo::name)
                .toList();
    }

    boolean allResponsiveHave(long version, ClusterState state, long nowNanos) {
        MembershipTimeouts pace = MembershipTimeouts.of(state);
        return state.nodes().values().stream()
                .filter(node -> node.up() && !isSilent(node, pace, nowNanos))
                .allMatch(node -> has(node.name(), version));
    }

    private boolean isSilent(NodeInfo node, MembershipTimeouts pace, long nowNanos) {
        return silenceNanos(node.name(), nowNanos) >= pace.silent(node).toNanos();
    }

    private boolean has(String node, long version) {
        return beats.containsKey(node) && beats.get(node).version() >= version;
    }

    private long silenceNanos(String node, long nowNanos) {
        long listening = nowNanos - listeningSinceNanos;
        return beats.containsKey(node)
                ? Math.min(listening, nowNanos - beats.get(node).atNanos())
                : listening;
    }
}

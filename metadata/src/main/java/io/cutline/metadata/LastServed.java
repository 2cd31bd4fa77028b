package io.cutline.metadata;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Where a group's only voter last served, noted once its node has stopped cleanly or has turned up elsewhere. No peer can
 * say whether the disk there is the same one, or a copy that lacks later writes. The replica stays closed while the note stands.
 *
 * @param epoch that of its index. The next, which only an operator begins, voids the note
 * @param stop the last write that it had at a clean stop
 */
public record LastServed(
        UUID group,
        String node,
        String address,
        int epoch,
        Optional<Stop> stop,
        @Since(8) @Added(tag = 0) Optional<Incarnation> incarnation) {
    /**
     * A position in the group's log.
     *
     * @param token drawn at the stop, and kept on the disk. Two copies that have both served can reach one position by other writes
     */
    public record Stop(
            long term, long index, @Added(tag = 6) long token) {}

    /** The process that served. */
    public Holder holder() {
        return new Holder(node, address, incarnation);
    }

    /** Whether that process is where the replica served: at its address, and on its machine or with its folder. */
    public boolean hasStayedWith(Holder process) {
        return process.isInPlaceOf(holder()) || process.hasFolderOf(holder());
    }

    /** Whether that process's replica, whose last write is that, has all that it acknowledged. */
    public boolean vouchesFor(Holder process, Stop itsLastWrite) {
        if (!hasStayedWith(process)) {
            return stop.equals(Optional.of(itsLastWrite));
        }
        // The note of a stop may be logged only after the node has started again, so there it may have got further.
        return stop.filter(last -> last.index() > itsLastWrite.index() || last.term() > itsLastWrite.term())
                .isEmpty();
    }

    public LastServed stoppedAt(Stop lastWrite) {
        return new LastServed(group, node, address, epoch, Optional.of(lastWrite), incarnation);
    }

    public static Optional<LastServed> in(ClusterState state, UUID group, String node) {
        return state.lastServed().stream()
                .filter(note -> note.group.equals(group) && note.node.equals(node))
                .findAny();
    }

    /** Whether the process that last served this group has lost its name to another, and may still have its write lease. */
    public static boolean byLeasedPredecessor(ClusterState state, GroupInfo group) {
        return state.lastServed().stream()
                .anyMatch(note -> note.group.equals(group.id()) && state.hasLeasedPredecessor(note.node));
    }

    /** A note for each group that has none, and may have this node as its only voter. A cluster of one has no other disk to keep them. */
    public static List<LastServed> missingFor(NodeInfo node, ClusterState state) {
        List<LastServed> notes = new ArrayList<>();
        for (IndexInfo index : state.indices().values()) {
            for (GroupInfo group : index.groups()) {
                if (group.started()
                        && mayBeAlone(group, node.name())
                        && in(state, group.id(), node.name()).isEmpty()) {
                    notes.add(new LastServed(
                            group.id(),
                            node.name(),
                            node.transport(),
                            index.epoch(),
                            Optional.empty(),
                            node.incarnation()));
                }
            }
        }
        return state.nodes().size() > 1 ? notes : List.of();
    }

    private static boolean mayBeAlone(GroupInfo group, String node) {
        return group.mayBeAloneOn(node)
                || (group.members().size() == 1 && group.abandoned().contains(node));
    }

    /** The notes that {@code next} should have: its own that still apply, and those for the nodes that have moved since {@code state}. */
    public static List<LastServed> between(ClusterState state, ClusterState next) {
        Stream<LastServed> moved = state.nodes().values().stream()
                .filter(node ->
                        !Holder.of(next.nodes().getOrDefault(node.name(), node)).isInPlaceOf(Holder.of(node)))
                .flatMap(node -> missingFor(node, next).stream());
        return Stream.concat(next.lastServed().stream().filter(note -> note.appliesIn(next)), moved)
                .toList();
    }

    private boolean appliesIn(ClusterState state) {
        return state.indices().values().stream()
                .filter(index -> index.epoch() == epoch)
                .flatMap(index -> index.groups().stream())
                .anyMatch(listed -> listed.id().equals(group) && mayBeAlone(listed, node));
    }
}

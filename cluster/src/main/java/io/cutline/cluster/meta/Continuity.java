package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Doubt;
import io.cutline.metadata.Followers;
import java.util.List;
import java.util.Optional;

/** Whether a leader's state carries on from all that the nodes have seen, so that it may serve them. For one term. Not thread-safe. */
final class Continuity {
    private final MetadataReplica replica;
    private final long term;
    private final StateKeeper keeper;
    private final RollCall rollCall = new RollCall();
    private final long listenUntilNanos;
    private boolean listening;

    Continuity(MetadataReplica replica, long term, StateKeeper keeper, long nowNanos) {
        this.replica = replica;
        this.term = term;
        this.keeper = keeper;
        MembershipTimeouts pace = MembershipTimeouts.of(replica.state());
        listenUntilNanos = nowNanos
                + pace.down()
                        .plus(pace.silent())
                        .plus(pace.longestWaitForTurn())
                        .toNanos();
        // An override has just asked every node in reach.
        listening =
                isRecorded(replica.state(), keeper) && replica.doubtfulGroups().beganIn(term, nowNanos);
    }

    /** Thread-safe. False from when an override forces the voters until their leader has logged that. */
    private static boolean isRecorded(ClusterState state, StateKeeper keeper) {
        return state.history().id() == keeper.history();
    }

    /** Thread-safe. */
    static boolean goesOn(ClusterState state, StateKeeper keeper) {
        return isRecorded(state, keeper) && state.history().witnesses().isEmpty();
    }

    void hear(MetadataCalls.Witness witness) {
        if (witness.history() == replica.state().history().id()) {
            rollCall.hear(witness.node(), witness.stored(), replica.state());
        }
    }

    /** After a recovery election, the nodes that were up get a few seconds to object before anybody is told that an index does not exist. */
    boolean isListening(long nowNanos) {
        ClusterState state = replica.state();
        listening = listening
                && nowNanos - listenUntilNanos < 0
                && rollCall.unheard(state).stream().anyMatch(state::isUp);
        return listening;
    }

    boolean holds(long nowNanos) {
        ClusterState state = replica.state();
        return goesOn(state, keeper) && rollCall.objectionTo(state).isEmpty() && !isListening(nowNanos);
    }

    /** What must be logged before anything else. */
    Optional<Command> due() {
        ClusterState state = replica.state();
        return isRecorded(state, keeper)
                ? rollCall.objectionTo(state).filter(_ -> goesOn(state, keeper))
                : plan().map(plan ->
                        new Command.BeginHistory(plan, replica.raft().status().members()));
    }

    /** A node that crashed between storing the plan and being forced has the old terms. */
    private Optional<LossPlan> plan() {
        return keeper.plan()
                .filter(plan ->
                        plan.history() == keeper.history() && term >= plan.era().start());
    }

    /** Why only an override can help, if so. */
    Optional<String> halt() {
        ClusterState state = replica.state();
        if (!isRecorded(state, keeper)) {
            return Optional.of(
                            "an override of the metadata was cut short. Run it again: cutline admin accept-metadata-loss")
                    .filter(_ -> plan().isEmpty());
        }
        return Optional.of(state.history().witnesses())
                .filter(nodes -> !nodes.isEmpty())
                .map(nodes -> "the metadata has gone back, as when old disks are put back: nodes " + nodes
                        + " have stored a state that it lacks. Start every node that you can. "
                        + "To go on from the newest state among them, run: cutline admin accept-metadata-loss");
    }

    boolean forbids(Command command, long nowNanos) {
        return rollCall.forbids(
                command, replica.state(), replica.doubtfulGroups().epochs(nowNanos));
    }

    List<Doubt> doubts(long nowNanos) {
        ClusterState state = replica.state();
        return rollCall.heldBack(state, replica.doubtfulGroups().epochs(nowNanos)).stream()
                .map(index -> Doubt.fatal(
                        ("index [%s] may once have been open, and nodes %s may have writes to it. Start them. "
                                        + "To go on without them, run: %s")
                                .formatted(
                                        index.name(),
                                        rollCall.unheard(state),
                                        Followers.overrideFor(index.name(), state))))
                .toList();
    }
}

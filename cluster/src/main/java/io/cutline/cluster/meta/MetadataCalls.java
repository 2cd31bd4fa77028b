package io.cutline.cluster.meta;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.cluster.ticket.Ticket;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.metadata.History;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** The calls that only the metadata's leader answers. Any other node fails them with UNAVAILABLE. */
final class MetadataCalls {

    /** The longest that the leader waits for a state to spread. */
    static final Duration SPREAD_LIMIT = Duration.ofSeconds(3);

    /** Names a state. Two histories may use one version, as after an accepted loss, and a delta must not cross them. */
    record Stamp(long version, long checksum) {
        static final Stamp NONE = new Stamp(0, 0);
    }

    /**
     * The caller says how long it will wait, since it may not know yet how large the cluster has become.
     *
     * @param closed the indices that the caller knows to be deleted, and of which it has no replica open
     * @param unwritableMillis for how long its disk has taken no write
     * @param slowDisk whether it has been slow for some time, or worse
     * @param stalled the started groups that the caller hosts, and of which it has no sound replica with a leader
     * @param failingMillis by group, for how long its replicas have kept failing
     * @param wishes as in {@link io.cutline.metadata.MetadataView#wishFor}
     */
    record Poll(
            NodeInfo node,
            Stamp held,
            long holdMillis,
            Set<UUID> closed,
            @Added(tag = 0, skippable = true) long unwritableMillis,
            @Added(tag = 1, skippable = true) boolean slowDisk,
            @Added(tag = 6) Optional<Witness> witness,
            @Since(7) @Added(tag = 7, skippable = true) Optional<DiskRoom> room,
            @Since(8) @Added(tag = 8, skippable = true) Set<UUID> stalled,
            @Since(8) @Added(tag = 9, skippable = true) Map<UUID, Long> failingMillis,
            @Since(9) @Added(tag = 20, skippable = true) Set<UUID> wishes) {}

    /**
     * The newest state that a node has stored, which may be from before its process began.
     *
     * @param history the node's at the time. A call may be sent again after it has joined another
     */
    record Witness(String node, long history, History.Point stored) {}

    record Sync(Stamp held, Witness witness) {}

    /**
     * Says how long each of the caller's {@link Lease}s lasts, from when it sent the poll.
     *
     * @param mayBeDeposed no quorum has lately confirmed the leader, or it is behind the caller
     * @param now the leader's time as it answered
     * @param shunned the nodes that a new index should keep off, worst first
     * @param takesTickets false from a build of wire level 8
     */
    record Answer(
            StateUpdate stateUpdate,
            long leaseMillis,
            @Added(tag = 3) long writeLeaseMillis,
            @Added(tag = 4) boolean mayBeDeposed,
            @Since(8) @Added(tag = 5, skippable = true) Optional<LeaderTime> now,
            @Since(8) @Added(tag = 6, skippable = true) List<String> shunned,

            @Since(value = 9, early = true) @Added(tag = 7, skippable = true)
            boolean takesTickets) {
        static Answer turningAway(StateUpdate why, boolean mayBeDeposed) {
            return new Answer(why, 0, 0, mayBeDeposed, Optional.empty(), List.of(), true);
        }
    }

    /** A committed version, and the nodes that it concerns if not all. */
    record News(long version, Optional<List<String>> nodes) {}

    /** That a node is alive, though its polls of this leader fail. It earns no lease. */
    record Word(String leader, NodeInfo node) {}

    /** Asks for a place among the changes. See {@link Ticket#roundTripNanos}. */
    @Since(value = 9, early = true)
    record Reservation(UUID request, long roundTripNanos) {}

    /** The number of the ticket for that place, and the leader's time. */
    @Since(value = 9, early = true)
    record Reserved(long number, LeaderTime now) {}

    @Since(value = 9, early = true)
    record Proposal(MetadataMachine.Request request, Ticket ticket) {}

    /**
     * Whether a command goes through the leader's line, where any two conflict. Nodes' reports of their replicas do not: there may be
     * thousands at once, no client makes them, and each names the state that it is about.
     */
    static boolean takesATicket(Command command) {
        return !(command instanceof Command.ChangeGroups
                || command instanceof Command.NoteStops
                || command instanceof Command.Resume
                || command instanceof Command.NoteLoss);
    }

    sealed interface StateUpdate {}

    @Tag(0)
    record Unchanged() implements StateUpdate {}

    /** Encoded once for all the nodes. */
    @Tag(1)
    record Changed(Stamp stamp, byte[] state) implements StateUpdate {}

    /** A {@link StateDelta} from the state that the caller named. */
    @Tag(2)
    record Patched(Stamp stamp, byte[] delta) implements StateUpdate {}

    @Tag(3)
    record NameTaken(String address) implements StateUpdate {}

    /** The leader serves nobody until an override. */
    @Tag(50)
    record Halted(String why) implements StateUpdate {}

    /** Answered when there is a state newer than the caller's, or after its hold. */
    static final Rpc<Poll, Answer> POLL = Rpc.of("meta.poll", Rpc.Lane.CONTROL, Poll.class, Answer.class);

    /** Answered at once, after a quorum has confirmed the leader. */
    static final Rpc<Sync, StateUpdate> SYNC = Rpc.of("meta.current", Rpc.Lane.CONTROL, Sync.class, StateUpdate.class);

    /** Answered at once. */
    static final Rpc<Reservation, Reserved> RESERVE =
            Rpc.of("meta.reserve", Rpc.Lane.CONTROL, Reservation.class, Reserved.class);

    /** Fails, with no effect, if another change has passed this one since its ticket. */
    static final Rpc<Proposal, MetadataMachine.Outcome> PROPOSE =
            Rpc.of("meta.propose", Rpc.Lane.CONTROL, Proposal.class, MetadataMachine.Outcome.class);

    /** For a command that takes no ticket, and for any to a leader of a build without tickets. */
    static final Rpc<MetadataMachine.Request, MetadataMachine.Outcome> SUBMIT =
            Rpc.of("meta.submit", Rpc.Lane.CONTROL, MetadataMachine.Request.class, MetadataMachine.Outcome.class);

    /** Answered when every responsive node has this version. */
    static final Rpc<Long, Rpc.Empty> SPREAD = Rpc.of("meta.spread", Rpc.Lane.CONTROL, Long.class, Rpc.Empty.class);

    /** Says whether every node that may hold a lease has this version. It waits for that as long as {@link #SPREAD} may. */
    static final Rpc<Long, Boolean> SPREAD_TO_LEASED =
            Rpc.of("meta.leased", Rpc.Lane.CONTROL, Long.class, Boolean.class);

    /** The same, for write leases. */
    static final Rpc<News, Boolean> SPREAD_TO_WRITERS =
            Rpc.of("meta.writers", Rpc.Lane.CONTROL, News.class, Boolean.class);

    static final Rpc<Word, Rpc.Empty> WORD = Rpc.of("meta.word", Rpc.Lane.CONTROL, Word.class, Rpc.Empty.class);

    /** The one call that any node answers, by passing it on as {@link #WORD}. */
    static final Rpc<Word, Rpc.Empty> PASS_WORD_ON =
            Rpc.of("meta.passWordOn", Rpc.Lane.CONTROL, Word.class, Rpc.Empty.class);

    static final Duration WORD_TIMEOUT = Duration.ofSeconds(1);

    private MetadataCalls() {}
}

package io.cutline.cluster.meta;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.TestimonyLog;
import io.cutline.cluster.witness.Verdicts;
import io.cutline.cluster.witness.WitnessRoll;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Doubt;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataBlob;
import io.cutline.metadata.OtherClocks;
import io.cutline.raft.RaftHost;
import io.cutline.raft.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers for the metadata whenever this node's replica leads it. */
public final class MetadataService implements MetadataBlob, TestimonyLog {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataService.class);

    private final RaftHost host;
    private final Scheduler scheduler;
    private final Duration rebuildAfter;
    private final Duration writeLease;
    private final RandomGenerator random;
    private final StateKeeper keeper;
    private final OtherClocks otherClocks;
    private final RefusedNodes throng = new RefusedNodes();
    private final Absences absences = new Absences();
    private final PendingActs acts = new PendingActs();
    private volatile boolean halted;
    private volatile List<Doubt> doubts = List.of();
    private volatile Optional<MetadataReplica> replica = Optional.empty();
    private Optional<MetadataLeader> leader = Optional.empty();

    /** For a node that stores no state. */
    MetadataService(
            Transport transport,
            RaftHost host,
            Scheduler scheduler,
            Duration rebuildAfter,
            Duration writeLease,
            RandomGenerator random) {
        this(transport, host, scheduler, rebuildAfter, writeLease, random, StateKeeper.NONE, OtherClocks.NONE);
    }

    /** @param writeLease the length of those that it grants. It must be the same on every voter */
    public MetadataService(
            Transport transport,
            RaftHost host,
            Scheduler scheduler,
            Duration rebuildAfter,
            Duration writeLease,
            RandomGenerator random,
            StateKeeper keeper,
            OtherClocks otherClocks) {
        if (writeLease.compareTo(Lease.LENGTH) < 0) {
            throw new IllegalArgumentException(
                    "a write lease must outlast the lease on queries, which " + writeLease + " does not");
        }
        this.keeper = keeper;
        this.otherClocks = otherClocks;
        this.host = host;
        this.writeLease = writeLease;
        this.scheduler = scheduler;
        this.rebuildAfter = rebuildAfter;
        this.random = random;
        serveAnyway(
                transport,
                MetadataCalls.POLL,
                (leading, poll) -> hear(leading, poll.witness())
                        .map(halt -> CompletableFuture.completedFuture(MetadataCalls.Answer.turningAway(halt, true)))
                        .orElseGet(() -> ready(leading).poll(poll)));
        serveAnyway(
                transport,
                MetadataCalls.SYNC,
                (leading, sync) -> hear(leading, Optional.of(sync.witness()))
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> ready(leading).sync(sync.held())));
        serve(transport, MetadataCalls.RESERVE, MetadataLeader::reserve);
        serve(transport, MetadataCalls.PROPOSE, MetadataLeader::propose);
        serve(transport, MetadataCalls.SUBMIT, MetadataLeader::submit);
        serve(transport, MetadataCalls.SPREAD, MetadataLeader::spread);
        serve(transport, MetadataCalls.SPREAD_TO_LEASED, MetadataLeader::spreadToLeased);
        serve(transport, MetadataCalls.SPREAD_TO_WRITERS, MetadataLeader::spreadToWriters);
        serve(transport, MetadataCalls.WORD, MetadataLeader::hearOf);
        transport.serve(
                MetadataCalls.PASS_WORD_ON,
                (_, word) -> transport.call(word.leader(), MetadataCalls.WORD, word, MetadataCalls.WORD_TIMEOUT));
        scheduler.repeat(MetadataLeader.TICK, this::tick);
    }

    private <Q, R> void serve(
            Transport transport, Rpc<Q, R> rpc, BiFunction<MetadataLeader, Q, CompletableFuture<R>> handler) {
        serveAnyway(transport, rpc, (leading, request) -> handler.apply(ready(leading), request));
    }

    private static MetadataLeader ready(MetadataLeader leader) {
        return Optional.of(leader).filter(MetadataLeader::isReady).orElseThrow(MetadataLeader::deposed);
    }

    /** Gives the answer of a leader that has halted. */
    private static Optional<MetadataCalls.StateUpdate> hear(
            MetadataLeader leader, Optional<MetadataCalls.Witness> witness) {
        witness.ifPresent(leader.continuity()::hear);
        return leader.continuity().halt().map(MetadataCalls.Halted::new);
    }

    /** Also while the leader is not ready. */
    private <Q, R> void serveAnyway(
            Transport transport, Rpc<Q, R> rpc, BiFunction<MetadataLeader, Q, CompletableFuture<R>> handler) {
        transport.serve(
                rpc,
                (from, request) -> CompletableFuture.completedFuture(request)
                        .thenComposeAsync(
                                _ -> handler.apply(
                                        leader().orElseThrow(() -> throng.turnAway(from, scheduler.nanoTime())),
                                        request),
                                scheduler));
    }

    /** Opens this node's replica, in place of one that was closed. */
    public Replica open(Path folder, GroupInfo group, Consumer<Throwable> onFailure) throws IOException {
        MetadataMachine machine = new MetadataMachine(folder, () -> scheduler.execute(this::tick));
        MetadataReplica opened = new MetadataReplica(
                group,
                machine,
                host.open(group.id(), ReplicaFolder.logIn(folder, group), group.members(), machine, onFailure));
        replica = Optional.of(opened);
        return opened;
    }

    /** Gives this node's replica a way to the leader, of which it asks what {@link DoubtfulGroups} needs to know. Call it before the client starts. */
    public void askThrough(MetadataClient client) {
        client.listen(state -> acts.see(state, scheduler.nanoTime()));
        scheduler.repeat(
                Duration.ofSeconds(1),
                () -> replica.ifPresent(
                        open -> open.doubtfulGroups().askAboutRestores(scheduler.nanoTime(), client::submit)));
    }

    private void tick() {
        replica.ifPresent(open -> open.doubtfulGroups().look(scheduler.nanoTime()));
        replica.ifPresent(open -> absences.look(open.state(), scheduler.nanoTime()));
        leader().ifPresent(MetadataLeader::tick);
        Optional<Continuity> continuity = leader.map(MetadataLeader::continuity);
        halted = continuity.flatMap(Continuity::halt).isPresent();
        doubts = continuity.map(known -> known.doubts(scheduler.nanoTime())).orElse(List.of());
    }

    /** Whether this node leads the metadata, and yet serves nobody until an override. */
    public boolean isHalted() {
        return halted;
    }

    public List<Doubt> doubts() {
        return doubts;
    }

    private Optional<MetadataLeader> leader() {
        if (leader.isPresent() && !leader.get().stillLeads()) {
            leader.get().resign();
            leader = Optional.empty();
        }
        if (leader.isEmpty()) {
            replica.ifPresent(open -> open.leadingTerm().ifPresent(term -> {
                LOG.info("Leading the metadata in term {}", term);
                leader = Optional.of(new MetadataLeader(
                        open, term, scheduler, rebuildAfter, absences, acts, writeLease, random, keeper, otherClocks));
            }));
        }
        return leader;
    }

    @Override
    public OptionalLong leadingTerm() {
        return replica.filter(open -> Continuity.goesOn(open.state(), keeper))
                .map(MetadataReplica::leadingTerm)
                .orElse(OptionalLong.empty());
    }

    @Override
    public long cutIds() {
        return replica.map(open -> open.state().history().lastLoss().cutIds()).orElse(0L);
    }

    @Override
    public long stateVersion() {
        return replica.map(open -> open.state().version()).orElse(0L);
    }

    @Override
    public byte[] current() {
        return replica.map(MetadataReplica::metadataBlob).orElseGet(() -> new byte[0]);
    }

    /** As {@link #current}, with every post that was committed before this call. Fails unless this node leads. */
    public CompletableFuture<byte[]> confirmed() {
        MetadataReplica open = replica.orElseThrow(MetadataLeader::deposed);
        return open.raft()
                .confirmLeadership(leadingTerm().orElseThrow(MetadataLeader::deposed))
                .thenApplyAsync(
                        leads -> {
                            if (!leads) {
                                throw MetadataLeader.deposed();
                            }
                            return open.metadataBlob();
                        },
                        Thread::startVirtualThread);
    }

    @Override
    public ClusterState appliedState() {
        return replica.map(MetadataReplica::state).orElse(ClusterState.EMPTY);
    }

    @Override
    public WitnessRoll witnessRoll() {
        return replica.map(MetadataReplica::witnessRoll).orElse(WitnessRoll.EMPTY);
    }

    @Override
    public Testimony testimony() {
        return replica.map(MetadataReplica::testimony).orElse(Testimony.NONE);
    }

    @Override
    public CompletableFuture<?> store(long term, Testimony more) {
        return replica.map(open -> open.submit(term, new MetadataMachine.Testify(more)))
                .orElseGet(() -> CompletableFuture.failedFuture(MetadataLeader.deposed()));
    }

    @Override
    public void stop(long term, IndexInfo index, Verdicts.Loss why) {
        LOG.error(
                "Group {} of index [{}] has gone back on {}: it lacks an entry that clients were answered from",
                why.group(),
                index.name(),
                why.voters());
        noteLoss(term, index);
    }

    @Override
    public void noteLoss(long term, IndexInfo index) {
        Command note = new Command.NoteLoss(index.uuid(), index.epoch());
        replica.ifPresent(open -> open.submit(term, new MetadataMachine.Request(UUID.randomUUID(), note)));
    }

    @Override
    public CompletableFuture<Long> post(long term, byte[] value) {
        return replica.map(open ->
                        open.submit(term, new MetadataMachine.Post(value)).thenApply(Submitter::versionOf))
                .orElseGet(() -> CompletableFuture.failedFuture(MetadataLeader.deposed()));
    }
}

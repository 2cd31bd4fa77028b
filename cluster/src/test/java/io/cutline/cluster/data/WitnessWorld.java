package io.cutline.cluster.data;

import io.cutline.cluster.witness.Findings;
import io.cutline.cluster.witness.Hearings;
import io.cutline.cluster.witness.PeerWitnesses;
import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.TestimonyCollector;
import io.cutline.cluster.witness.TestimonyLog;
import io.cutline.cluster.witness.Verdicts;
import io.cutline.cluster.witness.Witness;
import io.cutline.cluster.witness.WitnessRoll;
import io.cutline.cluster.witness.WitnessedEntry;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.relay.Tree;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.Roll;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.lucene.util.IORunnable;

/**
 * Real witnesses, hearings and clearances around one group that can go back. No cuts are made, so witnesses alone can notice that. The group's log
 * and the metadata's are models.
 */
final class WitnessWorld {
    enum Bug {
        NONE,
        /** A replica that has opened is judged by what happens to be stored. */
        NO_HEARING_BEFORE_CLEARANCE,
        NO_PEER_IS_TOLD,
        TESTIMONY_IS_NOT_STORED,
        /** A replica that is cleared is shown nothing more. */
        LATE_WORD_IS_IGNORED,
        DEPOSED_LEADER_IS_BELIEVED,
        /** An entry is dated by its witness's epoch when the reply comes. */
        EPOCH_OF_THE_REPLY
    }

    /** An answer that a client got, by way of that process, in true time. */
    record Answer(WitnessedEntry entry, SimNode sender, long sentNanos, long answeredNanos) {}

    private static final UUID GROUP = new UUID(0, 1);
    private static final Rpc<Boolean, WitnessedEntry> REQUEST =
            Rpc.of("model.request", Rpc.Lane.WRITE, Boolean.class, WitnessedEntry.class);

    final Simulation sim;
    final RandomGenerator random;
    final List<String> names;
    final List<String> voters;
    final List<Answer> answers = new ArrayList<>();

    /** The epochs in which the index was stopped. */
    final List<Integer> redEpochs = new ArrayList<>();

    /** By epoch, the entries that the group lost in it with no operator's word. */
    final Map<Integer, List<LogLineage.Mark>> lost = new LinkedHashMap<>();

    private final Bug bug;
    private final Map<String, Member> processes = new LinkedHashMap<>();

    /** The group's lineage after each of its entries. */
    private final List<LogLineage> log = new ArrayList<>(List.of(new LogLineage(0, List.of())));

    private long term = 1;
    private Member leader;
    private ClusterState state;
    private Testimony stored = Testimony.NONE;
    private long metadataTerm = 1;
    private Member metadataLeader;

    WitnessWorld(long seed, Bug bug) {
        this.bug = bug;
        sim = new Simulation(seed);
        random = sim.random();
        names = IntStream.range(0, random.nextInt(4, 12)).mapToObj(i -> "n" + i).toList();
        int first = random.nextInt(names.size() - 3);
        voters = names.subList(first, first + (random.nextBoolean() ? 1 : 3));
        Map<String, NodeInfo> nodes = new LinkedHashMap<>();
        names.forEach(name -> nodes.put(name, new NodeInfo(name, "", "", "", "", true, false)));
        List<GroupInfo> groups = List.of(new GroupInfo(GROUP, 0, 1, voters, voters));
        IndexInfo index = new IndexInfo("i", GROUP, 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, groups);
        state = new ClusterState(1, nodes, Map.of("i", index));
        names.forEach(this::start);
        electMetadataLeader(any(bystanders()));
        elect(any(voters));
    }

    <T> T any(List<T> among) {
        return among.get(random.nextInt(among.size()));
    }

    List<String> bystanders() {
        return names.stream().filter(name -> !voters.contains(name)).toList();
    }

    SimNode node(String name) {
        return processes.get(name).node;
    }

    String leader() {
        return leader.node.self();
    }

    String metadataLeader() {
        return metadataLeader.node.self();
    }

    IndexInfo index() {
        return state.requireIndex("i");
    }

    int entries() {
        return log.size() - 1;
    }

    /** A new process, with nothing in its memory. It takes over what its predecessor led. */
    void restart(String name) {
        start(name);
        if (metadataLeader().equals(name)) {
            electMetadataLeader(name);
        }
        if (leader().equals(name)) {
            elect(name);
        }
    }

    private void start(String name) {
        processes.put(name, new Member(sim.start(name)));
    }

    /** The last leader does not hear of it for some seconds. */
    void elect(String name) {
        Member deposed = leader;
        long itsTerm = term;
        if (deposed != null) {
            sim.after(Duration.ofMillis(random.nextInt(4000)), () -> {
                deposed.ledTerm = deposed.ledTerm == itsTerm && deposed != leader ? 0 : deposed.ledTerm;
            });
        }
        term = Math.max(term + 1, RaftReplica.firstTermOf(index().epoch()));
        leader = processes.get(name);
        leader.ledTerm = term;
        leader.applied = log.getLast();
    }

    void electMetadataLeader(String name) {
        metadataLeader = processes.get(name);
        metadataLeader.ledMetadataTerm = ++metadataTerm;
        metadataLeader.appliedState = state;
        metadataLeader.appliedTestimony = stored;
    }

    /** Every voter starts again, with only so many entries and the term of then. */
    void goBackTo(int entries) {
        List<LogLineage> dropped = log.subList(entries + 1, log.size());
        dropped.forEach(after ->
                lost.computeIfAbsent(index().epoch(), _ -> new ArrayList<>()).add(after.last()));
        dropped.clear();
        term = log.getLast().last().term();
        voters.forEach(this::restart);
    }

    /** The metadata's voters start on old disks too, and use a term's number again. */
    void metadataForgetsTestimony() {
        stored = Testimony.NONE;
        metadataTerm--;
        restart(metadataLeader());
    }

    /** A voter starts on a disk from its time as the only one, with a state as old, and leads by itself. The group is sound. */
    void startOutgrown(String name) {
        start(name);
        Member old = processes.get(name);
        List<String> alone = List.of(name);
        old.known = state.withIndex(index().withGroups(List.of(new GroupInfo(GROUP, 0, 1, alone, alone))));
        old.applied = log.getFirst();
        old.ledTerm = 1;
        old.members = alone;
    }

    /** The operator's word, by which the group goes on from so many entries. */
    void acceptLoss(int entries) {
        change(state.withIndex(index().inNextEpoch()));
        log.subList(entries + 1, log.size()).clear();
        voters.forEach(this::restart);
    }

    void list(String name, boolean up) {
        Map<String, NodeInfo> nodes = new LinkedHashMap<>(state.nodes());
        nodes.put(name, new NodeInfo(name, "", "", "", "", up, false));
        change(state.withNodes(nodes));
    }

    private void change(ClusterState next) {
        state = next.withVersion(state.version() + 1);
        metadataLeader.appliedState = state;
    }

    /** A write, or else a read. */
    void send(String through, boolean writes) {
        Member sender = processes.get(through);
        long sentNanos = sim.nowNanos();
        String to = leader();
        sender.node.execute(() -> sender.node
                .call(to, REQUEST, writes, Duration.ofSeconds(20))
                .thenAccept(entry -> {
                    sender.witness.saw(
                            GROUP,
                            bug == Bug.EPOCH_OF_THE_REPLY ? new WitnessedEntry(index().epoch(), entry.mark()) : entry);
                    answers.add(new Answer(entry, sender.node, sentNanos, sim.nowNanos()));
                }));
    }

    boolean isLost(Answer answer) {
        return lost.getOrDefault(answer.entry().epoch(), List.of())
                .contains(answer.entry().mark());
    }

    private final class Member implements MetadataView, TestimonyLog, RaftReplica {
        private final SimNode node;
        private final Witness witness = new Witness();
        private final PeerWitnesses peers;
        private final Optional<Clearance> clearance;
        private ClusterState known = state;
        private LogLineage applied = log.getLast();
        private List<String> members = voters;
        private long ledTerm;
        private long ledMetadataTerm;
        private ClusterState appliedState = state;
        private Testimony appliedTestimony = Testimony.NONE;

        Member(SimNode node) {
            this.node = node;
            peers = new PeerWitnesses(node, node, this);
            TestimonyCollector collector = new TestimonyCollector(
                    new Hearings(node, node, witness, () -> Testimony.NONE, this::judge, new Tree(3)),
                    this,
                    node,
                    random);
            PeerWitnesses.serve(node, (group, entry) -> {
                witness.saw(group, entry);
                return CompletableFuture.completedFuture(null);
            });
            Supplier<CompletableFuture<Findings>> witnesses = bug == Bug.NO_HEARING_BEFORE_CLEARANCE
                    ? () -> CompletableFuture.completedFuture(new Findings(testimony(), List.of(), witnessRoll()))
                    : collector::hearAll;
            LedgerChecks ledger = new LedgerChecks(node, this, () -> Optional.of(metadataLeader()), node::nanoTime)
                    .serving(witnesses, () -> commit(ledMetadataTerm, () -> {}), _ -> Map.of());
            var subject = new Clearance.Subject(index().groups().getFirst(), this, () -> new long[1], () -> applied);
            clearance = Optional.of(new Clearance(ledger, this, index(), subject))
                    .filter(_ -> voters.contains(node.self()));
            node.serve(REQUEST, this::answer);
            node.repeat(() -> Duration.ofMillis(random.nextInt(200)), this::catchUp);
        }

        private void catchUp() {
            if (members.equals(voters) && !sim.network().isBlocked(metadataLeader(), node.self())) {
                known = state;
                witness.see(known);
            }
            if (ledTerm == 0) {
                applied = log.getLast();
            }
            clearance.ifPresent(Clearance::isGiven);
        }

        private CompletableFuture<Verdicts> judge(Testimony testimony) {
            return clearance
                    .map(own -> own.judge(bug == Bug.LATE_WORD_IS_IGNORED ? Testimony.NONE : testimony))
                    .orElse(CompletableFuture.completedFuture(Verdicts.NONE));
        }

        private CompletableFuture<WitnessedEntry> answer(String from, boolean writes) {
            IndexInfo index = known.requireIndex("i");
            if (leader != this || index.lostWrites() || !clearance.orElseThrow().isGiven()) {
                return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("it does not serve"));
            }
            if (writes) {
                applied = applied.then(new Machine.Position(term, log.size()), sim.nowNanos());
                log.add(applied);
            }
            WitnessedEntry entry = new WitnessedEntry(index.epoch(), applied.last());
            return from.equals(node.self()) && voters.size() == 1 && bug != Bug.NO_PEER_IS_TOLD
                    ? peers.tell(GROUP, entry).thenApply(_ -> entry)
                    : CompletableFuture.completedFuture(entry);
        }

        private CompletableFuture<byte[]> commit(long inTerm, Runnable entry) {
            return later(() -> {
                if (metadataLeader != this || inTerm != metadataTerm) {
                    ledMetadataTerm = ledMetadataTerm == inTerm ? 0 : ledMetadataTerm;
                    throw ErrorCode.UNAVAILABLE.error("deposed");
                }
                entry.run();
                return new byte[0];
            });
        }

        private <T> CompletableFuture<T> later(Supplier<T> outcome) {
            return CompletableFuture.supplyAsync(
                    outcome, task -> node.schedule(Duration.ofMillis(random.nextInt(20)), task));
        }

        @Override
        public ClusterState state() {
            return known;
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return CompletableFuture.completedFuture(state);
        }

        @Override
        public OptionalLong leadingTerm() {
            return ledMetadataTerm > 0 ? OptionalLong.of(ledMetadataTerm) : OptionalLong.empty();
        }

        @Override
        public ClusterState appliedState() {
            return appliedState;
        }

        @Override
        public WitnessRoll witnessRoll() {
            return WitnessRoll.EMPTY;
        }

        @Override
        public Testimony testimony() {
            return appliedTestimony;
        }

        @Override
        public CompletableFuture<?> store(long inTerm, Testimony more) {
            return commit(inTerm, () -> {
                appliedTestimony = appliedTestimony.plus(more).bindingIn(state);
                stored = bug == Bug.TESTIMONY_IS_NOT_STORED ? stored : appliedTestimony;
            });
        }

        @Override
        public void stop(long inTerm, IndexInfo index, Verdicts.Loss why) {
            commit(inTerm, () -> {
                if (index().epoch() == index.epoch() && !index().lostWrites()) {
                    redEpochs.add(index.epoch());
                    change(state.withIndex(index().withLostWrites()));
                }
            });
        }

        @Override
        public Role role() {
            return ledTerm > 0 ? Role.LEADER : Role.FOLLOWER;
        }

        @Override
        public Status status() {
            return new Status(role(), ledTerm > 0 ? ledTerm : term, Optional.empty(), members, 0, 0);
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long inTerm) {
            boolean leads = (leader == this && inTerm == term)
                    || !members.equals(voters)
                    || bug == Bug.DEPOSED_LEADER_IS_BELIEVED;
            return later(() -> leads);
        }

        @Override
        public CompletableFuture<Object> submit(long inTerm, byte[] entry) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long syncedIndex() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void expectMembers(Roll roll) {}

        @Override
        public void expectLearners(List<String> nodes) {}

        @Override
        public CompletableFuture<Void> changeMembers(List<String> members) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> transferLeadership(String heir) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> forceMembers(
                List<String> survivors, long leastTerm, Optional<Sighting> seen, IORunnable first) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> skipToTerm(long higher) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}

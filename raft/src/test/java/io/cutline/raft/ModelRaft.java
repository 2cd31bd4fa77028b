package io.cutline.raft;

import io.cutline.core.rpc.Transport;
import io.cutline.raft.ModelCalls.Append;
import io.cutline.raft.ModelCalls.Entry;
import io.cutline.raft.ModelCalls.Reply;
import io.cutline.raft.ModelCalls.Vote;
import io.cutline.raft.recovery.Admissions;
import io.cutline.raft.recovery.Canvass;
import io.cutline.raft.recovery.LogView;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryElection;
import io.cutline.raft.recovery.RecoveryGate;
import io.cutline.raft.recovery.Roll;
import io.cutline.raft.recovery.Voters;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Raft at its plainest, wired to the real gate, admissions, recovery election and term checks as Ratis is. It has no pre-vote, and
 * never forgets what a follower acknowledged, which both make things harder. Voters change as they do in Ratis.
 */
final class ModelRaft implements LogView {
    /** Says who should vote, and is told of what the invariants are about. */
    interface Owner {
        List<String> target();

        List<String> abandoned();

        List<String> learners();

        default Transport transportOf(SimNode node) {
            return node;
        }

        void elected(long term);

        void applied(int index, Entry entry);
    }

    private static final UUID GROUP = new UUID(0, 0);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final long ELECTION_NANOS = 1_000_000_000;
    private static final int BATCH = 3;

    private final SimNode node;
    private final Transport transport;
    private final Disk disk;
    private final Voters firstVoters;
    private final RandomGenerator random;
    private final Bug bug;
    private final Owner owner;
    private final RecoveryGate gate;
    final RecoveryElection recoveryElection;
    private final Admissions admissions;
    private final TermChecks termChecks;
    private final Map<String, Progress> followers = new TreeMap<>();
    private final Map<String, Progress> learners = new TreeMap<>();
    private final Map<Integer, CompletableFuture<Long>> markers = new HashMap<>();
    private Optional<String> leader = Optional.empty();
    private int commit = -1;
    private long standAtNanos;
    private final long patienceNanos;

    private static final class Progress {
        ReconfigurationLimit trailing;
        boolean recovering;
        boolean trusted;
        int next;
        int match = -1;
        long contactNanos;
    }

    ModelRaft(SimNode node, Disk disk, List<String> members, RandomGenerator random, Bug bug, Owner owner) {
        this.node = node;
        transport = owner.transportOf(node);
        this.disk = disk;
        this.random = random;
        this.bug = bug;
        this.owner = owner;
        firstVoters = new Voters(members.contains(node.self()) ? members : List.of(), List.of());
        standAtNanos = node.nanoTime();
        // Safety must not rest on a leader resigning promptly.
        patienceNanos = random.nextLong(2, 12) * ELECTION_NANOS;
        gate = new RecoveryGate(node.self(), false, this, random::nextLong);
        admissions = new Admissions(this, gate);
        if (configuration().all().size() == 1) {
            gate.reset();
        }
        termChecks = new TermChecks(
                transport,
                node,
                (_, incumbent) -> isTrustedAs(incumbent) || bug == Bug.RECOVERING_REPLICA_CONFIRMS
                        ? OptionalLong.of(disk.term)
                        : OptionalLong.empty());
        transport.serve(ModelCalls.VOTE, (from, vote) -> CompletableFuture.completedFuture(onVote(from, vote)));
        transport.serve(ModelCalls.APPEND, (from, append) -> CompletableFuture.completedFuture(onAppend(from, append)));
        transport.serve(RecoveryElection.REPORT, (_, _) -> CompletableFuture.completedFuture(report()));
        recoveryElection = new RecoveryElection(GROUP, transport, node, this, gate, admissions);
        transport.serve(
                RecoveryElection.PROMISE,
                (_, claim) -> CompletableFuture.completedFuture(recoveryElection.answer(claim)));
        Canvass.serve(transport);
        expectMembers(members);
        if (bug == Bug.LOGGED_VOTERS_SUFFICE || bug == Bug.ELECTION_BY_A_MAJORITY) {
            recoveryElection.trustVoters();
        }
        if (bug != Bug.NO_GATE) {
            recoveryElection.start();
        }
        node.repeat(Duration.ofMillis(100), this::tick);
    }

    private RecoveryGate.Report report() {
        RecoveryGate.Report report = recoveryElection.report();
        return bug == Bug.STOPPED_VOTER_COUNTED && report.trusted()
                ? new RecoveryGate.Report(
                        report.term(),
                        true,
                        report.leading(),
                        report.voters(),
                        new RecoveryGate.LogPosition(last(), true, -1, false),
                        report.nonce(),
                        report.incumbents(),
                        report.outOfReach())
                : report;
    }

    boolean isTrusted() {
        return bug == Bug.NO_GATE
                || gate.isTrusted()
                || (bug == Bug.LEARNER_TRUSTED_AT_ONCE && owner.learners().contains(node.self()));
    }

    private boolean isTrustedAs(Optional<Long> incumbent) {
        return gate.isTrusted() ? gate.isTrustedAs(incumbent) : isTrusted();
    }

    void expectMembers(List<String> members) {
        expectMembers(new Roll(members, owner.target(), owner.abandoned()));
    }

    void expectMembers(Roll roll) {
        recoveryElection.expect(roll);
    }

    boolean leads() {
        return leader.equals(Optional.of(node.self()));
    }

    void write(long value) {
        disk.log.add(new Entry(disk.term, value, List.of(), List.of()));
    }

    CompletableFuture<Boolean> confirmLeadership() {
        return termChecks.confirm(GROUP, disk.term, configuration(), gate.incumbents(), Duration.ZERO);
    }

    private void tick() {
        gate.recordTrust();
        if (leads()) {
            lead();
        } else if (node.nanoTime() - standAtNanos >= 0) {
            leader = Optional.empty();
            if (!configuration().mayStand(node.self())) {
                return;
            }
            switch (isTrusted() ? new RecoveryGate.Candidacy.Ask() : gate.stand(disk.term + 1)) {
                case RecoveryGate.Candidacy.Ask _ -> askForVotes();
                case RecoveryGate.Candidacy.Granted _ -> {
                    stand();
                    takeOffice();
                }
                case RecoveryGate.Candidacy.Advance(long term) -> see(term);
                case RecoveryGate.Candidacy.Wait _ -> {}
            }
        }
    }

    private void stand() {
        see(disk.term + 1);
        disk.vote = node.self();
        postponeElection();
    }

    private void askForVotes() {
        stand();
        long term = disk.term;
        Set<String> votes = new HashSet<>(Set.of(node.self()));
        Voters voters = configuration();
        if (voters.isQuorum(votes)) {
            takeOffice();
        }
        for (String peer : peers()) {
            transport
                    .call(
                            peer,
                            ModelCalls.VOTE,
                            new Vote(term, last(), gate.incumbents().of(peer)),
                            TIMEOUT)
                    .thenAccept(reply -> {
                        see(reply.term());
                        boolean decided = voters.isQuorum(votes);
                        if (reply.agreed()
                                && votes.add(peer)
                                && !decided
                                && voters.isQuorum(votes)
                                && disk.term == term) {
                            takeOffice();
                        }
                    });
        }
    }

    private Reply onVote(String candidate, Vote vote) {
        boolean overlooked = (leader.isEmpty() && !configuration().isEligible(node.self()))
                || !configuration().current().contains(candidate);
        boolean votesPlainly = bug != Bug.VOTES_BY_CONFIGURATION
                && bug != Bug.STOPPED_VOTER_COUNTED
                && !leads()
                && !configuration().isOnly(node.self())
                && vote.last().compareTo(last()) >= 0;
        if (!isTrustedAs(vote.incumbent()) || (overlooked && !votesPlainly)) {
            return new Reply(0, false, Optional.empty());
        }
        see(vote.term());
        boolean granted =
                vote.term() == disk.term && disk.vote.isEmpty() && vote.last().compareTo(last()) >= 0;
        if (granted) {
            disk.vote = candidate;
            postponeElection();
        }
        return new Reply(disk.term, granted, Optional.empty());
    }

    private void takeOffice() {
        leader = Optional.of(node.self());
        markers.clear();
        followers.clear();
        learners.clear();
        peers().forEach(this::progressOf);
        // Ratis goes straight to the new voters if it is elected during a change.
        configure(configuration().current(), List.of());
        if (mayLead()) {
            owner.elected(disk.term);
        }
    }

    private boolean mayLead() {
        return bug == Bug.NO_GATE || gate.mayLead(disk.term);
    }

    private void lead() {
        if (!hasQuorum(progress -> node.nanoTime() - progress.contactNanos < patienceNanos)) {
            resign();
        } else if (mayLead()) {
            if (hasQuorum(_ -> false)) {
                commit(disk.log.size() - 1);
            }
            followers.forEach((peer, progress) -> replicate(peer, progress, replicationLimitEnd(progress.trailing)));
            if (at(commit).term() == disk.term) {
                feedLearners();
            }
            if (isTrusted() && commit >= disk.configured()) {
                stepTowards(owner.target());
            }
        }
    }

    /** As {@link LearnerFeed} does. */
    private void feedLearners() {
        List<String> wanted = owner.learners().stream()
                .filter(name -> !name.equals(node.self()) && !followers.containsKey(name))
                .toList();
        learners.keySet().retainAll(wanted);
        for (String learner : wanted) {
            Progress progress = learners.computeIfAbsent(learner, this::newProgress);
            replicate(learner, progress, bug == Bug.LEARNER_COUNTED ? disk.log.size() : commit + 1);
        }
    }

    /** One voter at a time, additions first. A leader that is to go resigns instead. */
    private void stepTowards(List<String> target) {
        List<String> current = configuration().current();
        Optional<String> joining =
                target.stream().filter(name -> !current.contains(name)).findFirst();
        Optional<String> leaving =
                peers().stream().filter(name -> !target.contains(name)).findFirst();
        if (!target.containsAll(current) || joining.isPresent()) {
            followers.forEach((peer, progress) -> transport
                    .call(peer, RecoveryElection.REPORT, GROUP, TIMEOUT)
                    .thenAccept(report -> progress.trusted = report.trusted()));
        }
        if (!configuration().previous().isEmpty()) {
            configure(current, List.of());
        } else if (joining.isPresent()) {
            Progress newcomer = progressOf(joining.get());
            if (newcomer.match >= 0 && (newcomer.trusted || bug == Bug.JOINS_UNTRUSTED)) {
                configure(
                        Stream.concat(current.stream(), joining.stream())
                                .sorted()
                                .toList(),
                        current);
            } else if (newcomer.match == disk.log.size() - 1) {
                write(random.nextLong());
            }
        } else if (leaving.isPresent()) {
            List<String> staying =
                    Stream.concat(target.stream(), Stream.of(node.self())).toList();
            configuration()
                    .withOneLess(
                            staying, current.stream().filter(this::isVoting).toList())
                    .ifPresent(rest -> configure(rest, current));
        } else if (!target.contains(node.self())) {
            resign();
        }
    }

    private boolean isVoting(String name) {
        Progress progress = followers.get(name);
        return progress == null || (progress.trusted && node.nanoTime() - progress.contactNanos < ELECTION_NANOS);
    }

    private void configure(List<String> current, List<String> previous) {
        disk.log.add(new Entry(disk.term, random.nextLong(), current, previous));
        followers.keySet().retainAll(peers());
    }

    private Progress progressOf(String peer) {
        return followers.computeIfAbsent(peer, this::newProgress);
    }

    private Progress newProgress(String peer) {
        Progress progress = new Progress();
        progress.trailing = new ReconfigurationLimit(peer, configuration());
        progress.next = disk.log.size();
        progress.contactNanos = node.nanoTime();
        return progress;
    }

    private void resign() {
        leader = Optional.empty();
        postponeElection();
    }

    private boolean hasQuorum(Predicate<Progress> counts) {
        Voters voters = configuration();
        return voters.isQuorum(voters.all().stream()
                .filter(name -> name.equals(node.self()) || counts.test(followers.get(name)))
                .toList());
    }

    private void replicate(String peer, Progress progress, long end) {
        long term = disk.term;
        int from = progress.next;
        int to = Math.clamp(end, from, from + BATCH);
        List<Entry> entries = IntStream.range(from, to)
                .mapToObj(index -> entryFor(peer, index))
                .toList();
        Append append = new Append(term, admissions.pass(peer, term), at(from - 1), entries, commit);
        transport.call(peer, ModelCalls.APPEND, append, TIMEOUT).thenAccept(reply -> {
            see(reply.term());
            if (!leads() || disk.term != term) {
                return;
            }
            progress.recovering =
                    reply.refusal().filter(RecoveryGate.Refusal::recovering).isPresent();
            if (reply.refusal().isPresent()) {
                admissions.refused(peer, term, reply.refusal().get());
                return;
            }
            progress.contactNanos = node.nanoTime();
            progress.next = reply.agreed() ? to : from / 2;
            if (reply.agreed()) {
                progress.match = Math.max(progress.match, to - 1);
                if (at(to - 1).term() == term
                        && (hasQuorum(other -> other.match >= to - 1)
                                || (bug == Bug.LEARNER_COUNTED && learners.containsKey(peer)))) {
                    commit(to - 1);
                }
            }
        });
    }

    private long replicationLimitEnd(ReconfigurationLimit trailing) {
        if (bug == Bug.NO_REPLICATION_LIMIT || !trailing.appliesUnder(configuration())) {
            return disk.log.size();
        }
        List<ReconfigurationLimit.Follower> held = followers.entrySet().stream()
                .map(follower -> new ReconfigurationLimit.Follower(
                        follower.getKey(), follower.getValue().match, follower.getValue().recovering))
                .toList();
        return trailing.end(configuration(), disk.configured(), held, disk.log.size() - 1);
    }

    private Entry entryFor(String peer, int index) {
        Entry entry = disk.log.get(index);
        return entry.voters()
                .standInFor(peer, configuration())
                .filter(_ -> index < disk.configured() && bug != Bug.REFILLED_WITH_ITS_TIME_ALONE)
                .map(voters -> new Entry(entry.term(), entry.value(), voters, List.of()))
                .orElse(entry);
    }

    private Reply onAppend(String from, Append append) {
        if (bug != Bug.NO_GATE) {
            Optional<RecoveryGate.Refusal> refusal = gate.admit(append.term(), append.pass());
            if (refusal.isPresent() || !gate.mayFollow(append.term())) {
                return new Reply(0, false, refusal);
            }
        }
        see(append.term());
        if (append.term() < disk.term) {
            return new Reply(disk.term, false, Optional.empty());
        }
        leader = Optional.of(from);
        postponeElection();
        int index = (int) append.previous().index();
        if (index >= disk.log.size() || !at(index).equals(append.previous())) {
            return new Reply(disk.term, false, Optional.empty());
        }
        for (Entry entry : append.entries()) {
            if (++index < disk.log.size() && at(index).term() != entry.term()) {
                disk.log.subList(index, disk.log.size()).clear();
            }
            if (index == disk.log.size()) {
                disk.log.add(entry);
            }
        }
        commit((int) Math.min(append.commit(), index));
        return new Reply(disk.term, true, Optional.empty());
    }

    private void commit(int index) {
        while (commit < index) {
            commit++;
            owner.applied(commit, disk.log.get(commit));
            CompletableFuture<Long> marker = markers.remove(commit);
            if (marker != null && leads()) {
                marker.complete((long) commit);
            }
        }
    }

    private void see(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.vote = "";
            leader = Optional.empty();
        }
    }

    private void postponeElection() {
        standAtNanos = node.nanoTime() + random.nextLong(ELECTION_NANOS, 2 * ELECTION_NANOS);
    }

    Voters configuration() {
        int index = disk.configured();
        return index < 0 ? firstVoters : disk.log.get(index).voters();
    }

    private List<String> peers() {
        return configuration().all().stream()
                .filter(name -> !name.equals(node.self()))
                .toList();
    }

    private Machine.Position at(int index) {
        return index < 0
                ? Machine.Position.NONE
                : new Machine.Position(disk.log.get(index).term(), index);
    }

    @Override
    public String toString() {
        return "%n  term %d, %s, %s, %s".formatted(disk.term, leader, configuration(), gate.report());
    }

    @Override
    public long term() {
        return disk.term;
    }

    @Override
    public long promisedTerm() {
        return disk.promisedTerm;
    }

    @Override
    public void storePromise(long term) {
        disk.promisedTerm = term;
    }

    @Override
    public boolean wasEverTrusted() {
        return disk.everTrusted;
    }

    @Override
    public void storeTrust() {
        disk.everTrusted = true;
    }

    @Override
    public Machine.Position last() {
        return at(disk.log.size() - 1);
    }

    @Override
    public long appliedIndex() {
        return bug == Bug.TRUSTED_ON_ADMISSION && leader.isPresent() ? Long.MAX_VALUE : commit;
    }

    @Override
    public Voters voters() {
        if (bug != Bug.ELECTION_BY_A_MAJORITY) {
            return configuration();
        }
        return new Voters(
                Stream.concat(Stream.of(node.self()), peers().stream())
                        .limit(configuration().all().size() / 2 + 1)
                        .toList(),
                List.of());
    }

    @Override
    public Optional<String> leader() {
        return leader;
    }

    @Override
    public CompletableFuture<Long> commitMarker(long term) {
        if (bug == Bug.MARKER_NOT_COMMITTED) {
            return CompletableFuture.completedFuture(last().index());
        }
        write(random.nextLong());
        return markers.computeIfAbsent(disk.log.size() - 1, _ -> new CompletableFuture<>());
    }
}

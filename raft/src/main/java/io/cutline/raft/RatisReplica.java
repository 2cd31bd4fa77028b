package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.Transport;
import io.cutline.raft.recovery.Admissions;
import io.cutline.raft.recovery.LogView;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryElection;
import io.cutline.raft.recovery.RecoveryGate;
import io.cutline.raft.recovery.Roll;
import io.cutline.raft.recovery.Voters;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica: a gate, and behind it one run of Ratis after another. Runs start and stop on the replica's serial thread. */
final class RatisReplica implements RaftReplica, LogView {
    private static final Logger LOG = LoggerFactory.getLogger(RatisReplica.class);
    private static final int UPKEEPS_PER_TRUNCATION = 5;

    private final RatisHost host;
    private final List<String> firstMembers;
    private final Consumer<Throwable> onFailure;
    private final ExecutorService serial;
    /** For what waits on other nodes: changes of membership, and snapshots. */
    private final ExecutorService errands;

    private final Wiring wiring;
    private final Inbox inbox;
    private final Proposals proposals;
    private final Membership membership;
    private final RecoveryElection recoveryElection;
    private final Vacancy vacancy;
    private final HandOver handOver;
    private final LeaderWatch leaderWatch;
    private final Takeover takeover;
    private final SnapshotReceiver receiver;
    private final AtomicBoolean stopped = new AtomicBoolean();
    private volatile RatisRun run;
    private volatile List<String> learners = List.of();
    private volatile long recoveryElectionNanos = Long.MIN_VALUE;
    private long upkeeps;

    /** The term in which the last upkeep found it leading, or else 0. */
    private long ledTerm;

    private volatile long handOverTerm;

    /** A change to the files, made between two runs. */
    private interface Edit {
        void make() throws IOException;
    }

    /** Something that blocks. */
    private interface Errand {
        void run() throws IOException, InterruptedException;
    }

    RatisReplica(
            RatisHost host,
            UUID group,
            Path folder,
            List<String> members,
            Machine machine,
            Consumer<Throwable> onFailure)
            throws IOException {
        this.host = host;
        this.onFailure = onFailure;
        firstMembers = List.copyOf(members);
        Thread.Builder threads = Thread.ofPlatform().name("raft-" + group).daemon();
        serial = new ThreadPoolExecutor(
                1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(2 * Proposals.MAX_COUNT), threads.factory());
        errands = Executors.newCachedThreadPool(threads.factory());
        Transport transport = host.transport();
        boolean preferred = members.indexOf(transport.self()) == 0;
        RecoveryGate gate = new RecoveryGate(transport.self(), preferred, this, new SecureRandom()::nextLong);
        Admissions admissions = new Admissions(this, gate);
        LogFolder log = new LogFolder(folder, group);
        wiring = new Wiring(
                group,
                transport,
                host.settings(),
                new ElectionTimeout(host.settings()),
                host.health()::timings,
                host.throttle(),
                host.logCaches(),
                log,
                machine,
                gate,
                admissions,
                this::fail);
        inbox = new Inbox(wiring, serial, this::running);
        proposals = new Proposals(serial, this::running);
        membership = new Membership(wiring, proposals, this::running);
        recoveryElection = new RecoveryElection(group, host.direct(), host.scheduler(), this, gate, admissions);
        vacancy = new Vacancy(wiring, this, proposals);
        handOver = new HandOver(wiring, proposals, membership, vacancy, errands, this::running);
        leaderWatch = new LeaderWatch(transport.self(), wiring.electionTimeout(), handOver);
        takeover = new Takeover(wiring, host.health(), inbox, this::running);
        receiver = new SnapshotReceiver(log.incoming());
    }

    /** The lock holds back the shutdown that an early failure would begin. */
    synchronized void start() throws IOException {
        folder().mendVote();
        run = new RatisRun(wiring, firstMembers, -1);
        wiring.gate().reset();
        recoveryElection.start();
        scheduleUpkeep();
    }

    LogFolder folder() {
        return wiring.folder();
    }

    Inbox inbox() {
        return inbox;
    }

    RatisRun running() {
        if (stopped.get()) {
            throw ErrorCode.UNAVAILABLE.error("the replica of group ", wiring.group(), " has stopped");
        }
        return run;
    }

    @Override
    public Status status() {
        RatisRun ratis = run;
        long term = ratis.term();
        Role role = role(ratis, term);
        List<String> members = ratis.voters().all();
        Optional<String> leader = role == Role.FAILED || role == Role.RECOVERING ? Optional.empty() : ratis.leader();
        return new Status(
                role,
                term,
                leader,
                members.isEmpty() ? firstMembers : members,
                ratis.appliedIndex(),
                ratis.commitIndex());
    }

    @Override
    public Role role() {
        RatisRun ratis = run;
        return role(ratis, ratis.term());
    }

    @Override
    public long syncedIndex() {
        return Math.max(run.syncedIndex(), run.appliedIndex());
    }

    @Override
    public boolean hasKeptItsHistorySince(long nanos) {
        return recoveryElectionNanos < nanos;
    }

    private Role role(RatisRun ratis, long term) {
        if (stopped.get()) {
            return Role.FAILED;
        }
        if (!wiring.gate().isTrusted()) {
            return Role.RECOVERING;
        }
        if (!ratis.leads(term)) {
            return Role.FOLLOWER;
        }
        vacancy.noteServing(term);
        return Role.LEADER;
    }

    OptionalLong trustedTerm(Optional<Long> incumbent) {
        return !stopped.get() && wiring.gate().isTrustedAs(incumbent) ? OptionalLong.of(term()) : OptionalLong.empty();
    }

    @Override
    public CompletableFuture<Object> submit(long term, byte[] entry) {
        return role(run, term) == Role.LEADER
                ? proposals.submit(term, entry)
                : CompletableFuture.failedFuture(
                        new NotAppended(ErrorCode.UNAVAILABLE, "this replica does not lead in term " + term));
    }

    @Override
    public CompletableFuture<Boolean> confirmLeadership(long term) {
        RatisRun ratis = run;
        Voters voters = ratis.voters();
        return role(ratis, term) == Role.LEADER
                ? host.termChecks()
                        .confirm(
                                wiring.group(),
                                term,
                                voters,
                                wiring.gate().incumbents(),
                                wiring.electionTimeout().least())
                : CompletableFuture.completedFuture(false);
    }

    @Override
    public OptionalLong handedOverTerm() {
        return vacancy.term();
    }

    @Override
    public CompletableFuture<Boolean> confirmVacancy(long term) {
        return stopped.get() ? CompletableFuture.completedFuture(false) : vacancy.confirm(term);
    }

    CompletableFuture<Vacancy.Answer> answer(Vacancy.Question question) {
        return stopped.get() ? CompletableFuture.completedFuture(new Vacancy.Answer(false)) : vacancy.answer(question);
    }

    @Override
    public void expectMembers(Roll roll) {
        recoveryElection.expect(roll);
    }

    @Override
    public void expectLearners(List<String> nodes) {
        learners = nodes;
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<String> members) {
        return errand(() -> membership.change(members));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(String node) {
        return errand(() -> {
            handOverTerm = term();
            try {
                handOver.to(node);
            } finally {
                if (run.leads(handOverTerm)) {
                    handOverTerm = 0;
                }
            }
        });
    }

    /** Ahead of the next upkeep, if that node is its leader. Never blocks. */
    void considerReplacing(String node) {
        if (run.leader().equals(Optional.of(node))) {
            inbox.handle(() -> {
                takeover.check();
                return null;
            });
        }
    }

    /** Never blocks. */
    void abdicateIfDiskLags() {
        RatisRun ratis = run;
        if (ratis.isLeader()) {
            Voters voters = ratis.voters();
            List<String> sound = host.health().withMuchFasterDisks(voters.all());
            if (voters.isQuorum(sound)) {
                handOver.abdicateInFavourOf(sound);
            }
        }
    }

    private CompletableFuture<Void> errand(Errand errand) {
        return Futures.on(errands, () -> {
            errand.run();
            return null;
        });
    }

    /** The survivors are written as the configuration after the end of the log, and a recovery election among them follows. */
    @Override
    public CompletableFuture<Void> forceMembers(
            List<String> survivors, long leastTerm, Optional<Sighting> seen, IORunnable first) {
        return inbox.handle(() -> {
            if (!survivors.contains(wiring.transport().self())) {
                throw ErrorCode.BAD_REQUEST.error("this node is not among the survivors ", survivors);
            }
            if (term() < leastTerm || !Set.copyOf(voters().all()).equals(Set.copyOf(survivors))) {
                if (seen.filter(this::mayHaveGoneOnSince).isPresent()) {
                    throw ErrorCode.VERSION_CONFLICT.error(
                            "the group may have had a leader since this command looked, so node ",
                            wiring.transport().self(),
                            " was not forced. See the cluster's health, and try again if it is still red");
                }
                first.run();
                LogEntryProto configuration = LogEntryProto.newBuilder()
                        .setTerm(term())
                        .setIndex(last().index() + 1)
                        .setConfigurationEntry(RatisRun.configurationOf(survivors))
                        .build();
                restart(() -> {
                    long forcedTerm = Math.max(term() + TERMS_SKIPPED_BY_FORCE, leastTerm);
                    // As a promise too, so that the skip outlasts a loss of Ratis's file.
                    folder().writePromise(Math.max(promisedTerm(), forcedTerm));
                    folder().writeTerm(forcedTerm);
                    folder().writeConfiguration(configuration);
                });
                recoveryElection.trustVoters();
                wiring.gate().reset();
            }
            return null;
        });
    }

    @Override
    public CompletableFuture<Void> skipToTerm(long term) {
        return inbox.handle(() -> {
            if (term() < term) {
                restart(() -> folder().writeTerm(term));
            }
            return null;
        });
    }

    /** A leader that has lost its quorum still appends, so the log's length alone shows nothing. */
    private boolean mayHaveGoneOnSince(Sighting seen) {
        Status now = status();
        return seen.hasExpired(BootClock.nanoTime())
                || last().term() > seen.term()
                || now.commitIndex() > seen.lastIndex()
                || !Set.copyOf(now.members()).equals(Set.copyOf(seen.members()));
    }

    CompletableFuture<RecoveryGate.Report> report() {
        return inbox.handle(recoveryElection::report);
    }

    CompletableFuture<RecoveryElection.Answer> promise(RecoveryElection.Claim claim) {
        return inbox.handle(() -> recoveryElection.answer(claim));
    }

    CompletableFuture<Takeover.Stance> shun(Takeover.Motion motion) {
        return inbox.handle(() -> takeover.shun(motion));
    }

    CompletableFuture<Void> receive(Calls.Pieces sent) {
        return errand(() -> {
            inbox.requireFollower(sent.term());
            wiring.throttle()
                    .pass(sent.pieces().stream()
                            .mapToInt(piece -> piece.bytes().length)
                            .sum());
            for (Calls.Piece piece : sent.pieces()) {
                failOnError(() -> receiver.write(sent.transfer(), piece));
            }
        });
    }

    CompletableFuture<Void> receive(Calls.Install install) {
        return errand(() -> failOnError(() -> receiver.finish(
                install, files -> inbox.handle(() -> install(install, files)).join())));
    }

    private void failOnError(Edit edit) throws IOException {
        try {
            edit.make();
        } catch (IOException e) {
            fail(e);
            throw e;
        }
    }

    /** The old log goes only after the machine has the snapshot, when the next run finds that it has been overtaken. */
    private boolean install(Calls.Install install, Path files) throws IOException {
        inbox.requireFollower(install.term());
        if (run.holds(install.position())) {
            return false;
        }
        restart(() -> {
            wiring.folder().writeConfiguration(LogEntryProto.parseFrom(install.configuration()));
            wiring.machine().install(files);
        });
        return true;
    }

    private void restart(Edit edit) throws IOException {
        run.close();
        proposals.failAll("the replica is restarting");
        try {
            edit.make();
            run = new RatisRun(wiring, firstMembers, run.appliedIndex());
        } catch (RuntimeException e) {
            throw new IOException("cannot restart the replica of group " + wiring.group(), e);
        }
    }

    private void scheduleUpkeep() {
        if (!stopped.get()) {
            host.scheduler()
                    .schedule(
                            wiring.settings().heartbeat(),
                            () -> inbox.handle(this::upkeep).whenComplete((_, _) -> scheduleUpkeep()));
        }
    }

    private Void upkeep() throws IOException {
        if (!run.isAlive()) {
            if (!run.hasLeft()) {
                throw new IOException("Ratis stopped after an error, which it has logged");
            }
            restart(() -> {});
        }
        if (run.isStarting()) {
            run.startTimerIfHalfAdded();
        }
        wiring.electionTimeout()
                .fitTo(host.health().roundTripIfAllAreSlow(run.voters().all()));
        run.adoptElectionTimeout();
        leaderWatch.check(run);
        takeover.check();
        countLostLead();
        wiring.gate().recordTrust();
        run.feed(learners);
        run.cache().trim();
        if (++upkeeps % UPKEEPS_PER_TRUNCATION == 0) {
            run.truncate();
        }
        return null;
    }

    /** A damaged file, and entries that the group has lost, tell of one replica only. */
    private static boolean isOfTheDisk(Throwable failure) {
        List<Throwable> causes =
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
        return causes.stream().anyMatch(IOException.class::isInstance)
                && causes.stream()
                        .noneMatch(cause ->
                                cause instanceof CorruptReplicaException || cause instanceof LostEntriesException);
    }

    private void countLostLead() {
        long term = run.term();
        long leadsIn = run.leads(term) ? term : 0;
        if (ledTerm != 0 && ledTerm != leadsIn && ledTerm != handOverTerm) {
            LOG.info("Lost the lead of group {}, which it had in term {}", wiring.group(), ledTerm);
            host.noteLostLead();
        }
        ledTerm = leadsIn;
    }

    private void fail(Throwable failure) {
        if (stopped.compareAndSet(false, true)) {
            LOG.warn("The replica of group {} has failed", wiring.group(), failure);
            if (isOfTheDisk(failure)) {
                host.health().disk().erred();
            }
            recoveryElection.stop();
            try {
                // Its first run may still be starting.
                Optional.ofNullable(run)
                        .ifPresent(ratis ->
                                HandOver.bequeath(ratis, wiring.transport().self()));
            } finally {
                Thread.ofPlatform().name("raft-failure").daemon().start(() -> {
                    shutDown();
                    onFailure.accept(failure);
                });
            }
        }
    }

    @Override
    public void close() {
        stopped.set(true);
        recoveryElection.stop();
        shutDown();
        host.forget(wiring.group(), this);
    }

    private synchronized void shutDown() {
        serial.close();
        run.close();
        proposals.failAll("the replica has stopped");
        errands.shutdownNow();
        try {
            receiver.close();
        } catch (IOException e) {
            LOG.warn("Cannot delete an unfinished snapshot of group {}", wiring.group(), e);
        }
    }

    @Override
    public long term() {
        return run.term();
    }

    @Override
    public long promisedTerm() {
        return folder().promisedTerm();
    }

    @Override
    public void storePromise(long term) {
        folder().writePromise(term);
    }

    @Override
    public boolean wasEverTrusted() {
        return folder().wasEverTrusted();
    }

    @Override
    public void storeTrust() {
        folder().writeTrust();
    }

    @Override
    public void noteRecoveryElection() {
        recoveryElectionNanos = BootClock.nanoTime();
    }

    @Override
    public Machine.Position last() {
        return run.last();
    }

    @Override
    public long appliedIndex() {
        return run.appliedIndex();
    }

    @Override
    public Voters voters() {
        return run.voters();
    }

    @Override
    public Optional<String> leader() {
        return run.leader();
    }

    @Override
    public CompletableFuture<Long> commitMarker(long term) {
        return proposals.commitMarker(term);
    }
}

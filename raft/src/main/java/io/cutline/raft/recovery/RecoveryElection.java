package io.cutline.raft.recovery;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Gets a group going when too few of its replicas are trusted to elect a leader: when it is new, or after a power cut.
 *
 * <p>Any disk may have lost anything, so only all of them together tell what was committed. A replica without a leader
 * asks every voter for a report. If its own log is the best, it asks each to promise a term above all reported, and leads
 * in that term once all have.
 *
 * <p>An old or half-filled log may name voters of long ago, whose logs are as short since they are joining again. So a
 * replica that has not been trusted since it started also needs a report from each member that its owner names.
 *
 * <p>The claimant's owner may be out of date too. So a newcomer or learner, whose short log says nothing of what it once held as a
 * voter, promises only to a claimant that has heard from each member that its own owner names. Once it has been filled, its log
 * says as much as any voter's, and it is enough to have heard from those that the group is moving to.
 */
public final class RecoveryElection {
    /**
     * @param heard the nodes whose reports the claim rests on
     * @param ofTwoVoters whether the claimant's log names just two
     */
    public record Claim(
            UUID group,
            long term,
            Machine.Position last,
            @Added(tag = 0) List<String> heard,
            @Added(tag = 1, skippable = true) boolean ofTwoVoters) {}

    /** @param wantsMembers it was refused because some member had not been heard */
    public record Answer(
            Optional<RecoveryGate.Promise> promise,
            @Added(tag = 0) boolean wantsMembers) {}

    public static final Rpc<UUID, RecoveryGate.Report> REPORT =
            Rpc.of("raft.report", Rpc.Lane.CONTROL, UUID.class, RecoveryGate.Report.class);
    public static final Rpc<Claim, Answer> PROMISE =
            Rpc.of("raft.promise", Rpc.Lane.CONTROL, Claim.class, Answer.class);

    private static final long SHORTEST_PAUSE_MILLIS = 20;
    private static final long LONGEST_PAUSE_MILLIS = 400;
    /** Long enough for the chosen replica to take office, before it would hold another election. */
    private static final Duration INAUGURATION = Duration.ofSeconds(4);

    private static final Comparator<Map.Entry<String, RecoveryGate.Report>> BY_LOG_POSITION =
            Comparator.<Map.Entry<String, RecoveryGate.Report>, Machine.Position>comparing(
                            report -> report.getValue().logPosition().last())
                    .thenComparing(report -> report.getValue().logPosition().eligible())
                    .thenComparing(report -> !report.getValue().isSlow(report.getKey()))
                    .thenComparing(report -> report.getValue().logPosition(), RecoveryGate.LogPosition.BY_READINESS)
                    .thenComparing(Map.Entry.comparingByKey());

    private final UUID group;
    private final Transport transport;
    private final Scheduler scheduler;
    private final LogView log;
    private final RecoveryGate gate;
    private final Admissions admissions;
    private final LateReports lateReports;
    private long pauseMillis = SHORTEST_PAUSE_MILLIS;
    private long rounds;
    private volatile boolean stopped;

    /** It doubles whenever a promise outlasts it, until there is a leader. */
    private volatile Duration promiseTimeout = Canvass.FIRST_PROMISE_TIMEOUT;

    /** Those that the last round reached only through another node, or late. */
    private volatile List<String> outOfReach = List.of();

    /** Absent until the owner has named the members. No roll is called before then. */
    private volatile Optional<Roll> roll = Optional.empty();

    private volatile boolean knowsVoters;

    /** For one round only, since a member that is gone for good must not hold up a group whose voters were forced. */
    private final AtomicBoolean membersWanted = new AtomicBoolean();

    public RecoveryElection(
            UUID group,
            Transport transport,
            Scheduler scheduler,
            LogView log,
            RecoveryGate gate,
            Admissions admissions) {
        this.group = group;
        this.transport = transport;
        this.scheduler = scheduler;
        this.log = log;
        this.gate = gate;
        this.admissions = admissions;
        lateReports = new LateReports(transport, group);
    }

    public void start() {
        scheduler.execute(this::tick);
    }

    public void stop() {
        stopped = true;
    }

    public void expect(Roll told) {
        if (!roll.equals(Optional.of(told))) {
            lateReports.forget();
        }
        roll = Optional.of(told);
    }

    /** From now on, the log's own word on the voters is enough. */
    public void trustVoters() {
        knowsVoters = true;
    }

    /** Called in turn with the replica's other messages. A newcomer is made a voter on the word of this, so its trust is stored first. */
    public RecoveryGate.Report report() {
        RecoveryGate.Report report = gate.report().unableToCall(outOfReach);
        gate.recordTrust();
        return report;
    }

    /** Called in turn with the replica's other messages. */
    public Answer answer(Claim claim) {
        return knowsVoters || roll.filter(told -> hasHeardEnough(claim, told)).isPresent()
                ? new Answer(gate.promise(claim.term(), claim.last()), false)
                : new Answer(Optional.empty(), true);
    }

    private boolean hasHeardEnough(Claim claim, Roll told) {
        // This replica may have added a third voter without the claimant, and then lost the disk that said so.
        if (claim.ofTwoVoters()) {
            return claim.heard().containsAll(told.witnesses(true));
        }
        return told.members().contains(transport.self())
                || claim.heard().containsAll(told.members())
                || (log.wasEverTrusted() && claim.heard().containsAll(told.target()));
    }

    private void tick() {
        if (stopped) {
            return;
        }
        if (gate.isTrusted()) {
            trustVoters();
        }
        Voters voters = log.voters();
        boolean needed = roll.isPresent() && log.leader().isEmpty() && voters.mayStand(transport.self());
        if (!needed) {
            promiseTimeout = Canvass.FIRST_PROMISE_TIMEOUT;
            outOfReach = List.of();
            lateReports.forget();
        }
        CompletableFuture<Boolean> chosen = needed ? call(voters) : CompletableFuture.completedFuture(false);
        chosen.exceptionally(_ -> false)
                .thenAccept(won -> scheduler.schedule(won ? INAUGURATION : pause(), this::tick));
    }

    /** Short at first, because the replicas of a new group open at about the same moment. */
    private Duration pause() {
        pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, pauseMillis * 6 / 5);
        return Duration.ofMillis(pauseMillis);
    }

    private CompletableFuture<Boolean> call(Voters voters) {
        Set<String> asked = new LinkedHashSet<>(voters.all());
        if (membersWanted.getAndSet(false) || !knowsVoters) {
            asked.addAll(roll.orElseThrow().witnesses(voters.all().size() == 2));
        }
        return Canvass.of(transport, group, List.copyOf(asked), rounds++, lateReports)
                .whenComplete((canvass, failure) -> outOfReach = failure == null ? canvass.outOfReach() : List.of())
                .thenCompose(canvass -> shouldClaim(voters, canvass.reports())
                        ? claim(voters, canvass)
                        : CompletableFuture.completedFuture(false));
    }

    /**
     * A voter checks the claim against the log that it has by then, but any other node is only heard. Since its late report, that may
     * have been filled, and have committed with a voter that has then lost its disk. So it is heard again once all have promised, when
     * nothing more can be committed.
     */
    private CompletableFuture<Boolean> isStillBest(Voters voters, Canvass canvass) {
        List<String> onlyHeard = canvass.late().stream()
                .filter(node -> !voters.all().contains(node))
                .toList();
        return canvass.renewing(group, onlyHeard).thenApply(fresh -> shouldClaim(voters, fresh.reports()));
    }

    private boolean shouldClaim(Voters voters, Map<String, RecoveryGate.Report> reports) {
        // Ratis closes a replica that may not stand, and it has no vote meanwhile, so an election does not count on it.
        // Nor can it count on one that takes other nodes for the voters, and so needs another quorum.
        // Nor on one whose seat another node of its name has taken.
        Incumbents incumbents = reports.values().stream()
                .flatMap(report -> report.incumbents().stream())
                .max(Incumbents.BY_AGE)
                .orElse(Incumbents.NONE);
        List<String> electors = voters.all().stream()
                .filter(node -> reports.get(node).trusted()
                        && reports.get(node).logPosition().eligible())
                .filter(node -> reports.get(node).voters().equals(voters))
                .filter(node -> !incumbents.displace(node, reports.get(node).nonce()))
                .toList();
        // A leader may have taken office since its report, and its first entries made this log seem better than its
        // own. And an override may have forced other voters since the round began.
        return log.leader().isEmpty()
                && log.voters().equals(voters)
                && electors.stream().noneMatch(node -> voters.isQuorum(backers(reports.get(node), electors, reports)))
                && reports.values().stream().noneMatch(RecoveryGate.Report::leading)
                && best(voters, reports).equals(transport.self());
    }

    /** The electors whose votes a candidate could get. */
    private static List<String> backers(
            RecoveryGate.Report candidate, List<String> electors, Map<String, RecoveryGate.Report> reports) {
        Machine.Position last = candidate.logPosition().last();
        return electors.stream()
                .filter(node -> !candidate.outOfReach().contains(node))
                .filter(node -> reports.get(node).logPosition().last().compareTo(last) <= 0)
                .toList();
    }

    /** A newcomer that knows of the same voters, and is not yet among them, has nothing committed that they all lack. */
    private static String best(Voters voters, Map<String, RecoveryGate.Report> reports) {
        return reports.entrySet().stream()
                .filter(report -> voters.all().contains(report.getKey())
                        || !report.getValue().voters().equals(voters))
                .max(BY_LOG_POSITION)
                .orElseThrow()
                .getKey();
    }

    /** Promises first itself, which freezes the log that it claims with. */
    private CompletableFuture<Boolean> claim(Voters voters, Canvass canvass) {
        lateReports.forget();
        Map<String, RecoveryGate.Report> reports = canvass.reports();
        String self = transport.self();
        long term = 1
                + reports.values().stream()
                        .mapToLong(RecoveryGate.Report::term)
                        .max()
                        .orElseThrow();
        List<String> others =
                voters.all().stream().filter(node -> !node.equals(self)).toList();
        Function<Machine.Position, Claim> claimWith =
                last -> new Claim(group, term, last, List.copyOf(reports.keySet()), others.size() == 1);
        return promise(
                        canvass,
                        self,
                        claimWith.apply(reports.get(self).logPosition().last()))
                .thenCompose(own -> Canvass.askAll(others, node -> promise(canvass, node, claimWith.apply(own.last())))
                        .thenCompose(promises -> isStillBest(voters, canvass)
                                .thenApply(best -> best && log.voters().equals(voters) && take(term, own, promises))));
    }

    private boolean take(long term, RecoveryGate.Promise own, Map<String, RecoveryGate.Promise> promises) {
        promises.forEach((node, promise) ->
                admissions.grant(node, term, promise.nonce(), own.last().index() + 1));
        return gate.choose(term, own);
    }

    private CompletableFuture<RecoveryGate.Promise> promise(Canvass canvass, String node, Claim claim) {
        Duration timeout = promiseTimeout;
        long askedNanos = scheduler.nanoTime();
        return canvass.claim(node, claim, timeout)
                .whenComplete((_, failure) -> {
                    if (failure != null && scheduler.nanoTime() - askedNanos > timeout.toNanos() * 9 / 10) {
                        promiseTimeout =
                                Collections.min(List.of(timeout.multipliedBy(2), Canvass.LAST_PROMISE_TIMEOUT));
                    }
                })
                .thenApply(answer -> {
                    if (answer.wantsMembers()) {
                        membersWanted.set(true);
                    }
                    return answer.promise().orElseThrow();
                });
    }
}

package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Shares;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.settings.NodeSetting;
import io.cutline.net.health.PeerHealth;
import io.cutline.raft.recovery.Canvass;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryElection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Runs this node's replicas on Apache Ratis, and routes their messages. There is one for each transport. */
public final class RatisHost implements RaftHost {
    private final Transport direct;
    private final Mailboxes transport;
    private final Scheduler scheduler;
    private final RaftSettings settings;
    private final PeerHealth health;
    private final TermChecks termChecks;
    private final Throttle throttle = new Throttle(NodeSetting.RECOVERY_RATE.value());
    private final Shares logCaches;
    private final Map<UUID, RatisReplica> replicas = new ConcurrentHashMap<>();
    private final LongAdder leadsLost = new LongAdder();

    /** One that belongs to no node's pool. */
    public RatisHost(Transport direct, Scheduler scheduler, PeerHealth health, RaftSettings settings) {
        this(direct, scheduler, health, settings, MemoryPool.alone(MemoryUse.LOGS, Long.MAX_VALUE));
    }

    public RatisHost(Transport direct, Scheduler scheduler, PeerHealth health, RaftSettings settings, ChildPool logs) {
        this.health = health;
        this.direct = direct;
        transport = new Mailboxes(direct, scheduler);
        this.scheduler = scheduler;
        this.settings = settings;
        logCaches = new Shares(logs.part(settings.cacheBytes()));
        termChecks = new TermChecks(transport, scheduler, health::askOtherVotersAfter, (group, incumbent) -> {
            RatisReplica replica = replicas.get(group);
            return replica == null ? OptionalLong.empty() : replica.trustedTerm(incumbent);
        });
        route(
                Calls.APPEND,
                Calls.Append::group,
                (replica, append) -> replica.inbox().append(append));
        route(
                Calls.PING,
                Calls.Append::group,
                (replica, ping) -> replica.inbox().ping(ping));
        route(
                Calls.VOTE,
                Calls.Encoded::group,
                (replica, request) -> replica.inbox().vote(request));
        route(
                Calls.STAND,
                Calls.Encoded::group,
                (replica, request) -> replica.inbox().stand(request));
        route(RecoveryElection.REPORT, group -> group, (replica, _) -> replica.report());
        route(RecoveryElection.PROMISE, RecoveryElection.Claim::group, RatisReplica::promise);
        route(Takeover.SHUN, Takeover.Motion::group, RatisReplica::shun);
        route(Vacancy.ASK, Vacancy.Question::group, RatisReplica::answer);
        Canvass.serve(direct);
        route(Calls.PIECES, Calls.Pieces::group, (replica, pieces) -> done(replica.receive(pieces)));
        route(Calls.INSTALL, Calls.Install::group, (replica, install) -> done(replica.receive(install)));
        scheduler.repeat(settings.heartbeat(), this::checkDisk);
        scheduler.repeat(settings.heartbeat(), () -> health.unableToCallHere().forEach(transport::offerTo));
        health.tellOfDeaths(node -> replicas.values().forEach(replica -> replica.considerReplacing(node)));
    }

    /**
     * The usual transport, but a node that it cannot reach may collect its calls. So may a process that was replaced under that
     * name. Use it only for calls that any process may safely be asked, as a leader that may have been deposed is.
     */
    public Transport withMailboxes(Transport usual, Predicate<String> isOutOfReach) {
        return transport.behind(usual, isOutOfReach);
    }

    /** Not in the replicas' upkeep, which uses the disk, and so hangs with it. */
    private void checkDisk() {
        if (health.disk().isSlow()) {
            replicas.values().forEach(RatisReplica::abdicateIfDiskLags);
        }
    }

    private <Q, R> void route(
            Rpc<Q, R> rpc, Function<Q, UUID> group, BiFunction<RatisReplica, Q, CompletableFuture<R>> handler) {
        transport.serve(rpc, (_, request) -> {
            RatisReplica replica = replicas.get(group.apply(request));
            return replica != null
                    ? handler.apply(replica, request)
                    : CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error(
                            transport.self(), " has no replica of group ", group.apply(request)));
        });
    }

    private static CompletableFuture<Rpc.Empty> done(CompletableFuture<Void> work) {
        return work.thenApply(_ -> Rpc.Empty.INSTANCE);
    }

    @Override
    public RaftReplica open(
            UUID group, Path folder, List<String> members, Machine machine, Consumer<Throwable> onFailure)
            throws IOException {
        if (replicas.containsKey(group)) {
            throw new IllegalStateException("a replica of group " + group + " is already open");
        }
        RatisReplica replica = new RatisReplica(this, group, folder, members, machine, onFailure);
        replica.start();
        replicas.put(group, replica);
        return replica;
    }

    Transport transport() {
        return transport;
    }

    /** For recovery elections. A node that has been replaced could collect its successor's calls, and promise in its name. */
    Transport direct() {
        return direct;
    }

    Scheduler scheduler() {
        return scheduler;
    }

    RaftSettings settings() {
        return settings;
    }

    PeerHealth health() {
        return health;
    }

    TermChecks termChecks() {
        return termChecks;
    }

    /** How often a running replica here has ceased to lead without having handed over. Each time cost its group an election. */
    public long leadsLost() {
        return leadsLost.sum();
    }

    void noteLostLead() {
        leadsLost.increment();
    }

    Throttle throttle() {
        return throttle;
    }

    Shares logCaches() {
        return logCaches;
    }

    void forget(UUID group, RatisReplica replica) {
        replicas.remove(group, replica);
    }

    /** Closes the replicas side by side, since Ratis takes up to a second over each. */
    @Override
    public void close() {
        try (ExecutorService closers = Executors.newCachedThreadPool()) {
            replicas.values().forEach(replica -> closers.execute(replica::close));
        }
    }
}

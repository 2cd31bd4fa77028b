package io.cutline.cluster.raft;

import io.cutline.cluster.relay.PeerHealth;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs this node's copies on Apache Ratis, and routes their messages. There is one for each transport. */
public final class RatisHost implements RaftHost {
    private final Transport transport;
    private final Scheduler scheduler;
    private final RaftSettings settings;
    private final PeerHealth health;
    private final TermChecks termChecks;
    private final Throttle throttle = new Throttle();
    private final Map<UUID, RatisCopy> copies = new ConcurrentHashMap<>();

    public RatisHost(Transport transport, Scheduler scheduler, PeerHealth health, RaftSettings settings) {
        this.health = health;
        this.transport = transport;
        this.scheduler = scheduler;
        this.settings = settings;
        termChecks = new TermChecks(transport, scheduler, group -> {
            RatisCopy copy = copies.get(group);
            return copy == null ? OptionalLong.empty() : copy.trustedTerm();
        });
        route(Calls.APPEND, Calls.Append::group, (copy, append) -> copy.inbox().append(append));
        route(Calls.PING, Calls.Append::group, (copy, ping) -> copy.inbox().ping(ping));
        route(Calls.VOTE, Calls.Encoded::group, (copy, request) -> copy.inbox().vote(request));
        route(Calls.STAND, Calls.Encoded::group, (copy, request) -> copy.inbox().stand(request));
        route(RollCall.REPORT, group -> group, (copy, _) -> copy.inbox().report());
        route(
                RollCall.PLEDGE,
                RollCall.Claim::group,
                (copy, claim) -> copy.inbox().pledge(claim));
        route(Calls.PIECE, Calls.Piece::group, (copy, piece) -> done(copy.receive(piece)));
        route(Calls.INSTALL, Calls.Install::group, (copy, install) -> done(copy.receive(install)));
    }

    private <Q, R> void route(
            Rpc<Q, R> rpc, Function<Q, UUID> group, BiFunction<RatisCopy, Q, CompletableFuture<R>> handler) {
        transport.serve(rpc, (_, request) -> {
            RatisCopy copy = copies.get(group.apply(request));
            return copy != null
                    ? handler.apply(copy, request)
                    : CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error(
                            transport.self(), " has no copy of group ", group.apply(request)));
        });
    }

    private static CompletableFuture<Rpc.Empty> done(CompletableFuture<Void> work) {
        return work.thenApply(_ -> Rpc.Empty.INSTANCE);
    }

    @Override
    public RaftCopy open(UUID group, Path folder, List<String> members, Machine machine, Consumer<Throwable> onFailure)
            throws IOException {
        if (copies.containsKey(group)) {
            throw new IllegalStateException("a copy of group " + group + " is already open");
        }
        RatisCopy copy = new RatisCopy(this, group, folder, members, machine, onFailure);
        copy.start();
        copies.put(group, copy);
        return copy;
    }

    /** Limits the snapshot bytes that this node sends and receives, together. It starts at 100 MB a second. */
    public void setSnapshotRate(long bytesPerSecond) {
        throttle.setRate(bytesPerSecond);
    }

    Transport transport() {
        return transport;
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

    Throttle throttle() {
        return throttle;
    }

    void forget(UUID group, RatisCopy copy) {
        copies.remove(group, copy);
    }

    /** Closes the copies side by side, since Ratis takes up to a second over each. */
    @Override
    public void close() {
        try (ExecutorService closers = Executors.newCachedThreadPool()) {
            copies.values().forEach(copy -> closers.execute(copy::close));
        }
    }
}

package io.cutline.cluster.meta;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A transport for the calls that every node makes to the metadata's voters. In a crowd they go through one of the {@link
 * Delegates}, and otherwise straight there. Thread-safe.
 *
 * <p>A way that fails, or takes over half of a call's time, is left for the next: each delegate in turn, then none, then the first again. So
 * no delegate can make a live node look dead. Unlike any other transport it may then deliver a call twice, unless that is a change.
 */
final class WayToVoters implements Transport {
    /** Then the first delegate gets another try, or a crowd would end up calling the leader itself. */
    private static final long SHUNNED_NANOS = Duration.ofSeconds(30).toNanos();

    /** @param ways how many have been left */
    private record Left(int ways, long sinceNanos) {}

    private final Transport direct;
    private final Scheduler scheduler;
    private final LongSupplier history;
    private final Supplier<List<String>> delegates;
    private final Bundles bundles;

    /** By voter, since a dead one's silence must not turn a crowd's calls straight onto its successor. */
    private final Map<String, Left> left = new ConcurrentHashMap<>();

    /** @param delegates gives this node's, or none if it is to call the voters itself */
    WayToVoters(
            Transport direct,
            Scheduler scheduler,
            LongSupplier history,
            Supplier<List<String>> delegates,
            Supplier<Duration> bundleGap) {
        this.direct = direct;
        this.scheduler = scheduler;
        this.history = history;
        this.delegates = delegates;
        bundles = new Bundles(direct, scheduler, history, bundleGap);
        List.of(MetadataCalls.POLL, MetadataCalls.SYNC, MetadataCalls.SUBMIT).forEach(bundles::carry);
    }

    @Override
    public String self() {
        return direct.self();
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        direct.serve(rpc, handler);
        bundles.carry(rpc);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String voter, Rpc<Q, R> rpc, Q request, Duration timeout) {
        List<String> ways = delegates.get();
        return ways.isEmpty()
                ? direct.call(voter, rpc, request, timeout)
                : new Call<>(voter, rpc, request, ways, timeout).start();
    }

    private int waysLeftTo(String voter) {
        Left known = left.get(voter);
        return known == null || scheduler.nanoTime() - known.sinceNanos() > SHUNNED_NANOS ? 0 : known.ways();
    }

    /** Its tries end on the scheduler's thread. */
    private final class Call<Q, R> {
        private final String voter;
        private final Rpc<Q, R> rpc;
        private final Q request;
        private final List<String> ways;
        private final Duration timeout;
        private final long beganNanos = scheduler.nanoTime();
        private final long sentInHistory = history.getAsLong();
        private final int firstWay;
        private final CompletableFuture<R> reply = new CompletableFuture<>();
        private boolean hasLeftFirstWay;
        private int openTries = 1;

        Call(String voter, Rpc<Q, R> rpc, Q request, List<String> ways, Duration timeout) {
            this.voter = voter;
            this.rpc = rpc;
            this.request = request;
            this.ways = ways;
            this.timeout = timeout;
            firstWay = waysLeftTo(voter);
        }

        CompletableFuture<R> start() {
            Scheduler.Timer late = scheduler.schedule(timeout.dividedBy(2), this::leaveFirstWay);
            reply.whenComplete((_, _) -> late.cancel());
            tryWay(firstWay, timeout);
            return reply;
        }

        private void leaveFirstWay() {
            if (hasLeftFirstWay || reply.isDone()) {
                return;
            }
            hasLeftFirstWay = true;
            leave(firstWay);
            Duration rest = timeout.minusNanos(scheduler.nanoTime() - beganNanos);
            if (rest.toMillis() > 0 && !rpc.equals(MetadataCalls.SUBMIT)) {
                openTries++;
                tryWay(firstWay + 1, rest);
            }
        }

        private void leave(int way) {
            if (waysLeftTo(voter) <= way) {
                left.put(voter, new Left(way + 1, scheduler.nanoTime()));
            }
        }

        private void tryWay(int way, Duration time) {
            send(way % (ways.size() + 1), time)
                    .whenCompleteAsync(
                            (answer, failure) -> {
                                openTries--;
                                if (failure == null) {
                                    reply.complete(answer);
                                } else {
                                    fail(way, CutlineException.of(failure));
                                }
                            },
                            scheduler);
        }

        private void fail(int way, CutlineException why) {
            if (why instanceof NoReply && !reply.isDone()) {
                leaveFirstWay();
                leave(way);
            }
            if (openTries == 0 || !(why instanceof NoReply)) {
                reply.completeExceptionally(why);
            }
        }

        private CompletableFuture<R> send(int way, Duration time) {
            if (way == ways.size()) {
                return direct.call(voter, rpc, request, time);
            }
            var errand = new Bundles.Errand(
                    voter, rpc.name(), sentInHistory, rpc.request().encode(request), time.toMillis());
            return direct.call(ways.get(way), Bundles.ERRAND, errand, time).handle((fate, failure) -> switch (failure
                            == null
                    ? fate
                    : new Bundles.Unanswered(false)) {
                case Bundles.Answered(byte[] bytes) -> rpc.reply().decode(bytes);
                case Bundles.Refused(ErrorCode code, String message) -> throw code.error(message);
                case Bundles.Unanswered(boolean wasRefused) ->
                    throw new NoReply(voter, "none came through node " + ways.get(way), wasRefused);
                case Bundles.Alike _ -> throw new IllegalStateException("a delegate gives whole replies");
            });
        }
    }
}

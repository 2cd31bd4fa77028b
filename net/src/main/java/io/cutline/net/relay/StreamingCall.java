package io.cutline.net.relay;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A call whose answer comes in parts, for a node that answers for others. When all parts are prompt it is one round
 * trip. A late part holds up the rest only briefly: the caller gets what there is, and calls again. Used only on the
 * scheduler's thread, where the handler and all callbacks run too.
 */
public final class StreamingCall<Q, T> {
    /**
     * How long a part waits for others to travel with, at least. One that comes late waits for twice as long as it took, so that an answer
     * which dribbles in costs few calls.
     */
    private static final Duration LINGER = Duration.ofMillis(20);

    /** A node with nothing to say says so this often, which tells it from one that has failed. */
    private static final Duration MAX_QUIET = Duration.ofMillis(300);

    private static final Duration ABANDONED_AFTER = Duration.ofSeconds(10);

    public interface Handler<Q, T> {
        /** The future completes, in any way, when there will be no more parts. */
        CompletableFuture<?> handle(Q request, Consumer<T> parts);
    }

    /** {@code rest} names what is still to come. It is random, so that no restart can reuse it. */
    record Parts(List<byte[]> parts, Optional<UUID> rest) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final Codec<T> codec;
    private final Rpc<Q, Parts> first;
    private final Rpc<UUID, Parts> rest;
    private final Map<UUID, Answer> unfinished = new HashMap<>();

    /** The reply of {@code rpc} is one part. */
    public StreamingCall(Transport transport, Scheduler scheduler, Rpc<Q, T> rpc, Handler<Q, T> handler) {
        this.transport = transport;
        this.scheduler = scheduler;
        codec = rpc.reply();
        first = new Rpc<>(rpc.name(), rpc.lane(), rpc.request(), Codec.of(Parts.class));
        rest = Rpc.of(rpc.name() + ".rest", rpc.lane(), UUID.class, Parts.class);
        serve(first, request -> begin(request, handler));
        serve(rest, this::resume);
    }

    private <R> void serve(Rpc<R, Parts> rpc, Function<R, Answer> find) {
        transport.serve(
                rpc,
                (_, request) -> CompletableFuture.supplyAsync(
                                () -> find.apply(request).next(), scheduler)
                        .thenCompose(parts -> parts));
    }

    /** Gives each part at most once. Fails if the node is silent for {@code patience}, and parts may then be missing. */
    public CompletableFuture<Void> call(String node, Q request, Duration patience, Consumer<T> parts) {
        return receive(node, transport.call(node, first, request, patience), patience, parts);
    }

    private CompletableFuture<Void> receive(
            String node, CompletableFuture<Parts> call, Duration patience, Consumer<T> parts) {
        return call.whenCompleteAsync((_, _) -> {}, scheduler).thenCompose(reply -> {
            reply.parts().forEach(part -> parts.accept(codec.decode(part)));
            return reply.rest()
                    .map(id -> receive(node, transport.call(node, rest, id, patience), patience, parts))
                    .orElseGet(() -> CompletableFuture.completedFuture(null));
        });
    }

    private Answer begin(Q request, Handler<Q, T> handler) {
        Answer answer = new Answer();
        handler.handle(request, answer::add).whenCompleteAsync((_, _) -> answer.end(), scheduler);
        return answer;
    }

    private Answer resume(UUID id) {
        return Optional.ofNullable(unfinished.remove(id))
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("node ", transport.self(), " has forgotten the call"));
    }

    private final class Answer {
        private final List<byte[]> parts = new ArrayList<>();
        private CompletableFuture<Parts> awaited = CompletableFuture.completedFuture(null);
        private Scheduler.Timer timer = () -> {};
        private final long beganNanos = scheduler.nanoTime();
        private long quietUntilNanos;
        private boolean ended;

        CompletableFuture<Parts> next() {
            awaited = new CompletableFuture<>();
            sendAfter(ended ? Duration.ZERO : parts.isEmpty() ? MAX_QUIET : linger());
            quietUntilNanos = scheduler.nanoTime() + MAX_QUIET.toNanos();
            return awaited;
        }

        void add(T part) {
            parts.add(codec.encode(part));
            if (parts.size() == 1 && !awaited.isDone()) {
                sendAfter(Duration.ofNanos(Math.min(linger().toNanos(), quietUntilNanos - scheduler.nanoTime())));
            }
        }

        private Duration linger() {
            return Duration.ofNanos(
                    Math.clamp(2 * (scheduler.nanoTime() - beganNanos), LINGER.toNanos(), MAX_QUIET.toNanos()));
        }

        void end() {
            ended = true;
            if (!awaited.isDone()) {
                send();
            }
        }

        private void sendAfter(Duration delay) {
            timer.cancel();
            timer = scheduler.schedule(delay, this::send);
        }

        private void send() {
            timer.cancel();
            Parts reply = new Parts(List.copyOf(parts), ended ? Optional.empty() : Optional.of(UUID.randomUUID()));
            parts.clear();
            reply.rest().ifPresent(id -> {
                unfinished.put(id, this);
                timer = scheduler.schedule(ABANDONED_AFTER, () -> unfinished.remove(id));
            });
            awaited.complete(reply);
        }
    }
}

package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Raft's transport. It lets a node that can answer a peer, but not call it, be elected and lead. Without that, such a node would
 * refuse its vote to a shorter log, and have no way to make that log longer. Thread-safe.
 *
 * <p>A candidate offers to collect the calls of each node that it asks for a vote, and any node those of a peer that says that it cannot call. That node keeps them in a {@link Mailbox} only for
 * as long as it cannot call the candidate. A call takes one way, so it is still delivered at most once.
 */
final class Mailboxes implements Transport {
    /** @param reply empty if the call failed */
    record Answer(UUID letter, Optional<byte[]> reply) {}

    private static final Rpc<Rpc.Empty, Mailbox.Mail> COLLECT =
            Rpc.of("raft.collect", Rpc.Lane.WRITE, Rpc.Empty.class, Mailbox.Mail.class);
    private static final Rpc<Answer, Rpc.Empty> ANSWER =
            Rpc.of("raft.answer", Rpc.Lane.CONTROL, Answer.class, Rpc.Empty.class);
    private static final Rpc<Rpc.Empty, Rpc.Empty> PROBE =
            Rpc.of("raft.probe", Rpc.Lane.CONTROL, Rpc.Empty.class, Rpc.Empty.class);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Transport direct;
    private final Scheduler scheduler;
    private final Map<String, Handler<byte[], byte[]>> handlers = new ConcurrentHashMap<>();
    private final Map<String, Mailbox> boxes = new ConcurrentHashMap<>();
    private final Set<String> collectingFrom = ConcurrentHashMap.newKeySet();

    Mailboxes(Transport direct, Scheduler scheduler) {
        this.direct = direct;
        this.scheduler = scheduler;
        direct.serve(PROBE, (_, empty) -> CompletableFuture.completedFuture(empty));
        direct.serve(COLLECT, (from, _) -> boxOf(from).collect());
        direct.serve(ANSWER, (from, answer) -> {
            boxOf(from).answer(answer.letter(), answer.reply());
            return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
        });
    }

    private Mailbox boxOf(String node) {
        return boxes.computeIfAbsent(
                node,
                _ -> new Mailbox(node, scheduler, () -> direct.call(node, PROBE, Rpc.Empty.INSTANCE, PROBE_TIMEOUT)));
    }

    @Override
    public String self() {
        return direct.self();
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        direct.serve(rpc, handler);
        serveLetters(rpc, handler);
    }

    private <Q, R> void serveLetters(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        handlers.put(
                rpc.name(),
                (from, bytes) ->
                        handler.handle(from, rpc.request().decode(bytes)).thenApply(rpc.reply()::encode));
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        if (rpc.equals(Calls.VOTE)) {
            offerTo(node);
        }
        return postOrCall(direct, node, rpc, request, timeout);
    }

    /** See {@link RatisHost#withMailboxes}. */
    Transport behind(Transport usual, Predicate<String> isOutOfReach) {
        return new Transport() {
            @Override
            public String self() {
                return usual.self();
            }

            @Override
            public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
                return isOutOfReach.test(node)
                        ? postOrCall(usual, node, rpc, request, timeout)
                        : usual.call(node, rpc, request, timeout);
            }

            @Override
            public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
                usual.serve(rpc, handler);
                serveLetters(rpc, handler);
            }
        };
    }

    void offerTo(String node) {
        if (collectingFrom.add(node)) {
            collectFrom(node);
        }
    }

    private <Q, R> CompletableFuture<R> postOrCall(
            Transport usual, String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        Mailbox box = boxes.get(node);
        return box == null || !box.isInUse()
                ? usual.call(node, rpc, request, timeout)
                : box.post(rpc.name(), rpc.request().encode(request), timeout).thenApply(rpc.reply()::decode);
    }

    private void collectFrom(String node) {
        direct.call(node, COLLECT, Rpc.Empty.INSTANCE, TIMEOUT).whenComplete((mail, failure) -> {
            if (failure == null) {
                mail.letters().forEach(letter -> deliver(node, letter));
            }
            if (failure == null && mail.more()) {
                collectFrom(node);
            } else {
                collectingFrom.remove(node);
            }
        });
    }

    private void deliver(String from, Mailbox.Letter letter) {
        CompletableFuture.completedFuture(letter.request())
                .thenCompose(request -> Optional.ofNullable(handlers.get(letter.rpc()))
                        .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("nothing serves ", letter.rpc()))
                        .handle(from, request))
                .whenComplete((reply, _) ->
                        direct.call(from, ANSWER, new Answer(letter.id(), Optional.ofNullable(reply)), TIMEOUT));
    }
}

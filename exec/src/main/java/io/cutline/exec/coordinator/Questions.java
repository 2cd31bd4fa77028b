package io.cutline.exec.coordinator;

import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.exchange.RemoteWork;
import io.cutline.net.health.Peer;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.algebra.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Puts small questions that any of several nodes can answer. Those on probation are asked last, and one that keeps a question waiting is
 * left for the next, even if it answers probes. Thread-safe.
 */
record Questions(Transport transport, PeerHealth health, ExchangeManager exchanges, Memory memory) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    /** A query may be waiting, and to ask again costs little. */
    private static final Duration HEDGE_AFTER = Duration.ofMillis(100);

    private static final Duration LOST_AFTER = Duration.ofSeconds(2);

    /** The answer of the first node that gives one, or empty if none does. */
    <Q, R> CompletableFuture<Optional<RemoteWork.Answer<R>>> ask(List<String> nodes, Rpc<Q, R> call, Q question) {
        return ask(nodes, call, question, HEDGE_AFTER);
    }

    /** For an answer of megabytes, which is not worth having twice. */
    <Q, R> CompletableFuture<Optional<RemoteWork.Answer<R>>> askPatiently(
            List<String> nodes, Rpc<Q, R> call, Q question) {
        return ask(nodes, call, question, LOST_AFTER.dividedBy(2));
    }

    private <Q, R> CompletableFuture<Optional<RemoteWork.Answer<R>>> ask(
            List<String> nodes, Rpc<Q, R> call, Q question, Duration hedgeAfter) {
        RemoteWork<R> work = RemoteWork.quick(hedgeAfter, node -> transport.call(node, call, question, TIMEOUT));
        List<String> well = Lists.filter(nodes, node -> health.peer(node).hasBeenWellFor(Peer.PROBATION));
        List<String> inTurn = Lists.concat(well, Lists.filter(nodes, node -> !well.contains(node)));
        var route = new RemoteWork.Route(inTurn, nodes.size() > 1 ? hedgeAfter : LOST_AFTER, LOST_AFTER);
        var exchange = exchanges.open(work, route, RemoteWork.WHOLE, memory);
        var answer = exchange.next().exceptionally(_ -> Optional.empty());
        answer.whenComplete((_, _) -> exchange.close());
        return answer;
    }
}

package io.cutline.exec.coordinator;

import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.exchange.RemoteWork;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Puts small questions that any of several nodes can answer. Thread-safe. */
record Questions(Transport transport, ExchangeManager exchanges, Memory memory) {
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
        RemoteWork<R> work = (node, _) -> transport.call(node, call, question, TIMEOUT);
        var route = new RemoteWork.Route(nodes, nodes.size() > 1 ? hedgeAfter : LOST_AFTER, LOST_AFTER);
        var exchange = exchanges.open(work, route, RemoteWork.WHOLE, memory);
        var answer = exchange.next().exceptionally(_ -> Optional.empty());
        answer.whenComplete((_, _) -> exchange.close());
        return answer;
    }
}

package io.cutline.cluster.admin;

import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.net.relay.StreamingCall;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks many nodes about their replicas, through a tree. Where a relay fails, or does not reach some, its parent asks those. */
public final class StatusCollector {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration ASK_BESIDE_AFTER = Duration.ofSeconds(1);

    record Below(List<String> nodes) {}

    record Reports(Map<String, ReplicaCalls.NodeReport> byNode) {}

    private final String self;
    private final Scheduler scheduler;
    private final ReplicaCalls replicas;
    private final StreamingCall<Below, Reports> relayed;

    public StatusCollector(Transport transport, Scheduler scheduler) {
        this.self = transport.self();
        this.scheduler = scheduler;
        replicas = new ReplicaCalls(transport);
        relayed = new StreamingCall<>(
                transport,
                scheduler,
                Rpc.of("replicas.branch", Rpc.Lane.QUERY, Below.class, Reports.class),
                (below, heard) -> CompletableFuture.allOf(askOne(self, heard), askAll(below.nodes(), heard)));
    }

    /** As {@link #ask}, with this node too. One that has not joined knows best why. */
    CompletableFuture<Map<String, ReplicaCalls.NodeReport>> askSelfAnd(List<String> nodes) {
        return ask(Stream.concat(nodes.stream(), Stream.of(self)).distinct().toList());
    }

    /** Every replica on those of the nodes that answer. */
    CompletableFuture<Map<String, ReplicaCalls.NodeReport>> ask(List<String> nodes) {
        Map<String, ReplicaCalls.NodeReport> reports = new TreeMap<>();
        return CompletableFuture.completedFuture(nodes)
                .thenComposeAsync(_ -> askAll(nodes, heard -> reports.putAll(heard.byNode())), scheduler)
                .thenApply(_ -> reports);
    }

    private CompletableFuture<Void> askAll(List<String> nodes, Consumer<Reports> heard) {
        return CompletableFuture.allOf(Tree.DEFAULT.branches(nodes).stream()
                .map(branch -> branch.below().isEmpty() ? askOne(branch.head(), heard) : askThrough(branch, heard))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** A relay takes seconds to give up on a node, so those that it is slow to hear from are asked beside it. */
    private CompletableFuture<Void> askThrough(Tree.Branch branch, Consumer<Reports> heard) {
        Set<String> unheard = new LinkedHashSet<>(branch.below());
        CompletableFuture<Void> relay = relayed.call(branch.head(), new Below(branch.below()), PATIENCE, reports -> {
                    unheard.removeAll(reports.byNode().keySet());
                    heard.accept(reports);
                })
                .exceptionally(_ -> null);
        CompletableFuture<Void> overdue = relay.copy();
        scheduler.schedule(ASK_BESIDE_AFTER, () -> overdue.complete(null));
        return CompletableFuture.allOf(relay, overdue.thenCompose(_ -> askAll(List.copyOf(unheard), heard)));
    }

    private CompletableFuture<Void> askOne(String node, Consumer<Reports> heard) {
        return replicas.ask(List.of(node)).thenApply(Reports::new).thenAcceptAsync(heard, scheduler);
    }
}

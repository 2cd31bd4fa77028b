package io.cutline.raft.recovery;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The calls of one round of a {@link RecoveryElection}. That needs every voter, so one that gives no reply is asked through one
 * that did. It depends on no metadata, which may be the very group that has no leader.
 *
 * @param reports of every node that was asked
 * @param ways for each node that could not be called, the one that passed the call on
 * @param late the nodes that answered in time by neither way, whose reports are {@link LateReports}
 */
public record Canvass(
        Transport transport, Map<String, RecoveryGate.Report> reports, Map<String, String> ways, List<String> late) {
    record ReportOf(String node, UUID group) {}

    record PromiseOf(String node, RecoveryElection.Claim claim) {}

    private static final Rpc<ReportOf, RecoveryGate.Report> REPORT_OF =
            Rpc.of("raft.reportOf", Rpc.Lane.CONTROL, ReportOf.class, RecoveryGate.Report.class);
    private static final Rpc<PromiseOf, RecoveryElection.Answer> PROMISE_OF =
            Rpc.of("raft.promiseOf", Rpc.Lane.CONTROL, PromiseOf.class, RecoveryElection.Answer.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A promise is synced, by all of a node's groups at once after a power cut, and a retry has to sync again. */
    static final Duration FIRST_PROMISE_TIMEOUT = Duration.ofSeconds(5);

    static final Duration LAST_PROMISE_TIMEOUT = Duration.ofSeconds(80);

    /** Has this node pass on the calls of others. */
    public static void serve(Transport transport) {
        transport.serve(REPORT_OF, (_, of) -> transport.call(of.node(), RecoveryElection.REPORT, of.group(), TIMEOUT));
        transport.serve(
                PROMISE_OF,
                (_, of) -> transport.call(of.node(), RecoveryElection.PROMISE, of.claim(), LAST_PROMISE_TIMEOUT));
    }

    /**
     * Fails unless every node reports.
     *
     * @param round says whose turn it is to pass calls on
     */
    public static CompletableFuture<Canvass> of(
            Transport transport, UUID group, List<String> nodes, long round, LateReports lateReports) {
        return askAll(nodes, node -> reportUnlessSilent(transport, node, group)).thenCompose(direct -> {
            // While one leads there is no election to hold, and so no need to hear the rest.
            boolean led = direct.values().stream().flatMap(Optional::stream).anyMatch(RecoveryGate.Report::leading);
            List<String> helpers = nodes.stream()
                    .filter(node ->
                            !node.equals(transport.self()) && direct.get(node).isPresent())
                    .toList();
            Map<String, String> ways = new TreeMap<>();
            for (String node : nodes) {
                if (direct.get(node).isEmpty()) {
                    if (led) {
                        throw noReport(node);
                    }
                    lateReports.await(node);
                    if (!helpers.isEmpty() && !node.equals(transport.self())) {
                        ways.put(node, helpers.get(Math.floorMod(round, helpers.size())));
                    }
                }
            }
            return askAll(
                            nodes,
                            node -> ways.containsKey(node)
                                    ? reportThrough(transport, ways.get(node), new ReportOf(node, group))
                                    : CompletableFuture.completedFuture(direct.get(node)))
                    .thenApply(prompt -> completed(transport, prompt, ways, lateReports));
        });
    }

    private static Canvass completed(
            Transport transport,
            Map<String, Optional<RecoveryGate.Report>> prompt,
            Map<String, String> tried,
            LateReports lateReports) {
        Map<String, RecoveryGate.Report> reports = new TreeMap<>();
        prompt.forEach((node, report) ->
                reports.put(node, report.or(() -> lateReports.of(node)).orElseThrow(() -> noReport(node))));
        List<String> late = prompt.keySet().stream()
                .filter(node -> prompt.get(node).isEmpty())
                .toList();
        Map<String, String> ways = new TreeMap<>(tried);
        late.forEach(ways::remove);
        Canvass canvass = new Canvass(transport, reports, ways, late);
        // Its own report was made before the round, and tells of the last.
        reports.computeIfPresent(transport.self(), (_, own) -> own.unableToCall(canvass.outOfReach()));
        return canvass;
    }

    private static NoReply noReport(String node) {
        return new NoReply(node, "it did not report");
    }

    private static CompletableFuture<Optional<RecoveryGate.Report>> reportThrough(
            Transport transport, String helper, ReportOf wanted) {
        return transport.call(helper, REPORT_OF, wanted, TIMEOUT).handle((report, _) -> Optional.ofNullable(report));
    }

    private static CompletableFuture<Optional<RecoveryGate.Report>> reportUnlessSilent(
            Transport transport, String node, UUID group) {
        return transport
                .call(node, RecoveryElection.REPORT, group, TIMEOUT)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> CutlineException.of(failure) instanceof NoReply
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * The nodes whose votes this one could not get in time. While all are trusted, those that are merely slow do not count: an
     * election that needs only a quorum is then the better way, however busy they are.
     */
    public List<String> outOfReach() {
        boolean allTrusted = reports.values().stream().allMatch(RecoveryGate.Report::trusted);
        return Stream.concat(ways.keySet().stream(), allTrusted ? Stream.empty() : late.stream())
                .toList();
    }

    /** Goes the way that the node's report came. */
    CompletableFuture<RecoveryElection.Answer> claim(String node, RecoveryElection.Claim claim, Duration timeout) {
        return ways.containsKey(node)
                ? transport.call(ways.get(node), PROMISE_OF, new PromiseOf(node, claim), timeout)
                : transport.call(
                        node,
                        RecoveryElection.PROMISE,
                        claim,
                        late.contains(node) ? Collections.max(List.of(timeout, LateReports.PATIENCE)) : timeout);
    }

    /** With new reports from these nodes, however long they take. */
    CompletableFuture<Canvass> renewing(UUID group, List<String> nodes) {
        return askAll(nodes, node -> transport.call(node, RecoveryElection.REPORT, group, LateReports.PATIENCE))
                .thenApply(fresh -> {
                    Map<String, RecoveryGate.Report> all = new TreeMap<>(reports);
                    all.putAll(fresh);
                    return new Canvass(transport, all, ways, late);
                });
    }

    /** Fails unless every node answers. */
    static <R> CompletableFuture<Map<String, R>> askAll(
            List<String> nodes, Function<String, CompletableFuture<R>> ask) {
        Map<String, R> answers = Collections.synchronizedMap(new TreeMap<>());
        return CompletableFuture.allOf(nodes.stream()
                        .map(node -> ask.apply(node).thenAccept(answer -> answers.put(node, answer)))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> answers);
    }
}

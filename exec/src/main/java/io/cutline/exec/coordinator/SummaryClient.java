package io.cutline.exec.coordinator;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.Team;
import io.cutline.core.data.Column;
import io.cutline.core.expr.value.Values;
import io.cutline.core.knob.Knob;
import io.cutline.core.wire.Codec;
import io.cutline.exec.exchange.RemoteWork;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.Traffic;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeHash;
import io.cutline.metadata.Timings;
import io.cutline.net.health.Peer;
import io.cutline.plan.physical.Pipeline;
import io.cutline.shard.numbering.ClassSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Has a {@link SummaryHolder} select a query's classes, where one call to that is likely to spare a round to many nodes. Thread-safe. */
final class SummaryClient {
    /** An origin on fewer sets of replicas is asked as soon as a holder, and with hardly more calls. */
    private static final Knob LEAST_SETS = new Knob("summary_client.least_sets", 4, 1);

    private static final int NODES_PER_HOLDER = 64;

    /** So many nodes after a holder stand in for it, in an order that all coordinators agree on. */
    private static final int STAND_INS = 2;

    /** Kinds that gain nothing try again within 2 s, so that they soon find each other when the load rises. */
    private static final int MOST_DOUBLINGS = 3;

    private static final int MOST_KINDS = 4096;

    /** A stand-in is asked too after this part of the time for which a holder waits for its summary. */
    private static final int PATIENCE_SHARE = 2;

    /** Classes, and what they cost. */
    record Selected(ClassSelection classes, Traffic traffic) {}

    private final QueryEngine.Host host;

    /** Here a kind is declined if it got no classes, or a summary had to be fetched for it alone. */
    private final ClassTries tries;

    /** The kinds whose last set of classes workers took. Others would only add their columns to every summary. */
    private final Cache<ClassTries.Kind, Boolean> served =
            CacheBuilder.newBuilder().maximumSize(MOST_KINDS).build();

    SummaryClient(QueryEngine.Host host) {
        this.host = host;
        tries = new ClassTries(host.scheduler()::nanoTime, MOST_DOUBLINGS);
    }

    void noteServed(ClassTries.Kind kind) {
        served.put(kind, true);
    }

    void noteDeclined(ClassTries.Kind kind) {
        served.invalidate(kind);
    }

    /** Empty if the origins are to be asked. */
    Optional<Selected> select(Scans scans, ClassTries.Kind kind, Pipeline.Scan origin, Column key) {
        if (scans.workers(origin.index()) < LEAST_SETS.value()
                || served.getIfPresent(kind) == null
                || CpuScheduler.inheritedPriority() == Priority.BACKGROUND) {
            return Optional.empty();
        }
        IndexInfo index = scans.indexOf(origin);
        if (isAllHere(index) || lacksAGroup(index) || tries.demandOf(kind) == 0) {
            return Optional.empty();
        }
        var question = new SummaryHolder.Question(
                index.name(),
                scans.target(index),
                scans.query().cut().seqNos(index),
                key,
                scans.filledIn(origin.spec()),
                scans.query().memoryLimit());
        Packed packed = Packed.of(Codec.of(SummaryHolder.Question.class), question, scans.memory());
        long sentNanos = host.scheduler().nanoTime();
        Optional<RemoteWork.Answer<SummaryHolder.Answer>> given = packed.isLarge()
                ? Optional.empty()
                : ask(scans, index, new SummaryHolder.Request(packed, Team.current()));
        if (given.filter(answer ->
                        answer.reply().shared() && answer.reply().classes().isPresent())
                .isPresent()) {
            tries.noteServed(kind);
        } else {
            tries.noteDeclined(kind);
        }
        return given.flatMap(answer -> taken(scans, index, answer, sentNanos, Traffic.NONE.sent(packed.size())));
    }

    private boolean isAllHere(IndexInfo index) {
        String self = host.transport().self();
        return index.groups().stream().allMatch(group -> group.readers().contains(self));
    }

    /** The holder would wait for that group in vain, before the query's own scan does. */
    private boolean lacksAGroup(IndexInfo index) {
        return index.groups().stream()
                .anyMatch(group -> group.readers().stream()
                        .allMatch(node -> host.health().peer(node).isSuspect()));
    }

    /** A node of an earlier build refuses the call. So a failure only leads to a probe, which tells such a node from a lost one. */
    private Optional<RemoteWork.Answer<SummaryHolder.Answer>> ask(
            Scans scans, IndexInfo index, SummaryHolder.Request request) {
        Timings timings = host.health().timings();
        Duration timeout = timings.longestDoubt().multipliedBy(2);
        RemoteWork<Optional<SummaryHolder.Answer>> work = RemoteWork.quick(
                timings.longestDoubt().dividedBy(PATIENCE_SHARE),
                node -> host.transport()
                        .call(node, SummaryHolder.SELECT, request, timeout)
                        .handle((answer, failure) -> {
                            if (failure != null) {
                                host.health().peer(node).probe();
                            }
                            return Optional.ofNullable(answer);
                        }));
        var route = new RemoteWork.Route(holdersOf(index), timings.doubtAfter(), timings.longestDoubt());
        try (var exchange = scans.coordinator().exchanges().open(work, route, RemoteWork.WHOLE, scans.memory())) {
            return scans.control()
                    .await(exchange.next().exceptionally(_ -> Optional.empty()))
                    .flatMap(given -> given.reply().map(reply -> new RemoteWork.Answer<>(given.node(), reply)));
        }
    }

    private Optional<Selected> taken(
            Scans scans,
            IndexInfo index,
            RemoteWork.Answer<SummaryHolder.Answer> answer,
            long sentNanos,
            Traffic sent) {
        SummaryHolder.Answer reply = answer.reply();
        long tookNanos = host.scheduler().nanoTime() - sentNanos;
        long bytes = reply.classes().map(ClassSelection::sizeInBytes).orElse(0L);
        host.health().peer(answer.node()).queued(reply.queuedNanos());
        scans.control()
                .timeline()
                .ifPresent(timeline -> timeline.scan(index.name(), false)
                        .answered(answer.node(), sentNanos, tookNanos, reply.work(), bytes));
        var request = new Traffic.Slowest(answer.node(), 0, index.settings().shards(), tookNanos);
        return reply.classes().map(classes -> new Selected(classes, sent.received(bytes, reply.work(), request)));
    }

    /** By rendezvous hashing among the origin's nodes, and the fit ones first. */
    private List<String> holdersOf(IndexInfo index) {
        Set<String> readers = new HashSet<>();
        for (GroupInfo group : index.groups()) {
            readers.addAll(group.readers());
        }
        int holders = Math.ceilDiv(Math.max(1, host.catalog().state().nodes().size()), NODES_PER_HOLDER);
        long salt = Values.mix(index.uuid().getLeastSignificantBits()
                + NodeHash.of(host.transport().self(), holders));
        List<String> fit = new ArrayList<>();
        List<String> unfit = new ArrayList<>();
        readers.stream()
                .sorted(Comparator.comparingLong(node -> Values.mix(salt + node.hashCode())))
                .limit(1 + STAND_INS)
                .forEach(node -> (isFit(host.health().peer(node)) ? fit : unfit).add(node));
        unfit.removeIf(node -> host.health().peer(node).isSuspect());
        fit.addAll(unfit);
        return fit;
    }

    private static boolean isFit(Peer peer) {
        return peer.hasBeenWellFor(Peer.PROBATION)
                && !peer.isOverloaded()
                && !peer.isSuspect()
                && !peer.isLastinglySlow();
    }
}

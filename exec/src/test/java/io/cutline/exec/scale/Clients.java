package io.cutline.exec.scale;

import io.cutline.cluster.data.ModelGroups;
import io.cutline.core.CutlineException;
import io.cutline.core.cpu.Team;
import io.cutline.cut.Cut;
import io.cutline.cut.Cuts;
import io.cutline.exec.admission.Ticket;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The standard load, in an open loop. It judges every cut, every scan's rows, and in the end the writes. */
final class Clients {
    private static final Duration MAX_QUEUE_WAIT = Duration.ofSeconds(2);
    private static final Duration PLANNING = Duration.ofMillis(3);

    /** The client's connection and the session, which a recorded join lacks. */
    private static final Duration SESSION = Duration.ofMillis(2);

    private static final int MEAN_BULK = 550;
    private static final byte[] SOURCE = new byte[150];

    final List<String> violations = new ArrayList<>();
    private final SmallCluster cluster;
    private final Simulation sim;
    private final RandomGenerator random;
    private final Set<Long> judgedCuts = new HashSet<>();
    private long savedDocuments;
    private long doubtfulDocuments;

    Clients(SmallCluster cluster) {
        this.cluster = cluster;
        sim = cluster.sim;
        random = sim.random();
    }

    /** Brings the phase on, and offers so many joins and writes a second. Its figures are whole once the last requests have had their time. */
    Figures offer(String phase, Duration time, double joins, double writes) {
        Figures figures = new Figures(phase, cluster);
        cluster.bringOn(phase, time);
        arrive(joins, time, () -> join(figures));
        arrive(writes / MEAN_BULK, time, () -> bulk(figures));
        sim.run(time);
        figures.end();
        return figures;
    }

    private void arrive(double perSecond, Duration time, Runnable request) {
        for (double at = random.nextExponential() / perSecond;
                at < time.toSeconds();
                at += random.nextExponential() / perSecond) {
            sim.after(Duration.ofNanos((long) (at * 1e9)), request);
        }
    }

    private SmallNode anyCoordinator() {
        List<SmallNode> running = cluster.coordinators();
        return running.get(random.nextInt(running.size()));
    }

    private void join(Figures figures) {
        SmallNode node = anyCoordinator();
        Figures.Request request = figures.joins.begin(node.process);
        Optional<RecordedJoin> recorded = cluster.replay.map(Replay::draw);
        long beganNanos = sim.nowNanos();
        computed(node, recorded.isPresent() ? SESSION : PLANNING)
                .thenCompose(_ -> node.leased())
                .thenCompose(state -> {
                    Ticket ticket = node.scans.door.enter(Team.NOBODY, 0, MAX_QUEUE_WAIT);
                    return ticket.admitted()
                            .thenCompose(_ -> recorded.isPresent()
                                    ? replay(recorded.get(), node, state, figures, beganNanos)
                                    : run(node, state, figures, request).thenAccept(_ -> {}))
                            .whenComplete((_, _) -> ticket.close());
                })
                .whenComplete((_, failure) -> request.end(Optional.ofNullable(failure)
                        .map(thrown -> CutlineException.of(thrown).getMessage())));
    }

    /** One join in twenty reads three indices. One in 150 has tens of thousands of rows, and an export holds its cut for seconds. */
    private CompletableFuture<?> run(SmallNode node, ClusterState state, Figures figures, Figures.Request request) {
        double kind = random.nextDouble();
        double weight = Math.min(8, Math.exp(random.nextGaussian(-0.32, 0.8)));
        Duration output = Duration.ofMillis(kind < 0.001 ? 600 : kind < 0.0065 ? random.nextInt(80, 300) : 2);
        if (kind >= 0.0065) {
            figures.lightJoins.include(request);
        }
        List<IndexInfo> indices = Stream.of("buyers", "suppliers", "orders")
                .skip(kind > 0.95 ? 0 : 1)
                .map(state::requireIndex)
                .toList();
        OtherClocks.Check clock = node.cuts.checkClock();
        return node.cuts
                .acquire(new Cuts.Wanted(indices, 0, false, Duration.ofSeconds(30)))
                .thenCompose(lease -> {
                    figures.cutAges.add((double) lease.ageMillis());
                    judge(lease.cut(), state);
                    CompletableFuture<?> scans = CompletableFuture.completedFuture(null);
                    for (IndexInfo index : indices) {
                        scans = scans.thenCompose(_ -> node.scans.scan(index, lease.cut(), weight, random))
                                .thenAccept(exact -> {
                                    if (!exact) {
                                        violations.add("a scan of " + index.name() + " lost or repeated a row");
                                    }
                                });
                    }
                    return scans.thenCompose(_ -> clock.outcome(Duration.ofSeconds(10)))
                            .thenCompose(_ -> computed(node, output))
                            .whenComplete((_, _) ->
                                    node.process.schedule(Duration.ofSeconds(kind < 0.001 ? 4 : 0), lease::close));
                });
    }

    /** As a session does, it asks the leader for a state if its cut names a newer one. */
    private CompletableFuture<Void> replay(
            RecordedJoin join, SmallNode node, ClusterState state, Figures figures, long beganNanos) {
        Replay replay = cluster.replay.orElseThrow();
        List<IndexInfo> indices = join.scans().stream()
                .map(scan -> state.requireIndex(scan.indexName()))
                .distinct()
                .toList();
        var sheet = new JoinTimes.Sheet(join.kind());
        OtherClocks.Check clock = node.cuts.checkClock();
        return node.cuts
                .acquire(new Cuts.Wanted(indices, 0, false, Duration.ofSeconds(30)))
                .thenCompose(lease -> {
                    Cut cut = lease.cut();
                    figures.cutAges.add((double) lease.ageMillis());
                    judge(cut, state);
                    boolean lags = node.state().version() < Math.max(cut.metadataVersion(), cut.postedVersion());
                    return (lags ? node.syncWhileLeased() : node.leased())
                            .thenCompose(_ -> replay.run(
                                    join, node, state, cut, scan -> sheet.add(scan, sim.nowNanos(), cluster::isSlow)))
                            .thenAccept(exact -> {
                                if (!exact) {
                                    violations.add("a scan lost or repeated a row");
                                }
                            })
                            .thenCompose(_ -> clock.outcome(Duration.ofSeconds(10)))
                            .thenCompose(_ -> computed(node, replay.work(join.coordinatorMicros())))
                            .thenRun(() -> figures.times.add(sheet, sim.nowNanos() - beganNanos))
                            .whenComplete((_, _) -> lease.close());
                });
    }

    private static CompletableFuture<Void> computed(SmallNode node, Duration work) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        node.machine.compute(work, () -> done.complete(null));
        return done;
    }

    private void judge(Cut cut, ClusterState state) {
        if (!judgedCuts.add(cut.id())) {
            return;
        }
        long lastMadeInside = Long.MIN_VALUE;
        long firstRevealedOutside = Long.MAX_VALUE;
        for (IndexInfo index :
                state.indices().values().stream().filter(cut::covers).toList()) {
            for (GroupInfo group : index.groups()) {
                ModelGroups.Truth truth = cluster.truths.get(group.id());
                int count = (int) cut.seqNos(index)[group.firstShard()] + 1;
                lastMadeInside = Math.max(lastMadeInside, count == 0 ? Long.MIN_VALUE : truth.madeNanos.get(count - 1));
                firstRevealedOutside = Math.min(
                        firstRevealedOutside,
                        count < truth.revealedNanos.size() ? truth.revealedNanos.get(count) : Long.MAX_VALUE);
            }
        }
        if (firstRevealedOutside < lastMadeInside) {
            violations.add("cut " + cut.id() + " is torn");
        }
    }

    private void bulk(Figures figures) {
        SmallNode node = anyCoordinator();
        Figures.Request request = figures.bulks.begin(node.process);
        int size = random.nextInt(100, 2 * MEAN_BULK - 99);
        doubtfulDocuments += size;
        computed(node, Duration.ofNanos(20_000L * size))
                .thenCompose(_ -> write(node, "orders", size - size / 20)
                        .thenCombine(
                                write(node, "suppliers", size / 20),
                                (some, more) -> Stream.concat(some.stream(), more.stream())))
                .thenAccept(results -> {
                    List<String> failures = results.filter(WriteResult.Failed.class::isInstance)
                            .map(Object::toString)
                            .toList();
                    savedDocuments += size - failures.size();
                    doubtfulDocuments -= size - failures.size();
                    request.end(failures.stream().findFirst());
                });
    }

    private CompletableFuture<List<WriteResult>> write(SmallNode node, String index, int count) {
        List<Write> writes = Stream.<Write>generate(
                        () -> new Write.Create(Long.toString(random.nextLong(), 36), SOURCE))
                .limit(count)
                .toList();
        return node.documents.resolveForWrites(index).thenCompose(found -> node.documents.write(found, writes));
    }

    /** Lets the requests under way end, and counts the documents. */
    void finish() {
        sim.run(Duration.ofSeconds(3));
        long stored = cluster.truths.values().stream()
                .mapToLong(truth -> truth.documents)
                .sum();
        if (stored < savedDocuments || stored > savedDocuments + doubtfulDocuments) {
            violations.add("%d documents are stored, of %d saved and %d in doubt"
                    .formatted(stored, savedDocuments, doubtfulDocuments));
        }
    }
}

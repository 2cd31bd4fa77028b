package io.cutline.cluster.witness;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Holds {@link Hearings} while this node leads the metadata, one at a time, and stores what witnesses say, whether or not cuts are made. It shows each
 * stored entry to its group's leader until one has it, so that a witness who was away is believed too. Runs on the scheduler's thread.
 */
public final class TestimonyCollector {
    private static final int WIRE_LEVEL = 9;

    /** While an index opens, hundreds of replicas ask for hearings, and each hearing costs every node a call. */
    private static final Duration REST_AMONG_SMALL_NODES = Duration.ofMillis(500);

    private final Hearings hearings;
    private final TestimonyLog log;
    private final Scheduler scheduler;
    private final RandomGenerator random;

    /** For those who wait for a hearing that has yet to begin. */
    private CompletableFuture<Findings> next = new CompletableFuture<>();

    private boolean isAwaited;
    private boolean isUnderWay;
    private long lastTerm = -1;
    private Hearings.Id last = new Hearings.Id(0, 0);
    private Optional<Hearings.Stored> stored = Optional.empty();

    /** What is stored, and no leader of its group has been found to have in this term of the metadata. */
    private Testimony unjudged = Testimony.NONE;

    /** What the log cannot hold until the upgrade is finished. Witnesses tell it again to the next leader. */
    private Testimony unlogged = Testimony.NONE;

    public TestimonyCollector(Hearings hearings, TestimonyLog log, Scheduler scheduler, RandomGenerator random) {
        this.random = random;
        this.hearings = hearings;
        this.log = log;
        this.scheduler = scheduler;
        scheduler.repeat(() -> Timings.of(log.appliedState()).betweenHearings(), this::begin);
    }

    /**
     * What is known after a hearing that began after this call. A node that is listed as up is waited for, though not for
     * long. Fails unless this node has led the metadata meanwhile, which the caller must yet confirm. Any thread may call it.
     */
    public CompletableFuture<Findings> hearAll() {
        return CompletableFuture.completedFuture(null)
                .thenComposeAsync(
                        _ -> {
                            CompletableFuture<Findings> hearing = next;
                            isAwaited = true;
                            begin();
                            return hearing;
                        },
                        scheduler);
    }

    private void begin() {
        if (isUnderWay) {
            return;
        }
        CompletableFuture<Findings> hearing = next;
        next = new CompletableFuture<>();
        isAwaited = false;
        isUnderWay = true;
        CompletableFuture.completedFuture(log.leadingTerm())
                .thenCompose(this::hear)
                .whenCompleteAsync(
                        (unheard, failure) -> {
                            isUnderWay = false;
                            if (failure == null) {
                                hearing.complete(new Findings(
                                        known().bindingIn(log.appliedState()), unheard, log.witnessRoll()));
                            } else {
                                hearing.completeExceptionally(failure);
                            }
                            if (isSparing()) {
                                isUnderWay = true;
                                scheduler.schedule(REST_AMONG_SMALL_NODES, this::beginAfterRest);
                            } else if (isAwaited) {
                                begin();
                            }
                        },
                        scheduler);
    }

    private boolean isSparing() {
        return Timings.of(log.appliedState()).areSparing();
    }

    private void beginAfterRest() {
        isUnderWay = false;
        if (isAwaited) {
            begin();
        }
    }

    private Testimony known() {
        return log.testimony().plus(unlogged);
    }

    /** Gives the nodes that were not heard. Beside a build without witnesses nobody is asked, or waited for. */
    private CompletableFuture<List<String>> hear(OptionalLong leading) {
        ClusterState state = log.appliedState();
        if (leading.isEmpty()) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("this node does not lead the metadata"));
        }
        if (!WireLevel.ofProcess().isKnownToAll(WIRE_LEVEL)
                || state.indices().values().stream().noneMatch(IndexInfo::open)) {
            return CompletableFuture.completedFuture(List.of());
        }
        long term = leading.getAsLong();
        if (term != lastTerm) {
            lastTerm = term;
            last = new Hearings.Id(random.nextLong(), 0);
            unlogged = Testimony.NONE;
            unjudged = log.testimony();
        }
        unjudged = unjudged.bindingIn(state);
        Hearings.Id id = new Hearings.Id(last.leadership(), last.number() + 1);
        last = id;
        List<String> up = state.nodes().keySet().stream().filter(state::isUp).toList();
        Hearings.Question question = new Hearings.Question(
                id, Timings.of(state).patienceWithWitness().toNanos(), stored, List.of(), byVoter(state));
        Stream<String> down = state.nodes().keySet().stream().filter(node -> !state.isUp(node));
        return hearings.ask(up, question)
                .thenCompose(answer -> conclude(term, id, answer)
                        .thenApply(_ ->
                                Stream.concat(answer.unheard().stream(), down).toList()));
    }

    private Map<String, Testimony> byVoter(ClusterState state) {
        Map<String, Map<UUID, List<WitnessedEntry>>> own = new LinkedHashMap<>();
        state.dataGroups()
                .filter(group -> !unjudged.about(group.id()).isEmpty())
                .forEach(group -> group.voterHosts()
                        .forEach(node -> own.computeIfAbsent(node, _ -> new LinkedHashMap<>())
                                .put(group.id(), unjudged.about(group.id()))));
        Map<String, Testimony> byVoter = new LinkedHashMap<>();
        own.forEach((node, entries) -> byVoter.put(node, new Testimony(entries)));
        return byVoter;
    }

    private CompletableFuture<Void> conclude(long term, Hearings.Id id, Hearings.Answer answer) {
        for (Verdicts.Loss loss : answer.verdicts().losses()) {
            log.appliedState()
                    .indexOf(loss.group())
                    .filter(index -> !index.lostWrites() && loss.isOf(index))
                    .ifPresent(index -> log.stop(term, index, loss));
        }
        // A deposed leader's state may lack an index or an epoch, so only the log may find that an entry does not bind.
        Testimony news = answer.testimony().minus(known());
        unjudged = unjudged.minus(answer.verdicts().held()).plus(news);
        return store(term, news)
                .thenRunAsync(() -> stored = Optional.of(new Hearings.Stored(id, answer.unheard())), scheduler);
    }

    private CompletableFuture<?> store(long term, Testimony news) {
        Testimony due = unlogged.plus(news);
        if (due.isEmpty() || !WireLevel.allows(WIRE_LEVEL)) {
            unlogged = due.bindingIn(log.appliedState());
            return CompletableFuture.completedFuture(null);
        }
        return log.store(term, due).thenRunAsync(() -> unlogged = Testimony.NONE, scheduler);
    }
}

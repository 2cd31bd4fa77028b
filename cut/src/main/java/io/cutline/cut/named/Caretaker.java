package io.cutline.cut.named;

import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.Pins;
import io.cutline.shard.Write.Pinning.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the metadata and the groups' pins agree, on the node that leads the metadata. It ends what a dead node left half done, and lists again
 * the cuts that the metadata has forgotten. It lets a fixed pin go only on proof that nobody was promised it, or that it was deleted.
 * Every step is safe however late it comes, so two nodes may take themselves for the leader.
 */
final class Caretaker {
    private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);

    static final Duration TICK = Duration.ofSeconds(1);

    /** For which the node that began it is left to end it. */
    private static final int TICKS_TO_MAKE = 60;

    private static final int TICKS_TO_DELETE = 3;
    private static final int TICKS_BETWEEN_TRIES = 20;

    /** Only an accepted loss of data, or a node that hung and then died, leaves a pin that nothing else would find. */
    static final int TICKS_BETWEEN_SWEEPS = 600;

    private record Unfinished(UUID pin, NamedCut.Status status) {}

    private final Steps steps;
    private final PinHost host;
    private final Chore sweep = new Chore(TICKS_BETWEEN_SWEEPS, TICKS_BETWEEN_SWEEPS);
    private final Chore recovery = new Chore(0, TICKS_BETWEEN_TRIES);
    private Map<Unfinished, Chore> chores = Map.of();

    /** The last history of the metadata in which this node has seen every pin accounted for. The first has forgotten nothing. */
    private volatile long checkedHistory;

    Caretaker(Steps steps) {
        this.steps = steps;
        this.host = steps.host();
    }

    /** On the scheduler's thread. */
    void tick() {
        ClusterState state = host.state();
        Map<Unfinished, Chore> open = new HashMap<>();
        for (NamedCut cut : state.namedCuts()) {
            if (!cut.isReady()) {
                boolean making = cut.status() == NamedCut.Status.MAKING;
                Unfinished key = new Unfinished(cut.pin(), cut.status());
                open.put(
                        key,
                        chores.getOrDefault(key, new Chore(making ? TICKS_TO_MAKE : TICKS_TO_DELETE, TICKS_TO_DELETE)));
                open.get(key).tick(() -> making ? decide(cut) : steps.finishDeletion(cut.pin()));
            }
        }
        chores = open;
        sweep.tick(this::sweep);
        if (mayHaveForgotten(state)) {
            recovery.tick(this::sweep);
        }
    }

    boolean mayHaveForgotten(ClusterState state) {
        return state.history().id() != checkedHistory;
    }

    /** One that every group has may have been acknowledged, in a state that was lost. */
    private CompletableFuture<?> decide(NamedCut cut) {
        return host.sync()
                .thenCompose(state -> PinSurvey.take(steps, state, cut.indicesIn(state)))
                .thenCompose(survey -> {
                    Optional<NamedCut> whole = survey.cutOf(cut.pin());
                    boolean unfinished = survey.showsUnfinished(cut.pin(), cut.indices())
                            || (survey.isComplete() && whole.isEmpty());
                    List<NamedCut> found = unfinished
                            ? List.of(cut.with(NamedCut.Status.DELETING))
                            : whole.stream().toList();
                    return found.isEmpty() || !survey.before().namedCuts().contains(cut)
                            ? Steps.done()
                            : host.change(new CutChange.Adopt(survey.before().version(), found))
                                    .thenAccept(_ -> {});
                });
    }

    /** Asks every group of every index, and sees to each pin that the metadata does not account for. */
    CompletableFuture<PinSurvey> sweep() {
        return host.sync()
                .thenCompose(
                        state -> PinSurvey.take(steps, state, state.indices().values()))
                .thenCompose(survey -> host.sync()
                        .thenCompose(after -> reconcile(survey, after))
                        .thenApply(_ -> {
                            if (survey.isComplete()) {
                                checkedHistory = survey.before().history().id();
                            }
                            return survey;
                        }));
    }

    /** @param after from after the survey, so it has heard of every cut that was found, unless it has forgotten that */
    private CompletableFuture<?> reconcile(PinSurvey survey, ClusterState after) {
        if (after.history().id() != survey.before().history().id()) {
            // A cut that the survey found half made may since have been acknowledged, and then forgotten.
            throw ErrorCode.UNAVAILABLE.error("the metadata was lost while the groups were asked for their named cuts");
        }
        for (UUID held : survey.pinsThat(pin -> !pin.fixed())) {
            if (NamedCut.withPin(held, after).stream().allMatch(NamedCut::isReady)) {
                steps.log(survey.indicesWith(held), held, Step.END_HOLD);
            }
        }
        List<NamedCut> forgotten = new ArrayList<>();
        for (UUID pin : survey.pinsThat(Pins.Pin::fixed)) {
            if (NamedCut.withPin(pin, after).isPresent()) {
                continue;
            }
            if (mayBePromised(pin, survey, after)) {
                survey.cutOf(pin).ifPresent(forgotten::add);
            } else {
                steps.log(survey.indicesWith(pin), pin, Step.RELEASE);
            }
        }
        if (forgotten.isEmpty()) {
            return Steps.done();
        }
        return host.change(new CutChange.Adopt(survey.before().version(), forgotten))
                .thenRun(() -> forgotten.forEach(
                        cut -> LOG.info("The metadata had forgotten cut [{}], and lists it again", cut.name())));
    }

    /** For a fixed pin that the state does not list. */
    static boolean mayBePromised(UUID pin, PinSurvey survey, ClusterState state) {
        List<Label> labels = survey.labelsOf(pin);
        return !labels.isEmpty()
                && !state.ancestry().contains(labels.getFirst().listedIn())
                && !survey.showsUnfinished(
                        pin, labels.stream().map(Label::index).toList());
    }

    /** Work that comes due, and again some time after each try. Ticks count on every node, so a change of leader puts nothing off. */
    private final class Chore {
        private final int ticksBetween;
        private int ticksLeft;
        private CompletableFuture<?> last = Steps.done();

        Chore(int ticksUntilFirst, int ticksBetween) {
            this.ticksBetween = ticksBetween;
            ticksLeft = ticksUntilFirst;
        }

        void tick(Supplier<CompletableFuture<?>> work) {
            if (last.isDone() && ticksLeft > 0) {
                ticksLeft--;
            } else if (last.isDone() && host.leadsMetadata()) {
                ticksLeft = ticksBetween;
                last = work.get();
            }
        }
    }
}

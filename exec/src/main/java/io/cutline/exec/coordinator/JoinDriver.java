package io.cutline.exec.coordinator;

import io.cutline.core.knob.Knob;
import io.cutline.exec.coordinator.JoinStrategy.Attempt;
import io.cutline.exec.coordinator.JoinStrategy.Outcome;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.JoinMethod;
import io.cutline.plan.physical.JoinMethod.Premise;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Tries a pipeline's strategies in order, until one has given its rows. It alone checks that one which declines gave no row, frees its
 * memory, decides whether to wait and try it again, and says in EXPLAIN why it declined.
 */
record JoinDriver(Scans scans) {
    private static final long FIRST_PAUSE_MILLIS = 50;

    /** The pauses come to about a thirtieth of what a join by text has taken on so many documents. */
    private static final Knob DOCUMENTS_PER_PAUSED_MILLI = new Knob("documents_per_paused_milli", 150_000, 1);

    /** And to no more than this share of what the query may wait for a build. */
    private static final int PATIENCE_PER_PAUSES = 2;

    /**
     * Gives the sink all the pipeline's rows, and finishes it.
     *
     * @param offers is asked for a method only when its turn has come, since to prepare one may fill tables
     * @param observer hears when there turns out to be no join index, and may then end the run for another plan
     */
    void run(
            Function<JoinMethod, Optional<JoinStrategy>> offers,
            PipelineRunner.Observer observer,
            Context context,
            Sink out) {
        Set<Premise> disproved = EnumSet.noneOf(Premise.class);
        for (JoinMethod method : scans.coordinator().settings().joinMethods()) {
            Optional<JoinStrategy> offer =
                    Collections.disjoint(disproved, method.premises()) ? offers.apply(method) : Optional.empty();
            if (offer.isEmpty()) {
                continue;
            }
            if (!(attempt(method, offer.get(), context, out) instanceof Outcome.Declined declined)) {
                return;
            }
            disproved.add(declined.premise());
            if (method.readsNumbers() && declined.premise() == Premise.JOIN_INDEX) {
                observer.declined();
            }
        }
        throw new IllegalStateException("no method could run a pipeline, after " + disproved + " proved false");
    }

    /** Runs one strategy. One that is made of smaller joins runs those through this too. */
    Outcome attempt(JoinMethod method, JoinStrategy strategy, Context context, Sink out) {
        if (method.readsNumbers()) {
            scans.noteUseOfJoinIndex(true);
        }
        Outcome outcome = method.premises().isEmpty()
                ? strategy.run(new Attempt(context, out, new NumberedScans(scans)))
                : attemptTentatively(method, strategy, context, new Tentative(out));
        if (outcome instanceof Outcome.Declined declined) {
            if (!method.premises().contains(declined.premise())) {
                throw new IllegalStateException(
                        method + " declined over " + declined.premise() + ", on which it does not count");
            }
            scans.note(declined.explanation());
            if (method.readsNumbers()) {
                scans.noteUseOfJoinIndex(false);
            }
        }
        scans.coordinator().counters().of(method, outcome).increment();
        return outcome;
    }

    /** Many declines by a node pass within a moment, so it tries again for a small part of the time that the keys would take. */
    private Outcome attemptTentatively(JoinMethod method, JoinStrategy strategy, Context outer, Tentative sink) {
        NumberedScans numbered = new NumberedScans(scans);
        long pauseMillis = FIRST_PAUSE_MILLIS;
        while (true) {
            Context context = outer.part();
            try (var _ = context.memory()) {
                Outcome outcome = strategy.run(new Attempt(context, sink, numbered));
                if (outcome instanceof Outcome.Declined declined) {
                    sink.giveUp(declined.explanation());
                }
                if (method.readsNumbers()) {
                    numbered.markServed();
                    scans.coordinator().counters().byNumbers().increment();
                    if (!scans.isAtPin()) {
                        scans.coordinator().tries().noteServed(scans.query().plan());
                    }
                }
                return outcome;
            } catch (NumberedScans.Declined e) {
                sink.giveUp(e.getMessage());
                numbered.markDeclined();
                if (numbered.giveUpClasses()) {
                    scans.note("A join went by numbers and not by classes, since " + e.getMessage());
                    continue;
                }
                if (!isWorthWaiting(pauseMillis)) {
                    scans.coordinator().counters().declined().increment();
                    if (pauseMillis == FIRST_PAUSE_MILLIS && !scans.isForced() && !scans.isAtPin()) {
                        scans.coordinator().tries().noteDeclined(scans.query().plan());
                    }
                    return new Outcome.Declined(
                            method == JoinMethod.LOCATED ? Premise.LOCATIONS : Premise.JOIN_INDEX,
                            "A join went by its keys and not by numbers, since " + e.getMessage());
                }
            }
            scans.pause(pauseMillis);
            pauseMillis *= 2;
        }
    }

    /** At a named cut, a node declines only what it cannot build. */
    private boolean isWorthWaiting(long pauseMillis) {
        return !scans.isAtPin()
                && pauseMillis * DOCUMENTS_PER_PAUSED_MILLI.value() <= scans.mostDocumentsOfAWorker()
                && 2 * pauseMillis <= scans.query().patienceMillis() / PATIENCE_PER_PAUSES;
    }
}

package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Period;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.local.Rig;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** Deals faults one at a time, each to a cluster that has recovered from the last. */
public final class Nemesis {
    private static final Duration CALM = Duration.ofSeconds(3);

    private final Rig rig;
    private final Notebook notebook;
    private final Optional<Duration> length;
    private final RandomGenerator random;
    private final IntConsumer readAllThrough;

    /**
     * @param length how long each fault is left in force, if not for its own usual time
     * @param readAllThrough has a node read every document, for the judge
     */
    public Nemesis(
            Rig rig, Notebook notebook, Optional<Duration> length, RandomGenerator random, IntConsumer readAllThrough) {
        this.rig = rig;
        this.notebook = notebook;
        this.length = length;
        this.random = random;
        this.readAllThrough = readAllThrough;
    }

    /**
     * Throws if the cluster does not recover from one of them.
     *
     * @param awaitMoment is run just before each
     */
    public void deal(List<Step> plan, Runnable awaitMoment, Runnable awaitRecovery) {
        for (Step step : plan) {
            notebook.sleep(CALM);
            Fault fault = step.fault();
            Roles.Aim aim = step.aim().orElseGet(() -> Roles.Aim.byLot(random));
            int victim = new Roles(rig.cluster()).choose(aim, random);
            awaitMoment.run();
            long from = notebook.now();
            System.out.printf(
                    "%10s  %s, aimed at node %d as %s (%s)%n", Span.seconds(from), step, victim, aim, Instant.now());
            try {
                new Stories(rig, notebook, length.orElse(fault.length()), random, readAllThrough).tell(step, victim);
                requireRunning();
                awaitRecovery.run();
                notebook.add(new Event.Trial(Promise.RECOVERS, "faults", 1, List.of()));
            } finally {
                OptionalInt only = fault.hitsOneNode() ? OptionalInt.of(victim) : OptionalInt.empty();
                notebook.add(new Event.Fault(new Period(step.toString(), only, from, notebook.now())));
            }
        }
        notebook.sleep(CALM);
    }

    private void requireRunning() {
        for (int node = 0; node < rig.cluster().nodes().size(); node++) {
            if (!rig.isRunning(node)) {
                throw new IllegalStateException("node " + node + " ended by itself");
            }
        }
    }
}

package io.cutline.exec.scale;

import io.cutline.simulation.SimCore;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * Takes a virtual machine's core away in stalls: for 10 to 70% of the time in a crowded spell, and 2% in any other. With a quarter of the
 * spells crowded, that is as in results/five-hundred-nodes.txt. It draws by itself, so two builds meet the same stalls.
 */
final class SharedHost {
    private static final Duration MEAN_SPELL = Duration.ofSeconds(20);

    /** Of the logarithms of the stalls. A machine that loses half its time then loses 300 ms at once about every minute. */
    private static final double STALL_SPREAD = 1.15;

    private final Simulation sim;
    private final SimCore core;
    private final RandomGenerator random;
    private final IntSupplier crowdedPercent;
    private double stolenShare;

    SharedHost(Simulation sim, SimCore core, long seed, IntSupplier crowdedPercent) {
        this.sim = sim;
        this.core = core;
        this.crowdedPercent = crowdedPercent;
        random = new SplittableRandom(seed).split();
    }

    void start() {
        beginSpell();
        stall();
    }

    private void beginSpell() {
        boolean crowded = random.nextInt(100) < crowdedPercent.getAsInt();
        stolenShare = crowded ? 0.1 + 0.6 * Math.pow(random.nextDouble(), 1.5) : 0.02;
        sim.after(
                Duration.ofNanos((long) (random.nextExponential() * (double) MEAN_SPELL.toNanos())), this::beginSpell);
    }

    private void stall() {
        double medianNanos = 1e6 + 10e6 * stolenShare;
        long nanos = (long) (medianNanos * Math.exp(STALL_SPREAD * random.nextGaussian()));
        core.lose(nanos);
        double meanNanos = medianNanos * Math.exp(STALL_SPREAD * STALL_SPREAD / 2);
        double runningNanos = meanNanos * (1 - stolenShare) / stolenShare * random.nextExponential();
        sim.after(Duration.ofNanos(nanos + (long) runningNanos), this::stall);
    }
}

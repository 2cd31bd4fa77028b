package io.cutline.exec.scale;

import io.cutline.core.rpc.Rpc;
import io.cutline.raft.CallingRaft;
import io.cutline.simulation.SimCore;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** A virtual machine of one core, whose network is a tunnel on that core. The prices are fitted to results/thousand-nodes.txt. */
public final class SmallMachine implements SimCore.Tariff {
    /** A third of the machines take this much longer over everything than the rest. Prices are those of the mean machine. */
    private static final double SLOW = 1.5;

    /** Long work shares the core with the rest, in slices. */
    private static final long SLICE_NANOS = 2_000_000;

    /** An assumption: a process that starts again is this much slower at first, and less so with each call. */
    private static final double COLDNESS = 4;

    private static final double CALLS_TO_WARM = 5000;

    /** Above this many machines, the path to a peer closes when it is idle. */
    private static final int MOST_WITH_LASTING_PATHS = 256;

    final String name;
    final boolean isSlow;
    final Map<UUID, CallingRaft.Disk> disks = new HashMap<>();
    final ModelRosterDisk rosterDisk = new ModelRosterDisk();
    private final Simulation sim;
    private final SimCore core;
    private final boolean pathsClose;
    private SimNode process;
    private boolean cold;
    private double burden;
    private long pathsOpenUntilNanos;
    private IntSupplier callPercent = () -> 100;

    SmallMachine(Simulation sim, String name, int among) {
        this.sim = sim;
        this.name = name;
        pathsClose = among > MOST_WITH_LASTING_PATHS;
        isSlow = sim.random().nextInt(3) == 0;
        double slowness = (isSlow ? SLOW : 1) * 3 / (SLOW + 2);
        core = new SimCore(
                sim,
                this,
                () -> burden
                        + (cold
                                ? slowness * (1 + COLDNESS * Math.exp((double) -process.calls() / CALLS_TO_WARM))
                                : slowness));
    }

    /** Its tunnel has every other machine for a peer, and its host takes back a third of a busy core. A call then costs about 2.5 ms. */
    void makeHub() {
        burden = 2.3;
    }

    /** Stands for a warm-up that is too long to simulate: for so long, the first message to a peer finds its path open. */
    void openPathsFor(Duration time) {
        pathsOpenUntilNanos = sim.nowNanos() + time.toNanos();
    }

    /** From now on it loses time to its host's other tenants. */
    void shareHost(long seed, IntSupplier crowdedPercent) {
        new SharedHost(sim, core, seed + name.hashCode(), crowdedPercent).start();
    }

    void priceCallsAt(IntSupplier percent) {
        callPercent = percent;
    }

    @Override
    public long messageNanos(Rpc.Lane lane, int bytes) {
        long bothWays = switch (lane) {
            case CONTROL -> 750_000;
            case WRITE -> 1_100_000;
            case QUERY, BULK -> 1_200_000;
        };
        // Writes and commands have ids that no seed decides, and whose encodings differ in length.
        int chargedBytes = lane == Rpc.Lane.WRITE || bytes < 1024 ? 0 : bytes;
        return bothWays * callPercent.getAsInt() / 200 + 10L * chargedBytes;
    }

    @Override
    public long coldPathNanos(long idleNanos) {
        if (idleNanos == Long.MAX_VALUE && sim.nowNanos() < pathsOpenUntilNanos) {
            return 0;
        }
        return pathsClose && idleNanos > 30_000_000_000L ? 30_000_000 : 0;
    }

    void start(boolean uncompiled) {
        cold = uncompiled;
        process = sim.start(name);
        process.clock().runAt(1 + sim.random().nextDouble(-15e-6, 15e-6));
        process.runOn(core);
        // Timers and the system, collections, and the rare stalls of a virtual machine.
        recur(Duration.ofMillis(30), () -> (long) (2e6 * sim.random().nextExponential()));
        recur(Duration.ofSeconds(12), () -> sim.random().nextLong(10_000_000, 30_000_000));
        recur(Duration.ofMinutes(20), () -> sim.random().nextLong(50_000_000, 250_000_000));
    }

    private void recur(Duration meanGap, LongSupplier nanos) {
        process.schedule(Duration.ofNanos((long) (sim.random().nextExponential() * (double) meanGap.toNanos())), () -> {
            core.spend(nanos.getAsLong());
            recur(meanGap, nanos);
        });
    }

    public SimNode process() {
        return process;
    }

    Map<String, Long> callsByName() {
        return process == null ? new TreeMap<>() : process.callsByName();
    }

    long freeAtNanos() {
        return core.freeAtNanos();
    }

    long busyNanos() {
        return core.busyNanos();
    }

    /** Charges the task that is running. */
    public void spend(long nanos) {
        core.spend(nanos);
    }

    /** Works for that long, by turns with the machine's other tasks. */
    public void compute(Duration work, Runnable then) {
        process.schedule(Duration.ZERO, () -> {
            if (work.isPositive()) {
                core.spend(Math.min(SLICE_NANOS, work.toNanos()));
                compute(work.minusNanos(SLICE_NANOS), then);
            } else {
                then.run();
            }
        });
    }
}

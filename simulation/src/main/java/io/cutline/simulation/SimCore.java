package io.cutline.simulation;

import io.cutline.core.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;

/**
 * The one core of a simulated machine. A task runs in no time, and is charged for afterwards: what it sends leaves when that is paid,
 * and other tasks wait their turn until then.
 */
public final class SimCore {
    /** What the machine pays for its network. */
    public interface Tariff {
        /** To send one message of a call, or to receive it. */
        long messageNanos(Rpc.Lane lane, int bytes);

        /** The delay of a message to a peer that this machine has sent nothing to for so long. */
        long coldPathNanos(long idleNanos);
    }

    private final Simulation simulation;
    private final Tariff tariff;
    private final DoubleSupplier slowness;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final Map<String, Long> lastSentNanos = new HashMap<>();
    private long freeAtNanos;
    private long spentNanos;

    /** @param slowness how many times longer than usual all work takes just now */
    public SimCore(Simulation simulation, Tariff tariff, DoubleSupplier slowness) {
        this.simulation = simulation;
        this.tariff = tariff;
        this.slowness = slowness;
    }

    /** All the time that it has been busy for. */
    public long busyNanos() {
        return spentNanos - owedNanos();
    }

    public void spend(long nanos) {
        long took = (long) ((double) nanos * slowness.getAsDouble());
        freeAtNanos = Math.max(freeAtNanos, simulation.nowNanos()) + took;
        spentNanos += took;
    }

    /** Its host gives the core to somebody else for so long, which does not count as busy. */
    public void lose(long nanos) {
        freeAtNanos = Math.max(freeAtNanos, simulation.nowNanos()) + nanos;
    }

    /** When it will have paid for what it has done so far, in true time. */
    public long freeAtNanos() {
        return simulation.nowNanos() + owedNanos();
    }

    private long owedNanos() {
        return Math.max(0, freeAtNanos - simulation.nowNanos());
    }

    void payFor(Rpc.Lane lane, int bytes) {
        spend(tariff.messageNanos(lane, bytes));
    }

    void send(String peer, Rpc.Lane lane, int bytes, Runnable departure) {
        payFor(lane, bytes);
        Long last = lastSentNanos.put(peer, simulation.nowNanos());
        long idleNanos = last == null ? Long.MAX_VALUE : simulation.nowNanos() - last;
        simulation.afterNanos(owedNanos() + tariff.coldPathNanos(idleNanos), departure);
    }

    void inTurn(Runnable task) {
        if (waiting.isEmpty() && owedNanos() == 0) {
            task.run();
            return;
        }
        waiting.add(task);
        if (waiting.size() == 1) {
            simulation.afterNanos(owedNanos(), this::runWaiting);
        }
    }

    private void runWaiting() {
        while (!waiting.isEmpty() && owedNanos() == 0) {
            waiting.getFirst().run();
            waiting.removeFirst();
        }
        if (!waiting.isEmpty()) {
            simulation.afterNanos(owedNanos(), this::runWaiting);
        }
    }
}

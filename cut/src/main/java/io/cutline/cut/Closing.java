package io.cutline.cut;

import io.cutline.cluster.data.ReplyGates;
import io.cutline.core.knob.Knob;
import io.cutline.core.rpc.Scheduler;
import io.cutline.cut.CutCalls.Turnout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Has one node's children close their gates for one round. Runs only on the scheduler's thread.
 *
 * <p>A gate stays closed until the last has closed. So children are called in waves, the slowest first, and each wave only when the one
 * before has replied. A node that is distant or often stalls then holds up its own writes, and no others. One that is silent is not waited for.
 */
final class Closing {
    /** A child joins a wave whose slowest takes no more than so many times as long. Each further wave costs all earlier ones a round trip. */
    private static final Knob WAVE_SPREAD = new Knob("gates.wave_spread", 3, 1);

    /** @param close sends the call, and completes on the scheduler's thread */
    record Child(Link link, long usualNanos, boolean answers, Supplier<CompletableFuture<Turnout>> close) {}

    private final Scheduler scheduler;
    private final long graceNanos;
    private final CompletableFuture<Turnout> done = new CompletableFuture<>();
    private Turnout turnout = new Turnout(false, false, Map.of());

    private Closing(Scheduler scheduler, long graceNanos) {
        this.scheduler = scheduler;
        this.graceNanos = graceNanos;
    }

    /** Completes once each child has replied, or is later than usual by more than the grace. It never fails. */
    static CompletableFuture<Turnout> of(List<Child> children, Scheduler scheduler, long graceNanos) {
        Closing closing = new Closing(scheduler, graceNanos);
        List<Child> awaited = new ArrayList<>();
        for (Child child : children) {
            if (closing.isWorthWaitingFor(child)) {
                awaited.add(child);
            } else {
                var _ = child.close().get();
                closing.turnout = closing.turnout.and(new Turnout(
                        child.link().closings().hasLeader() && child.answers(),
                        false,
                        child.answers() ? child.link().closings().givenUp() : Map.of()));
            }
        }
        awaited.sort(Comparator.comparingLong(Child::usualNanos).reversed());
        closing.callNextWave(awaited);
        return closing.done;
    }

    /** A branch without leaders holds no replies. But its reading dates the cut there, which is worth a short wait. */
    private boolean isWorthWaitingFor(Child child) {
        ClosingRecord record = child.link().closings();
        return child.answers()
                && !record.isOverdue()
                && child.usualNanos() < (record.hasLeader() ? ReplyGates.mostClosedNanos() : graceNanos);
    }

    private void callNextWave(List<Child> slowestFirst) {
        if (slowestFirst.isEmpty()) {
            done.complete(turnout);
            return;
        }
        long slowestNanos = slowestFirst.getFirst().usualNanos();
        List<Child> wave = slowestFirst.stream()
                .takeWhile(child -> slowestNanos <= WAVE_SPREAD.value() * child.usualNanos() + graceNanos / 2)
                .toList();
        List<CompletableFuture<Turnout>> replies =
                wave.stream().map(child -> child.close().get()).toList();
        CompletableFuture<Void> over = new CompletableFuture<>();
        // A timer that fires after a stall of this node goes behind the replies that came meanwhile.
        Scheduler.Timer patience = scheduler.schedule(
                Duration.ofNanos(slowestNanos * 5 / 4 + graceNanos),
                () -> scheduler.execute(() -> over.complete(null)));
        CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> over.complete(null));
        over.thenRun(() -> {
            patience.cancel();
            for (int i = 0; i < wave.size(); i++) {
                count(wave.get(i).link().closings(), replies.get(i));
            }
            callNextWave(slowestFirst.subList(wave.size(), slowestFirst.size()));
        });
    }

    private void count(ClosingRecord record, CompletableFuture<Turnout> reply) {
        if (reply.state() == Future.State.SUCCESS) {
            turnout = turnout.and(reply.resultNow());
        } else {
            record.noteMissed();
            turnout = turnout.and(new Turnout(record.hasLeader(), record.hasLeader(), record.givenUp()));
        }
    }
}

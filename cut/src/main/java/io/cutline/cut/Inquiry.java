package io.cutline.cut;

import io.cutline.cut.CutCalls.Answers;
import io.cutline.cut.CutCalls.Bracket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A question to one branch about one instant, until its head's clock is bracketed. Only {@link Bracketing} makes any. Runs only on the scheduler's thread.
 *
 * <p>For a distant head that takes a round trip, so it is asked about a forecast meanwhile. What a leader vouches for holds at any
 * instant in its bracket. So those answers count once the forecast is found to contain the true bracket, and otherwise never.
 */
final class Inquiry {
    interface Call {
        void ask(Bracket bracket, Consumer<Answers> answers);
    }

    private final long early;
    private final long late;
    private final long sinceNanos;
    private final Supplier<Optional<ClockSamples>> clock;
    private final Call call;
    private final Consumer<Answers> answers;
    private final CompletableFuture<Void> borneOut = new CompletableFuture<>();

    private Optional<Bracket> forecast = Optional.empty();

    /** At the instant, this node's clock read from {@code early} to {@code late}. */
    Inquiry(
            long early,
            long late,
            long sinceNanos,
            Supplier<Optional<ClockSamples>> clock,
            Call call,
            Consumer<Answers> answers) {
        this.early = early;
        this.late = late;
        this.sinceNanos = sinceNanos;
        this.clock = clock;
        this.call = call;
        this.answers = answers;
    }

    /** True when nothing is left to ask. */
    boolean pursue(long nowNanos) {
        if (nowNanos - sinceNanos > CutCalls.ROUND_LIMIT.toNanos()) {
            return true;
        }
        Optional<Bracket> bracket = clock.get().flatMap(samples -> samples.bracket(early, late));
        bracket.ifPresentOrElse(this::settle, () -> forecast = forecast.or(this::askAhead));
        return bracket.isPresent();
    }

    private Optional<Bracket> askAhead() {
        Optional<Bracket> likely = clock.get().flatMap(samples -> samples.forecast(early, late));
        likely.ifPresent(bracket -> call.ask(bracket, heard -> borneOut.thenRun(() -> answers.accept(heard))));
        return likely;
    }

    private void settle(Bracket proven) {
        if (forecast.filter(asked -> asked.contains(proven)).isPresent()) {
            borneOut.complete(null);
        } else {
            call.ask(proven, answers);
        }
    }
}

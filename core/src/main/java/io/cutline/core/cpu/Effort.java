package io.cutline.core.cpu;

import java.util.function.Supplier;

/**
 * Brings a statement's checkpoint to code that does not know whom it works for: the parser, the planner, an expression. Whoever
 * starts the work runs it {@link #under} a checkpoint, every loop whose length a client chooses says what it {@linkplain #spend
 * spends}, and every so many steps the checkpoint runs. It may let others have the core, and it stops the work by throwing.
 *
 * <p>So code that spends must leave nothing shared half changed if it throws, must hold no lock outside {@link
 * CpuScheduler#keepingCore}, and must not be run by a static initializer outside {@link #unstoppable}. Under no checkpoint,
 * spending does nothing.
 */
public final class Effort {
    /** A step is about a nanosecond: a look at one character or digit. */
    private static final long STEPS_PER_CHECKPOINT = 1 << 14;

    private static final long STEPS_PER_ITEM = 64;

    private static final ScopedValue<Effort> CURRENT = ScopedValue.newInstance();

    private final Runnable checkpoint;
    private long steps;

    private Effort(Runnable checkpoint) {
        this.checkpoint = checkpoint;
    }

    /**
     * @param checkpoint runs on this thread, and on those that it {@linkplain CpuScheduler#start starts} for its own task. Once it
     *     has thrown it must always throw, since some work goes on after errors
     */
    public static <T> T under(Runnable checkpoint, Supplier<T> work) {
        return ScopedValue.where(CURRENT, new Effort(checkpoint)).call(work::get);
    }

    public static void under(Runnable checkpoint, Runnable work) {
        ScopedValue.where(CURRENT, new Effort(checkpoint)).run(work);
    }

    /** The same work, for another thread, under the caller's checkpoint. */
    static Runnable handedOn(Runnable work) {
        if (!CURRENT.isBound()) {
            return work;
        }
        Runnable checkpoint = CURRENT.get().checkpoint;
        return () -> under(checkpoint, work);
    }

    /** For work that is done once for everyone, by whoever needs it first. */
    public static void unstoppable(Runnable work) {
        under(() -> {}, work);
    }

    public static void spend(long steps) {
        if (CURRENT.isBound()) {
            CURRENT.get().add(steps);
        }
    }

    /** Spends what it takes to visit a token, a node of a tree, or a boxed value. */
    public static void step() {
        spend(STEPS_PER_ITEM);
    }

    /** Runs the checkpoint now, as after an error that may have come from it. */
    public static void check() {
        spend(STEPS_PER_CHECKPOINT);
    }

    private void add(long more) {
        steps += more;
        if (steps >= STEPS_PER_CHECKPOINT) {
            checkpoint.run();
            steps = 0;
        }
    }
}

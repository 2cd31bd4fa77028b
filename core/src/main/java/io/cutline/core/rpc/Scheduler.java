package io.cutline.core.rpc;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A monotonic clock, and one thread that runs tasks in turn. Any thread may call it. Tasks must not block. */
public interface Scheduler extends Executor {
    /** This node's clock. It means nothing on another node, or after a restart. */
    long nanoTime();

    /** For a wait whose end must also have come on other nodes. A scheduler with several such users gives them one clock. */
    default AwakeClock awakeClock() {
        return new AwakeClock(this);
    }

    Timer schedule(Duration delay, Runnable task);

    /** Runs a task now, and again {@code pause} after each run ends, even if that run threw. */
    default void repeat(Duration pause, Runnable task) {
        repeat(() -> pause, task);
    }

    /** The same, where the pause may change. */
    default void repeat(Supplier<Duration> pause, Runnable task) {
        execute(new Runnable() {
            @Override
            public void run() {
                try {
                    task.run();
                } finally {
                    schedule(pause.get(), this);
                }
            }
        });
    }

    /** A task that has yet to run. */
    interface Timer {
        void cancel();
    }
}

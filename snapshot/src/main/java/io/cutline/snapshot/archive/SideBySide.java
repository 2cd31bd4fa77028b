package io.cutline.snapshot.archive;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.lucene.search.TaskExecutor;
import org.apache.lucene.util.IOFunction;

/** Runs blocking calls on a few threads of their own. */
public final class SideBySide {
    private SideBySide() {}

    /** The results, in order. After a failure no more is begun, and it is thrown once the calls under way have ended. */
    public static <T, R> List<R> map(Collection<T> items, int atOnce, IOFunction<T, R> call) throws IOException {
        List<Callable<R>> calls =
                items.stream().<Callable<R>>map(item -> () -> call.apply(item)).toList();
        if (atOnce == 1) {
            return new TaskExecutor(Runnable::run).invokeAll(calls);
        }
        // The caller's thread takes part.
        try (ExecutorService threads = Executors.newFixedThreadPool(
                atOnce - 1, Thread.ofPlatform().name("snapshot-", 0).daemon().factory())) {
            return new TaskExecutor(threads).invokeAll(calls);
        }
    }
}

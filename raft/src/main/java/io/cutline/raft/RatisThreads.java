package io.cutline.raft;

import static io.cutline.raft.RatisInternals.call;
import static io.cutline.raft.RatisInternals.field;
import static io.cutline.raft.RatisInternals.method;
import static io.cutline.raft.RatisInternals.reflect;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/** How Ratis's two threads that use the disk end. It waits too long for the one that applies, and too little for the one that writes. */
final class RatisThreads {
    private static final Method STATE =
            method(reflect(() -> Class.forName("org.apache.ratis.server.impl.RaftServerImpl")), "getState");
    private static final Method UPDATER = method(STATE.getReturnType(), "getStateMachineUpdater");
    private static final Field STOP_INDEX = field(UPDATER.getReturnType(), "stopIndex");
    private static final Method WAKE = method(UPDATER.getReturnType(), "notifyUpdater");
    private static final Field WORKER = field(SegmentedRaftLog.class, "fileLogWorker");
    private static final Field EXECUTOR = field(WORKER.getType(), "workerThreadExecutor");

    private RatisThreads() {}

    /**
     * A close reads the log up to the commit index first, and spins for ever if a read fails. This ends that thread after the entry
     * in hand, also if it is spinning already.
     */
    @SuppressWarnings("unchecked")
    static void stopApplying(RaftServer.Division division) {
        Object updater = call(UPDATER, call(STATE, division));
        ((AtomicReference<Long>) reflect(() -> STOP_INDEX.get(updater))).set(Long.MIN_VALUE);
        call(WAKE, updater);
    }

    /**
     * After three seconds a close would free the writer's buffer and unlock the folder. A writer that the disk had held up would then
     * go on among the next run's files.
     */
    static void awaitWriterAtClose(RaftServer.Division division) {
        reflect(() -> {
            Object worker = WORKER.get(division.getRaftLog());
            EXECUTOR.set(worker, new Awaited((ExecutorService) EXECUTOR.get(worker), worker.toString()));
            return worker;
        });
    }

    /** The writer's executor, but with no limit on the wait for its end. */
    private static final class Awaited extends AbstractExecutorService {
        private final ExecutorService executor;
        private final String threadName;

        Awaited(ExecutorService executor, String threadName) {
            this.executor = executor;
            this.threadName = threadName;
        }

        @Override
        public boolean awaitTermination(long timeout, TimeUnit unit) {
            // After some errors the writer closes Ratis itself, and then writes no more.
            if (!Thread.currentThread().getName().equals(threadName)) {
                executor.close();
            }
            return true;
        }

        @Override
        public void execute(Runnable task) {
            executor.execute(task);
        }

        @Override
        public void shutdown() {
            executor.shutdown();
        }

        @Override
        public List<Runnable> shutdownNow() {
            return executor.shutdownNow();
        }

        @Override
        public boolean isShutdown() {
            return executor.isShutdown();
        }

        @Override
        public boolean isTerminated() {
            return executor.isTerminated();
        }
    }
}

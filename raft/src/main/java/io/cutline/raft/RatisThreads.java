package io.cutline.raft;

import static io.cutline.raft.RatisInternals.call;
import static io.cutline.raft.RatisInternals.field;
import static io.cutline.raft.RatisInternals.method;
import static io.cutline.raft.RatisInternals.reflect;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/** How Ratis's two threads that use the disk wake and end. It waits too long for the one that applies, and too little for the one that writes. */
final class RatisThreads {
    private static final Method STATE =
            method(reflect(() -> Class.forName("org.apache.ratis.server.impl.RaftServerImpl")), "getState");
    private static final Method UPDATER = method(STATE.getReturnType(), "getStateMachineUpdater");
    private static final Field STOP_INDEX = field(UPDATER.getReturnType(), "stopIndex");
    private static final Method WAKE = method(UPDATER.getReturnType(), "notifyUpdater");
    private static final Field SIGNAL = field(UPDATER.getReturnType(), "awaitForSignal");
    private static final Field SERVER_EXECUTOR = field(STATE.getDeclaringClass(), "serverExecutor");
    private static final Field WORKER = field(SegmentedRaftLog.class, "fileLogWorker");
    private static final Field EXECUTOR = field(WORKER.getType(), "workerThreadExecutor");

    /** The thread that applies is signalled of all that it waits for, and would still look ten times a second. */
    private static final Duration LOOK_UNASKED_EVERY = Duration.ofSeconds(2);

    private static final ScopedValue<Boolean> IN_APPEND = ScopedValue.newInstance();

    private RatisThreads() {}

    /** Leaves out the wakes that do no work. */
    static void spareWakes(RaftServer.Division division) {
        reflect(() -> {
            Object updater = call(UPDATER, call(STATE, division));
            SIGNAL.set(updater, new Signal(LOOK_UNASKED_EVERY));
            // In case a signal went to the one that was replaced.
            call(WAKE, updater);
            String writerName = WORKER.get(division.getRaftLog()).toString();
            SERVER_EXECUTOR.set(division, new InPlace((ExecutorService) SERVER_EXECUTOR.get(division), writerName));
            return division;
        });
    }

    /** Passes an append to Ratis. One without entries is answered on this thread, and any other on the log's writer. */
    static CompletableFuture<AppendEntriesReplyProto> append(RaftServer server, AppendEntriesRequestProto request)
            throws IOException {
        return ScopedValue.where(IN_APPEND, true).call(() -> server.appendEntriesAsync(request));
    }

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

    /** Ratis would wake a thread of its pool only to raise the commit index and make the reply to an append. */
    private static final class InPlace extends ForwardingExecutor {
        private final String writerName;

        InPlace(ExecutorService executor, String writerName) {
            super(executor);
            this.writerName = writerName;
        }

        @Override
        public void execute(Runnable task) {
            if (IN_APPEND.isBound() || Thread.currentThread().getName().equals(writerName)) {
                task.run();
            } else {
                executor.execute(task);
            }
        }
    }

    /** The writer's executor, but with no limit on the wait for its end. */
    private static final class Awaited extends ForwardingExecutor {
        private final String threadName;

        Awaited(ExecutorService executor, String threadName) {
            super(executor);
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
    }
}

package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.NoReply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Has a task run by the first of some nodes. The next is asked too as soon as that one is lost or falls silent. */
final class JoinTaskCall implements AutoCloseable {
    /** A task may queue and run for as long as its query may, so it is pings that find a dead node. */
    private static final Duration TIMEOUT = Duration.ofDays(1);

    private static final Duration WATCH_PAUSE = Duration.ofMillis(50);
    /** Longer than for a scan, since a task is much work to do twice, and nodes that run one collect much garbage. */
    private static final Duration HEDGE_AFTER = Duration.ofMillis(400);

    private static final Duration LOST_AFTER = Duration.ofSeconds(2);

    /** Empty if every node was lost. */
    final CompletableFuture<Optional<JoinTask.Reply>> result = new CompletableFuture<>();

    private final Coordinator coordinator;
    private final JoinTask task;
    private final List<String> nodes;
    private final Memory memory;
    private final AtomicInteger asked = new AtomicInteger();
    private final AtomicInteger lost = new AtomicInteger();

    /** @param memory is charged for the reply from when it arrives, until this is closed */
    JoinTaskCall(Coordinator coordinator, JoinTask task, List<String> nodes, Memory memory) {
        this.memory = memory.part();
        this.coordinator = coordinator;
        this.task = task;
        this.nodes = nodes;
    }

    void start() {
        ask(0);
    }

    /** Does nothing if the node at that position has been asked already, or there is none. */
    private void ask(int position) {
        if (position < nodes.size() && !result.isDone() && asked.compareAndSet(position, position + 1)) {
            CompletableFuture<JoinTask.Reply> call =
                    coordinator.host().transport().call(nodes.get(position), JoinTask.RUN, task, TIMEOUT);
            result.whenComplete((_, _) -> call.cancel(false));
            call.whenComplete((reply, error) -> settle(position, reply, error));
            watch(position, call, Duration.ZERO);
        }
    }

    /** @param watched adds up planned pauses, so that an old silence does not end a call that has only just begun */
    private void watch(int position, CompletableFuture<?> call, Duration watched) {
        if (call.isDone()) {
            return;
        }
        Duration silence = coordinator.exchanges().silenceOf(nodes.get(position));
        if (silence.compareTo(HEDGE_AFTER) > 0) {
            ask(position + 1);
        }
        if (silence.compareTo(LOST_AFTER) > 0 && watched.compareTo(HEDGE_AFTER) > 0) {
            call.cancel(false);
        } else {
            coordinator
                    .host()
                    .scheduler()
                    .schedule(WATCH_PAUSE, () -> watch(position, call, watched.plus(WATCH_PAUSE)));
        }
    }

    private void settle(int position, JoinTask.Reply reply, Throwable error) {
        if (error == null) {
            take(reply);
        } else if (!blamesNode(CutlineException.of(error))) {
            result.completeExceptionally(error);
        } else if (!result.isDone() && lost.incrementAndGet() < nodes.size()) {
            ask(position + 1);
        } else {
            result.complete(Optional.empty());
        }
    }

    /** Rows may wait long for a slow reader. Those that there is no room for are dropped, to be made again when wanted. */
    private synchronized void take(JoinTask.Reply reply) {
        if (!result.isDone()) {
            result.complete(Optional.of(memory.trySet(reply.bytes()) ? reply : JoinTask.Reply.noRoom(reply.stats())));
        }
    }

    /** A node that is cut off from others finds shards unavailable that are not. */
    private static boolean blamesNode(CutlineException error) {
        return error instanceof NoReply || error.code() == ErrorCode.CANCELLED || error.code() == ErrorCode.UNAVAILABLE;
    }

    JoinTask task() {
        return task;
    }

    /** The nodes that were asked, in order. */
    List<String> asked() {
        return nodes.subList(0, asked.get());
    }

    /** How many nodes were lost, or fell silent so that the next was asked. */
    int retries() {
        return Math.max(lost.get(), asked.get() - 1);
    }

    @Override
    public void close() {
        result.cancel(false);
        memory.close();
    }
}

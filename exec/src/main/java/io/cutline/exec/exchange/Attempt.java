package io.cutline.exec.exchange;

import io.cutline.core.rpc.Scheduler;
import io.cutline.net.health.Peer;
import io.cutline.plan.physical.ShardCursor;
import java.util.List;

/** A task under way. It is open for only as long as its splits' cursors are those that it was sent with. */
final class Attempt {
    final String node;
    final Peer peer;
    final List<Split> splits;
    final Stage.Task<?> task;
    final long sentNanos;
    /** Whether it is the only attempt at its splits so far. */
    final boolean first;

    /** Whether it is among its exchange's {@link Siblings}. */
    boolean isSibling;

    private final List<ShardCursor> cursors;
    private final long workNanos;
    private Scheduler.Timer timer = () -> {};
    private boolean open = true;
    private long silentNanos;

    Attempt(String node, Peer peer, List<Split> splits, List<ShardCursor> cursors, Stage.Task<?> task, long sentNanos) {
        this.node = node;
        this.peer = peer;
        this.splits = splits;
        this.cursors = cursors;
        this.task = task;
        this.sentNanos = sentNanos;
        first = splits.getFirst().isIdle();
        splits.forEach(split -> split.add(this));
        workNanos = task.workNanos();
        peer.requestOpened(task.team(), workNanos);
    }

    boolean isOpen() {
        return open;
    }

    /** Whether its page would begin exactly where the last of each of its splits ended. */
    boolean isCurrent() {
        return cursors.equals(Split.cursorsInTurn(splits));
    }

    void watchBy(Scheduler.Timer next) {
        timer = next;
    }

    /**
     * How long the node has been silent while this one listened. It adds up the planned pauses between looks, not the
     * real ones, so that a coordinator which was itself paused blames nobody.
     */
    long countSilence(long pauseNanos) {
        silentNanos = Math.min(silentNanos + pauseNanos, peer.unansweredNanos());
        return silentNanos;
    }

    boolean isLastResort() {
        return splits.stream().anyMatch(Split::hasAskedAllReplicas);
    }

    /** All that may be asked for any of its splits. */
    List<String> nodes() {
        return splits.stream()
                .flatMap(split -> split.nodes().stream())
                .distinct()
                .toList();
    }

    /** The splits that no later attempt covers. */
    List<Split> unhedged() {
        return splits.stream().filter(split -> split.attempts.getLast() == this).toList();
    }

    void close() {
        assert open;
        open = false;
        timer.cancel();
        splits.forEach(split -> split.attempts.remove(this));
        peer.requestClosed(task.team(), workNanos);
    }

    /** From now on its reply is ignored. The node is told to stop, if it has not. */
    void abandon() {
        close();
        task.abandoned();
        task.reply().cancel(false);
    }
}

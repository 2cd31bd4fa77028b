package io.cutline.exec.exchange;

import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Work of one split, which its sender can do itself if no other node will. Its {@link Exchange} then ends with cursors
 * {@link Exchange#unread}. A node that is slow but alive is waited for unless it straggles, since doing the work twice would add load just when
 * there is too much.
 *
 * @param <R> a reply. The node keeps no position between calls, so any call can be made again anywhere
 */
public interface RemoteWork<R> {
    /** The cursors of work that is done whole or not at all. */
    List<ShardCursor> WHOLE = List.of(ShardCursor.start(0, 0));

    /**
     * @param nodes in order of preference. Each is asked at most once for each page
     * @param hedgeAfter how long one may be silent before the next is asked too
     * @param lostAfter and before it is given up
     */
    record Route(List<String> nodes, Duration hedgeAfter, Duration lostAfter) {}

    record Answer<R>(String node, R reply) {}

    /** Cancelling the future should stop it. */
    CompletableFuture<R> send(String node, List<ShardCursor> cursors);

    /** Where the work goes on after this reply. Empty if the node has declined it. */
    default Optional<List<ShardCursor>> remaining(R reply) {
        return Optional.of(List.of());
    }

    /** Whether the call under way has taken so much longer than others like it that the next node should be asked too. */
    default boolean isStraggling() {
        return false;
    }

    /** The memory that the reply takes while it waits for the reader. */
    default long bytes(R reply) {
        return 0;
    }
}

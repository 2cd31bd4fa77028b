package io.cutline.exec.exchange;

import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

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

    /** Work of one call, which straggles once it has taken so long. */
    static <R> RemoteWork<R> quick(Duration patience, Function<String, CompletableFuture<R>> call) {
        return new RemoteWork<>() {
            @Override
            public CompletableFuture<R> send(String node, List<ShardCursor> cursors) {
                return call.apply(node);
            }

            @Override
            public Optional<Duration> patience() {
                return Optional.of(patience);
            }
        };
    }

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

    /** The time after which any call counts as straggling, for work that is quick wherever a node is sound. */
    default Optional<Duration> patience() {
        return Optional.empty();
    }

    /** The memory that the reply takes while it waits for the reader. */
    default long bytes(R reply) {
        return 0;
    }
}

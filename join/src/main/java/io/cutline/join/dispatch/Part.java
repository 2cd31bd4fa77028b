package io.cutline.join.dispatch;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.join.worker.Cursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What remains of a scan in one replication group, whose shards have their copies on the same nodes. */
final class Part {
    private static final long LEAST_REST_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MOST_REST_NANOS = Duration.ofMillis(200).toNanos();
    private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();
    /** A follower may not learn that a write is committed until a new leader is elected. */
    private static final long LONG_PATIENCE_NANOS = Duration.ofSeconds(15).toNanos();

    /** Why a copy gave nothing. It is {@code passing} if the copy is sound and will serve soon. */
    record Setback(long atNanos, ErrorCode code, String why, boolean passing) {}

    /** The group's position in its index. */
    final int group;

    final List<Attempt> attempts = new ArrayList<>(2);
    private List<Cursor> cursors;
    /** The last from each node, since the cursors last moved. */
    private final Map<String, Setback> setbacks = new TreeMap<>();

    private long stuckSinceNanos;

    Part(int group, List<Cursor> cursors) {
        this.group = group;
        this.cursors = cursors;
    }

    List<Cursor> cursors() {
        return cursors;
    }

    /** Says whether these differ from the cursors that it had. */
    boolean moveTo(List<Cursor> remaining) {
        if (remaining.equals(cursors)) {
            return false;
        }
        cursors = remaining;
        setbacks.clear();
        return true;
    }

    void setBack(String node, Setback setback) {
        if (setbacks.isEmpty()) {
            stuckSinceNanos = setback.atNanos();
        }
        setbacks.put(node, setback);
    }

    boolean wasSetBackBy(String node) {
        return setbacks.containsKey(node);
    }

    /** Not if the node is at work on it already. One that gave nothing is left alone for longer each time. */
    boolean mayAsk(String node, long nowNanos) {
        for (Attempt attempt : attempts) {
            if (attempt.node.equals(node)) {
                return false;
            }
        }
        Setback last = setbacks.get(node);
        return last == null
                || nowNanos - last.atNanos()
                        >= Math.clamp((last.atNanos() - stuckSinceNanos) / 2, LEAST_REST_NANOS, MOST_REST_NANOS);
    }

    /** Whether every copy has been failing for so long that the query should. */
    boolean isHopeless(List<String> members) {
        long patience = setbacks.values().stream().anyMatch(Setback::passing) ? LONG_PATIENCE_NANOS : PATIENCE_NANOS;
        for (String node : members) {
            // Each must have failed after the patience ran out, so that a pause of this node condemns none.
            if (!wasSetBackBy(node) || setbacks.get(node).atNanos() - stuckSinceNanos < patience) {
                return false;
            }
        }
        return true;
    }

    CutlineException failure(String index) {
        List<ErrorCode> codes =
                setbacks.values().stream().map(Setback::code).distinct().toList();
        String shards = cursors.stream().map(cursor -> "" + cursor.shard()).collect(Collectors.joining(", "));
        String reasons = setbacks.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue().why())
                .collect(Collectors.joining("; "));
        return (codes.size() == 1 ? codes.getFirst() : ErrorCode.UNAVAILABLE)
                .error("no copy can serve shard ", shards, " of index ", index, " (", reasons, ")");
    }
}

package io.cutline.exec.exchange;

import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What remains of a scan in one replication group, whose shards have their replicas on the same nodes, or in a range of groups. */
final class Split {
    private static final long LEAST_REST_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MOST_REST_NANOS = Duration.ofMillis(200).toNanos();
    /** Three seconds, and one more for which a single lost ping can hide a node that is there. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();
    /** A follower may not learn that a write is committed until a new leader is elected. */
    private static final long LONG_PATIENCE_NANOS = Duration.ofSeconds(15).toNanos();

    /** A replica that has dropped a cut never gets it back, so there is nothing to wait for. */
    private static final long EXPIRED_PATIENCE_NANOS = Duration.ofMillis(20).toNanos();

    /** Failures that are further apart than this say nothing of the time between them. */
    private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** A time in which a replica gave nothing, and why. It is {@code passing} if the replica is sound and will serve soon. */
    record Setback(long fromNanos, long toNanos, ErrorCode code, String why, boolean passing, boolean silent) {
        static Setback of(ScanReply.Reason refusal, long nanos) {
            return switch (refusal) {
                case BEHIND -> new Setback(nanos, nanos, ErrorCode.UNAVAILABLE, "behind the cut", true, false);
                case EXPIRED ->
                    new Setback(nanos, nanos, ErrorCode.CUT_UNAVAILABLE, "no longer has the cut", false, false);
                case NO_TRUSTED_REPLICA ->
                    new Setback(nanos, nanos, ErrorCode.UNAVAILABLE, "no trusted replica", false, false);
            };
        }

        private Setback followedBy(Setback next) {
            return next.fromNanos - toNanos > LONGEST_GAP_NANOS
                    ? next
                    : new Setback(fromNanos, next.toNanos, next.code, next.why, next.passing, next.silent);
        }
    }

    /** Only a coordinator that asks a group's replicas itself may find that none can serve. The others ask each node once. */
    enum Kind {
        GROUP,
        /** A group, in a relay's scan. */
        ON_RELAY,
        /** Several groups, for a relay. */
        RANGE
    }

    /** The position in its index of the group whose members may be asked. */
    final int group;

    private final Kind kind;
    private boolean givenUp;

    final List<Attempt> attempts = new ArrayList<>(2);
    private List<ShardCursor> cursors;
    /** The last from each node, since the cursors last moved. */
    private final Map<String, Setback> setbacks = new TreeMap<>();

    Split(int group, List<ShardCursor> cursors, Kind kind) {
        this.group = group;
        this.kind = kind;
        this.cursors = cursors;
    }

    /** In rising order of shard. */
    static List<ShardCursor> cursorsOf(List<Split> parts) {
        return sorted(parts.stream().flatMap(part -> part.cursors.stream()));
    }

    private static List<ShardCursor> sorted(Stream<ShardCursor> cursors) {
        return cursors.sorted(Comparator.comparingInt(ShardCursor::shard)).toList();
    }

    boolean isRange() {
        return kind == Kind.RANGE;
    }

    List<ShardCursor> cursors() {
        return cursors;
    }

    /** Takes its own from what remains of a request, and says whether they differ from the cursors that it had. */
    boolean moveTo(List<ShardCursor> ofRequest, GroupInfo own) {
        List<ShardCursor> remaining = ofRequest.isEmpty()
                ? List.of()
                : sorted(ofRequest.stream().filter(cursor -> isRange() || own.holds(cursor.shard())));
        if (remaining.equals(cursors)) {
            return false;
        }
        cursors = remaining;
        setbacks.clear();
        return true;
    }

    void setBack(String node, Setback setback) {
        setbacks.merge(node, setback, Setback::followedBy);
    }

    /** A relay has found no replica for some of it, and another would hardly do better. */
    void giveUp() {
        givenUp = true;
    }

    /** Whether it has to be left to the coordinator, group by group. */
    boolean isSpent(List<GroupInfo> groups) {
        return kind != Kind.GROUP
                && attempts.isEmpty()
                && (givenUp || setbacks.keySet().containsAll(groups.get(group).members()));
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
        if (last == null || kind != Kind.GROUP) {
            return last == null && !givenUp;
        }
        return nowNanos - last.toNanos()
                >= Math.clamp((last.toNanos() - last.fromNanos()) / 2, LEAST_REST_NANOS, MOST_REST_NANOS);
    }

    /** A node that has spoken since it was given up as silent deserves another try. */
    void forgiveThoseHeard(WorkerHealth peers, long nowNanos) {
        setbacks.entrySet()
                .removeIf(entry -> entry.getValue().silent()
                        && peers.get(entry.getKey()).silentNanos()
                                < nowNanos - entry.getValue().toNanos());
    }

    /** Whether all the replicas have been failing at once, for so long that the query should. */
    boolean isHopeless(List<String> members, long nowNanos) {
        if (kind != Kind.GROUP || !setbacks.keySet().containsAll(members)) {
            return false;
        }
        List<Setback> all = members.stream().map(setbacks::get).toList();
        long from = all.stream()
                .mapToLong(each -> each.fromNanos() - nowNanos)
                .max()
                .orElseThrow();
        long to =
                all.stream().mapToLong(each -> each.toNanos() - nowNanos).min().orElseThrow();
        if (all.stream().allMatch(each -> each.code() == ErrorCode.CUT_UNAVAILABLE)) {
            return to - from >= EXPIRED_PATIENCE_NANOS;
        }
        return to - from >= (all.stream().anyMatch(Setback::passing) ? LONG_PATIENCE_NANOS : PATIENCE_NANOS);
    }

    CutlineException failure(String index) {
        List<ErrorCode> codes =
                setbacks.values().stream().map(Setback::code).distinct().toList();
        String shards = cursors.stream().map(cursor -> "" + cursor.shard()).collect(Collectors.joining(", "));
        String reasons = setbacks.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue().why())
                .collect(Collectors.joining("; "));
        // A newer cut may do where one replica has dropped this one, whatever ails the others.
        ErrorCode mixed = codes.contains(ErrorCode.CUT_UNAVAILABLE) ? ErrorCode.CUT_UNAVAILABLE : ErrorCode.UNAVAILABLE;
        return (codes.size() == 1 ? codes.getFirst() : mixed)
                .error("no replica can serve shard ", shards, " of index ", index, " (", reasons, ")");
    }
}

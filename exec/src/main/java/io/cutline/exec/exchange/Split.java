package io.cutline.exec.exchange;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.exec.task.ScanReply;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Some cursors that travel together, the nodes that may be asked for them, and how those have fared. */
final class Split {
    private static final long LEAST_REST_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MOST_REST_NANOS = Duration.ofMillis(200).toNanos();
    /** Three seconds, and one more for which a single lost ping can hide a node that is there. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();
    /** A follower may not learn that a write is committed until a new leader is elected. */
    private static final long LONG_PATIENCE_NANOS = Duration.ofSeconds(15).toNanos();

    /** For silent replicas, relays included. A lost shard must fail its query within 10 s. */
    private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(8).toNanos();

    /** A replica that has dropped a cut never gets it back, so there is nothing to wait for. */
    private static final long EXPIRED_PATIENCE_NANOS = Duration.ofMillis(20).toNanos();

    /** How long work that was refused waits for the {@link RetryBudget}. */
    private static final long OVERLOAD_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final Comparator<ShardCursor> BY_SHARD = Comparator.comparingInt(ShardCursor::shard);
    private static final Comparator<ShardCursor> BY_PROGRESS =
            Comparator.comparingInt(ShardCursor::batch).thenComparingLong(ShardCursor::afterSeqNo);

    /** Failures that are further apart than this say nothing of the time between them. */
    private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** A time in which a replica gave nothing, and why. It is {@code passing} if the replica is sound and will serve soon. */
    record Setback(long fromNanos, long toNanos, ErrorCode code, String why, boolean passing, boolean silent) {
        static Setback of(ScanReply.Reason refusal, long nanos) {
            return switch (refusal) {
                case BEHIND -> new Setback(nanos, nanos, ErrorCode.UNAVAILABLE, "behind the cut", true, false);
                case COLD -> new Setback(nanos, nanos, ErrorCode.UNAVAILABLE, "still warming up", true, false);
                case EXPIRED ->
                    new Setback(nanos, nanos, ErrorCode.CUT_UNAVAILABLE, "no longer has the cut", false, false);
                case NO_TRUSTED_REPLICA ->
                    new Setback(nanos, nanos, ErrorCode.UNAVAILABLE, "no trusted replica", false, false);
            };
        }

        static Setback silence(long fromNanos, long toNanos) {
            return new Setback(fromNanos, toNanos, ErrorCode.UNAVAILABLE, "it is not answering", false, true);
        }

        private Setback followedBy(Setback next) {
            return next.fromNanos - toNanos > LONGEST_GAP_NANOS
                    ? next
                    : new Setback(fromNanos, next.toNanos, next.code, next.why, next.passing, next.silent);
        }
    }

    /** Only a coordinator that asks a group's replicas itself may find that none can serve. The others ask each node once. */
    enum Kind {
        /** One replication group's shards, which have their replicas on the same nodes. */
        GROUP,
        /** What can be left unread, for somebody else to do: a group in a relay's scan, or {@link RemoteWork}. */
        OPTIONAL,
        /** Several groups, for a relay. */
        RANGE
    }

    private final Kind kind;
    private final int homeShard;
    private List<String> nodes;
    private boolean givenUp;

    final List<Attempt> attempts = new ArrayList<>(2);
    private List<ShardCursor> cursors;
    /** The last from each node, since the cursors last moved. */
    private final Map<String, Setback> setbacks = new TreeMap<>();

    /** When the cursors that were last asked for were first asked for, be it from a relay. */
    private long askedNanos;

    private boolean asked;

    /** @param cursors in rising order of shard */
    Split(Kind kind, List<ShardCursor> cursors, int homeShard, List<String> nodes) {
        this.kind = kind;
        this.cursors = cursors;
        this.homeShard = homeShard;
        this.nodes = nodes;
    }

    /** In rising order of shard. */
    static List<ShardCursor> cursorsOf(List<Split> splits) {
        List<ShardCursor> all = new ArrayList<>(cursorsInTurn(splits));
        all.sort(BY_SHARD);
        return all;
    }

    static List<ShardCursor> cursorsInTurn(List<Split> splits) {
        if (splits.size() == 1) {
            return splits.getFirst().cursors;
        }
        List<ShardCursor> all = new ArrayList<>();
        for (Split split : splits) {
            all.addAll(split.cursors);
        }
        return all;
    }

    /** In a scan, the first shard of the group whose replicas are its nodes. */
    int homeShard() {
        return homeShard;
    }

    List<String> nodes() {
        return nodes;
    }

    void setNodes(List<String> current) {
        nodes = current;
    }

    boolean isIdle() {
        return attempts.isEmpty();
    }

    boolean isRange() {
        return kind == Kind.RANGE;
    }

    boolean isOptional() {
        return kind == Kind.OPTIONAL;
    }

    List<ShardCursor> cursors() {
        return cursors;
    }

    boolean has(int shard) {
        return positionOf(shard) >= 0;
    }

    private int positionOf(int shard) {
        return Collections.binarySearch(cursors, ShardCursor.start(shard, 0), BY_SHARD);
    }

    /** Takes its own from what remains of a task, and says whether they differ from the cursors that it had. */
    boolean moveTo(List<ShardCursor> ofTask) {
        List<ShardCursor> remaining = ofTask.isEmpty()
                ? List.of()
                : ofTask.stream()
                        .filter(cursor -> has(cursor.shard()))
                        .sorted(BY_SHARD)
                        .toList();
        if (remaining.equals(cursors)) {
            return false;
        }
        for (ShardCursor to : remaining) {
            if (BY_PROGRESS.compare(cursors.get(positionOf(to.shard())), to) > 0) {
                throw ErrorCode.INTERNAL.error("a cursor went back, from ", cursors, " to ", remaining);
            }
        }
        cursors = remaining;
        setbacks.clear();
        asked = false;
        return true;
    }

    void add(Attempt attempt) {
        askedNanos = asked ? askedNanos : attempt.sentNanos;
        asked = true;
        attempts.add(attempt);
    }

    /** For a part of a split that is divided. The time that the whole has waited is not granted again. */
    void succeed(Split whole) {
        askedNanos = whole.askedNanos;
        asked = whole.asked || whole.isSpent();
    }

    /** Whether its replicas' silence may fail the query. */
    boolean isOutOfTime(long nowNanos) {
        return kind == Kind.GROUP && asked && nowNanos - askedNanos >= LONGEST_WAIT_NANOS;
    }

    void setBack(String node, Setback setback) {
        setbacks.merge(node, setback, Setback::followedBy);
    }

    /** One node could not do it, and another would hardly do better. */
    void giveUp() {
        givenUp = true;
    }

    /** Whether it has to be left unread. */
    boolean isSpent() {
        return kind != Kind.GROUP
                && attempts.isEmpty()
                && (givenUp || setbacks.keySet().containsAll(nodes));
    }

    boolean wasSetBackBy(String node) {
        return setbacks.containsKey(node);
    }

    boolean hasMetOverload() {
        return !setbacks.isEmpty() && overloads().findAny().isPresent();
    }

    boolean hasWaitedOutOverload(long nowNanos) {
        return overloads().anyMatch(setback -> nowNanos - setback.fromNanos() > OVERLOAD_PATIENCE_NANOS);
    }

    private Stream<Setback> overloads() {
        return setbacks.values().stream().filter(setback -> setback.code() == ErrorCode.OVERLOADED);
    }

    /** Whether the node has not been asked for these cursors yet. */
    boolean isNewTo(String node) {
        return !givenUp && !isRunningOn(node) && !setbacks.containsKey(node);
    }

    /** Whether every replica has been asked, so that to give one up is a step towards failing the query. */
    boolean hasAskedAllReplicas() {
        return kind == Kind.GROUP && nodes.stream().noneMatch(this::isNewTo);
    }

    /** Whether some other node, which is worth trying, is at work on these cursors or has yet to be asked for them. */
    boolean hasAlternativeTo(String node, Predicate<String> isWorthTrying) {
        for (String other : nodes) {
            if (!other.equals(node) && !wasSetBackBy(other) && isWorthTrying.test(other)) {
                return true;
            }
        }
        return false;
    }

    private boolean isRunningOn(String node) {
        for (Attempt attempt : attempts) {
            if (attempt.node.equals(node)) {
                return true;
            }
        }
        return false;
    }

    /** Not if the node is at work on it already. One that gave nothing is left alone for longer each time. */
    boolean mayAsk(String node, long nowNanos) {
        Setback last = setbacks.get(node);
        if (last == null || kind != Kind.GROUP) {
            return isNewTo(node);
        }
        return !isRunningOn(node)
                && nowNanos - last.toNanos()
                        >= Math.clamp((last.toNanos() - last.fromNanos()) / 2, LEAST_REST_NANOS, MOST_REST_NANOS);
    }

    List<String> silentNodes() {
        return setbacks.keySet().stream()
                .filter(node -> setbacks.get(node).silent())
                .toList();
    }

    /** A node that has spoken since it was given up as silent deserves another try. */
    void forgiveThoseHeard(PeerHealth health, long nowNanos) {
        setbacks.entrySet()
                .removeIf(entry -> entry.getValue().silent()
                        && health.peer(entry.getKey()).nanosSinceHeard()
                                < nowNanos - entry.getValue().toNanos());
    }

    /** Whether all the replicas have been failing at once, for so long that the query should. */
    boolean isHopeless(long nowNanos) {
        if (kind != Kind.GROUP || !setbacks.keySet().containsAll(nodes)) {
            return false;
        }
        List<Setback> all = nodes.stream().map(setbacks::get).toList();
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

    List<String> reasons() {
        return setbacks.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue().why())
                .toList();
    }

    CutlineException failure(String stage) {
        List<ErrorCode> codes =
                setbacks.values().stream().map(Setback::code).distinct().toList();
        String shards = cursors.stream().map(cursor -> "" + cursor.shard()).collect(Collectors.joining(", "));
        String reasons = String.join("; ", reasons());
        // A newer cut may do where one replica has dropped this one, whatever ails the others.
        ErrorCode mixed = codes.contains(ErrorCode.CUT_UNAVAILABLE) ? ErrorCode.CUT_UNAVAILABLE : ErrorCode.UNAVAILABLE;
        return (codes.size() == 1 ? codes.getFirst() : mixed)
                .error("no replica can serve shard ", shards, " of ", stage, " (", reasons, ")");
    }
}

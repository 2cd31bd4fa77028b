package io.cutline.harness.check.seen;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** One thing that a client saw. */
public sealed interface Event {
    /**
     * A write to a probe document. Each document has one writer, who leaves it for good after an unknown outcome. So its
     * writes are in one known order, and at most the last is in doubt.
     *
     * @param token unique to this write, or {@link Version#DELETED}
     * @param waitFor whether it asked for {@code refresh=wait_for}
     */
    record Write(Span span, Key key, Kind kind, long token, boolean waitFor, Outcome outcome) implements Event {}

    enum Kind {
        INDEX,
        UPDATE,
        DELETE,
        CREATE,
        IF_CURRENT,
        CREATE_AGAIN,
        IF_OUTDATED,
        WRONG_TYPE;

        public boolean mustBeRefused() {
            return this == CREATE_AGAIN || this == IF_OUTDATED || this == WRONG_TYPE;
        }
    }

    sealed interface Outcome {
        /** @param count the document's {@code _version} */
        record Saved(Version version, long count) implements Outcome {}

        record Refused(int status) implements Outcome {}

        /** @param answered whether the node said so, with a 5xx */
        record Unknown(boolean answered) implements Outcome {}
    }

    /**
     * An answered {@code GET}.
     *
     * @param version none for a 404 without a sequence number
     * @param count the {@code _version} of a document that exists
     * @param last whether it came after all writes and faults
     */
    record Get(Span span, Key key, Optional<Version> version, long count, boolean last) implements Event {}

    /**
     * An answered query for all the documents of some probe indices.
     *
     * @param connection unique to its connection, on either port
     * @param reference the cut that {@code min_cut} named, or that the transaction read first
     */
    record Read(
            Span span,
            long connection,
            Mode mode,
            Position cut,
            long ageMillis,
            Optional<Position> reference,
            List<Version> rows)
            implements Event {}

    enum Mode {
        REFRESH,
        LATEST,
        MIN_CUT,
        REPEAT
    }

    /**
     * An answered query for all the documents at a named cut, or in the indices that a snapshot was restored as.
     *
     * @param askedFor when the request to make it was sent
     */
    record NamedRead(Promise promise, Span span, String name, long askedFor, Position cut, List<Version> rows)
            implements Event {}

    record FailedRead(Span span, Mode mode, String error) implements Event {}

    /**
     * A transaction was told that its cut does not cover a probe index.
     *
     * @param first its first statement, which took a cut of this age
     */
    record Uncovered(Span first, long ageMillis, String error) implements Event {}

    /** An applied write of any index, with the earliest times at which it was acknowledged and at all revealed. */
    record Applied(Shard shard, long seqNo, long sent, long acknowledged, long revealed) implements Event {
        public static final long NEVER = Long.MAX_VALUE;
    }

    /** A bulk of the Harborline workload. */
    record Bulk(Span span, int acknowledged, boolean whole) implements Event {}

    /** A join of the Harborline workload. */
    record Join(Span span, long ageMillis, Optional<String> error) implements Event {}

    /** The cut of one or more of those joins, or of a whole transaction. */
    record JoinCut(Position cut) implements Event {}

    record Fault(Period period) implements Event {}

    /** A time in which a shard's only copies that were up had an old or an empty disk. */
    record Doubt(Shard shard, long from, long to) implements Event {}

    /**
     * A write to a shard that is whole, while others are not or while a query runs.
     *
     * @param situation what the shard had to do without, in the plural
     */
    record WriteAlone(String situation, int status, String body) implements Event {}

    /** A write to a node that had been without the metadata for longer than its lease. */
    record WriteWithoutLease(int status, String body) implements Event {}

    /** Writes that needed only the node that they were sent to, before another node was slowed and while it was. */
    record WriteTimes(int slowed, List<Span> before, List<Span> during) implements Event {}

    /** The cuts of the answers on one HTTP connection, in order, while some index got no new ones. */
    record Conversation(int node, List<Position> cuts) implements Event {}

    /**
     * An index was deleted and made again, while some nodes could not hear of it.
     *
     * @param acknowledged when a client was first told that it was gone, or that its name was free
     * @param reads those nodes' answers, and whether each had a document of the old index
     * @param writes those that they acknowledged, and whether each is in the new index at the end
     */
    record Deletion(long acknowledged, List<Look> reads, List<Look> writes) implements Event {}

    record Look(Span span, String what, boolean found) {}

    /**
     * Several times as many requests as the cluster can serve.
     *
     * @param capacity how many it served in a second, just before
     * @param to when the last was sent
     */
    record Flood(Excess of, double capacity, long from, long to, List<Reply> replies) implements Event {
        /** Requests served a second in its second half, when queues have had time to grow. */
        public double rate() {
            long half = (from + to) / 2;
            double served = replies.stream()
                    .filter(reply -> reply.span().done() >= half && reply.span().done() < to)
                    .mapToDouble(Reply::served)
                    .sum();
            return served * Duration.ofSeconds(1).toNanos() / (double) (to - half);
        }
    }

    enum Excess {
        QUERIES,
        WRITES;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * @param served 1 for an answer, or the share of a bulk's writes that was saved
     * @param failure anything but success or a refusal for overload
     */
    record Reply(Span span, double served, Optional<String> failure) {}

    /**
     * @param stalled when the last of them had stopped reading its answer
     * @param before runs of a query that needs much memory, on their node, before they came
     * @param beside runs of the same query after they had all come
     */
    record StalledClients(long from, long stalled, long to, List<Reply> before, List<Reply> beside) implements Event {}

    /** The reply to a query that needs a shard of which no copy is up. */
    record LostShardQuery(Span span, String index, int status, String body) implements Event {}

    /**
     * Something that was tried and judged on the spot, since it needs more than this record holds.
     *
     * @param unit what {@code count} counts
     */
    record Trial(Promise promise, String unit, long count, List<String> violations) implements Event {}
}

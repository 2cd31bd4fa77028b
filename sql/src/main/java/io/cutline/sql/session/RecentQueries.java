package io.cutline.sql.session;

import io.cutline.core.expr.Expr;
import io.cutline.core.wire.Added;
import io.cutline.sql.parse.Token;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** The last few queries of each shape that this node has lately answered, for a {@link QueryReplay}. Thread-safe. */
public final class RecentQueries {
    /** How busy a node is counts its queries in this long. */
    private static final Duration PERIOD = Duration.ofSeconds(30);

    private static final int MOST_SHAPES = 32;
    private static final int MOST_OF_A_SHAPE = 8;
    private static final long MOST_BYTES_EACH = 8_000;

    /** Even the lightest query costs this much in cold code. */
    private static final long LEAST_MILLIS_EACH = 20;

    private static final long LEAST_REPLAY_MILLIS = 3_000;
    private static final double MUCH_MORE = 1.5;

    /** A query as it was run. Its constants may be private, so it goes only where documents go, and is not kept for long. */
    public record Sample(List<Token> tokens, List<Expr.Literal> parameters, String timeZone, long ranAtMillis) {
        /** The same for queries that differ only in their constants. A collision costs only a sample. */
        int shape() {
            int hash = 0;
            for (Token token : tokens) {
                boolean constant = token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.NUMBER;
                hash = 31 * hash + (constant ? 0 : token.text().hashCode());
            }
            return hash;
        }

        private long size() {
            long size = 0;
            for (Token token : tokens) {
                size += token.text().length() + 1;
            }
            for (Expr.Literal value : parameters) {
                size += value.single().sizeInBytes();
            }
            return size;
        }
    }

    /**
     * @param traffic how many queries the node answered in half a minute, when it last had any
     * @param answered false if they are from a build that noted queries before it ran them, so that any may be fatal
     * @param cpuMillis what the cluster spent on that traffic
     */
    public record Samples(
            List<Sample> all,
            int traffic,
            @Added(tag = 0, skippable = true) boolean answered,
            @Added(tag = 1, skippable = true) long cpuMillis) {
        public static final Samples NONE = new Samples(List.of(), 0, true, 0);

        public double perSecond() {
            return (double) traffic / PERIOD.toSeconds();
        }

        /** The busier the cluster, the longer the queue that a cold node would cause, and the longer it may keep its clients out. */
        public Duration timeToReplay() {
            return Duration.ofMillis(Math.clamp(busyMillis(), LEAST_REPLAY_MILLIS, QueryReplay.LONGEST.toMillis()));
        }

        /** How long a node may wait to join, and for a first answer. A quiet cluster has little to gain by that. */
        public Duration timeToBegin() {
            return isQuiet() ? timeToReplay() : QueryReplay.LONGEST;
        }

        /** Whether a replay of those earlier ones would not get a node ready for these. */
        public boolean haveOutgrown(Samples earlier) {
            return !isQuiet() && (traffic > MUCH_MORE * earlier.traffic || cpuMillis > MUCH_MORE * earlier.cpuMillis);
        }

        /** If so, a replay is over within a few seconds. */
        public boolean isQuiet() {
            return busyMillis() <= LEAST_REPLAY_MILLIS;
        }

        private long busyMillis() {
            return Math.max(cpuMillis, LEAST_MILLIS_EACH * traffic);
        }
    }

    /** The queries of one period. */
    private record Load(int queries, long cpuNanos) {
        static final Load NONE = new Load(0, 0);
    }

    private final InstantSource clock;
    private final Duration retention;

    /** The one that was run last is last. */
    private final SequencedMap<Integer, Deque<Sample>> byShape = new LinkedHashMap<>(16, 0.75f, true);

    private long periodStartMillis;
    private Load inThisPeriod = Load.NONE;
    private Load inLastPeriod = Load.NONE;

    RecentQueries(InstantSource clock, Duration retention) {
        this.clock = clock;
        this.retention = retention;
    }

    void note(List<Token> tokens, List<Expr.Literal> parameters, String timeZone, long cpuNanos) {
        Sample sample = new Sample(tokens, parameters, timeZone, clock.millis());
        if (retention.isPositive() && sample.size() <= MOST_BYTES_EACH) {
            int shape = sample.shape();
            synchronized (this) {
                count(sample.ranAtMillis(), cpuNanos);
                add(shape, sample);
            }
        }
    }

    private void count(long nowMillis, long cpuNanos) {
        if (Math.abs(nowMillis - periodStartMillis) > PERIOD.toMillis()) {
            periodStartMillis = nowMillis;
            inLastPeriod = inThisPeriod;
            inThisPeriod = Load.NONE;
        }
        inThisPeriod = new Load(inThisPeriod.queries + 1, inThisPeriod.cpuNanos + cpuNanos);
    }

    private void add(int shape, Sample sample) {
        Deque<Sample> alike = byShape.computeIfAbsent(shape, _ -> new ArrayDeque<>());
        alike.addLast(sample);
        if (alike.size() > MOST_OF_A_SHAPE) {
            alike.removeFirst();
        }
        if (byShape.size() > MOST_SHAPES) {
            byShape.pollFirstEntry();
        }
    }

    /** Takes these in place of its own, unless its own are from a busier node. They keep their age. */
    public synchronized void adopt(Samples others) {
        List<Sample> young = others.all().stream().filter(this::isYoung).toList();
        if (others.answered()
                && !young.isEmpty()
                && others.busyMillis() > samples().busyMillis()) {
            byShape.clear();
            young.forEach(sample -> add(sample.shape(), sample));
            inThisPeriod = new Load(others.traffic(), TimeUnit.MILLISECONDS.toNanos(others.cpuMillis()));
        }
    }

    public synchronized Samples samples() {
        byShape.values().forEach(alike -> alike.removeIf(sample -> !isYoung(sample)));
        byShape.values().removeIf(Deque::isEmpty);
        return byShape.isEmpty()
                ? Samples.NONE
                : new Samples(
                        byShape.values().stream().flatMap(Deque::stream).toList(),
                        Math.max(inThisPeriod.queries, inLastPeriod.queries),
                        true,
                        TimeUnit.NANOSECONDS.toMillis(Math.max(inThisPeriod.cpuNanos, inLastPeriod.cpuNanos)));
    }

    private boolean isYoung(Sample sample) {
        return Math.abs(clock.millis() - sample.ranAtMillis()) < retention.toMillis();
    }
}

package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.expr.Expr;
import io.cutline.core.rpc.Rpc;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.Accounts;
import io.cutline.sql.Prepared;
import io.cutline.sql.ViewStore;
import io.cutline.sql.parse.StatementText;
import io.cutline.sql.session.RecentQueries.Sample;
import io.cutline.sql.session.RecentQueries.Samples;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs recent queries again and drops their rows. A node that starts does this before it takes clients, so that none of them
 * waits while classes load, code is compiled, and columns and projections are built.
 *
 * <p>It ends once the node is ready and has shown that it answers promptly. At most it runs as many as a node of the cluster did in
 * half a minute, so a quiet cluster's nodes are hardly held up. Light queries soon meet both marks, so those that are still late
 * then go on, for about as long as the cluster spent on its queries. Each shape gets
 * an equal share of the time, so a heavy one runs seldom. Only queries that were answered in full were ever noted.
 *
 * <p>It runs as upkeep. Its scans go to other nodes too, and those have no time to spare while they stand in for this one.
 */
public final class QueryReplay {
    /** Asks a node what it has lately run. */
    public static final Rpc<Rpc.Empty, Samples> RECENT =
            Rpc.of("sql.recent", Rpc.Lane.QUERY, Rpc.Empty.class, Samples.class);

    /** No replay takes longer than this. */
    public static final Duration LONGEST = Duration.ofSeconds(20);

    private static final Logger LOG = LoggerFactory.getLogger(QueryReplay.class);
    private static final int THREADS = 4;

    private static final long PROMPT_NANOS = Duration.ofMillis(100).toNanos();
    private static final int PROMPT_ANSWERS_NEEDED = 200;

    /** A heavy query is late however warm the node is, but it runs so seldom that the others make up for it. */
    private static final int PROMPT_ANSWERS_LOST_BY_A_LATE_ONE = 8;

    /** After a restart of all nodes, the shards take some seconds to open, and to give a first cut. */
    private static final Duration PAUSE_FOR_A_CUT = Duration.ofMillis(100);

    /** The samples of one shape, and what they have had so far. */
    private record Shape(List<Sample> samples, int runs, long spentNanos, boolean wasPrompt) {}

    private final SqlService.Host host;
    private final long limitNanos;
    private final Duration timeToReplay;
    private final BooleanSupplier isReady;
    private final AtomicInteger answered = new AtomicInteger();

    /** Those that no thread is running. */
    private final Queue<Shape> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Shape::spentNanos).thenComparingInt(Shape::runs));

    private int runsLeft;
    private long nanosLeftForLateOnes;
    private boolean wasReady;
    private int promptAnswers;
    private volatile long endNanos;

    QueryReplay(SqlService.Host host, Samples samples, Duration limit, BooleanSupplier isReady) {
        this.host = host;
        this.isReady = isReady;
        timeToReplay = samples.timeToReplay();
        limitNanos = after(limit);
        endNanos = after(samples.timeToBegin());
        nanosLeftForLateOnes = TimeUnit.MILLISECONDS.toNanos(samples.cpuMillis());
        runsLeft = Math.max(samples.traffic(), samples.all().size());
        samples.all().stream()
                .collect(Collectors.groupingBy(Sample::shape))
                .values()
                .forEach(alike -> waiting.add(new Shape(alike, 0, 0, false)));
    }

    /** Blocks, and says how many queries were answered. */
    int run() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < THREADS; i++) {
                threads.execute(() -> CpuScheduler.asUpkeep(this::takeTurns));
            }
        }
        return answered.get();
    }

    /** A shape that fails is not tried again. */
    private void takeTurns() {
        for (Optional<Shape> next = take(); next.isPresent(); next = take()) {
            Shape shape = next.get();
            long startNanos = host.scheduler().nanoTime();
            if (answers(shape.samples().get(shape.runs() % shape.samples().size()))) {
                long tookNanos = host.scheduler().nanoTime() - startNanos;
                noteAnswer(tookNanos);
                // The first run pays for everything that is cold, and says little of the query.
                long spentNanos = shape.runs() == 0 ? 0 : shape.spentNanos() + tookNanos;
                putBack(new Shape(shape.samples(), shape.runs() + 1, spentNanos, tookNanos <= PROMPT_NANOS));
            }
        }
    }

    private synchronized Optional<Shape> take() {
        if (promptAnswers >= PROMPT_ANSWERS_NEEDED || runsLeft <= 0) {
            runsLeft = 0;
            waiting.removeIf(shape -> shape.wasPrompt() || nanosLeftForLateOnes <= 0);
        }
        if (waiting.isEmpty()) {
            return Optional.empty();
        }
        runsLeft--;
        return Optional.of(waiting.remove());
    }

    private synchronized void putBack(Shape shape) {
        waiting.add(shape);
    }

    private boolean answers(Sample sample) {
        for (long leftMillis = leftMillis(); leftMillis > 0; leftMillis = leftMillis()) {
            Settings settings = new Settings(Map.of("statement_timeout", String.valueOf(leftMillis)));
            try (SqlSession session = new SqlSession(host, settings, Accounts.NONE, ViewStore.NONE)) {
                session.set(Setting.TIME_ZONE.key, sample.timeZone());
                Prepared query = session.prepareQuery(
                        StatementText.of(sample.tokens()), Lists.map(sample.parameters(), Expr.Literal::type));
                // One batch is enough, however long the answer.
                session.execute(query, Lists.map(sample.parameters(), Expr.Literal::value))
                        .next();
                return true;
            } catch (CutlineException e) {
                LOG.debug("A query failed when it was replayed", e);
                if (e.code() != ErrorCode.CUT_UNAVAILABLE && e.code() != ErrorCode.UNAVAILABLE) {
                    break;
                }
                LockSupport.parkNanos(PAUSE_FOR_A_CUT.toNanos());
            }
        }
        return false;
    }

    /** A cluster that is still starting answers nothing, or not as it will, so the time until then has warmed little. */
    private synchronized void noteAnswer(long tookNanos) {
        answered.incrementAndGet();
        nanosLeftForLateOnes -= tookNanos > PROMPT_NANOS ? tookNanos : 0;
        if (wasReady) {
            promptAnswers =
                    Math.max(0, promptAnswers + (tookNanos <= PROMPT_NANOS ? 1 : -PROMPT_ANSWERS_LOST_BY_A_LATE_ONE));
        } else {
            wasReady = isReady.getAsBoolean();
            endNanos = after(timeToReplay);
        }
    }

    private long after(Duration time) {
        return host.scheduler().nanoTime() + time.toNanos();
    }

    private long leftMillis() {
        long nowNanos = host.scheduler().nanoTime();
        return TimeUnit.NANOSECONDS.toMillis(Math.min(limitNanos - nowNanos, endNanos - nowNanos));
    }
}

package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.expr.Expr;
import io.cutline.core.rpc.Rpc;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.Prepared;
import io.cutline.sql.session.RecentQueries.Sample;
import io.cutline.sql.session.RecentQueries.Samples;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs another node's recent queries and drops their rows. A node that returns to a busy cluster does this before it
 * takes clients, so that none of them waits while classes load, plans are made and code is compiled.
 */
public final class QueryReplay {
    /** Asks a node what it has run in the last seconds. */
    public static final Rpc<Rpc.Empty, Samples> RECENT =
            Rpc.of("sql.recent", Rpc.Lane.QUERY, Rpc.Empty.class, Samples.class);

    private static final Logger LOG = LoggerFactory.getLogger(QueryReplay.class);
    private static final int THREADS = 4;
    private static final int ROUNDS = 3;

    private final SqlService.Host host;
    private final List<Sample> samples;
    private final long endNanos;
    private final AtomicInteger answered = new AtomicInteger();

    QueryReplay(SqlService.Host host, List<Sample> samples, Duration limit) {
        this.host = host;
        this.samples = samples;
        endNanos = host.scheduler().nanoTime() + limit.toNanos();
    }

    /** Blocks, and says how many queries were answered. */
    int run() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < THREADS; i++) {
                List<Sample> order = new ArrayList<>(samples);
                Collections.rotate(order, i * order.size() / THREADS);
                threads.execute(() -> runRounds(order));
            }
        }
        return answered.get();
    }

    /** A query that fails is not tried again. */
    private void runRounds(List<Sample> order) {
        for (int round = 0; round < ROUNDS; round++) {
            order.removeIf(sample -> !answers(sample));
        }
    }

    private boolean answers(Sample sample) {
        long leftMillis =
                TimeUnit.NANOSECONDS.toMillis(endNanos - host.scheduler().nanoTime());
        if (leftMillis <= 0) {
            return false;
        }
        Settings settings =
                new Settings(Map.of("statement_timeout", String.valueOf(leftMillis), "cutline.cache", "off"));
        try (SqlSession session = new SqlSession(host, settings)) {
            sample.timeZone().ifPresent(zone -> session.set(Setting.TIME_ZONE.key, zone));
            Prepared query = session.prepareQuery(sample.tokens(), Lists.map(sample.parameters(), Expr.Literal::type));
            // One batch is enough, however long the answer.
            session.execute(query, Lists.map(sample.parameters(), Expr.Literal::value))
                    .next();
            answered.incrementAndGet();
            return true;
        } catch (CutlineException e) {
            LOG.debug("A query failed in rehearsal", e);
            return false;
        }
    }
}

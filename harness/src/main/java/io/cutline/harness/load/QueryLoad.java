package io.cutline.harness.load;

import io.cutline.harness.history.Answer;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Offers queries in an open loop. Each goes to the connection that has been idle longest, or waits for one. */
public final class QueryLoad implements AutoCloseable {
    /** Longer than {@code statement_timeout}, so a node that is silent for this long has lost the query, which then counts as failed. */
    public static final Duration SILENCE_LIMIT = Duration.ofSeconds(330);

    private static final int MOST_WAITING = 100_000;
    private static final int CONNECTING_THREADS = 16;

    /**
     * Once the generator is slower than the nodes, no connection's thread blocks. Thousands would leave the writer and the meter no CPU, so
     * more connections than this share a few threads. There a long answer holds up the clocks of others, which a flood can bear.
     */
    private static final int MOST_PLATFORM_THREADS = 1_000;

    /** How long after the end of a run its queries may still be answered. */
    private static final Duration GRACE = Duration.ofMinutes(2);

    private final List<Analyst> analysts;

    /** @param inline whether parameters are written into the SQL, and not bound */
    public record Settings(int connections, boolean cache, boolean inline) {}

    /** Both are called from many threads. */
    public record Listener(Consumer<Sample.Join> samples, Consumer<Answer> answers) {}

    private record Arrival(Query query, boolean hasManyRows, long planned) {
        static Arrival draw(QueryMix mix, RandomGenerator random, long planned) {
            Query query = mix.draw(random);
            return new Arrival(query, mix.hasManyRows(query), planned);
        }
    }

    public QueryLoad(Router router, Settings settings) {
        analysts = IntStream.range(0, settings.connections())
                .mapToObj(i -> new Analyst(router, i, settings))
                .toList();
        Queue<Analyst> unconnected = new ConcurrentLinkedQueue<>(analysts);
        Threads.runAll(Collections.nCopies(CONNECTING_THREADS, () -> {
            for (Analyst analyst = unconnected.poll(); analyst != null; analyst = unconnected.poll()) {
                try {
                    analyst.connect();
                } catch (SQLException e) {
                    throw new IllegalStateException(
                            "cannot connect to node " + analyst.node() + ": " + e.getMessage(), e);
                }
            }
        }));
    }

    /** Returns when the schedule has ended and every query is answered or given up. */
    public void run(Schedule schedule, Rate perSecond, QueryMix mix, RandomGenerator random, Listener listener) {
        var run = new Run(schedule, listener);
        CompletableFuture<Void> served = Threads.start(() -> forEachAnalyst(run::serve));
        schedule.poisson(perSecond, random, planned -> run.offer(Arrival.draw(mix, random, planned)));
        run.ended = true;
        served.copy()
                .completeOnTimeout(null, GRACE.toSeconds(), TimeUnit.SECONDS)
                .join();
        if (!served.isDone()) {
            run.givenUp = true;
            close();
        }
        served.join();
    }

    /** A closed loop instead: each connection sends a query, and the next when that is answered, until the schedule ends. */
    public void runClosed(Schedule schedule, QueryMix mix, Listener listener) {
        var run = new Run(schedule, listener);
        forEachAnalyst(analyst -> {
            do {
                listener.samples()
                        .accept(run.ask(analyst, Arrival.draw(mix, ThreadLocalRandom.current(), schedule.now())));
            } while (schedule.now() < schedule.end());
        });
    }

    /** Side by side. Returns when all have. */
    private void forEachAnalyst(Consumer<Analyst> work) {
        List<Runnable> tasks = analysts.stream()
                .<Runnable>map(analyst -> () -> work.accept(analyst))
                .toList();
        if (tasks.size() <= MOST_PLATFORM_THREADS) {
            Threads.runAll(tasks);
        } else {
            CompletableFuture.allOf(tasks.stream()
                            .map(task -> CompletableFuture.runAsync(task, Thread::startVirtualThread))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    @Override
    public void close() {
        analysts.forEach(Analyst::abort);
    }

    private static final class Run {
        private static final long POLL_SECONDS = 1;

        private final Schedule schedule;
        private final Listener listener;
        private final BlockingQueue<Arrival> waiting = new LinkedBlockingQueue<>(MOST_WAITING);
        private volatile boolean ended;
        private volatile boolean givenUp;

        Run(Schedule schedule, Listener listener) {
            this.schedule = schedule;
            this.listener = listener;
        }

        void offer(Arrival arrival) {
            if (!waiting.offer(arrival)) {
                drop(arrival);
            }
        }

        void serve(Analyst analyst) {
            while (!ended || !waiting.isEmpty()) {
                Arrival arrival = next();
                if (arrival != null && givenUp) {
                    drop(arrival);
                } else if (arrival != null) {
                    listener.samples().accept(ask(analyst, arrival));
                    followRouter(analyst);
                }
            }
        }

        private Arrival next() {
            try {
                return waiting.poll(POLL_SECONDS, TimeUnit.SECONDS);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }

        private Sample.Join ask(Analyst analyst, Arrival arrival) {
            QueryKind kind = arrival.query().kind();
            long sent = schedule.now();
            int lostNode = Sample.UNSENT;
            while (true) {
                boolean resent = lostNode != Sample.UNSENT;
                try {
                    Analyst.Reply reply = analyst.ask(arrival.query(), arrival.hasManyRows(), schedule);
                    listener.answers().accept(reply.answer());
                    var timing = new Sample.Timing(
                            resent ? lostNode : analyst.node(), arrival.planned(), sent, reply.done());
                    return new Sample.Join(
                            timing, null, kind, resent, reply.answer().digest().rows(), reply.cutAgeMillis());
                } catch (SQLException e) {
                    if (resent || analyst.isConnected() || givenUp) {
                        var timing = new Sample.Timing(analyst.node(), arrival.planned(), sent, schedule.now());
                        return Sample.Join.failed(timing, e.getSQLState() + " " + e.getMessage(), kind);
                    }
                    lostNode = analyst.node();
                }
            }
        }

        /** Goes back to a node that has returned, between queries, so that no query pays for it. */
        private void followRouter(Analyst analyst) {
            try {
                if (!givenUp) {
                    analyst.connect();
                }
            } catch (SQLException e) {
                // The next query tries again, and counts the failure if there is one.
            }
        }

        private void drop(Arrival arrival) {
            listener.samples()
                    .accept(Sample.Join.failed(
                            Sample.Timing.unsent(arrival.planned()),
                            "no connection came free",
                            arrival.query().kind()));
        }
    }
}

package io.cutline.harness.rides;

import io.cutline.harness.load.InFlight;
import io.cutline.harness.load.Rate;
import io.cutline.harness.load.Schedule;
import io.cutline.harness.report.Spread;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Offers queries and small bulks in an open loop. Times run from the planned moment, and a failure is infinitely slow. */
public final class Traffic implements AutoCloseable {
    private static final int SMALLEST_BULK = 20;
    private static final int LARGEST_BULK = 180;
    private static final int MOST_IN_FLIGHT = 8_000;
    private static final long WINDOW_SECONDS = 10;
    private static final String BULK = "BULK";

    /** @param error null if there was none */
    private record Sample(String kind, long planned, long done, String error) {
        double millis() {
            return error == null ? (done - planned) / 1e6 : Double.POSITIVE_INFINITY;
        }
    }

    private final Router router;
    private final Rides data;
    private final boolean cache;
    private final Queue<Client> idle = new ConcurrentLinkedQueue<>();
    private final Semaphore free;
    private final Collection<Sample> samples = new ConcurrentLinkedQueue<>();

    public Traffic(Router router, Rides data, int connections, boolean cache) throws SQLException {
        this.router = router;
        this.data = data;
        this.cache = cache;
        free = new Semaphore(connections, true);
        for (int number = 0; number < connections; number++) {
            var client = new Client(number);
            client.connect();
            idle.add(client);
        }
    }

    /** @param dashboards if above 0, so many queries are drawn once and then repeated */
    public void run(Schedule schedule, Rate joins, Rate writes, int dashboards, SplittableRandom random) {
        SplittableRandom forWrites = random.split();
        Supplier<Panel.Query> fresh = () -> Panel.draw(random).query(data, random);
        List<Panel.Query> repeated = Stream.generate(fresh).limit(dashboards).toList();
        var documents = new Documents(router, data);
        var inFlight = new InFlight(MOST_IN_FLIGHT);
        Threads.runAll(List.of(
                () -> schedule.poisson(joins, random, planned -> {
                    Panel.Query query = dashboards == 0 ? fresh.get() : repeated.get(random.nextInt(dashboards));
                    offer(inFlight, schedule, query.panel().name(), planned, () -> ask(query));
                }),
                () -> schedule.poisson(writes.dividedBy((SMALLEST_BULK + LARGEST_BULK) / 2.0), forWrites, planned -> {
                    SplittableRandom own = forWrites.split();
                    int size = own.nextInt(SMALLEST_BULK, LARGEST_BULK + 1);
                    offer(
                            inFlight,
                            schedule,
                            BULK,
                            planned,
                            () -> documents.write(size, own).orElse(null));
                })));
        inFlight.drain();
    }

    private void offer(InFlight inFlight, Schedule schedule, String kind, long planned, Supplier<String> request) {
        if (!inFlight.offer(() -> {
            String error = request.get();
            samples.add(new Sample(kind, planned, schedule.now(), error));
        })) {
            samples.add(new Sample(kind, planned, planned, "too many requests in flight"));
        }
    }

    private String ask(Panel.Query query) {
        free.acquireUninterruptibly();
        Client client = idle.remove();
        try {
            client.ask(query);
            return null;
        } catch (SQLException e) {
            return e.getSQLState() + " " + e.getMessage();
        } finally {
            idle.add(client);
            free.release();
        }
    }

    /** Prints each ten seconds, the warm-up's too, and then the timed part by kind of query. */
    public void report(int fromSecond, int toSecond) {
        System.out.println(
                "                joins/s  p50 ms  p99 ms  p99 of answers  refused  failed | bulks/s  p50 ms  p99 ms");
        for (long second = fromSecond; second < toSecond; second += WINDOW_SECONDS) {
            long length = Math.min(WINDOW_SECONDS, toSecond - second);
            long from = TimeUnit.SECONDS.toNanos(second);
            long to = from + TimeUnit.SECONDS.toNanos(length);
            print("from " + second + " s", length, sample -> sample.planned >= from && sample.planned < to);
        }
        for (Panel panel : Panel.values()) {
            print(panel.name(), toSecond, sample -> sample.planned >= 0 && sample.kind.equals(panel.name()));
        }
        print("RESULT", toSecond, sample -> sample.planned >= 0);
        samples.stream()
                .filter(sample -> sample.error != null)
                .collect(Collectors.groupingBy(
                        sample -> sample.error.substring(0, Math.min(40, sample.error.length())),
                        TreeMap::new,
                        Collectors.toList()))
                .values()
                .forEach(alike -> System.out.println(alike.size() + " failed like: " + alike.getFirst().error));
    }

    private void print(String name, long seconds, Predicate<Sample> chosen) {
        var parts =
                samples.stream().filter(chosen).collect(Collectors.partitioningBy(sample -> sample.kind.equals(BULK)));
        List<Sample> joins = parts.get(false);
        Spread all = Spread.of(joins.stream().mapToDouble(Sample::millis));
        Spread answers = Spread.of(joins.stream().mapToDouble(Sample::millis).filter(Double::isFinite));
        long refused = joins.stream()
                .filter(sample -> sample.error != null && sample.error.startsWith("53"))
                .count();
        System.out.printf(
                "%-15s %7d %7.1f %7.1f %15.1f %8d %7d",
                name,
                answers.count() / seconds,
                all.p50(),
                all.p99(),
                answers.p99(),
                refused,
                all.count() - answers.count() - refused);
        Spread bulks = Spread.of(parts.get(true).stream().mapToDouble(Sample::millis));
        long saved = parts.get(true).stream().filter(bulk -> bulk.error == null).count();
        System.out.println(
                bulks.count() == 0 ? "" : " | %7d %7.1f %7.1f".formatted(saved / seconds, bulks.p50(), bulks.p99()));
    }

    @Override
    public void close() throws SQLException {
        for (Client client : idle) {
            client.connection.close();
        }
    }

    /** One connection, which follows the router. A query whose connection breaks is sent once more. */
    private final class Client {
        private final int number;
        private Connection connection;
        private int node;

        Client(int number) {
            this.number = number;
        }

        void connect() throws SQLException {
            int chosen = router.choose(number);
            if (connection != null) {
                if (chosen == node && !connection.isClosed()) {
                    return;
                }
                connection.close();
            }
            node = chosen;
            connection = router.node(node).connect();
            try (Statement statement = connection.createStatement()) {
                statement.execute("SET cutline.cache = " + (cache ? "on" : "off"));
            }
        }

        void ask(Panel.Query query) throws SQLException {
            try {
                connect();
                query.ask(connection);
            } catch (SQLException e) {
                if (!connection.isClosed()) {
                    throw e;
                }
                router.suspect(node);
                connect();
                query.ask(connection);
            }
        }
    }
}

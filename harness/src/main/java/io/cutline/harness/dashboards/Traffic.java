package io.cutline.harness.dashboards;

import io.cutline.harness.load.InFlight;
import io.cutline.harness.load.Rate;
import io.cutline.harness.load.Schedule;
import io.cutline.harness.report.Outage;
import io.cutline.harness.report.Spread;
import io.cutline.tools.util.Threads;
import java.sql.Connection;
import java.sql.SQLException;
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
    private static final int MOST_IN_FLIGHT = 8_000;
    private static final long WINDOW_SECONDS = 10;
    private static final long FAULT_SECONDS = 30;
    private static final String BULK = "BULK";

    /** @param error null if there was none */
    private record Sample(String kind, long planned, long done, String error) {
        double millis() {
            return error == null ? (done - planned) / 1e6 : Double.POSITIVE_INFINITY;
        }
    }

    private final Store store;
    private final Company company;
    private final Feed feed;
    private final Queue<Client> idle = new ConcurrentLinkedQueue<>();
    private final Semaphore free;
    private final Collection<Sample> samples = new ConcurrentLinkedQueue<>();

    public Traffic(Store store, Company company, Feed feed, int connections) throws SQLException {
        this.store = store;
        this.company = company;
        this.feed = feed;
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
        Supplier<Panel.Query> fresh =
                () -> Company.byShare(company.panels, Panel::share, random).query(random, feed.now());
        List<Panel.Query> repeated = Stream.generate(fresh).limit(dashboards).toList();
        double meanBulk = (company.smallestBulk + company.largestBulk) / 2.0;
        var inFlight = new InFlight(MOST_IN_FLIGHT);
        Threads.runAll(List.of(
                () -> schedule.poisson(joins, random, planned -> {
                    Panel.Query query = dashboards == 0 ? fresh.get() : repeated.get(random.nextInt(dashboards));
                    offer(inFlight, schedule, query.panel().name(), planned, () -> ask(query));
                }),
                () -> schedule.poisson(writes.dividedBy(meanBulk), forWrites, planned -> {
                    List<Write> bulk = feed.bulk(forWrites);
                    offer(
                            inFlight,
                            schedule,
                            BULK,
                            planned,
                            () -> store.write(bulk).orElse(null));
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

    /** Prints each ten seconds, the warm-up's too, the time after each fault and return, and the timed part by kind of query. */
    public void report(int fromSecond, int toSecond, List<Outage> outages) {
        System.out.println(
                "                joins/s  p50 ms  p99 ms  p99 of answers  refused  failed | bulks/s  p50 ms  p99 ms");
        for (long second = fromSecond; second < toSecond; second += WINDOW_SECONDS) {
            printWindow("from " + second + " s", TimeUnit.SECONDS.toNanos(second), WINDOW_SECONDS, toSecond);
        }
        for (Outage outage : outages) {
            printWindow(outage.kind() + " of " + outage.node(), outage.from(), FAULT_SECONDS, toSecond);
            printWindow("its return", outage.back(), FAULT_SECONDS, toSecond);
        }
        for (Panel panel : company.panels) {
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

    private void printWindow(String name, long from, long mostSeconds, int endSecond) {
        long seconds = Math.max(1, Math.min(mostSeconds, endSecond - TimeUnit.NANOSECONDS.toSeconds(from)));
        long to = from + TimeUnit.SECONDS.toNanos(seconds);
        print(name, seconds, sample -> sample.planned >= from && sample.planned < to);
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

    /** One connection, which moves to the server that the store names. A query whose connection breaks is sent once more. */
    private final class Client {
        private final int number;
        private Connection connection;
        private int node;

        Client(int number) {
            this.number = number;
        }

        void connect() throws SQLException {
            int chosen = store.serverFor(number);
            if (connection != null) {
                if (chosen == node && !connection.isClosed()) {
                    return;
                }
                connection.close();
            }
            node = chosen;
            connection = store.connect(node);
        }

        void ask(Panel.Query query) throws SQLException {
            try {
                connect();
                query.ask(connection);
            } catch (SQLException e) {
                if (!connection.isClosed()) {
                    throw e;
                }
                store.suspect(node);
                connect();
                query.ask(connection);
            }
        }
    }
}

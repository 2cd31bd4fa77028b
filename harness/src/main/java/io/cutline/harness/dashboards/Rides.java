package io.cutline.harness.dashboards;

import io.cutline.harness.workload.Sql;
import io.cutline.harness.workload.WideMix;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A taxi company. Its keys are numbers and {@code _id}s, and most filters are ranges of time on the big side. Its clock stands still:
 * the writes replace rows, late trips above all. Fares are in quarters, so that their sums are exact in any order.
 */
public final class Rides extends Company {
    private static final int ZONES = 500;
    private static final int CITIES = 25;
    private static final int FLEETS = 900;
    private static final List<String> PLANS = List.of("basic", "plus", "business", "student");
    private static final List<String> TOPICS = List.of("route", "manners", "price", "delay", "vehicle", "safety");
    private static final List<String> VEHICLES = List.of("sedan", "van", "electric", "limousine", "bike");
    private static final List<String> STATES = List.of("paid", "riding", "cancelled", "refunded");

    private final int drivers = scaled(50_000);
    private final int riders = scaled(400_000);
    private final int trips = scaled(3_000_000);

    public Rides(double scale, long seed) {
        super(scale, seed, Duration.ofDays(120));
        smallestBulk = 20;
        largestBulk = 180;
        declareTables();
        declarePanels();
    }

    private void declareTables() {
        table("zones", ZONES, 1)
                .column("_id", "keyword", row -> id('z', row.number()))
                .column("zone", "integer", Table.Row::number)
                .column("district", "keyword", row -> "district " + row.number() % 60)
                .column("airport", "boolean", row -> row.number() % 50 == 0)
                .indexedInPostgres("(zone)");
        updates(
                10,
                table("drivers", drivers, 12)
                        .column("_id", "keyword", row -> id('d', row.number()))
                        .column("licence", "keyword", row -> licence(row.number()))
                        .column("city", "integer", row -> city(row.fixed()))
                        .column("fleet", "keyword", row -> fleet(row.fixed()))
                        .column("vehicle", "keyword", row -> skewed(VEHICLES, 2, row.fixed()))
                        .column("online", "boolean", row -> row.fresh().nextBoolean())
                        .indexedInPostgres("(licence)", "(fleet)", "(city)"),
                1);
        updates(
                5,
                table("riders", riders, 24)
                        .column("_id", "keyword", row -> id('r', row.number()))
                        .column("rider", "long", row -> rider(row.number()))
                        .column("plan", "keyword", row -> skewed(PLANS, 2.5, row.fresh()))
                        .column(
                                "joined",
                                "date",
                                row -> FIRST_DAY.minusMinutes(row.fixed().nextInt(1_500_000)))
                        .indexedInPostgres("(rider)", "(joined)"),
                1);
        updates(
                70,
                table("trips", trips, 96)
                        .column("_id", "keyword", row -> id('t', row.number()))
                        .column("trip", "long", Table.Row::number)
                        .column("rider", "long", row -> rider(skewed(riders, 1.7, row.fixed())))
                        .column("driver", "keyword", row -> {
                            String driver = id('d', skewed(drivers, 1.3, row.fixed()));
                            return row.fresh().nextInt(40) == 0 ? null : driver;
                        })
                        .column("pickup", "integer", row -> zone(row.fixed()))
                        .column("dropoff", "integer", row -> zone(row.fresh()))
                        .column("started", "date", row -> row.time().withNano(0))
                        .column(
                                "fare",
                                "double",
                                row -> (12 + Math.floor(50 * row.fresh().nextExponential())) / 4)
                        .column("metres", "integer", row ->
                                (int) (300 + 5000 * row.fresh().nextExponential()))
                        .column("state", "keyword", row -> skewed(STATES, 9, row.fresh()))
                        .indexedInPostgres(
                                "(trip)", "(rider, started)", "(driver, started)", "(pickup, started)", "(started)"),
                3);
        Table reviews = table("reviews", scaled(650_000), 24)
                .column("_id", "keyword", row -> id('r', row.number()))
                .column("trip", "long", this::tripOfReview)
                .column("stars", "integer", row -> 5 - skewed(5, 3, row.fresh()))
                .column("topic", "keyword", row -> skewed(TOPICS, 1.5, row.fresh()))
                .column(
                        "posted",
                        "date",
                        row -> time((double) tripOfReview(row) / trips)
                                .withNano(0)
                                .plusMinutes(30 + row.fresh().nextInt(600)))
                .column(
                        "remark",
                        "text",
                        row -> "About the " + skewed(TOPICS, 1.5, row.fresh()) + " of my ride number "
                                + row.fresh().nextInt(1000))
                .indexedInPostgres("(topic, posted)");
        updates(14, reviews, 1);
        deletes(1, reviews, 1);
    }

    @Override
    WideMix wideMix(Duration history) {
        return new WideMix(
                new WideMix.Facts("trips", "_id", "started", "fare", "state", "rider", history),
                new WideMix.Dimension("drivers", "_id", "_id", "driver", "vehicle", "city", List.of("licence")),
                new WideMix.Dimension("riders", "_id", "rider", "rider", "plan", "plan", List.of("rider")),
                List.of(
                        random -> Sql.of("s.city = ? AND s.online", city(random)),
                        random -> Sql.of("s.fleet = ?", fleet(random)),
                        random -> Sql.of("s.city IN (?, ?, ?)", city(random), city(random), city(random)),
                        random -> Sql.of("(s.city = ? OR s.fleet = ?)", city(random), fleet(random))));
    }

    private void declarePanels() {
        panel("history", 22, """
                SELECT t.trip, t.started, t.fare, d.vehicle, z.district
                FROM trips t JOIN zones z ON z.zone = t.dropoff LEFT JOIN drivers d ON d._id = t.driver
                WHERE t.rider = ? ORDER BY t.trip DESC LIMIT 20""", (random, _) -> List.of(rider(skewed(riders, 1.7, random))));
        panel("earnings", 20, """
                SELECT date_trunc('week', t.started), count(*), sum(t.fare), max(t.metres)
                FROM drivers d JOIN trips t ON t.driver = d._id
                WHERE d.licence = ? AND t.state <> 'cancelled' GROUP BY 1 ORDER BY 1""", (random, _) -> List.of(licence(random.nextInt(drivers))));
        panel("fleet", 15, """
                SELECT d.licence, d.online, count(t.trip), coalesce(sum(t.fare), 0) AS takings
                FROM drivers d LEFT JOIN trips t ON t.driver = d._id AND t.started >= ? AND t.started < ?
                WHERE d.fleet = ? GROUP BY 1, 2 ORDER BY takings DESC, 1 LIMIT 25""", (random, now) -> window(Duration.ofDays(7), random, now, fleet(random)));
        panel("flows", 14, """
                SELECT z.district, count(*), avg(t.fare), count(*) FILTER (WHERE z.airport)
                FROM trips t JOIN zones z ON z.zone = t.dropoff
                WHERE t.started >= ? AND t.started < ? AND t.pickup = ? GROUP BY 1 HAVING count(*) > 1 ORDER BY 1""", (random, now) -> window(Duration.ofDays(14), random, now, zone(random)));
        panel(
                "complaints",
                10,
                """
                SELECT r._id, r.posted, r.remark, t.fare, d.licence
                FROM reviews r JOIN trips t ON t.trip = r.trip JOIN drivers d ON d._id = t.driver
                WHERE r.posted >= ? AND r.posted < ? AND r.stars <= 2 AND r.topic = ? AND d.city = ?
                ORDER BY r.posted DESC, r._id LIMIT 50""",
                (random, now) -> window(Duration.ofDays(3), random, now, skewed(TOPICS, 1, random), city(random)));
        panel("hours", 9, """
                SELECT date_trunc('hour', t.started), count(DISTINCT t.rider), sum(CASE WHEN t.metres > 10000 THEN 1 ELSE 0 END)
                FROM trips t JOIN riders p ON p.rider = t.rider
                WHERE t.started >= ? AND t.started < ? AND p.plan = ? GROUP BY 1 ORDER BY 1""", (random, now) -> window(Duration.ofHours(4), random, now, skewed(PLANS, 1, random)));
        panel("lapsed", 5, """
                SELECT p.plan, count(*) FROM riders p
                WHERE p.joined >= ? AND p.joined < ? AND NOT EXISTS (SELECT 1 FROM trips t WHERE t.rider = p.rider AND t.started >= ?)
                GROUP BY 1 ORDER BY 1""", (random, now) -> {
            LocalDateTime joined = FIRST_DAY.minusDays(random.nextInt(1000));
            return List.of(joined.minusDays(1), joined, recent(random, now));
        });
        panel("refunds", 5, """
                SELECT d.vehicle, count(*) FROM drivers d
                WHERE d._id IN (SELECT driver FROM trips WHERE started >= ? AND started < ? AND state = 'refunded') AND d.city = ?
                GROUP BY 1 ORDER BY 1""", (random, now) -> window(Duration.ofDays(2), random, now, city(random)));
    }

    /** Recent days are asked for more often. */
    private static LocalDateTime recent(RandomGenerator random, LocalDateTime now) {
        return now.minusMinutes(skewed(100 * 24 * 60, 2, random));
    }

    /** The start and end of a recent stretch of time, and then the other parameters. */
    private static List<Object> window(Duration length, RandomGenerator random, LocalDateTime now, Object... others) {
        LocalDateTime end = recent(random, now);
        return Stream.concat(Stream.of(end.minus(length), end), Stream.of(others))
                .toList();
    }

    private int tripOfReview(Table.Row review) {
        return draws("reviewed", review.number()).nextInt(trips);
    }

    private static String id(char letter, int number) {
        return letter + Integer.toString(number, Character.MAX_RADIX);
    }

    private static String licence(int driver) {
        return "TX-" + (100_000 + driver * 7);
    }

    /** Far apart, as the numbers of an account system are. */
    private static long rider(int number) {
        return 7_000_000_000L + number * 1_009L;
    }

    private static int city(RandomGenerator random) {
        return skewed(CITIES, 2, random);
    }

    private static String fleet(RandomGenerator random) {
        return "fleet " + skewed(FLEETS, 1.5, random);
    }

    private static int zone(RandomGenerator random) {
        return skewed(ZONES, 1.6, random);
    }
}

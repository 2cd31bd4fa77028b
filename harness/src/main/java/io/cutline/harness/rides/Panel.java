package io.cutline.harness.rides;

import static io.cutline.harness.rides.Rides.skewed;

import io.cutline.harness.history.Digest;
import io.cutline.harness.rides.Rides.Index;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.random.RandomGenerator;

/** The queries, each with its share in a hundred. Each orders its rows fully. */
enum Panel {
    HISTORY(22, """
            SELECT t.trip, t.started, t.fare, d.vehicle, z.district
            FROM trips t JOIN zones z ON z.zone = t.dropoff LEFT JOIN drivers d ON d._id = t.driver
            WHERE t.rider = ? ORDER BY t.trip DESC LIMIT 20"""),
    EARNINGS(20, """
            SELECT date_trunc('week', t.started), count(*), sum(t.fare), max(t.metres)
            FROM drivers d JOIN trips t ON t.driver = d._id
            WHERE d.licence = ? AND t.state <> 'cancelled' GROUP BY 1 ORDER BY 1"""),
    FLEET(15, """
            SELECT d.licence, d.online, count(t.trip), coalesce(sum(t.fare), 0) AS takings
            FROM drivers d LEFT JOIN trips t ON t.driver = d._id AND t.started >= ? AND t.started < ?
            WHERE d.fleet = ? GROUP BY 1, 2 ORDER BY takings DESC, 1 LIMIT 25"""),
    FLOWS(14, """
            SELECT z.district, count(*), avg(t.fare), count(*) FILTER (WHERE z.airport)
            FROM trips t JOIN zones z ON z.zone = t.dropoff
            WHERE t.started >= ? AND t.started < ? AND t.pickup = ? GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"""),
    COMPLAINTS(10, """
            SELECT r._id, r.posted, r.remark, t.fare, d.licence
            FROM reviews r JOIN trips t ON t.trip = r.trip JOIN drivers d ON d._id = t.driver
            WHERE r.posted >= ? AND r.posted < ? AND r.stars <= 2 AND r.topic = ? AND d.city = ?
            ORDER BY r.posted DESC, r._id LIMIT 50"""),
    HOURS(9, """
            SELECT date_trunc('hour', t.started), count(DISTINCT t.rider), sum(CASE WHEN t.metres > 10000 THEN 1 ELSE 0 END)
            FROM trips t JOIN riders p ON p.rider = t.rider
            WHERE t.started >= ? AND t.started < ? AND p.plan = ? GROUP BY 1 ORDER BY 1"""),
    LAPSED(5, """
            SELECT p.plan, count(*) FROM riders p
            WHERE p.joined >= ? AND p.joined < ? AND NOT EXISTS (SELECT 1 FROM trips t WHERE t.rider = p.rider AND t.started >= ?)
            GROUP BY 1 ORDER BY 1"""),
    REFUNDS(5, """
            SELECT d.vehicle, count(*) FROM drivers d
            WHERE d._id IN (SELECT driver FROM trips WHERE started >= ? AND started < ? AND state = 'refunded') AND d.city = ?
            GROUP BY 1 ORDER BY 1""");

    private final int share;
    private final String sql;

    /** A panel with its parameters. */
    record Query(Panel panel, List<Object> parameters) {
        Digest ask(Connection connection) throws SQLException {
            try (PreparedStatement statement = connection.prepareStatement(panel.sql)) {
                for (int i = 0; i < parameters.size(); i++) {
                    statement.setObject(i + 1, parameters.get(i));
                }
                try (ResultSet rows = statement.executeQuery()) {
                    return Digest.of(rows, true);
                }
            }
        }
    }

    Panel(int share, String sql) {
        this.share = share;
        this.sql = sql;
    }

    static Panel draw(RandomGenerator random) {
        int left = random.nextInt(100);
        for (Panel panel : values()) {
            left -= panel.share;
            if (left < 0) {
                return panel;
            }
        }
        throw new AssertionError("the shares add up to less than 100");
    }

    /** Recent days are asked for more often. */
    Query query(Rides data, RandomGenerator random) {
        LocalDateTime to = Rides.FIRST_DAY.plusDays(Rides.DAYS).minusMinutes(skewed(100 * 24 * 60, 2, random));
        int city = skewed(Rides.CITIES, 2, random);
        return new Query(
                this,
                switch (this) {
                    case HISTORY -> List.of(Rides.rider(skewed(data.size(Index.RIDERS), 1.7, random)));
                    case EARNINGS -> List.of(Rides.licence(random.nextInt(data.size(Index.DRIVERS))));
                    case FLEET -> List.of(to.minusDays(7), to, "fleet " + skewed(Rides.FLEETS, 1.5, random));
                    case FLOWS -> List.of(to.minusDays(14), to, skewed(data.size(Index.ZONES), 1.6, random));
                    case COMPLAINTS -> List.of(to.minusDays(3), to, any(Rides.TOPICS, random), city);
                    case HOURS -> List.of(to.minusHours(4), to, any(Rides.PLANS, random));
                    case LAPSED -> {
                        LocalDateTime joined = Rides.FIRST_DAY.minusDays(random.nextInt(1000));
                        yield List.of(joined.minusDays(1), joined, to);
                    }
                    case REFUNDS -> List.of(to.minusDays(2), to, city);
                });
    }

    private static String any(List<String> values, RandomGenerator random) {
        return values.get(random.nextInt(values.size()));
    }
}

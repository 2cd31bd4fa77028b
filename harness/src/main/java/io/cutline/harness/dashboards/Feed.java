package io.cutline.harness.dashboards;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/** Makes a company's writes, and keeps its clock. One thread may take writes, and any may ask the time. */
public final class Feed {
    /** In retention periods. The queries' "now" is a few seconds of writes behind, so that a stale answer is hardly less work. */
    private static final double QUERY_LAG = 0.005;

    private final Company company;
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingDouble(Cursor::due));
    private volatile double clock;

    /** The next row of a table to reach some age, in retention periods, at which it is written or deleted. */
    private record Cursor(Table table, int number, double age, boolean deletes) {
        double due() {
            return (double) number / table.size + age;
        }
    }

    Feed(Company company, double clock) {
        this.company = company;
        this.clock = clock;
        for (Table table : company.timeOrdered()) {
            follow(table, 0, false);
            table.rewrites.forEach(age -> follow(table, company.periods(age), false));
            follow(table, 1, true);
        }
    }

    /** Carries on from the newest row in the database. */
    public static Feed after(Store store, Company company) throws SQLException {
        double clock = 1;
        try (Connection connection = store.connect(0);
                Statement statement = connection.createStatement()) {
            for (Table table : company.timeOrdered()) {
                try (ResultSet newest =
                        statement.executeQuery("SELECT max(" + table.timeColumn + ") FROM " + table.name)) {
                    newest.next();
                    var sinceStart = Duration.between(
                            Company.FIRST_DAY,
                            newest.getObject(1, OffsetDateTime.class).toLocalDateTime());
                    clock = Math.max(clock, company.periods(sinceStart));
                }
            }
        }
        return new Feed(company, clock);
    }

    private void follow(Table table, double age, boolean deletes) {
        cursors.add(new Cursor(table, (int) Math.ceil((clock - age) * table.size), age, deletes));
    }

    LocalDateTime now() {
        return company.time(clock - QUERY_LAG).withNano(0);
    }

    List<Write> bulk(RandomGenerator random) {
        List<Write> writes = new ArrayList<>();
        for (int left = random.nextInt(company.smallestBulk, company.largestBulk + 1); left > 0; left--) {
            Company.Change change = Company.byShare(company.changes, Company.Change::share, random);
            writes.add(change == null ? nextDue(random) : atRandom(change, random));
        }
        return writes;
    }

    private Write nextDue(RandomGenerator random) {
        Cursor cursor = cursors.remove();
        cursors.add(new Cursor(cursor.table, cursor.number + 1, cursor.age, cursor.deletes));
        clock = cursor.due();
        return company.write(cursor.table, cursor.number, clock, random, cursor.deletes);
    }

    private Write atRandom(Company.Change change, RandomGenerator random) {
        Table table = change.table();
        int end = table.timeColumn == null ? table.size : (int) (clock * table.size);
        int number = end - 1 - Company.skewed(table.size, change.recency(), random);
        return company.write(table, number, clock, random, change.deletes());
    }
}

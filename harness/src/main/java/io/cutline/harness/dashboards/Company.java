package io.cutline.harness.dashboards;

import io.cutline.harness.workload.Sql;
import io.cutline.harness.workload.WideMix;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/**
 * A workload. A subclass declares its tables, changes and panels in its constructor.
 *
 * <p>The data has a clock of its own, which the writes advance. It is counted in retention periods: the loaded rows date from 0 to 1,
 * and at clock c the tables that are in order of time hold the rows from c - 1 to c. So the data keeps its size and shape in a run of
 * any length.
 */
public abstract class Company {
    static final LocalDateTime FIRST_DAY = LocalDateTime.of(2026, 3, 1, 0, 0);

    /**
     * A share of the writes, in a hundred, that goes to random rows. What these leave goes to the tables that are in order of time.
     *
     * @param recency 1 to choose rows evenly, and more to prefer the last ones
     */
    record Change(int share, Table table, double recency, boolean deletes) {}

    final List<Table> tables = new ArrayList<>();
    final List<Change> changes = new ArrayList<>();
    final List<Panel> panels = new ArrayList<>();
    int smallestBulk = 10;
    int largestBulk = 100;

    private final double scale;
    private final long seed;
    private final Duration retention;

    Company(double scale, long seed, Duration retention) {
        this.scale = scale;
        this.seed = seed;
        this.retention = retention;
    }

    public final int largestTable() {
        return tables.stream().mapToInt(table -> table.size).max().orElseThrow();
    }

    final List<Table> timeOrdered() {
        return tables.stream().filter(table -> table.timeColumn != null).toList();
    }

    final int scaled(int rows) {
        return (int) Math.ceil(rows * scale);
    }

    final Table table(String name, int rows, int shards) {
        tables.add(new Table(name, rows, shards));
        return tables.getLast();
    }

    final void updates(int share, Table table, double recency) {
        changes.add(new Change(share, table, recency, false));
    }

    final void deletes(int share, Table table, double recency) {
        changes.add(new Change(share, table, recency, true));
    }

    final void panel(String name, int share, String sql, Panel.Parameters parameters) {
        panels.add(new Panel(name, share, (random, now) -> new Sql(sql, parameters.draw(random, now))));
    }

    /** Replaces the panels by the wide mix, in equal shares. */
    public final void widen() {
        WideMix mix = wideMix(retention);
        panels.clear();
        WideMix.SHAPES.forEach(shape -> panels.add(new Panel(
                shape.toString(), 100 / WideMix.SHAPES.size(), (random, now) -> mix.draw(shape, random, now))));
    }

    abstract WideMix wideMix(Duration history);

    final LocalDateTime time(double clock) {
        return FIRST_DAY.plus(Math.round(clock * (double) retention.toMillis()), ChronoUnit.MILLIS);
    }

    final double periods(Duration time) {
        return (double) time.toMillis() / (double) retention.toMillis();
    }

    /** The number of the row that is inserted at this time. */
    final int numberAt(Table table, LocalDateTime time) {
        return (int) (periods(Duration.between(FIRST_DAY, time)) * table.size);
    }

    /** The same draws for the same arguments, so that a row can know something about another. */
    final RandomGenerator draws(String purpose, long number) {
        return new SplittableRandom(new SplittableRandom(seed ^ ((long) purpose.hashCode() << 32)).nextLong() + number);
    }

    final Write write(Table table, int number, double clock, RandomGenerator fresh, boolean deletes) {
        double inserted = (double) number / table.size;
        int stage = 0;
        while (stage < table.rewrites.size() && inserted + periods(table.rewrites.get(stage)) <= clock) {
            stage++;
        }
        var row = new Table.Row(number, time(inserted), stage, draws(table.name, number), fresh);
        List<Object> values = new ArrayList<>(table.columns.size());
        table.columns.forEach(column -> values.add(column.value().apply(row)));
        return new Write(table, values, deletes);
    }

    /** Draws by shares in a hundred, and gives null for what they leave. */
    static <T> T byShare(List<T> choices, ToIntFunction<T> share, RandomGenerator random) {
        int left = random.nextInt(100);
        for (T choice : choices) {
            left -= share.applyAsInt(choice);
            if (left < 0) {
                return choice;
            }
        }
        return null;
    }

    /** A number below {@code bound}. The higher the power, the more often it is a small one. */
    static int skewed(int bound, double power, RandomGenerator random) {
        return (int) (bound * Math.pow(random.nextDouble(), power));
    }

    static String skewed(List<String> values, double power, RandomGenerator random) {
        return values.get(skewed(values.size(), power, random));
    }

    /** Any second from {@code least} to {@code most} days before now. */
    static LocalDateTime daysAgo(int least, int most, RandomGenerator random, LocalDateTime now) {
        return now.minusSeconds(random.nextLong(least * 86_400L, most * 86_400L));
    }

    /** Maps the numbers below {@code bound} onto themselves, so that neighbours end up far apart. */
    static int shuffled(int number, int bound) {
        return (int) (number * 2_147_483_647L % bound);
    }

    /** A different made-up word for each number. */
    static String word(int number) {
        var word = new StringBuilder();
        for (int left = number + 80; left > 0; left /= 80) {
            word.append("bdfghjklmnprstvz".charAt(left % 16)).append("aeiou".charAt(left % 80 / 16));
        }
        return word.toString();
    }

    static String words(int count, int vocabulary, RandomGenerator random) {
        var text = new StringBuilder(word(skewed(vocabulary, 3, random)));
        for (int i = 1; i < count; i++) {
            text.append(' ').append(word(skewed(vocabulary, 3, random)));
        }
        return text.toString();
    }
}

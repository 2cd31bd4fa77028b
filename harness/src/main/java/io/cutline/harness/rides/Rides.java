package io.cutline.harness.rides;

import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The data. What identifies a document, and a trip's time, follow from its number, and the rest is drawn anew at each write. So
 * the data keeps its shape however long it is written to, and a run needs no record of earlier ones.
 *
 * @param scale of the full size
 */
public record Rides(double scale) {
    static final LocalDateTime FIRST_DAY = LocalDateTime.of(2026, 3, 1, 0, 0);
    static final int DAYS = 120;
    static final int CITIES = 25;
    static final int FLEETS = 900;
    static final List<String> PLANS = List.of("basic", "plus", "business", "student");
    static final List<String> TOPICS = List.of("route", "manners", "price", "delay", "vehicle", "safety");

    private static final List<String> VEHICLES = List.of("sedan", "van", "electric", "limousine", "bike");
    private static final List<String> STATES = List.of("paid", "riding", "cancelled", "refunded");

    /** An index. Its columns are names and mapping types, in turn. */
    @SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
    enum Index {
        ZONES(500, 1, "zone integer district keyword airport boolean"),
        DRIVERS(50_000, 12, "licence keyword city integer fleet keyword vehicle keyword online boolean"),
        RIDERS(400_000, 24, "rider long plan keyword joined date"),
        TRIPS(
                3_000_000,
                96,
                "trip long rider long driver keyword pickup integer dropoff integer started date fare double metres integer state keyword"),
        REVIEWS(650_000, 24, "trip long stars integer topic keyword posted date remark text");

        private final int documents;
        final int shards;
        final List<String> columns;

        Index(int documents, int shards, String columns) {
            this.documents = documents;
            this.shards = shards;
            this.columns = List.of(columns.split(" "));
        }

        String table() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    int size(Index index) {
        return index == Index.ZONES ? index.documents : (int) Math.ceil(index.documents * scale);
    }

    /** Drivers are joined by their {@code _id}, and all else by a number. */
    static String id(Index index, int number) {
        return index.table().charAt(0) + Integer.toString(number, Character.MAX_RADIX);
    }

    /** The values of a document, in the order of its columns. Fares are in quarters, so that their sums are exact in any order. */
    List<Object> row(Index index, int number, RandomGenerator random) {
        var fixed = new SplittableRandom(number);
        return switch (index) {
            case ZONES -> List.of(number, "district " + number % 60, number % 50 == 0);
            case DRIVERS ->
                List.of(
                        licence(number),
                        skewed(CITIES, 2, fixed),
                        "fleet " + skewed(FLEETS, 1.5, fixed),
                        VEHICLES.get(skewed(VEHICLES.size(), 2, fixed)),
                        random.nextBoolean());
            case RIDERS ->
                List.of(
                        rider(number),
                        PLANS.get(skewed(PLANS.size(), 2.5, random)),
                        FIRST_DAY.minusMinutes(fixed.nextInt(1_500_000)));
            case TRIPS ->
                Arrays.asList(
                        number,
                        rider(skewed(size(Index.RIDERS), 1.7, fixed)),
                        random.nextInt(40) == 0 ? null : id(Index.DRIVERS, skewed(size(Index.DRIVERS), 1.3, fixed)),
                        skewed(size(Index.ZONES), 1.6, fixed),
                        skewed(size(Index.ZONES), 1.6, random),
                        started(number),
                        (12 + Math.floor(50 * random.nextExponential())) / 4,
                        (int) (300 + 5000 * random.nextExponential()),
                        STATES.get(skewed(STATES.size(), 9, random)));
            case REVIEWS -> {
                int trip = fixed.nextInt(size(Index.TRIPS));
                String topic = TOPICS.get(skewed(TOPICS.size(), 1.5, random));
                yield List.of(
                        trip,
                        5 - skewed(5, 3, random),
                        topic,
                        started(trip).plusMinutes(30 + random.nextInt(600)),
                        "About the " + topic + " of my ride number " + random.nextInt(1000));
            }
        };
    }

    static String licence(int driver) {
        return "TX-" + (100_000 + driver * 7);
    }

    /** Far apart, as the numbers of an account system are. */
    static long rider(int number) {
        return 7_000_000_000L + number * 1_009L;
    }

    private LocalDateTime started(int trip) {
        return FIRST_DAY.plusSeconds(DAYS * 86_400L * trip / size(Index.TRIPS));
    }

    /** A number below {@code bound}. The higher the power, the more often it is a small one. */
    static int skewed(int bound, double power, RandomGenerator random) {
        return (int) (bound * Math.pow(random.nextDouble(), power));
    }
}

package io.cutline.joinindex.build;

import io.cutline.core.data.Column;
import io.cutline.core.expr.value.Values;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Harborline's suppliers and buyers, and one node's share of its orders, each as a function of its id. */
final class MadeUpData {
    static final int SCALE = Integer.getInteger("scale", 1);
    static final int ORDERS = (int) (4_000_000_000L / 14 / SCALE);
    static final int SUPPLIERS = 60_000_000 / SCALE;
    static final int BUYERS = 20_000_000 / SCALE;

    /** Some minutes of the node's share. */
    static final int ORDER_WRITES = Integer.getInteger("unmerged", 10) * (19_000 * 60 / 14) / SCALE;

    static final int NONE = MadeUpOrigin.NONE;
    static final int COUNTRY = 0;
    static final int CATEGORY = 1;
    static final int VERIFIED = 2;
    static final int RATING = 3;
    static final int TIER = 0;
    static final int REGION = 1;
    static final List<String> STATUSES = List.of("delivered", "shipped", "open", "cancelled", "disputed");
    static final long DAY = TimeUnit.DAYS.toMicros(1);
    static final long NOW = 730 * DAY;

    private static final int SUPPLIER_WRITES = Integer.getInteger("drift", 60) * 60_000 / SCALE;
    /** The last of those come after the build. A slab is sorted again about every eight minutes. */
    private static final int UNMOVED_WRITES = 1 + Integer.getInteger("unmoved", 4) * 60_000 / SCALE;

    private static final int SUPPLIER_IDS = SUPPLIERS + SUPPLIER_WRITES / 50 + 1;
    private static final int UNKNOWN_DOMAINS = 5000;
    static final int DOMAINS = SUPPLIER_IDS + UNKNOWN_DOMAINS;

    private static final boolean ORDERED = !Boolean.getBoolean("unordered");
    private static final double[] COUNTRIES = cumulative(40, rank -> Math.pow(rank, -0.6));
    private static final double[] NORMAL = new SplittableRandom(1)
            .splits(1 << 14)
            .mapToDouble(RandomGenerator::nextGaussian)
            .toArray();
    private static final int[] AMOUNTS =
            Arrays.stream(NORMAL).mapToInt(z -> 1 + (int) Math.exp(9 + 1.3 * z)).toArray();
    private static final double LOW = Math.pow(0.5, 0.1);
    private static final double HIGH = Math.pow(SUPPLIERS + 0.5, 0.1);
    private static final double BUYER_LOW = Math.pow(0.5, 0.3);
    private static final double BUYER_HIGH = Math.pow(BUYERS + 0.5, 0.3);

    private MadeUpData() {}

    private static double unit(long id, int stream) {
        return (Values.mix((id * 32 + stream + 1) * 0x9e3779b97f4a7c15L) >>> 11) * 0x1p-53;
    }

    static int below(int limit, long id, int stream) {
        return (int) (unit(id, stream) * limit);
    }

    static double[] cumulative(int count, IntToDoubleFunction weight) {
        double[] sums = IntStream.rangeClosed(1, count).mapToDouble(weight).toArray();
        Arrays.parallelPrefix(sums, Double::sum);
        return Arrays.stream(sums).map(sum -> sum / sums[count - 1]).toArray();
    }

    static int draw(double[] cumulative, double unit) {
        int found = Arrays.binarySearch(cumulative, unit);
        return found < 0 ? ~found : found;
    }

    /** One in 200 has none, and two in 100 share theirs. */
    private static int domainOfRank(int rank) {
        return rank % 200 == 199 ? NONE : rank % 100 == 50 ? (rank + SUPPLIERS / 2 + 25) % SUPPLIERS : rank;
    }

    private static int rating(long id, int stream) {
        return unit(id, stream) < 0.3 ? 40 + below(11, id, stream + 1) : 10 + below(30, id, stream + 1);
    }

    /** One new supplier in a hundred takes a domain that only orders had. */
    private static MadeUpOrigin.Document supplier(int id) {
        int later = id % 100 == 0 ? SUPPLIER_IDS + id / 100 % UNKNOWN_DOMAINS : id;
        return new MadeUpOrigin.Document(
                id,
                id < SUPPLIERS ? domainOfRank((int) (id * 2_654_435_761L % SUPPLIERS)) : later,
                draw(COUNTRIES, unit(id, 0)) << 24 | below(50, id, 1) << 16 | below(2, id, 2) << 8 | rating(id, 3));
    }

    static MadeUpOrigin suppliers(Column key) {
        var origin = new MadeUpOrigin(
                key,
                64,
                SUPPLIERS,
                MadeUpData::supplier,
                ORDERED,
                domain -> spell(domain).getBytes(StandardCharsets.UTF_8));
        for (int n = 0; n < SUPPLIER_WRITES; n++) {
            if (n == Math.max(0, SUPPLIER_WRITES - UNMOVED_WRITES)) {
                origin.classes = new MadeUpClasses(origin, 40, 50, 2, 41);
            }
            MadeUpOrigin.Document old = supplier(n % 50 == 0 ? SUPPLIERS + n / 50 : below(SUPPLIERS, n, 9));
            int columns = switch (n % 50) {
                case 0, 2 -> old.columns();
                case 1 -> NONE;
                case 3, 4 -> MadeUpOrigin.with(old.columns(), COUNTRY, draw(COUNTRIES, unit(n, 10)));
                default -> MadeUpOrigin.with(old.columns(), RATING, rating(n, 10));
            };
            origin.write(new MadeUpOrigin.Document(
                    old.id(), n % 50 == 2 ? domainOfRank(below(SUPPLIERS, n, 10)) : old.key(), columns));
        }
        return origin;
    }

    static String spell(int domain) {
        return "supplier-" + domain + ".example";
    }

    /** A name has two or three of 5,000 words. */
    static int word(int shard, int number, int place) {
        long id = 64L * number + shard;
        return place == 2 && unit(id, 5) < 0.5 ? NONE : below(5000, id, 6 + place);
    }

    static int buyerColumns(int id) {
        return below(3, id, 12) << 24 | below(8, id, 13) << 16;
    }

    static MadeUpOrigin buyers(Column key) {
        var origin = new MadeUpOrigin(
                key,
                8,
                BUYERS,
                id -> new MadeUpOrigin.Document(id, id, buyerColumns(id)),
                ORDERED,
                id -> ByteBuffer.allocate(Long.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putLong(id)
                        .array());
        origin.classes = new MadeUpClasses(origin, 3, 8);
        return origin;
    }

    /** By Zipf 0.9. */
    static int domain(int order) {
        double lot = unit(order, 16);
        if (lot < 0.015) {
            return lot < 0.005 ? NONE : SUPPLIER_IDS + below(UNKNOWN_DOMAINS, order, 17);
        }
        double root = LOW + unit(order, 17) * (HIGH - LOW);
        double fifth = root * root * root * root * root;
        int rank = Math.clamp((long) (fifth * fifth - 0.5), 0, SUPPLIERS - 1);
        return domainOfRank(rank % 200 == 199 ? rank - 1 : rank);
    }

    /** By Zipf 0.7. */
    static int buyer(int order) {
        double root = BUYER_LOW + unit(order, 18) * (BUYER_HIGH - BUYER_LOW);
        return Math.clamp((long) (root * root * root * Math.cbrt(root) - 0.5), 0, BUYERS - 1);
    }

    /** Whole milliseconds, in the rough order of the ids. */
    static long time(int order) {
        long age = Math.abs(
                (long) ((double) NOW / ORDERS * (ORDERS - order) + NORMAL[below(NORMAL.length, order, 19)] * DAY));
        return (order >= ORDERS ? NOW + 125L * (order - ORDERS) : NOW - Math.min(age, 2 * NOW - age)) / 1000 * 1000;
    }

    static int amount(int order) {
        return AMOUNTS[below(AMOUNTS.length, order, 20)];
    }

    static int status(int order) {
        int lot = below(100, order, 21);
        return lot < 70 ? 0 : lot < 85 ? 1 : lot < 95 ? 2 : lot < 99 ? 3 : 4;
    }
}

package io.cutline.harness.workload;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Every document, computed from the seed and its id. Immutable.
 *
 * <p>A supplier has a <i>rank</i>, a shuffle of the ids, which decides its domain and how many orders it draws. In
 * {@code explosion} the last third of the ranks are the German suppliers rated 4 or more, and no others are.
 */
public final class Dataset {
    /** The instant at which the loaded orders end: 2027-01-01, so that no run depends on the day it is made. */
    static final long NOW_MILLIS = 1_798_761_600_000L;

    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long HISTORY_MILLIS = 730 * DAY_MILLIS;
    private static final long SHUFFLE_PRIME = 2_654_435_761L;
    private static final int WORDS = 5_000;
    private static final int RANK_LETTERS = 5;
    private static final Weighted STATUS = new Weighted(70, 15, 10, 4, 1);
    private static final Weighted COUNTRY = countryShares();

    /** Each has a stream of random numbers of its own for each id. */
    private enum Purpose {
        WORD(0),
        DOMAIN(1),
        ORDER(2),
        SUPPLIER(3),
        BUYER(4);

        private final int stream;

        Purpose(int stream) {
            this.stream = stream;
        }
    }

    private final Profile profile;
    private final long seed;
    private final int suppliers;
    private final int ordinarySuppliers;
    private final Weighted owners;
    private final Weighted buyers;
    private final List<String> words;

    public Dataset(Profile profile, long seed) {
        this.profile = profile;
        this.seed = seed;
        suppliers = profile.documents(Table.SUPPLIERS);
        ordinarySuppliers = profile == Profile.EXPLOSION ? suppliers / 3 * 2 : suppliers;
        owners = Weighted.zipf(ordinarySuppliers, 0.9);
        buyers = Weighted.zipf(profile.buyerIds(), 0.7);
        RandomGenerator random = random(Purpose.WORD, 0);
        words = Stream.generate(() -> letters(random.nextInt(4, 10), random).toString())
                .distinct()
                .limit(WORDS)
                .toList();
    }

    public Profile profile() {
        return profile;
    }

    public long seed() {
        return seed;
    }

    /** A document as it is first written. Ids past the profile's size are those that the writes add. */
    public Write document(Table table, int id) {
        return switch (table) {
            case ORDERS -> order(id, random(Purpose.ORDER, id));
            case SUPPLIERS -> supplier(id, random(Purpose.SUPPLIER, id));
            case BUYERS -> buyer(id, random(Purpose.BUYER, id));
        };
    }

    private Write order(int id, RandomGenerator random) {
        return Write.of(
                Table.ORDERS,
                id,
                orderDomain(random),
                buyerId(random),
                Terms.STATUSES.get(STATUS.draw(random)),
                1 + (long) StrictMath.exp(random.nextGaussian(9, 1.3)),
                createdAt(id, random),
                phrase(3, 8, random));
    }

    private String orderDomain(RandomGenerator random) {
        double lot = random.nextDouble();
        if (lot < 0.005) {
            return null;
        }
        if (lot < 0.015) {
            return "unknown-" + random.nextInt(5_000) + ".org";
        }
        if (lot < 0.045 && ordinarySuppliers < suppliers) {
            return ownDomain(random.nextInt(ordinarySuppliers, suppliers));
        }
        int rank = owners.draw(random);
        String domain = supplierDomain(rank);
        return domain != null ? domain : supplierDomain(rank - 1);
    }

    /** Rises with the id, give or take a day; the noise is reflected at both ends to keep the spread uniform. */
    private long createdAt(int id, RandomGenerator random) {
        int loaded = profile.documents(Table.ORDERS);
        if (id >= loaded) {
            return NOW_MILLIS + id - loaded;
        }
        long age =
                Math.abs(HISTORY_MILLIS * (loaded - id) / loaded + (long) random.nextGaussian(0, (double) DAY_MILLIS));
        return NOW_MILLIS - Math.min(age, 2 * HISTORY_MILLIS - age);
    }

    private Write supplier(int id, RandomGenerator random) {
        int rank = id < suppliers ? (int) (id * SHUFFLE_PRIME % suppliers) : id;
        String country = country(random);
        double rating = rating(random);
        if (rank >= ordinarySuppliers && rank < suppliers) {
            country = Terms.GERMANY;
            rating = random.nextInt(40, 51) / 10.0;
        } else if (ordinarySuppliers < suppliers && country.equals(Terms.GERMANY) && rating >= 4) {
            rating = random.nextInt(10, 40) / 10.0;
        }
        return Write.of(
                Table.SUPPLIERS,
                id,
                supplierDomain(rank),
                phrase(2, 3, random),
                country,
                rating,
                Terms.any(Terms.CATEGORIES, random),
                random.nextInt(1, 5_000),
                random.nextBoolean());
    }

    /** One rank in 200 has no domain, and one in 100 borrows that of a distant rank, so that 2% share theirs. */
    private String supplierDomain(int rank) {
        if (rank < ordinarySuppliers && rank % 200 == 199) {
            return null;
        }
        if (rank < ordinarySuppliers && rank % 100 == 50) {
            return ownDomain((rank + ordinarySuppliers / 200 * 100 + 25) % ordinarySuppliers);
        }
        return ownDomain(rank);
    }

    /** 12 to 40 characters. The last letters before the dot spell the rank, so no two are alike by chance. */
    private String ownDomain(int rank) {
        RandomGenerator random = random(Purpose.DOMAIN, rank);
        StringBuilder domain = letters(random.nextInt(8, 37) - RANK_LETTERS, random);
        for (int i = 0, rest = rank; i < RANK_LETTERS; i++, rest /= 26) {
            domain.append((char) ('a' + rest % 26));
        }
        return domain.append(".com").toString();
    }

    private static Write buyer(int id, RandomGenerator random) {
        return Write.of(Table.BUYERS, id, (long) id, Terms.any(Terms.REGIONS, random), Terms.any(Terms.TIERS, random));
    }

    String anyDomain(RandomGenerator random) {
        return supplierDomain(random.nextInt(suppliers));
    }

    long buyerId(RandomGenerator random) {
        return buyers.draw(random);
    }

    String word(RandomGenerator random) {
        return Terms.any(words, random);
    }

    static String country(RandomGenerator random) {
        return Terms.COUNTRIES.get(COUNTRY.draw(random));
    }

    static double rating(RandomGenerator random) {
        return (random.nextDouble() < 0.3 ? random.nextInt(40, 51) : random.nextInt(10, 40)) / 10.0;
    }

    private String phrase(int fewest, int most, RandomGenerator random) {
        var phrase = new StringBuilder(word(random));
        for (int left = random.nextInt(fewest, most + 1); left > 1; left--) {
            phrase.append(' ').append(word(random));
        }
        return phrase.toString();
    }

    private static StringBuilder letters(int count, RandomGenerator random) {
        var letters = new StringBuilder(40);
        for (int i = 0; i < count; i++) {
            letters.append((char) ('a' + random.nextInt(26)));
        }
        return letters;
    }

    /** Germany has 11%, and the others share the rest by Zipf 0.6. */
    private static Weighted countryShares() {
        double[] shares = IntStream.rangeClosed(1, Terms.COUNTRIES.size())
                .mapToDouble(rank -> StrictMath.pow(rank, -0.6))
                .toArray();
        shares[0] = Arrays.stream(shares).skip(1).sum() * 11 / 89;
        return new Weighted(shares);
    }

    private RandomGenerator random(Purpose purpose, int id) {
        // Scrambled twice, or neighbouring seeds would give the same documents under shifted ids.
        long start = new SplittableRandom(seed).nextLong() + ((long) purpose.stream << Integer.SIZE) + id;
        return new SplittableRandom(new SplittableRandom(start).nextLong());
    }
}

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
    private static final int LETTERS = 26;

    /** Five letters spell nearly twelve million ranks, which leaves room for the suppliers that writes add. */
    private static final int SPELLED_BY_FIVE_LETTERS = 10_000_000;

    private static final String SUPPLIER_ENDING = ".com";
    private static final int NO_DOMAIN = -1;
    private static final int UNKNOWN_DOMAINS = 5_000;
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
    private final long scrambledSeed;
    private final int suppliers;
    private final int ordinarySuppliers;
    private final int rankLetters;
    private final Zipf owners;
    private final Zipf buyers;
    private final List<String> words;
    private final boolean namesCompanies;

    public Dataset(Profile profile, long seed) {
        this(profile, seed, false);
    }

    private Dataset(Profile profile, long seed, boolean namesCompanies) {
        this.namesCompanies = namesCompanies;
        this.profile = profile;
        this.seed = seed;
        scrambledSeed = new SplittableRandom(seed).nextLong();
        suppliers = profile.suppliers();
        rankLetters = suppliers < SPELLED_BY_FIVE_LETTERS ? 5 : 6;
        ordinarySuppliers = profile.equals(Profile.EXPLOSION) ? suppliers / 3 * 2 : suppliers;
        owners = new Zipf(ordinarySuppliers, 0.9);
        buyers = new Zipf(profile.buyerIds(), 0.7);
        RandomGenerator random = random(Purpose.WORD, 0);
        words = Stream.generate(() -> letters(random.nextInt(4, 10), random).toString())
                .distinct()
                .limit(WORDS)
                .toList();
    }

    /** The same documents, but that suppliers have names like companies'. The benchmark's searches would not find these. */
    public Dataset withCompanyNames() {
        return new Dataset(profile, seed, true);
    }

    public Profile profile() {
        return profile;
    }

    public long seed() {
        return seed;
    }

    /** A document as it is first written. Ids past the profile's size are those that the writes add. */
    public Write document(Table table, long id) {
        return switch (table) {
            case ORDERS -> order(id, random(Purpose.ORDER, id));
            case SUPPLIERS -> supplier(Math.toIntExact(id), random(Purpose.SUPPLIER, id));
            case BUYERS -> buyer(id, random(Purpose.BUYER, id));
        };
    }

    /**
     * The number of the domain that {@link #document} gives an order or a supplier, found several times faster. It is
     * negative if no supplier can have that domain.
     */
    public int domainNumber(Table table, long id) {
        return table == Table.ORDERS
                ? orderDomain(random(Purpose.ORDER, id))
                : supplierDomain(rank(Math.toIntExact(id)));
    }

    /** The same for a domain's text, or for null. */
    public int domainNumber(String domain) {
        if (domain == null || !domain.endsWith(SUPPLIER_ENDING)) {
            return NO_DOMAIN;
        }
        int number = 0;
        for (int i = 1; i <= rankLetters; i++) {
            number = number * LETTERS + domain.charAt(domain.length() - SUPPLIER_ENDING.length() - i) - 'a';
        }
        return number;
    }

    private Write order(long id, RandomGenerator random) {
        return Write.of(
                Table.ORDERS,
                id,
                spelled(orderDomain(random)),
                buyerId(random),
                Terms.STATUSES.get(STATUS.draw(random)),
                1 + (long) StrictMath.exp(random.nextGaussian(9, 1.3)),
                createdAt(id, random),
                phrase(3, 8, random));
    }

    private int orderDomain(RandomGenerator random) {
        double lot = random.nextDouble();
        if (lot < 0.005) {
            return NO_DOMAIN;
        }
        if (lot < 0.015) {
            return NO_DOMAIN - 1 - random.nextInt(UNKNOWN_DOMAINS);
        }
        if (lot < 0.045 && ordinarySuppliers < suppliers) {
            return random.nextInt(ordinarySuppliers, suppliers);
        }
        int rank = owners.draw(random);
        int domain = supplierDomain(rank);
        return domain != NO_DOMAIN ? domain : supplierDomain(rank - 1);
    }

    /** Rises with the id, give or take a day; the noise is reflected at both ends to keep the spread uniform. */
    private long createdAt(long id, RandomGenerator random) {
        long loaded = profile.orders();
        if (id >= loaded) {
            return NOW_MILLIS + id - loaded;
        }
        // HISTORY_MILLIS * later / loaded, which for billions of orders would overflow.
        long later = loaded - id;
        long even = HISTORY_MILLIS / loaded * later + Long.divideUnsigned(HISTORY_MILLIS % loaded * later, loaded);
        long age = Math.abs(even + (long) random.nextGaussian(0, (double) DAY_MILLIS));
        return NOW_MILLIS - Math.min(age, 2 * HISTORY_MILLIS - age);
    }

    private int rank(int supplier) {
        return supplier < suppliers ? (int) (supplier * SHUFFLE_PRIME % suppliers) : supplier;
    }

    private Write supplier(int id, RandomGenerator random) {
        int rank = rank(id);
        String country = country(random);
        double rating = rating(random);
        if (rank >= ordinarySuppliers && rank < suppliers) {
            country = Terms.GERMANY;
            rating = random.nextInt(40, 51) / 10.0;
        } else if (ordinarySuppliers < suppliers && country.equals(Terms.GERMANY) && rating >= 4) {
            rating = random.nextInt(10, 40) / 10.0;
        }
        // Drawn either way, so that the fields after it are the same.
        String phrase = phrase(2, 3, random);
        return Write.of(
                Table.SUPPLIERS,
                id,
                spelled(supplierDomain(rank)),
                namesCompanies ? CompanyNames.of(id) : phrase,
                country,
                rating,
                Terms.any(Terms.CATEGORIES, random),
                random.nextInt(1, 5_000),
                random.nextBoolean());
    }

    /** One rank in 200 has no domain, and one in 100 borrows that of a distant rank, so that 2% share theirs. */
    private int supplierDomain(int rank) {
        if (rank < ordinarySuppliers && rank % 200 == 199) {
            return NO_DOMAIN;
        }
        if (rank < ordinarySuppliers && rank % 100 == 50) {
            return (rank + ordinarySuppliers / 200 * 100 + 25) % ordinarySuppliers;
        }
        return rank;
    }

    private String spelled(int domain) {
        if (domain == NO_DOMAIN) {
            return null;
        }
        return domain < 0 ? "unknown-" + (NO_DOMAIN - 1 - domain) + ".org" : ownDomain(domain);
    }

    /** 12 to 40 characters. The last letters before the dot spell the rank, so no two are alike by chance. */
    private String ownDomain(int rank) {
        RandomGenerator random = random(Purpose.DOMAIN, rank);
        StringBuilder domain = letters(random.nextInt(8, 37) - rankLetters, random);
        for (int i = 0, rest = rank; i < rankLetters; i++, rest /= LETTERS) {
            domain.append((char) ('a' + rest % LETTERS));
        }
        return domain.append(SUPPLIER_ENDING).toString();
    }

    private static Write buyer(long id, RandomGenerator random) {
        return Write.of(Table.BUYERS, id, id, Terms.any(Terms.REGIONS, random), Terms.any(Terms.TIERS, random));
    }

    String anyDomain(RandomGenerator random) {
        return spelled(supplierDomain(random.nextInt(suppliers)));
    }

    static long anyPastMillis(RandomGenerator random) {
        return NOW_MILLIS - random.nextLong(HISTORY_MILLIS);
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
            letters.append((char) ('a' + random.nextInt(LETTERS)));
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

    private RandomGenerator random(Purpose purpose, long id) {
        // Scrambled twice, or neighbouring seeds would give the same documents under shifted ids.
        long start = scrambledSeed + ((long) purpose.stream << Integer.SIZE) + id;
        return new SplittableRandom(new SplittableRandom(start).nextLong());
    }
}

package io.cutline.harness.workload;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws queries by their shares, each with fresh parameters. Immutable. */
public final class QueryMix {
    private static final Weighted COUNTRY = Weighted.zipf(Terms.COUNTRIES.size(), 1);
    private static final Weighted CATEGORY = Weighted.zipf(Terms.CATEGORIES.size(), 1);

    /** Any other has under 100,000 orders a year. */
    private static final int COMMON_BUYERS = 200;

    /** Of the cut that {@link QueryKind#MONTH_END} reads. */
    public static final String NAMED_CUT = "month_end";

    private static final LocalDateTime NOW = LocalDateTime.ofEpochSecond(Dataset.NOW_MILLIS / 1000, 0, ZoneOffset.UTC);

    private static final WideMix WIDE = new WideMix(
            new WideMix.Facts(
                    "orders", "_id", "created_at", "amount_cents", "status", "buyer_id", Duration.ofDays(730)),
            new WideMix.Dimension(
                    "suppliers", "_id", "domain", "domain", "category", "country", List.of("name", "rating")),
            new WideMix.Dimension("buyers", "_id", "buyer_id", "buyer_id", "tier", "region", List.of("buyer_id")),
            List.of(
                    random -> Sql.of("s.country = ? AND s.rating >= ?", country(random), rating(random)),
                    random -> Sql.of("s.category = ?", category(random)),
                    random -> Sql.of("s.country IN (?, ?, ?)", country(random), country(random), country(random)),
                    random -> {
                        int least = random.nextInt(1, 4_500);
                        return Sql.of("s.employees BETWEEN ? AND ?", least, least + random.nextInt(50, 500));
                    },
                    random -> Sql.of("(s.country = ? OR s.category = ?)", country(random), category(random))));

    private final Dataset data;
    private final List<QueryKind> kinds;
    private final Weighted shares;

    /** If it is not empty, every query is one of these. */
    private final List<Query> pool;

    /** The profile's own mix. */
    public QueryMix(Dataset data) {
        this(data, sharesOf(data.profile()));
    }

    /** @param shares need not add up to anything */
    public QueryMix(Dataset data, Map<QueryKind, Double> shares) {
        this.data = data;
        pool = List.of();
        kinds = shares.keySet().stream().sorted().toList();
        this.shares = new Weighted(kinds.stream().mapToDouble(shares::get).toArray());
    }

    private QueryMix(QueryMix mix, List<Query> pool) {
        data = mix.data;
        kinds = mix.kinds;
        shares = mix.shares;
        this.pool = pool;
    }

    /** What BI tools send, in equal shares. */
    public static QueryMix wide(Dataset data) {
        return new QueryMix(
                data,
                Stream.of(QueryKind.values())
                        .filter(kind -> kind.isWide()
                                && (kind != QueryKind.REGIONS
                                        || data.profile().tables().contains(Table.BUYERS)))
                        .collect(Collectors.toMap(kind -> kind, _ -> 1.0)));
    }

    public List<QueryKind> kinds() {
        return kinds;
    }

    /** Repeats a few queries of this mix, as dashboards do. */
    public QueryMix repeating(int queries, RandomGenerator random) {
        return new QueryMix(
                this, Stream.generate(() -> draw(random)).limit(queries).toList());
    }

    /** An export of {@code full} has up to 132 million rows, so it is run alone. */
    private static Map<QueryKind, Double> sharesOf(Profile profile) {
        if (profile.equals(Profile.EXPLOSION)) {
            return Map.of(QueryKind.AGGREGATE, 80.0, QueryKind.EXPORT, 20.0);
        }
        return Map.of(
                QueryKind.LATEST, 30.0,
                QueryKind.SPEND, 25.0,
                QueryKind.TOP, 15.0,
                QueryKind.BUYER, 15.0,
                QueryKind.SEARCH, 8.0,
                QueryKind.THREEWAY, profile.tables().contains(Table.BUYERS) ? 5.0 : 0,
                QueryKind.IDLE, 1.9,
                QueryKind.EXPORT, profile.isFull() ? 0 : 0.1);
    }

    /** Whether its rows are too many for a client to hold at once. On {@code full}, the commonest buyer has millions. */
    public boolean hasManyRows(Query query) {
        return query.kind() == QueryKind.EXPORT
                || (query.kind() == QueryKind.BUYER
                        && data.profile().isFull()
                        && (long) query.parameters().getFirst() < COMMON_BUYERS);
    }

    public Query draw(RandomGenerator random) {
        return pool.isEmpty() ? draw(kinds.get(shares.draw(random)), random) : pool.get(random.nextInt(pool.size()));
    }

    public Query draw(QueryKind kind, RandomGenerator random) {
        String country = country(random);
        double rating = rating(random);
        long secondsBack = random.nextLong(
                Duration.ofDays(7).toSeconds(), Duration.ofDays(365).toSeconds());
        var since = NOW.minusSeconds(secondsBack);
        return switch (kind) {
            case LATEST -> Query.of(kind, country, rating);
            case SPEND -> Query.of(kind, country, rating, since);
            case TOP -> Query.of(kind, category(random));
            case BUYER -> Query.of(kind, data.buyerId(random), since);
            case SEARCH -> Query.of(kind, data.word(random));
            case THREEWAY -> Query.of(kind, country, rating, Terms.any(Terms.TIERS, random), since);
            case IDLE -> Query.of(kind, country, since);
            case EXPORT, AGGREGATE -> Query.of(kind);
            case WORDS ->
                Query.of(
                        kind,
                        Sql.of(
                                QueryKind.SPEND.sql().replace("GROUP BY", "AND match(o.description, ?) GROUP BY"),
                                country,
                                rating,
                                since,
                                data.word(random)));
            case MONTH_END -> Query.of(kind, Sql.of(QueryKind.SPEND.sql(), country, rating, since));
            default -> Query.of(kind, WIDE.draw(kind, random, NOW));
        };
    }

    private static String country(RandomGenerator random) {
        return Terms.COUNTRIES.get(COUNTRY.draw(random));
    }

    private static String category(RandomGenerator random) {
        return Terms.CATEGORIES.get(CATEGORY.draw(random));
    }

    private static double rating(RandomGenerator random) {
        return 3 + random.nextInt(4) / 2.0;
    }
}

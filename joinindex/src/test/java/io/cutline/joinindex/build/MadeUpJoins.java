package io.cutline.joinindex.build;

import static io.cutline.joinindex.build.MadeUpData.NONE;
import static io.cutline.joinindex.build.MadeUpOrigin.column;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.NumberSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;

/** Harborline's joins over {@link MadeUpData}, and what plain loops say that they give. */
final class MadeUpJoins {
    static final List<Column> COLUMNS = List.of(
            new Column("domain", Type.TEXT),
            new Column("amount", Type.BIGINT),
            new Column("buyer", Type.BIGINT),
            new Column("created", Type.BIGINT),
            new Column("status", Type.TEXT));

    static final int EACH = Integer.getInteger("queries", 32);
    private static final double[] COUNTRIES = MadeUpData.cumulative(40, rank -> 1.0 / rank);
    private static final double[] CATEGORIES = MadeUpData.cumulative(50, rank -> 1.0 / rank);

    enum Kind {
        SPEND,
        TOP,
        THREEWAY,
        IDLE,
        SEARCH,
        EXPORT
    }

    /** The parameters are spread evenly over their distributions, so that few queries give a fair mean. */
    static final List<Query> ALL = Arrays.stream(Kind.values())
            .flatMap(kind -> IntStream.range(0, kind == Kind.EXPORT ? 1 : EACH)
                    .mapToObj(n -> new Query(
                            kind,
                            n,
                            kind == Kind.SEARCH
                                    ? n
                                    : MadeUpData.draw(kind == Kind.TOP ? CATEGORIES : COUNTRIES, (n + 0.5) / EACH),
                            MadeUpData.NOW - (long) ((7 + (0.97 + n * 0.6180339887) % 1 * 358) * MadeUpData.DAY))))
            .toList();

    private MadeUpJoins() {}

    /** @param value its country, its category or its word */
    record Query(Kind kind, int n, int value, long since) {
        /** The supplier's group, or {@link MadeUpData#NONE} if it does not pass. */
        int group(int shard, int number, int columns) {
            boolean inCountry = column(columns, MadeUpData.COUNTRY) == value;
            boolean passes = switch (kind) {
                case SPEND, THREEWAY -> inCountry && column(columns, MadeUpData.RATING) >= 30 + 5 * (n % 4);
                case TOP -> column(columns, MadeUpData.CATEGORY) == value && column(columns, MadeUpData.VERIFIED) == 1;
                case IDLE -> inCountry;
                case SEARCH ->
                    MadeUpData.word(shard, number, 0) == value
                            || MadeUpData.word(shard, number, 1) == value
                            || MadeUpData.word(shard, number, 2) == value;
                case EXPORT -> inCountry && column(columns, MadeUpData.RATING) >= 40;
            };
            return !passes ? NONE : kind == Kind.SPEND ? column(columns, MadeUpData.CATEGORY) : 0;
        }

        int buyerGroup(int columns) {
            return column(columns, MadeUpData.TIER) == n % 3 ? column(columns, MadeUpData.REGION) : NONE;
        }

        boolean passes(long time, int status) {
            return switch (kind) {
                case SPEND, THREEWAY, IDLE -> time >= since;
                case TOP -> status == 2;
                case SEARCH -> status != 3;
                case EXPORT -> true;
            };
        }

        boolean givesPlaces() {
            return kind == Kind.TOP || kind == Kind.IDLE || kind == Kind.EXPORT;
        }

        /** It gives a tag to group by and then, unless it is {@link Kind#IDLE}, the amount. */
        ScanSpec spec() {
            Expr status = new Expr.Ref(4, Type.TEXT);
            Expr filter = switch (kind) {
                case SPEND, THREEWAY, IDLE ->
                    Exprs.compare(Op.GE, new Expr.Ref(3, Type.BIGINT), new Expr.Literal(Type.BIGINT, since));
                case TOP -> Exprs.compare(Op.EQ, status, new Expr.Literal(Type.TEXT, "open"));
                case SEARCH -> Exprs.compare(Op.NE, status, new Expr.Literal(Type.TEXT, "cancelled"));
                case EXPORT -> Expr.TRUE;
            };
            return new ScanSpec(
                    COLUMNS,
                    filter,
                    List.of(),
                    kind == Kind.IDLE ? List.of(0) : List.of(kind == Kind.THREEWAY ? 2 : 0, 1));
        }

        /** The same joins by classes, as of so many writes of each shard ago. Empty if it has to go by numbers. */
        Optional<List<IndexJoin>> byClasses(MadeUpOrigin suppliers, MadeUpOrigin buyers, long writesAgo) {
            if (kind != Kind.SPEND && kind != Kind.THREEWAY && kind != Kind.TOP) {
                return Optional.empty();
            }
            Map<Integer, int[]> ranges = kind == Kind.TOP
                    ? Map.of(MadeUpData.CATEGORY, new int[] {value, value}, MadeUpData.VERIFIED, new int[] {1, 1})
                    : Map.of(MadeUpData.COUNTRY, new int[] {value, value}, MadeUpData.RATING, new int[] {
                        30 + 5 * (n % 4), 50
                    });
            ClassSet members =
                    suppliers.classes.select(ranges, kind == Kind.SPEND ? MadeUpData.CATEGORY : NONE, writesAgo);
            var first = new IndexJoin(0, suppliers.origin, members, kind == Kind.TOP, IndexJoin.Match.PAIRS);
            ClassSet tier =
                    buyers.classes.select(Map.of(MadeUpData.TIER, new int[] {n % 3, n % 3}), MadeUpData.REGION, 0);
            return Optional.of(
                    kind == Kind.THREEWAY
                            ? List.of(first, new IndexJoin(2, buyers.origin, tier, false, IndexJoin.Match.PAIRS))
                            : List.of(first));
        }

        List<IndexJoin> joins(MadeUpOrigin suppliers, MadeUpOrigin buyers) {
            IndexJoin first = suppliers.select(
                    0,
                    this::group,
                    givesPlaces(),
                    kind == Kind.IDLE ? IndexJoin.Match.MEMBER_ONCE : IndexJoin.Match.PAIRS);
            return kind == Kind.THREEWAY
                    ? List.of(
                            first,
                            buyers.select(2, (_, _, columns) -> buyerGroup(columns), false, IndexJoin.Match.PAIRS))
                    : List.of(first);
        }
    }

    /** What one row adds to an answer's digest. */
    static long digest(long tag, long amount) {
        return (2 * tag + 1) * (amount + (1L << 24));
    }

    /** Each query's digest, over the orders with these statuses, of which {@link MadeUpData#NONE} stands for one that is gone. */
    static long[] byPlainLoops(
            MadeUpOrigin suppliers, List<List<IndexJoin>> joins, int orders, IntUnaryOperator statuses) {
        Members members = new Members(suppliers, joins);
        AtomicLongArray digests = new AtomicLongArray(ALL.size());
        boolean[] busy = new boolean[members.count];
        int chunks = 256;
        IntStream.range(0, chunks).parallel().forEach(chunk -> {
            long[] sums = new long[ALL.size()];
            for (int order = (int) ((long) orders * chunk / chunks);
                    order < (long) orders * (chunk + 1) / chunks;
                    order++) {
                members.add(order, statuses.applyAsInt(order), sums, busy);
            }
            IntStream.range(0, sums.length).forEach(query -> digests.addAndGet(query, sums[query]));
        });
        IntStream.range(0, busy.length)
                .filter(member -> busy[member])
                .forEach(member -> digests.addAndGet(members.all[3 * member], digest(members.all[3 * member + 1], 0)));
        return IntStream.range(0, ALL.size()).mapToLong(digests::get).toArray();
    }

    /** The suppliers that pass each query, chained by their domain. Each has its query, its tag and the one before. */
    private static final class Members {
        private final int[] last = new int[MadeUpData.DOMAINS];
        private int[] all = {};
        private int count;

        Members(MadeUpOrigin suppliers, List<List<IndexJoin>> joins) {
            Arrays.fill(last, NONE);
            for (int query = 0; query < ALL.size(); query++) {
                int place = 0;
                for (NumberSet set : joins.get(query).getFirst().sets()) {
                    int[] numbers = set.numbers();
                    int[] codes = set.codes();
                    for (int i = 0; i < numbers.length; i++, place++) {
                        chain(
                                suppliers.keys[set.extent().name().shard()][numbers[i]],
                                query,
                                ALL.get(query).givesPlaces() ? place : codes[i]);
                    }
                }
            }
        }

        private void chain(int domain, int query, int tag) {
            if (domain != NONE) {
                all = ArrayUtil.grow(all, 3 * count + 3);
                all[3 * count] = query;
                all[3 * count + 1] = tag;
                all[3 * count + 2] = last[domain];
                last[domain] = count++;
            }
        }

        void add(int order, int status, long[] sums, boolean[] busy) {
            int domain = MadeUpData.domain(order);
            long time = MadeUpData.time(order);
            for (int member = status == NONE || domain == NONE ? NONE : last[domain];
                    member != NONE;
                    member = all[3 * member + 2]) {
                Query query = ALL.get(all[3 * member]);
                if (!query.passes(time, status)) {
                    continue;
                }
                int tag = query.kind() == Kind.THREEWAY
                        ? query.buyerGroup(MadeUpData.buyerColumns(MadeUpData.buyer(order)))
                        : all[3 * member + 1];
                if (query.kind() == Kind.IDLE) {
                    busy[member] = true;
                } else if (tag != NONE) {
                    sums[all[3 * member]] += digest(tag, MadeUpData.amount(order));
                }
            }
        }
    }
}

package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Nested tables and exact money, against PostgreSQL. */
@ExtendWith(Twins.Shared.class)
class LineItemsTest {
    private static final int QUERIES = Integer.getInteger("cutline.sql.queries", 150);

    static Stream<Arguments> runs() {
        return Dice.seeds()
                .boxed()
                .flatMap(seed -> Layout.ALL.subList(0, 2).stream().map(layout -> Arguments.of(seed, layout)));
    }

    @ParameterizedTest(name = "seed {0}, {1}")
    @MethodSource("runs")
    void everyAnswerEqualsPostgres(long seed, Layout layout, Twins twins) throws SQLException {
        run(seed, layout, twins, 2);
    }

    @Test
    void aJoinKeepsItsKeysWhenTheDocumentsAreWrittenLast(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), """
                CREATE TABLE deals AS SELECT ('s' || n % 12)::varchar AS sku, ('v' || n % 7)::varchar AS vendor, n % 5 AS n
                FROM generate_series(0, 99) n"""), Layout.ORDINARY);
        String lines = "SELECT l._id, d.* FROM \"po.lines\" l JOIN deals d ON d.sku = l.sku ";
        List<Query> queries = Stream.of(
                        "JOIN po o ON o._id = l._id AND d.vendor = o.vendor",
                        "JOIN po o ON o._id = l._id AND d.n = o.n + 1",
                        "LEFT JOIN deals e ON e.n = l.qty JOIN po o ON o._id = l._id AND d.vendor = o.vendor")
                .map(rest -> Query.of(lines + rest))
                .toList();
        try (var _ = new RandomOrders(twins, new Dice(1), Layout.ORDINARY)) {
            new Report("documents last", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
            for (Query query : queries) {
                assertThat(twins.overHttp(Query.of("EXPLAIN " + query.sql())))
                        .contains("inner join")
                        .doesNotContain(": filter ");
            }
        }
    }

    /** The same queries are asked again as the orders change. */
    static void run(long seed, Layout layout, Twins twins, int rounds) throws SQLException {
        Dice dice = new Dice(seed * 100 + layout.shards());
        twins.load(Fixture.tables(twins.postgres(), """
                CREATE TABLE goods (name varchar);
                INSERT INTO goods VALUES ('s1'), ('s2'), ('s2'), ('s7'), ('v1'), ('v4'), ('t0'), ('7'), ('12'), (NULL)"""), layout);
        Query zerosOfTwoScales = Query.of("SELECT count(DISTINCT coalesce(price, 0)) FROM \"po.lines\"");
        List<Query> queries = Stream.concat(
                        Stream.generate(() -> RandomLineItems.next(dice)).limit(QUERIES), Stream.of(zerosOfTwoScales))
                .toList();
        try (RandomOrders orders = new RandomOrders(twins, dice, layout)) {
            for (int round = 0; round < rounds; round++) {
                new Report("line items, seed %d, %s, round %d".formatted(seed, layout, round), twins.compare(queries))
                        .expect(Verdict.WRONG, 0)
                        .expect(Verdict.REFUSED, 0);
                orders.write(20);
            }
        }
    }
}

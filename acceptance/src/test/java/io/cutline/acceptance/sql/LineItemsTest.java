package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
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

    /** The same queries are asked again as the orders change. */
    static void run(long seed, Layout layout, Twins twins, int rounds) throws SQLException {
        Dice dice = new Dice(seed * 100 + layout.shards());
        twins.load(Fixture.tables(twins.postgres(), """
                CREATE TABLE goods (name varchar);
                INSERT INTO goods VALUES ('s1'), ('s2'), ('s2'), ('s7'), ('v1'), ('v4'), ('t0'), ('7'), ('12'), (NULL)"""), layout);
        List<Query> queries =
                Stream.generate(() -> RandomLineItems.next(dice)).limit(QUERIES).toList();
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

package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

@ExtendWith(Twins.Shared.class)
class RandomJoinsTest {
    private static final int QUERIES = Integer.getInteger("cutline.sql.queries", 250);

    static Stream<Arguments> runs() {
        return Dice.seeds().boxed().flatMap(seed -> Layout.ALL.stream().map(layout -> Arguments.of(seed, layout)));
    }

    @ParameterizedTest(name = "seed {0}, {1}")
    @MethodSource("runs")
    void everyAnswerEqualsPostgres(long seed, Layout layout, Twins twins) throws SQLException {
        run(seed, layout, twins);
    }

    /** Gives the queries that it asked. */
    static List<Query> run(long seed, Layout layout, Twins twins) throws SQLException {
        Dice dice = new Dice(seed * 100 + layout.shards());
        twins.load(RandomTables.generate(dice), layout);
        List<Query> queries = new ArrayList<>();
        try (Connection postgres = twins.postgres().connect()) {
            queries.addAll(generate(dice, () -> RandomJoins.next(dice, false), QUERIES, postgres));
            queries.addAll(generate(dice, () -> RandomJoins.next(dice, true), QUERIES / 3, postgres));
            queries.addAll(generate(dice, () -> RandomJoinGraphs.next(dice), QUERIES / 5, postgres));
        }

        List<Comparison> results = twins.compareInTwoZones(
                Stream.concat(queries.stream(), atSecondRun(queries)).toList());

        new Report("random joins, seed " + seed + ", " + layout, results)
                .expect(Verdict.WRONG, 0)
                .expect(Verdict.REFUSED, 0)
                .expect(Verdict.SAME_ERROR, 0);
        return queries;
    }

    /** Some of those that have subqueries, made to run them row by row. */
    private static Stream<Query> atSecondRun(List<Query> queries) {
        return queries.stream()
                .filter(query -> query.sql().contains("(SELECT"))
                .limit(QUERIES / 5)
                .map(query ->
                        Query.of("SELECT * FROM (" + query.sql() + ") whole WHERE " + RowByRowTest.TRUE_AT_SECOND_RUN));
    }

    private static List<Query> generate(Dice dice, Supplier<Query> next, int count, Connection postgres) {
        return Stream.generate(next)
                .filter(query -> isWorthAsking(query.run(postgres), dice))
                .limit(count)
                .toList();
    }

    private static boolean isWorthAsking(Answer postgres, Dice dice) {
        return switch (postgres) {
            // Nearly half of what the generator makes has no rows, which a broken join would also give.
            case Answer.Rows rows -> dice.percent(15) || !rows.rows().isEmpty();
            // PostgreSQL refuses a full join whose only key folds to a constant.
            case Answer.Failure failure -> !failure.sqlState().equals("0A000");
        };
    }
}

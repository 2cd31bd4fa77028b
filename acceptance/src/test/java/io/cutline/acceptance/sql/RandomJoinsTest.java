package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
        Dice dice = new Dice(seed * 100 + layout.shards());
        twins.load(RandomTables.generate(dice), layout);
        List<Query> queries;
        try (Connection postgres = twins.postgres().connect()) {
            // Nearly half of what the generator makes has no rows, which a broken join would also give.
            queries = Stream.generate(() -> RandomJoins.next(dice))
                    .filter(query -> dice.percent(15) || !isEmpty(query.run(postgres)))
                    .limit(QUERIES)
                    .toList();
        }

        new Report("random joins, seed " + seed + ", " + layout, twins.compare(queries))
                .expect(Verdict.WRONG, 0)
                .expect(Verdict.REFUSED, 0)
                .expect(Verdict.SAME_ERROR, 0);
    }

    private static boolean isEmpty(Answer answer) {
        return answer instanceof Answer.Rows rows && rows.rows().isEmpty();
    }
}

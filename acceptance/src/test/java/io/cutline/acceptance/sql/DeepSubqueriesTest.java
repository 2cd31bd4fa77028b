package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Unnesting uses a subquery, or the rows around it, several times. The plan must not grow by that factor at each level. */
@ExtendWith(Twins.Shared.class)
class DeepSubqueriesTest {
    /** Conditions on the row {@code outer}, by a subquery whose row {@code inner} meets a further condition. */
    private static final List<String> LEVELS = List.of(
            "outer.n NOT IN (SELECT n FROM ring inner WHERE inner.id = outer.next AND further)",
            "(outer.n IN (SELECT n FROM ring inner WHERE inner.id = outer.next AND further)) IS NOT FALSE",
            "outer.id < 2 * (SELECT count(*) FROM ring inner WHERE inner.id BETWEEN outer.next AND outer.next AND further)",
            "(outer.n = 1 OR EXISTS (SELECT FROM ring inner WHERE inner.id - outer.next = 0 AND further))",
            "outer.n >= ALL (SELECT n FROM ring inner WHERE inner.id = outer.next AND further UNION SELECT 0)");

    @Test
    void everyAnswerEqualsPostgres(Twins twins) throws SQLException {
        twins.load(
                Fixture.tables(
                        twins.postgres(),
                        "CREATE TABLE ring AS SELECT i AS id, (i + 1) % 7 AS next, nullif(i * i % 4 + i / 5, 2) AS n"
                                + " FROM generate_series(0, 6) i"),
                Layout.ORDINARY);
        List<Query> queries = Stream.of(3, 12)
                .flatMap(depth -> IntStream.range(0, LEVELS.size())
                        .boxed()
                        .flatMap(first -> Stream.of(nested(depth, first, 0), nested(depth, first, 1))))
                .toList();

        new Report("deep subqueries", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    /** The innermost condition reads the outermost row, so every level is correlated with it. */
    private static Query nested(int depth, int first, int stride) {
        String condition = "r%d.id <> r0.n".formatted(depth);
        for (int level = depth - 1; level >= 0; level--) {
            condition = LEVELS.get((first + stride * level) % LEVELS.size())
                    .replace("outer", "r" + level)
                    .replace("inner", "r" + (level + 1))
                    .replace("further", condition);
        }
        return Query.of("SELECT id FROM ring r0 WHERE " + condition);
    }
}

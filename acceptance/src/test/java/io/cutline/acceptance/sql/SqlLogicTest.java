package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An even slice of SQLite's sqllogictest scripts. PostgreSQL's answers stand in for the recorded ones, which are in
 * SQLite's dialect. {@code -Dcutline.sql.wholeScripts=true} runs every query of these scripts.
 */
@ExtendWith(Twins.Shared.class)
class SqlLogicTest {
    /**
     * Runs 76,228 statements in place of 3,675. It is off to keep the tests short; its time is not recorded. Turn it on
     * after a change to parsing or to expressions. See journal/differential-testing.md.
     */
    private static final boolean WHOLE = Boolean.getBoolean("cutline.sql.wholeScripts");

    /** PostgreSQL fails on this while planning, though it is in a CASE branch that no row takes. The script expects rows. */
    private static final String OVERFLOW_IN_DEAD_BRANCH = "THEN - 79 * - 91 * - 73 * 67 * 94";

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        // script, one query in every
        "select1, 4",
        "select2, 4",
        "select3, 12",
        "select4, 12",
        "select5, 12",
        "random/aggregates/slt_good_0, 20",
        "random/expr/slt_good_0, 20",
        "random/groupby/slt_good_0, 20",
        "random/select/slt_good_0, 20",
        "index/commute/100/slt_good_0, 41",
        "index/in/100/slt_good_0, 41",
        "index/orderby/100/slt_good_0, 41"
    })
    void noAnswerIsWrong(String script, int stride, Twins twins) throws SQLException {
        List<String> setup = new ArrayList<>();
        List<Query> queries = new ArrayList<>();
        for (String record : Resources.read("test/" + script + ".test").split("\n\n+")) {
            read(record, setup, queries);
        }
        twins.load(Fixture.tables(twins.postgres(), String.join(";", setup)), Layout.ORDINARY);
        List<Query> slice = IntStream.range(0, queries.size())
                .filter(i -> WHOLE || i % stride == 0)
                .mapToObj(queries::get)
                .filter(query -> !query.sql().contains(OVERFLOW_IN_DEAD_BRANCH))
                .toList();

        new Report(script, twins.compare(slice)).expect(Verdict.WRONG, 0).expect(Verdict.REFUSED, 0);
    }

    /** A record is its conditions, a heading, its SQL, and for a query a line of dashes and the result. */
    private static void read(String record, List<String> setup, List<Query> queries) {
        List<String> lines = record.lines()
                .takeWhile(line -> !line.equals("----"))
                .dropWhile(line ->
                        line.startsWith("#") || (line.startsWith("skipif") && !line.startsWith("skipif postgresql")))
                .toList();
        String heading = lines.isEmpty() ? "" : lines.getFirst();
        String sql = lines.stream().skip(1).collect(Collectors.joining(" "));
        if (heading.equals("statement ok")) {
            setup.add(sql);
        } else if (heading.startsWith("query")) {
            queries.add(heading.contains("nosort") ? Query.of(sql) : new Query(sql, false));
        }
    }
}

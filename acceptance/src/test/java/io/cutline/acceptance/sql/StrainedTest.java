package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The handwritten cases and the random joins again, with key filters, spilling, partitioned joins and relays forced on them. */
class StrainedTest {
    private static final int EXPLAINED = 60;

    @ParameterizedTest(name = "{0}")
    @CsvSource({"DIVIDED,Task 2 of", "MIXED,bytes_spilled.:[1-9];Relays: [1-9]", "SPILLING,bytes_spilled.:[1-9]"})
    void everyAnswerEqualsPostgres(Strain strain, String signsOfStrain) throws IOException, SQLException {
        try (Twins twins = new Twins(strain)) {
            SqlCasesTest.run("tables", SqlCasesTest.FILES, Layout.ORDINARY, twins);
            StringBuilder reports = new StringBuilder();
            for (long seed : Dice.seeds().toArray()) {
                for (Layout layout : Layout.ALL.subList(1, 3)) {
                    List<Query> some = RandomJoinsTest.run(seed, layout, twins).stream()
                            .limit(EXPLAINED)
                            .toList();
                    reports.append(explain(some, twins));
                    some.forEach(query -> reports.append(twins.overHttp(query)));
                }
                LineItemsTest.run(seed, Layout.ORDINARY, twins, 1);
            }
            for (String sign : (signsOfStrain + ";in a filter of").split(";", -1)) {
                long count = Pattern.compile(sign).matcher(reports).results().count();
                System.out.printf("%s: '%s' is in the reports %d times%n", strain, sign, count);
                assertThat(count).as("how often a report shows '%s'", sign).isPositive();
            }
        }
    }

    @Test
    void everyAnswerAndOrderEqualsPostgresUnderTurnedKnobs() throws IOException, SQLException {
        try (Twins twins = new Twins(Strain.TUNED)) {
            SqlCasesTest.run("tables", SqlCasesTest.FILES, Layout.ORDINARY, twins);
            Dice.seeds().forEach(seed -> SqlCasesTest.compareSequences(seed, 400, twins));
        }
    }

    private static String explain(List<Query> queries, Twins twins) {
        List<Query> explained = queries.stream()
                .map(query -> new Query("EXPLAIN ANALYZE " + query.sql(), false))
                .toList();
        return twins.compare(explained).stream()
                .map(result -> result.cutline() instanceof Answer.Rows rows
                        ? rows.rows().toString()
                        : "")
                .collect(Collectors.joining());
    }
}

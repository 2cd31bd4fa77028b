package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The 99 queries of TPC-DS. */
@ExtendWith(Twins.Shared.class)
class TpcdsTest {
    @Test
    void everyAnswerEqualsPostgres(Twins twins) throws SQLException {
        List<Table> tables = TpcdsTables.generate();

        twins.load(tables, Layout.ORDINARY);

        TpcdsQueries templates = new TpcdsQueries(tables);
        List<Query> queries = new ArrayList<>();
        try (Connection postgres = twins.postgres().connect()) {
            for (int number = 1; number <= 99; number++) {
                for (String sql : templates.statements(number)) {
                    queries.add(firstHundred("/* " + number + " */" + sql, postgres));
                }
            }
        }
        List<Comparison> results = twins.compare(queries);

        long withRows = results.stream()
                .filter(result -> result.postgres() instanceof Answer.Rows rows
                        && rows.rows().stream().flatMap(List::stream).anyMatch(Objects::nonNull))
                .count();
        System.out.printf("%d of %d statements of TPC-DS give rows%n", withRows, results.size());
        new Report("TPC-DS", results)
                .expect(Verdict.WRONG, 0)
                .expect(Verdict.REFUSED, 0)
                .expect(Verdict.SAME_ROWS, 103);
        assertThat(withRows).isGreaterThan(70);
    }

    /** Every column joins the order, so that there is one right answer. */
    private static Query firstHundred(String sql, Connection postgres) throws SQLException {
        try (PreparedStatement statement = postgres.prepareStatement(sql)) {
            String columns = IntStream.rangeClosed(1, statement.getMetaData().getColumnCount())
                    .mapToObj(String::valueOf)
                    .collect(Collectors.joining(", "));
            return new Query(sql + (Query.of(sql).ordered() ? ", " : " ORDER BY ") + columns + " LIMIT 100", true);
        }
    }
}

package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The handwritten cases in {@code resources/sql}, one statement a line. A line that starts with {@code error} must fail
 * alike in both systems, one that starts with {@code unsupported} must be refused, and any other must give the same rows.
 */
@ExtendWith(Twins.Shared.class)
class SqlCasesTest {
    static final List<String> FILES = List.of(
            "joins",
            "subqueries",
            "aggregates",
            "ordering",
            "numbers",
            "text",
            "times",
            "types",
            "names",
            "arrays",
            "windows",
            "analytics",
            "grouping-sets",
            "input-order",
            "rewrites");

    static List<Layout> layouts() {
        return Layout.ALL.subList(0, 3);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("layouts")
    void everyCaseEndsAsItSays(Layout layout, Twins twins) throws SQLException {
        run("tables", FILES, layout, twins);
    }

    @Test
    void dashboardsAndTheCatalog(Twins twins) throws SQLException {
        run("tables", List.of("dashboards", "catalog"), Layout.ORDINARY, twins);
    }

    @Test
    void theOrderOfAnInputOutlastsRandomForms(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), Resources.read("sql/tables.sql")), Layout.ORDINARY);
        Dice.seeds().forEach(seed -> compareSequences(seed, 600, twins));
    }

    /** The twins must hold {@code tables.sql}. */
    static void compareSequences(long seed, int count, Twins twins) {
        Dice dice = new Dice(seed);
        List<Query> queries =
                Stream.generate(() -> RandomSequences.next(dice)).limit(count).toList();
        new Report("ordered inputs, seed " + seed, twins.compare(queries))
                .expect(Verdict.WRONG, 0)
                .expect(Verdict.SAME_ROWS, count);
    }

    @Test
    void joinsPastTheDefaultCapOnTerms(Twins twins) throws SQLException {
        run("large-tables", List.of("large"), Layout.ORDINARY, twins);
    }

    static void run(String tables, List<String> files, Layout layout, Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), Resources.read("sql/" + tables + ".sql")), layout);
        List<String> lines = files.stream()
                .flatMap(file -> Resources.read("sql/" + file + ".sql").lines())
                .filter(line -> !line.isBlank() && !line.startsWith("--"))
                .toList();
        List<Comparison> results = twins.compare(lines.stream()
                .map(line -> Query.of(line.replaceFirst("^(error|unsupported) ", "")))
                .toList());

        System.out.printf("%d SQL cases, %s%n", lines.size(), layout);
        assertThat(IntStream.range(0, lines.size())
                        .filter(i -> results.get(i).verdict() != expected(lines.get(i)))
                        .mapToObj(i -> results.get(i) + "\n")
                        .collect(Collectors.joining()))
                .isEmpty();
    }

    private static Verdict expected(String line) {
        if (line.startsWith("unsupported ")) {
            return Verdict.REFUSED;
        }
        return line.startsWith("error ") ? Verdict.SAME_ERROR : Verdict.SAME_ROWS;
    }
}

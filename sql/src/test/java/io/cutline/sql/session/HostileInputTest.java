package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.sql.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HostileInputTest {
    private static final int MANY = 100_000;

    private final Session session = new FakeNode().service().open(Map.of());

    static Stream<Named<String>> tooComplex() {
        return Stream.of(
                Named.of("parentheses", "SELECT " + "(".repeat(MANY) + "1" + ")".repeat(MANY)),
                Named.of("a long sum", "SELECT 1" + " + 1".repeat(MANY)),
                Named.of("NOTs", "SELECT " + "NOT ".repeat(MANY) + "true"),
                Named.of("casts", "SELECT 1" + "::int".repeat(MANY)),
                Named.of("signs", "SELECT 1" + "+-".repeat(MANY) + "1"),
                Named.of("subqueries", "SELECT " + "(SELECT ".repeat(MANY) + "1" + ")".repeat(MANY)),
                Named.of("tables", "SELECT FROM " + list(MANY, ", ", i -> "orders o" + i)),
                Named.of(
                        "BETWEEN doubling",
                        "SELECT " + "(".repeat(40) + "true" + " BETWEEN true AND true)".repeat(40)));
    }

    @ParameterizedTest
    @MethodSource
    void tooComplex(String query) {
        assertThatExceptionOfType(CutlineException.class)
                .isThrownBy(() -> session.prepare(query, List.of()))
                .extracting(CutlineException::code)
                .isEqualTo(ErrorCode.TOO_COMPLEX);
    }

    static Stream<Named<String>> largeButFair() {
        return Stream.of(
                Named.of("IN", "SELECT 1 FROM orders WHERE buyer_id IN (" + list(MANY, ",", Integer::toString) + ")"),
                Named.of("VALUES", "VALUES " + list(MANY, ",", i -> "(" + i + ")")),
                Named.of("OR", "SELECT 1 FROM orders WHERE " + list(10_000, " OR ", i -> "buyer_id = " + i)),
                Named.of("tables", "SELECT 1 FROM " + list(150, ", ", i -> "orders o" + i)),
                Named.of("UNION", list(500, " UNION ", i -> "SELECT 1 FROM orders WHERE buyer_id = " + i)),
                Named.of(
                        "IN in IN, over groups",
                        "SELECT " + "(".repeat(45) + "a" + " IN (SELECT true))".repeat(45)
                                + " FROM (VALUES (true)) t(a) GROUP BY a"),
                Named.of(
                        "a correlated WITH doubling",
                        "SELECT (WITH w0 AS (SELECT WHERE a > 0), "
                                + list(40, ", ", i -> "w%d AS (SELECT FROM w%d p, w%<d q)".formatted(i + 1, i))
                                + " SELECT count(*) FROM w40) FROM (VALUES (1)) t(a)"),
                Named.of(
                        "WITH doubling",
                        "WITH w0 AS (SELECT 1), "
                                + list(40, ", ", i -> "w%d AS (SELECT 1 FROM w%d a, w%<d b)".formatted(i + 1, i))
                                + " TABLE w40"));
    }

    @ParameterizedTest
    @MethodSource
    void largeButFair(String query) {
        assertThat(session.prepare(query, List.of()).columns().orElseThrow()).hasSize(1);
    }

    /** Each golden query, with a few of its words dropped or swapped for others. */
    @Test
    void damagedQueriesNeverFindABug() throws IOException {
        long seed = Long.getLong("cutline.seed", 1);
        System.out.println("seed " + seed);
        Random random = new Random(seed);
        List<String[]> queries = new ArrayList<>();
        for (String name : List.of("rewrites", "subqueries", "syntax", "errors")) {
            Files.readAllLines(Path.of("src/test/golden", name + ".txt")).stream()
                    .filter(line -> line.startsWith("> "))
                    .forEach(line -> queries.add(line.substring(2).split(" |(?=[(),])|(?<=\\()")));
        }
        for (int round = 0; round < Integer.getInteger("cutline.sql.damaged", 20_000); round++) {
            String[] words = queries.get(random.nextInt(queries.size())).clone();
            String[] others = queries.get(random.nextInt(queries.size()));
            for (int damage = random.nextInt(2); damage >= 0; damage--) {
                words[random.nextInt(words.length)] =
                        random.nextInt(4) == 0 ? "" : others[random.nextInt(others.length)];
            }
            String query = String.join(" ", words);
            try {
                session.prepare(query, List.of());
            } catch (CutlineException e) {
                assertThat(e.code()).as("%s%n%s", query, e).isNotEqualTo(ErrorCode.INTERNAL);
            }
        }
    }

    private static String list(int count, String separator, IntFunction<String> element) {
        return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(separator));
    }
}

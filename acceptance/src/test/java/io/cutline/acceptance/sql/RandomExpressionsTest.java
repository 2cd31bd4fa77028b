package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each operator, function and cast, on edge values of fitting and unfitting types. A statement makes one call on
 * constants, so it has at most one error to raise. The calls and values are in {@code resources/sql/expressions.txt}.
 */
@ExtendWith(Twins.Shared.class)
class RandomExpressionsTest {
    private static final int QUERIES = 16 * Integer.getInteger("cutline.sql.queries", 250);

    private final Map<String, List<String>> choices = new TreeMap<>();

    RandomExpressionsTest() {
        Resources.read("sql/expressions.txt")
                .lines()
                .filter(line -> line.contains(":=") && !line.startsWith("--"))
                .map(line -> line.split(" := "))
                .forEach(rule ->
                        choices.computeIfAbsent(rule[0], _ -> new ArrayList<>()).addAll(List.of(rule[1].split(" ; "))));
    }

    static LongStream seeds() {
        return Dice.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noValueTypeOrErrorDiffers(long seed, Twins twins) {
        compare(seed, "UTC", twins);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void norInAnotherTimeZone(long seed, Twins twins) {
        compare(seed, "America/St_Johns", twins);
    }

    private void compare(long seed, String zone, Twins twins) {
        Dice dice = new Dice(seed);
        List<Query> queries = Stream.generate(() -> new Query("SELECT " + expand("<call>", dice) + " AS v", false))
                .limit(QUERIES)
                .toList();

        List<Comparison> results = twins.compare(queries, zone).stream()
                .filter(result -> !needsNonFiniteNumeric(result))
                .toList();

        new Report("random expressions in " + zone + ", seed " + seed, results)
                .expect(Verdict.WRONG, 0)
                .expect(Verdict.REFUSED, 0);
    }

    /** The one thing in the grammar that is documented as unsupported. */
    private static boolean needsNonFiniteNumeric(Comparison result) {
        return result.verdict() == Verdict.REFUSED
                && result.cutline().toString().contains("NaN and infinity of type numeric");
    }

    private String expand(String text, Dice dice) {
        for (Map.Entry<String, List<String>> rule : choices.entrySet()) {
            int at = text.indexOf(rule.getKey());
            if (at >= 0) {
                String rest = text.substring(at + rule.getKey().length());
                return expand(text.substring(0, at) + dice.pick(rule.getValue()) + rest, dice);
            }
        }
        return text;
    }
}

package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A suite's comparisons, by verdict. */
final class Report {
    private static final int SHOWN = Integer.getInteger("cutline.sql.shown", 10);

    private final Map<Verdict, List<Comparison>> byVerdict;

    Report(String suite, List<Comparison> comparisons) {
        byVerdict = comparisons.stream().collect(Collectors.groupingBy(Comparison::verdict));
        System.out.printf(
                "%s: %d same rows, %d same error, %d refused as unsupported, %d wrong%n",
                suite,
                with(Verdict.SAME_ROWS).size(),
                with(Verdict.SAME_ERROR).size(),
                with(Verdict.REFUSED).size(),
                with(Verdict.WRONG).size());
    }

    /** On failure it shows the shortest queries with that verdict. */
    Report expect(Verdict verdict, int count) {
        String shortest = with(verdict).stream()
                .sorted(Comparator.comparingInt(each -> each.query().sql().length()))
                .limit(SHOWN)
                .map(Comparison::toString)
                .collect(Collectors.joining("\n"));
        assertThat(with(verdict).size())
                .as("%s, such as%n%s%n", verdict, shortest)
                .isEqualTo(count);
        return this;
    }

    private List<Comparison> with(Verdict verdict) {
        return byVerdict.getOrDefault(verdict, List.of());
    }
}

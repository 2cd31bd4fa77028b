package io.cutline.tools.files;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Refuses a table with a row that totals the rows above it, or all the others. They would count twice. */
final class Totals {
    private static final Pattern LABEL =
            Pattern.compile("(?i)\\b((sub)?totals?|sum|(zwischen)?summe|(ins)?gesamt\\w*|totale|totaal)\\b|^all$");
    private static final int LONGEST_LABEL = 40;

    /** A row with no label is taken for a total if its sums have so many terms in all. Small tables have such rows by chance. */
    private static final int TELLING_TERMS = 6;

    private static final int LEAST_TERMS = 3;

    /** A file with more such rows just has a first column with gaps. */
    private static final int MOST_UNKEYED = 1_000;

    /** With its subtotals, a ROLLUP or a CUBE counts each row several times. This many keys are allowed for. */
    private static final int MOST_KEYS = 3;

    private final List<String> names;
    private final Function<String, NumbersSeen> columns;

    /** The rows with an empty first cell, as ROLLUP writes its total, which may come anywhere. */
    private final List<CsvLines.Line> unkeyed = new ArrayList<>();

    private final Set<NumbersSeen> lonePairs = new HashSet<>();
    private long lines;
    private Optional<CsvLines.Line> first = Optional.empty();
    private Optional<CsvLines.Line> previous = Optional.empty();

    Totals(List<String> names, Function<String, NumbersSeen> columns) {
        this.names = names;
        this.columns = columns;
    }

    /** Call it once the columns have seen the line. */
    void see(CsvLines.Line line) throws Ambiguity {
        lines++;
        first = first.or(() -> Optional.of(line));
        check(line, NumbersSeen::endWithTheirSum);
        // The subtotal of one row proves nothing, since rows may be equal. But later totals must be checked without it.
        for (String name : line.cells().keySet()) {
            NumbersSeen numbers = columns.apply(name);
            if (numbers.endWithALonePair()
                    && hasLabel(line)
                    && previous.filter(Totals::hasLabel).isEmpty()) {
                lonePairs.add(numbers);
                numbers.takeLastForSubtotal();
            }
        }
        previous = Optional.of(line);
        if (unkeyed.size() < MOST_UNKEYED && !line.cells().isEmpty() && isEmpty(line, names.getFirst())) {
            unkeyed.add(line);
        }
    }

    void end() throws Ambiguity {
        if (first.isPresent()) {
            check(first.get(), NumbersSeen::beginWithTheirSum);
        }
        if (lines == 2 && !hasLabel(first.orElseThrow())) {
            check(previous.orElseThrow(), lonePairs::contains);
        }
        for (CsvLines.Line line :
                Stream.concat(first.stream(), previous.stream()).toList()) {
            long terms = terms(line, 1).filter(each -> each >= LEAST_TERMS).sum();
            if (terms >= TELLING_TERMS) {
                throw isTotal(line);
            }
        }
        for (CsvLines.Line line : unkeyed) {
            int emptyKeys = (int) names.stream()
                    .limit(MOST_KEYS)
                    .takeWhile(name -> isEmpty(line, name))
                    .count();
            for (int times = 1; times < (1 << emptyKeys); times++) {
                if (terms(line, times).max().orElse(0) >= 2L * times) {
                    throw isTotal(line);
                }
            }
        }
    }

    private static boolean isEmpty(CsvLines.Line line, String name) {
        return line.cells().getOrDefault(name, "").isBlank();
    }

    /** For each of its cells, how many others of that column add up to so many times the cell, or 0. */
    private LongStream terms(CsvLines.Line line, int times) {
        return line.cells().entrySet().stream()
                .mapToLong(cell ->
                        columns.apply(cell.getKey()).termsOf(cell.getValue().strip(), times));
    }

    private static Ambiguity isTotal(CsvLines.Line line) {
        return new Ambiguity(
                "line %d is the total of other lines, which would then count twice; take it out, or give --no-totals if it is a row like them"
                        .formatted(line.number()));
    }

    private void check(CsvLines.Line line, Predicate<NumbersSeen> hasSum) throws Ambiguity {
        for (String name : line.cells().keySet()) {
            if (hasSum.test(columns.apply(name)) && hasLabel(line)) {
                throw isTotal(line);
            }
        }
    }

    private static boolean hasLabel(CsvLines.Line line) {
        return line.cells().values().stream().anyMatch(Totals::isLabel);
    }

    private static boolean isLabel(String cell) {
        return cell.strip().length() <= LONGEST_LABEL
                && LABEL.matcher(cell.strip()).find();
    }
}

package io.cutline.tools.files;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Refuses a table with a row that totals the rows above it, or all the others. They would count twice. */
final class Totals {
    private static final Pattern LABEL =
            Pattern.compile("(?i)\\b((sub)?totals?|sum|(zwischen)?summe|(ins)?gesamt\\w*|totale|totaal)\\b");
    private static final int LONGEST_LABEL = 40;

    private final Function<String, NumbersSeen> columns;
    private final Set<NumbersSeen> lonePairs = new HashSet<>();
    private long lines;
    private Optional<CsvLines.Line> first = Optional.empty();
    private Optional<CsvLines.Line> previous = Optional.empty();

    Totals(Function<String, NumbersSeen> columns) {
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
    }

    void end() throws Ambiguity {
        if (first.isPresent()) {
            check(first.get(), NumbersSeen::beginWithTheirSum);
        }
        if (lines == 2 && !hasLabel(first.orElseThrow())) {
            check(previous.orElseThrow(), lonePairs::contains);
        }
    }

    private void check(CsvLines.Line line, Predicate<NumbersSeen> hasSum) throws Ambiguity {
        for (String name : line.cells().keySet()) {
            if (hasSum.test(columns.apply(name)) && hasLabel(line)) {
                throw new Ambiguity(
                        "line %d is the total of other lines, which would then count twice; take it out, or give --no-totals if it is a row like them"
                                .formatted(line.number()));
            }
        }
    }

    private static boolean hasLabel(CsvLines.Line line) {
        return line.cells().values().stream().anyMatch(Totals::isLabel);
    }

    private static boolean isLabel(String cell) {
        return cell.strip().length() <= LONGEST_LABEL && LABEL.matcher(cell).find();
    }
}

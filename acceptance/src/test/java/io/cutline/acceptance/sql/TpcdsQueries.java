package io.cutline.acceptance.sql;

import com.google.common.base.Ascii;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Fills in TPC-DS's templates, and makes PostgreSQL's dialect of them. */
final class TpcdsQueries {
    private static final Pattern DEFINITION = Pattern.compile("(?is)define\\s+(\\w+)\\s*=\\s*(.*?);");
    private static final Pattern BLANK = Pattern.compile("\\[(\\w+)(?:\\.(\\d+))?]");
    private static final Pattern RANDOM = Pattern.compile("(?i)(?:ulist\\()?random\\((\\d+),(\\d+),.*");
    private static final Pattern QUOTED = Pattern.compile("\"([^\"]*)\"");
    private static final Pattern WORD = Pattern.compile("\\w+");

    /** For each column, its values from the commonest down. */
    private final Map<String, Supplier<List<Object>>> commonest = new HashMap<>();

    TpcdsQueries(List<Table> tables) {
        for (Table table : tables) {
            List<String> names = List.copyOf(table.fields().keySet());
            names.forEach(name -> commonest.put(name, () -> byFrequency(table, names.indexOf(name))));
        }
    }

    private static List<Object> byFrequency(Table table, int column) {
        Map<Object, Integer> counts = new LinkedHashMap<>();
        table.rows().stream()
                .map(row -> row.get(column))
                .filter(Objects::nonNull)
                .forEach(value -> counts.merge(value, 1, Integer::sum));
        return counts.keySet().stream()
                .sorted(Comparator.comparing(counts::get).reversed())
                .toList();
    }

    /** Four of the 99 have two statements. Each is without its final LIMIT. */
    List<String> statements(int number) {
        String template =
                Resources.read("query_templates/query" + number + ".tpl").replaceAll("--.*", "");
        Map<String, String> definitions = new HashMap<>();
        DEFINITION
                .matcher(template)
                .results()
                .forEach(found -> definitions.put(
                        Ascii.toUpperCase(found.group(1)),
                        found.group(2).replaceAll("\\s+(?=[^\\w]|$)|(?<=[,(])\\s+", "")));
        String text = DEFINITION.matcher(template).replaceAll("").replaceAll("\\[_LIMIT[ABC]]", "");
        String filled =
                BLANK.matcher(text).replaceAll(blank -> Matcher.quoteReplacement(value(blank, definitions, text)));
        return Stream.of(filled.split(";"))
                .filter(sql -> !sql.isBlank())
                .map(sql -> inOurDialect(number, sql.replaceAll("\\s+", " ")))
                .toList();
    }

    /** A number is from the middle of its range. A value from a distribution is a common one of the column that it is compared with. */
    private String value(MatchResult blank, Map<String, String> definitions, String text) {
        String definition = definitions.get(Ascii.toUpperCase(blank.group(1)));
        int item = blank.group(2) == null ? 0 : Integer.parseInt(blank.group(2)) - 1;
        Matcher random = RANDOM.matcher(definition);
        List<String> quoted = QUOTED.matcher(definition)
                .results()
                .map(found -> found.group(1))
                .toList();
        if (random.matches()) {
            int least = Integer.parseInt(random.group(1));
            int choices = Integer.parseInt(random.group(2)) - least + 1;
            return String.valueOf(least + (choices / 2 + item) % choices);
        } else if (definition.matches("(?i)(ulist\\()?date.*")) {
            return LocalDate.parse("2000" + quoted.getFirst())
                    .plusWeeks(9L * item)
                    .toString();
        } else if (definition.matches("(?i)(ulist\\()?text.*")) {
            return quoted.get(item % quoted.size());
        } else if (definition.matches("\\d+") || definition.matches("(?i)(ulist\\()?random.*")) {
            return definition.matches("\\d+") ? definition : String.valueOf(1 + item);
        }
        List<Object> values = WORD.matcher(text.substring(0, blank.start()))
                .results()
                .map(word -> commonest.get(Ascii.toLowerCase(word.group())))
                .filter(Objects::nonNull)
                .toList()
                .getLast()
                .get();
        return values.get(item % values.size()).toString();
    }

    /** PostgreSQL itself needs these changes, but for those that are there because decimals are doubles here, and dates timestamps. */
    private static String inOurDialect(int number, String sql) {
        String changed = sql.replaceAll("(\\d+) days\\)", "interval '$1 days')")
                .replaceAll("(?i)round\\((.*?), ?2\\)", "round(($1)::numeric, 2)");
        return switch (number) {
            case 30 -> changed.replace("c_last_review_date", "c_last_review_date_sk");
            case 72 -> changed.replace("d_date + 5", "d_date + interval '5 days'");
            case 36, 70, 86 ->
                changed.replaceFirst(
                        "(.*?)(grouping\\(\\w+\\) ?\\+ ?grouping\\(\\w+\\))(.*)when lochierarchy", "$1$2$3when $2");
            default -> changed;
        };
    }
}

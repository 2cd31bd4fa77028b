package io.cutline.server.drill;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Makes up queries on the {@link Library}: the common forms of a join, each with filters drawn at random. */
final class Exercises {
    /** {@code %1$s} filters the small side, {@code b}, and {@code %2$s} the large one, {@code l}. */
    private static final List<String> FORMS = List.of(
            "SELECT l._id, l.fee, l.due, b.title FROM $isbn WHERE %1$s ORDER BY l.due DESC, l._id, b._id LIMIT 50",
            "SELECT l._id, l.state, b.weight FROM $card WHERE %1$s AND %2$s ORDER BY l.fee, l._id LIMIT 10",
            "SELECT l._id, l.fee, l.state, b.title, b.weight FROM $isbn WHERE %1$s AND %2$s",
            "SELECT b.shelf, count(*), sum(l.fee) FROM $isbn WHERE %1$s AND %2$s GROUP BY 1",
            "SELECT b.isbn, sum(l.fee) FROM $isbn WHERE %1$s AND %2$s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
            "SELECT l.state, avg(l.weight), min(l.due), max(l.pages) FROM $card WHERE %1$s GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(l.fee) FROM $isbn WHERE %1$s AND %2$s",
            "SELECT l._id, l.state, b.title, b.weight FROM loans l LEFT JOIN books b ON l.isbn = b.isbn"
                    + " WHERE l.card = #card AND %2$s",
            "SELECT r.shelf, count(*), sum(l.fee) FROM $isbn JOIN readers r ON l.card = r.card"
                    + " WHERE %1$s AND %2$s AND r.state = #state GROUP BY 1",
            "SELECT count(*) FROM books b WHERE %1$s AND NOT EXISTS (SELECT 1 FROM loans l WHERE l.isbn = b.isbn AND %2$s)",
            "SELECT l.shelf, count(*) FROM loans l WHERE l.isbn IN (SELECT b.isbn FROM books b WHERE %1$s) GROUP BY 1");

    private static final List<String> NARROW_FILTERS = List.of(
            "b.shelf = #shelf",
            "b.shelf = #shelf AND b.weight >= #weight",
            "b.shelf IN (#shelf, #shelf) AND b.rare",
            "match(b.title, #word)");
    private static final List<String> WIDE_FILTERS =
            List.of("l.due >= #due", "l.due < #due", "l.state = #state", "l.state <> #state");
    private static final Pattern BLANK = Pattern.compile("#(\\w+)");

    /** A statement with a value for each of its parameters. */
    record Exercise(String sql, List<Object> values) {}

    private final RandomGenerator random;

    Exercises(RandomGenerator random) {
        this.random = random;
    }

    Exercise next() {
        String form = any(FORMS)
                .formatted(any(NARROW_FILTERS), any(WIDE_FILTERS))
                .replace("$isbn", "loans l JOIN books b ON l.isbn = b.isbn")
                .replace("$card", "loans l JOIN readers b ON l.card = b.card");
        List<Object> values = new ArrayList<>();
        String sql = BLANK.matcher(form).replaceAll(blank -> {
            values.add(value(blank.group(1)));
            return "\\$" + values.size();
        });
        return new Exercise(sql, values);
    }

    private Object value(String blank) {
        return switch (blank) {
            case "shelf" -> "s" + Library.skewed(Library.SHELVES, random);
            case "state" -> "t" + random.nextInt(Library.STATES);
            case "word" -> "w" + random.nextInt(Library.WORDS);
            case "weight" -> random.nextDouble(10);
            case "card" -> (long) Library.skewed(Library.READERS.rows, random);
            case "due" ->
                TimeUnit.SECONDS.toMicros(Library.FIRST_DUE.getEpochSecond() + random.nextInt(Library.DUE_SECONDS));
            default -> throw new IllegalArgumentException(blank);
        };
    }

    private String any(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

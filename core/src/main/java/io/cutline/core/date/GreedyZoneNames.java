package io.cutline.core.date;

import java.text.ParsePosition;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the names of zones that the JDK's parser would read in a text, if it had the {@link ZoneNames} of the build. Thread-safe. */
final class GreedyZoneNames {
    /** Quoted text, a padded field, or else the group: a bracket, or the letters for a name. */
    private static final Pattern PIECE = Pattern.compile("'[^']*'|p+(?:z+|v+)|(z+|v+|\\[|])");

    private static final DateTimeFormatter REGION = DateTimeFormatter.ofPattern("VV");
    private static final int FAILED = -1;

    private sealed interface Step {}

    private record Fields(DateTimeFormatter formatter) implements Step {}

    private record Zone(boolean isLong) implements Step {}

    private enum Bracket implements Step {
        OPEN,
        CLOSE
    }

    /** What a failed optional section goes back to. */
    private record Checkpoint(int position, int names) {}

    private final List<Step> steps = new ArrayList<>();

    /** @param pattern one that compiles */
    GreedyZoneNames(String pattern, Function<String, DateTimeFormatter> compile) {
        int from = 0;
        int depth = 0;
        for (Matcher piece = PIECE.matcher(pattern); piece.find(); ) {
            if (piece.group(1) != null) {
                addFields(pattern.substring(from, piece.start()), compile);
                steps.add(stepOf(piece.group()));
                depth += steps.getLast() == Bracket.OPEN ? 1 : steps.getLast() == Bracket.CLOSE ? -1 : 0;
                from = piece.end();
            }
        }
        addFields(pattern.substring(from), compile);
        for (; depth > 0; depth--) {
            steps.add(Bracket.CLOSE);
        }
    }

    private void addFields(String pattern, Function<String, DateTimeFormatter> compile) {
        if (!pattern.isEmpty()) {
            // A blank alone would be no format.
            steps.add(new Fields(compile.apply("[]" + pattern)));
        }
    }

    private static Step stepOf(String piece) {
        return switch (piece) {
            case "[" -> Bracket.OPEN;
            case "]" -> Bracket.CLOSE;
            default -> new Zone(piece.length() == "zzzz".length());
        };
    }

    /**
     * Those that are read, from left to right, or empty if the text does not fit.
     *
     * @param names all that the text has
     */
    Optional<List<ZoneNames.Found>> among(List<ZoneNames.Found> names, String text) {
        List<ZoneNames.Found> read = new ArrayList<>();
        Deque<Checkpoint> sections = new ArrayDeque<>();
        int position = 0;
        for (Step step : steps) {
            switch (step) {
                case Bracket.OPEN -> sections.push(new Checkpoint(position, read.size()));
                case Bracket.CLOSE -> {
                    Checkpoint start = sections.pop();
                    if (position == FAILED) {
                        position = start.position();
                        read.subList(start.names(), read.size()).clear();
                    }
                }
                case Fields(DateTimeFormatter formatter) -> position = endOf(formatter, text, position);
                case Zone(boolean isLong) -> {
                    int regionEnd = endOf(REGION, text, position);
                    Optional<ZoneNames.Found> name =
                            longestAt(position, isLong, names).filter(longest -> longest.end() >= regionEnd);
                    name.ifPresent(read::add);
                    position = name.map(ZoneNames.Found::end).orElse(regionEnd);
                }
            }
        }
        return position == text.length() ? Optional.of(read) : Optional.empty();
    }

    private static Optional<ZoneNames.Found> longestAt(int position, boolean isLong, List<ZoneNames.Found> names) {
        return names.stream()
                .filter(found -> found.at() == position && found.name().isLong() == isLong)
                .max(Comparator.comparingInt(ZoneNames.Found::end));
    }

    private static int endOf(DateTimeFormatter formatter, String text, int from) {
        if (from == FAILED) {
            return FAILED;
        }
        ParsePosition position = new ParsePosition(from);
        return formatter.parseUnresolved(text, position) == null ? FAILED : position.getIndex();
    }
}

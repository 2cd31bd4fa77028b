package io.cutline.core.date;

import java.text.ParsePosition;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lets a format read the {@link ZoneNames} of the build, and not those of the JDK. Each name in a text is replaced by a mark and its
 * region, and the format reads that where its pattern asks for a name.
 */
final class ZoneNameParser {
    /** Characters for private use, which no date has. */
    private static final char SHORT_MARK = '\uE000';

    private static final char LONG_MARK = '\uE001';

    /** No date has more, even counting those inside others. */
    private static final int MOST_NAMES = 8;

    /** Quoted text, a padded field, or the letters for a name, which are the group. */
    private static final Pattern PIECE = Pattern.compile("'[^']*'|p+(?:z+|v+)|(z+|v+)");

    /** @param meansLater as in {@link ZoneNames.Name} */
    record Respelled(String text, boolean meansLater) {}

    private final DateTimeFormatter parser;
    private final boolean readsNames;

    /** For a format that reads no names. */
    ZoneNameParser(DateTimeFormatter parser) {
        this.parser = parser;
        readsNames = false;
    }

    ZoneNameParser(String pattern, Function<String, DateTimeFormatter> compile) {
        String byRegions = PIECE.matcher(pattern)
                .replaceAll(piece -> piece.group(1) == null
                        ? Matcher.quoteReplacement(piece.group())
                        : "['" + (piece.group(1).length() == "zzzz".length() ? LONG_MARK : SHORT_MARK) + "']VV[]");
        parser = compile.apply(byRegions);
        readsNames = !byRegions.equals(pattern);
    }

    /** For what {@link #respell} gives. */
    DateTimeFormatter parser() {
        return parser;
    }

    /** A text that the format cannot read with any of its names replaced stays as it is. */
    Respelled respell(String text) {
        Respelled unchanged = new Respelled(text, false);
        if (!readsNames) {
            return unchanged;
        } else if (text.indexOf(SHORT_MARK) >= 0 || text.indexOf(LONG_MARK) >= 0) {
            return new Respelled("", false);
        }
        List<ZoneNames.Found> names = ZoneNames.in(text, MOST_NAMES);
        return names.size() > MOST_NAMES
                ? unchanged
                : search(new Respelled("", false), text, 0, names).orElse(unchanged);
    }

    /** Tries each name replaced, and then left: the ET in CET is none. */
    private Optional<Respelled> search(Respelled done, String text, int from, List<ZoneNames.Found> names) {
        if (names.isEmpty()) {
            String whole = done.text() + text.substring(from);
            ParsePosition position = new ParsePosition(0);
            boolean fits = parser.parseUnresolved(whole, position) != null && position.getIndex() == whole.length();
            return fits ? Optional.of(new Respelled(whole, done.meansLater())) : Optional.empty();
        }
        ZoneNames.Found next = names.getFirst();
        List<ZoneNames.Found> rest = names.subList(1, names.size());
        if (next.at() < from) {
            return search(done, text, from, rest);
        }
        ZoneNames.Name name = next.name();
        String replaced = done.text()
                + text.substring(from, next.at())
                + (name.isLong() ? LONG_MARK : SHORT_MARK)
                + name.region();
        return search(new Respelled(replaced, name.meansLater()), text, next.end(), rest)
                .or(() -> search(done, text, from, rest));
    }
}

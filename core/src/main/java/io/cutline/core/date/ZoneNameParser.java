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

    private static final Respelled NOTHING = new Respelled("", false);

    private final DateTimeFormatter parser;

    /** Null if the format reads no names. */
    private final GreedyZoneNames greedy;

    /** For a format that reads no names. */
    ZoneNameParser(DateTimeFormatter parser) {
        this.parser = parser;
        greedy = null;
    }

    ZoneNameParser(String pattern, Function<String, DateTimeFormatter> compile) {
        String byRegions = PIECE.matcher(pattern)
                .replaceAll(piece -> piece.group(1) == null
                        ? Matcher.quoteReplacement(piece.group())
                        : "['" + (piece.group(1).length() == "zzzz".length() ? LONG_MARK : SHORT_MARK) + "']VV[]");
        parser = compile.apply(byRegions);
        greedy = byRegions.equals(pattern) ? null : new GreedyZoneNames(pattern, compile);
    }

    /** For what {@link #respell} gives. */
    DateTimeFormatter parser() {
        return parser;
    }

    /** By the current {@link ZoneNameMatching}. Where no choice of names fits, the parser refuses what this gives. */
    Respelled respell(String text) {
        Respelled unchanged = new Respelled(text, false);
        if (greedy == null) {
            return unchanged;
        } else if (text.indexOf(SHORT_MARK) >= 0 || text.indexOf(LONG_MARK) >= 0) {
            return NOTHING;
        }
        List<ZoneNames.Found> names = ZoneNames.in(text, MOST_NAMES);
        if (names.isEmpty() || names.size() > MOST_NAMES) {
            return unchanged;
        }
        return switch (ZoneNameMatching.current()) {
            case GREEDY -> matchGreedily(text, names).orElse(NOTHING);
            case BACKTRACKING -> search(NOTHING, text, 0, names).orElse(unchanged);
            case GREEDY_FIRST ->
                matchGreedily(text, names)
                        .or(() -> search(NOTHING, text, 0, names))
                        .orElse(unchanged);
        };
    }

    private Optional<Respelled> matchGreedily(String text, List<ZoneNames.Found> names) {
        return greedy.among(names, text).map(read -> {
            Respelled done = NOTHING;
            int from = 0;
            for (ZoneNames.Found next : read) {
                done = replacing(next, done, text, from);
                from = next.end();
            }
            return new Respelled(done.text() + text.substring(from), done.meansLater());
        });
    }

    /** @param done stands for the text before {@code from} */
    private static Respelled replacing(ZoneNames.Found found, Respelled done, String text, int from) {
        ZoneNames.Name name = found.name();
        char mark = name.isLong() ? LONG_MARK : SHORT_MARK;
        return new Respelled(done.text() + text.substring(from, found.at()) + mark + name.region(), name.meansLater());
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
        return search(replacing(next, done, text, from), text, next.end(), rest)
                .or(() -> search(done, text, from, rest));
    }
}

package io.cutline.core.date;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.io.Resources;
import io.cutline.core.expr.value.ZoneEdition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The names of time zones. They come with the build, since JDKs have other ones, and replicas must read a date alike. */
final class ZoneNames {
    private static final int FIELDS_OF_A_NAME = 4;
    private static final int FIELDS_OF_A_SPAN = 3;
    private static final int NAMES_OF_A_LENGTH = 3;

    /** For each region its standard, summer and general name: first the long ones, and then the short. */
    private static final Map<String, List<String>> BY_REGION = new HashMap<>();

    /** By region, the seconds in which the names take summer and winter otherwise than the shipped rules do. */
    private static final ListMultimap<String, Range<Long>> OTHER_SEASON = ArrayListMultimap.create();

    /** By their first two characters. */
    private static final ListMultimap<String, Name> BY_START = ArrayListMultimap.create();

    /**
     * @param region one of those that have had the name
     * @param meansLater of two equal times, when the clocks go back
     */
    record Name(String text, boolean isLong, String region, boolean meansLater) {}

    record Found(int at, Name name) {
        int end() {
            return at + name.text().length();
        }
    }

    static {
        try {
            Resources.readLines(Resources.getResource(ZoneNames.class, "zone-names.txt"), StandardCharsets.UTF_8)
                    .stream()
                    .filter(line -> !line.startsWith("#"))
                    .map(Splitter.on('|')::splitToList)
                    .forEach(ZoneNames::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ZoneNames() {}

    private static void add(List<String> row) {
        if (row.size() == FIELDS_OF_A_NAME) {
            Name name = new Name(
                    row.get(0),
                    row.get(1).equals("long"),
                    row.get(2),
                    row.get(3).equals("later"));
            BY_START.put(name.text().substring(0, 2), name);
        } else if (row.size() == FIELDS_OF_A_SPAN) {
            OTHER_SEASON.put(row.getFirst(), Range.closedOpen(Long.valueOf(row.get(1)), Long.valueOf(row.get(2))));
        } else {
            BY_REGION.put(row.getFirst(), row.subList(1, row.size()));
        }
    }

    /** The names in a text, from left to right. They may overlap. It stops once it has more than so many. */
    static List<Found> in(String text, int most) {
        List<Found> found = new ArrayList<>();
        for (int at = 0; at + 2 <= text.length() && found.size() <= most; at++) {
            if (text.charAt(at) >= 'A') {
                for (Name name : BY_START.get(text.substring(at, at + 2))) {
                    if (text.startsWith(name.text(), at)) {
                        found.add(new Found(at, name));
                    }
                }
            }
        }
        return found;
    }

    /** Such as Eastern Time. */
    static String general(ZoneId region, boolean isLong) {
        return nameOf(region, isLong, 2).orElse(region.getId());
    }

    /** Such as Eastern Daylight Time. */
    static String at(Instant instant, ZoneId region, boolean isLong) {
        boolean isSummer = ZoneEdition.SHIPPED.of(region).getRules().isDaylightSavings(instant)
                != OTHER_SEASON.get(region.getId()).stream().anyMatch(span -> span.contains(instant.getEpochSecond()));
        return nameOf(region, isLong, isSummer ? 1 : 0).orElse(region.getId());
    }

    private static Optional<String> nameOf(ZoneId region, boolean isLong, int kind) {
        return Optional.ofNullable(BY_REGION.get(region.getId()))
                .map(names -> names.get((isLong ? 0 : NAMES_OF_A_LENGTH) + kind));
    }
}

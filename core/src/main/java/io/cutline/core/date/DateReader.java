package io.cutline.core.date;

import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.core.expr.value.Zones;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads dates by one formatter, where they mean one instant. See journal/bugs/230-zone-names-shift-dates.md. */
final class DateReader {
    private static final Pattern CAPITALS = Pattern.compile("(?<![A-Za-z/])[A-Z]{3,4}(?![A-Za-z/])");

    /** Each is in wide use for several offsets. */
    private static final Set<String> AMBIGUOUS = Set.of("AST", "CST", "IST");

    /** Windows gives these names to other regions than {@link ZoneNames} does. */
    private static final Pattern OF_TWO_REGIONS = Pattern.compile("(Arabian|Samoa) Standard Time");

    /** Windows calls a region so in its summer too. It has other names for those of Australia. */
    private static final Pattern ALSO_OF_A_REGION =
            Pattern.compile("(?<!Australian (Eastern|Central|Western) )Standard Time");

    /** SQL lacks these, and only one place uses each. */
    private static final Set<String> OF_ONE_PLACE = Set.of("CAT", "MSK", "SGT", "WEST", "WIB", "WIT", "WITA");

    /** For the names of their summer times, {@link ZoneNames} gives a region that has none. */
    private static final List<ZoneId> NEVER_GUESSED = List.of(ZoneId.of("Europe/London"), ZoneId.of("Europe/Dublin"));

    private final DateTimeFormatter formatter;
    private final ZoneNameParser names;
    private final boolean readsZoneNames;

    DateReader(DateTimeFormatter formatter) {
        this(formatter, new ZoneNameParser(formatter));
    }

    DateReader(DateTimeFormatter formatter, ZoneNameParser names) {
        this.formatter = formatter;
        this.names = names;
        readsZoneNames = formatter.toString().contains("ZoneText(");
    }

    /** For printing, and for a text that has no zone. */
    DateTimeFormatter formatter() {
        return formatter;
    }

    /** What the text says and no more, or empty if it is not of its form. */
    Optional<TemporalAccessor> given(String text) {
        String respelled = names.respell(text).text();
        ParsePosition position = new ParsePosition(0);
        return Optional.ofNullable(names.parser().parseUnresolved(respelled, position))
                .filter(_ -> position.getIndex() == respelled.length());
    }

    /** Gives null, or throws, if the text is not of its form or is ambiguous. */
    Instant read(String text) {
        ZoneNameParser.Respelled respelled = names.respell(text);
        TemporalAccessor parts = names.parser().parse(respelled.text());
        if (ZoneEdition.current() == ZoneEdition.JDK) {
            return DateParts.instant(parts, respelled.meansLater());
        }
        boolean hasTime = parts.query(TemporalQueries.localTime()) != null;
        if (!hasTime && parts.isSupported(ChronoField.HOUR_OF_AMPM)) {
            return null;
        }
        ZoneId zone = parts.query(TemporalQueries.zone());
        if (zone == null || zone instanceof ZoneOffset || parts.isSupported(ChronoField.OFFSET_SECONDS)) {
            return DateParts.instant(parts);
        }
        if (namesAnOffset(text, zone)) {
            return byName(text, parts, zone);
        }
        boolean showsOnce = !parts.isSupported(ChronoField.INSTANT_SECONDS)
                || offsetsAt(parts, zone).size() == 1;
        return showsOnce ? DateParts.instant(parts) : null;
    }

    /** What {@link #read} has given, on the clocks of the zone that the text has. */
    ZonedDateTime inItsZone(String text, ZoneId sent, Instant instant) {
        ZonedDateTime inRegion = instant.atZone(ZoneEdition.current().of(sent));
        if (ZoneEdition.current() == ZoneEdition.JDK) {
            return inRegion;
        }
        TemporalAccessor parts = names.parser().parse(names.respell(text).text());
        if (!namesAnOffset(text, sent)) {
            ZoneOffset written = parts.query(TemporalQueries.offset());
            return written == null || written.equals(inRegion.getOffset()) ? inRegion : instant.atZone(written);
        }
        Instant local = DateParts.instantIn(ZoneOffset.UTC, parts);
        return instant.atZone(ZoneOffset.ofTotalSeconds((int) instant.until(local, ChronoUnit.SECONDS)));
    }

    /** As EST does. Eastern Time names a region, whose clocks change. */
    private boolean namesAnOffset(String text, ZoneId guessed) {
        if (!readsZoneNames || guessed instanceof ZoneOffset) {
            return false;
        }

        return Stream.of(guessed.getId(), ZoneNames.general(guessed, true), ZoneNames.general(guessed, false))
                .filter(name -> !CAPITALS.matcher(name).matches())
                .noneMatch(name -> text.contains(name)
                        && Pattern.compile("(?<![A-Za-z])" + Pattern.quote(name))
                                .matcher(text)
                                .find());
    }

    /** @param guessed some region that has had the name, whose clocks may have gone by another on that day */
    private Instant byName(String text, TemporalAccessor parts, ZoneId guessed) {
        List<String> words =
                CAPITALS.matcher(text).results().map(MatchResult::group).toList();
        if (words.stream().anyMatch(AMBIGUOUS::contains)
                || OF_TWO_REGIONS.matcher(text).find()) {
            return null;
        }
        Optional<ZoneOffset> fixed =
                words.stream().flatMap(word -> Zones.offsetOf(word).stream()).findFirst();
        if (fixed.isPresent()) {
            return DateParts.instantIn(fixed.get(), parts);
        }
        boolean isLong = words.stream().noneMatch(OF_ONE_PLACE::contains);
        Instant local = DateParts.instantIn(ZoneOffset.UTC, parts);
        // Out of season a name keeps its offset, unless it may as well mean the region's clocks.
        int mostMonthsBack = ALSO_OF_A_REGION.matcher(text).find() ? 0 : 9;
        for (int months = 0; local != null && months <= mostMonthsBack; months += 3) {
            LocalDateTime time = LocalDateTime.ofInstant(local, ZoneOffset.UTC).minusMonths(months);
            List<ZoneOffset> soNamed = Stream.concat(Stream.of(guessed), NEVER_GUESSED.stream())
                    .flatMap(region -> ZoneEdition.SHIPPED.of(region).getRules().getValidOffsets(time).stream()
                            .filter(offset -> text.contains(ZoneNames.at(time.toInstant(offset), region, isLong))))
                    .distinct()
                    .toList();
            if (!soNamed.isEmpty()) {
                return soNamed.size() == 1 ? DateParts.instantIn(soNamed.getFirst(), parts) : null;
            }
        }
        return null;
    }

    private static List<ZoneOffset> offsetsAt(TemporalAccessor parts, ZoneId zone) {
        Instant local = DateParts.instantIn(ZoneOffset.UTC, parts);
        return local == null
                ? List.of()
                : ZoneEdition.SHIPPED
                        .of(zone)
                        .getRules()
                        .getValidOffsets(LocalDateTime.ofInstant(local, ZoneOffset.UTC));
    }
}

package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.core.expr.value.Zones;
import io.cutline.server.rest.TimeValue;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The {@code date_histogram} aggregation. SQL finds the buckets that have documents, and the empty ones are added here. Keys are microseconds.
 *
 * @param unit empty for a fixed interval
 * @param length of a bucket, or its usual one
 * @param bounds instants whose buckets are shown even if they are empty
 */
record DateBuckets(
        Input input,
        Optional<CalendarUnit> unit,
        Duration length,
        Duration offset,
        Dates dates,
        long leastCount,
        List<Order> order,
        List<Long> bounds)
        implements Bucketing {
    static DateBuckets parse(JsonNode body, Targets targets, Instant now) {
        Options options = Options.of(
                body,
                "[date_histogram]",
                "field",
                "calendar_interval",
                "fixed_interval",
                "interval",
                "time_zone",
                "offset",
                "format",
                "min_doc_count",
                "extended_bounds",
                "order",
                "missing",
                "keyed");
        options.oneOf("keyed", "false");
        Input input = Input.of(options, FieldType.DATE, targets, now);
        List<String> given = Stream.of("calendar_interval", "fixed_interval", "interval")
                .filter(options::has)
                .toList();
        if (input.field().kind() != Field.Kind.DATE || given.size() != 1) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a [date_histogram] needs a date field, and a [calendar_interval] or a [fixed_interval]");
        }
        String interval = options.required(given.getFirst());
        Optional<CalendarUnit> unit = CalendarUnit.named(interval).filter(_ -> !options.has("fixed_interval"));
        if (unit.isEmpty() && options.has("calendar_interval")) {
            throw ErrorCode.BAD_REQUEST.error(
                    "[",
                    interval,
                    "] is no [calendar_interval], which is one second, minute, hour, day, week, month, quarter or year");
        }
        Dates dates = input.field().dates(options.text("format"), options.text("time_zone"), now);
        Options bounds = Options.of(options.get("extended_bounds"), "[extended_bounds]", "min", "max");
        return new DateBuckets(
                input,
                unit,
                unit.map(CalendarUnit::usualLength)
                        .orElseGet(() -> fixedLength(interval, dates.text().zone())),
                offset(options.text("offset").orElse("0")),
                dates,
                options.whole("min_doc_count", 0, 0, Long.MAX_VALUE),
                Order.parse(options.get("order"), new Order("_key", false)),
                Stream.of("min", "max")
                        .filter(bounds::has)
                        .map(end -> bounds.get(end).isNumber()
                                ? Dates.bounded(Instant.ofEpochMilli(
                                        (long) bounds.get(end).asDouble()))
                                : dates.micros(bounds.required(end), false))
                        .toList());
    }

    DateBuckets {
        if (leastCount == 0
                && !order.stream()
                        .allMatch(key -> key.by().equals("_key") || key.by().equals("_count"))) {
            throw Options.unsupported("an [order] of empty buckets by a metric", "set [min_doc_count] to 1");
        }
    }

    private static Duration fixedLength(String interval, ZoneId zone) {
        long millis = TimeValue.parse("fixed_interval", interval).toMillis();
        long hour = Duration.ofHours(1).toMillis();
        if (millis == 0) {
            throw ErrorCode.BAD_REQUEST.error("a [fixed_interval] must be above zero");
        } else if (!zone.getRules().isFixedOffset() && hour % millis != 0 && millis % hour != 0) {
            throw Options.unsupported(
                    "the [fixed_interval] " + interval + " in a zone whose clocks change",
                    "it must divide an hour, or be whole hours");
        }
        return Duration.ofMillis(millis);
    }

    private static Duration offset(String text) {
        Duration size = TimeValue.parse("offset", text.replaceFirst("^[-+]", "").replaceFirst("\\d$", "$0ms"));
        return text.startsWith("-") ? size.negated() : size;
    }

    @Override
    public String type() {
        return "date_histogram";
    }

    @Override
    public OptionalLong size() {
        return OptionalLong.empty();
    }

    @Override
    public Sql keyOf(Sql value) {
        Duration shift = shift();
        if (rules().isFixedOffset()
                && unit.filter(known -> known.compareTo(CalendarUnit.DAY) > 0).isEmpty()) {
            return Sql.of("date_bin(?, ?, ?)", interval(length), value, Sql.value(Type.TIMESTAMPTZ, micros(shift)));
        }
        Sql zone = Sql.text(Zones.unambiguousName(zone()));
        Sql shifted = shift.isZero() ? value : Sql.of("(? - ?)", value, interval(shift));
        Sql start = unit.map(known -> Sql.of("date_trunc(?, ?, ?)", Sql.text(known.label()), shifted, zone))
                .orElseGet(() -> Sql.of("date_bin(?, ?, timestamp '1970-01-01', ?)", interval(length), shifted, zone));
        if (isHourOrMinute()) {
            Sql again =
                    Sql.of("date_trunc(?, ?, ?)", Sql.text(unit.orElseThrow().label()), start, zone);
            start = hasOddChangeSince1970()
                    ? again
                    : Sql.of("CASE WHEN ? < timestamptz '1970-01-02 00:00Z' THEN ? ELSE ? END", shifted, again, start);
        }
        return shift.isZero() ? start : Sql.of("(? + ?)", start, interval(shift));
    }

    private ZoneRules rules() {
        return dates.text().zone().getRules();
    }

    /** In which times are rounded. A fixed offset is part of the {@link #shift}. */
    private Zone zone() {
        return rules().isFixedOffset()
                ? Zone.UTC
                : Zones.ofSetting(ZoneEdition.named(dates.text().zone()).getId());
    }

    /** What is taken from a time before it is rounded, and added afterwards. */
    private Duration shift() {
        return rules().isFixedOffset()
                ? offset.minusSeconds(rules().getOffset(Instant.EPOCH).getTotalSeconds())
                : offset;
    }

    /** After clocks change by part of such a unit, the rest of that unit belongs to the one before. So its start is truncated again. */
    private boolean isHourOrMinute() {
        return unit.filter(known -> known == CalendarUnit.HOUR || known == CalendarUnit.MINUTE)
                .isPresent();
    }

    /** Nearly every zone had one earlier. */
    private boolean hasOddChangeSince1970() {
        return rules().getTransitions().stream()
                .anyMatch(change ->
                        change.toEpochSecond() > 0 && change.getDuration().toSeconds() % length.toSeconds() != 0);
    }

    /** As {@link #keyOf}. */
    private long keyAt(long micros) {
        long start = startAt(micros);
        return isHourOrMinute() ? startAt(start) : start;
    }

    private long startAt(long micros) {
        if (unit.isEmpty()) {
            return zone().bin(new Interval(0, 0, micros(length)), micros - micros(shift()), 0) + micros(shift());
        }
        ZonedDateTime time =
                Dates.instantOf(micros).minus(offset).atZone(dates.text().zone());
        ZonedDateTime start = unit.get().startOf(time);
        // A start that the clocks skipped is the moment when they did.
        Instant first = start.isAfter(time)
                ? time.getZone()
                        .getRules()
                        .previousTransition(start.toInstant())
                        .getInstant()
                : start.toInstant();
        return Dates.microsOf(first.plus(offset));
    }

    /** Where clocks repeat midnight, SQL names a day by the second. It began at the first. */
    private long shown(long key) {
        return unit.isPresent() && length.toDays() > 0 ? keyAt(key) : key;
    }

    private static long micros(Duration duration) {
        return 1000 * duration.toMillis();
    }

    private static Sql interval(Duration duration) {
        return Sql.value(Type.INTERVAL, new Interval(0, 0, micros(duration)));
    }

    @Override
    public List<Bucket> complete(List<Bucket> found, Function<Object, Bucket> empty) {
        if (leastCount > 0 || (found.isEmpty() && bounds.size() < 2)) {
            return found;
        }
        NavigableMap<Long, Bucket> all = new TreeMap<>();
        found.forEach(bucket -> all.put(shown((Long) bucket.key), bucket));
        bounds.forEach(bound -> all.computeIfAbsent(keyAt(bound + micros(offset)), empty));
        long first = all.firstKey();
        long last = all.lastKey();
        for (long key = last; key > first; key = keyAt(key - 1)) {
            all.computeIfAbsent(key, empty);
        }
        return all.values().stream()
                .sorted(order.stream()
                        .map(DateBuckets::comparing)
                        .reduce(Comparator::thenComparing)
                        .orElseThrow())
                .toList();
    }

    private static Comparator<Bucket> comparing(Order key) {
        Comparator<Bucket> rising =
                Comparator.comparingLong(bucket -> key.by().equals("_key") ? (Long) bucket.key : bucket.count);
        return key.descending() ? rising.reversed() : rising;
    }

    @Override
    public void writeKey(JsonGenerator json, Object key) throws IOException {
        dates.writeKey(json, shown((Long) key));
    }
}

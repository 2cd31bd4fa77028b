package io.cutline.server.search;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Words;
import io.cutline.plan.algebra.Lists;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Conditions on one field. An array meets one if any of its elements does. */
final class Comparisons {
    private static final int LONGEST_PATTERN = 32 << 10;
    private static final int LONGEST_WORD = 255;
    private static final Pattern WILDCARD_PIECE = Pattern.compile("\\\\?(.)", Pattern.DOTALL);

    private Comparisons() {}

    /** Never NULL. */
    static Sql exists(Field field) {
        return Sql.of(
                field.isArray() ? "coalesce(cardinality(array_remove(?, NULL)), 0) > 0" : "? IS NOT NULL", field.sql());
    }

    static Sql hasAnyWord(Field field, String words) {
        Sql text = field.isArray() ? Sql.of("array_to_string(?, chr(10))", field.sql()) : field.sql();
        return Sql.of("match(?, ?)", text, Sql.text(words));
    }

    /** A term of a text is one of its words, as that was indexed. */
    static Sql isAnyOf(Field field, List<String> terms, Instant now) {
        if (field.mapped().type() == FieldType.IP && terms.stream().anyMatch(term -> term.contains(":"))) {
            throw Options.unsupported(
                    "an IPv6 address as a term of [" + field.name() + "]",
                    "it has many spellings, and is kept as it was written. Compare the text in SQL");
        } else if (field.name().equals("_index") && terms.stream().anyMatch(term -> term.contains("*"))) {
            throw Options.unsupported("a pattern as a term of [_index]", "use a [wildcard] query");
        }
        Optional<Precision> precision = Precision.of(field);
        if (field.mapped().type() == FieldType.IP) {
            return Addresses.isAnyOf(field, terms);
        } else if (precision.isPresent() && !terms.isEmpty()) {
            return roundsToAnyOf(field, terms, precision.get());
        }
        return switch (field.kind()) {
            case WORDS ->
                hasAnyWord(
                        field,
                        terms.stream()
                                .filter(term -> term.length() <= LONGEST_WORD
                                        && Words.split(term).equals(List.of(term)))
                                .collect(Collectors.joining("\n")));
            case DATE -> isInAnyPeriod(field, terms, field.dates(Optional.empty(), Optional.empty(), now));
            default ->
                isAmong(
                        field,
                        terms.stream()
                                .flatMap(term -> field.exactly(field.asStored(term), now).stream())
                                .toList());
        };
    }

    private static Sql roundsToAnyOf(Field field, List<String> terms, Precision precision) {
        List<Double> numbers = terms.stream()
                .map(term -> precision.round(Precision.read(field, term)) + 0.0)
                .sorted()
                .toList();
        return field.anyValue(value -> Sql.all(List.of(
                Sql.of(
                        "? BETWEEN ? AND ?",
                        value,
                        Precision.literal(precision.firstLike(numbers.getFirst())),
                        Precision.literal(precision.lastLike(numbers.getLast()))),
                numbers.size() == 1
                        ? Sql.TRUE
                        : Sql.of("? = ANY (?)", precision.round(value), Sql.array(Type.DOUBLE, numbers)))));
    }

    private static Sql isAmong(Field field, List<?> values) {
        if (values.isEmpty()) {
            return Sql.FALSE;
        } else if (values.size() == 1) {
            Sql value = Sql.value(field.type(), values.getFirst());
            return field.isArray() ? Sql.of("? = ANY (?)", value, field.sql()) : Sql.of("? = ?", field.sql(), value);
        }
        return Sql.of(field.isArray() ? "? && ?" : "? = ANY (?)", field.sql(), Sql.array(field.type(), values));
    }

    /** A date stands for all that it leaves open, such as the whole of its day. */
    private static Sql isInAnyPeriod(Field field, List<String> terms, Dates dates) {
        long finestMicros = field.mapped().type() == FieldType.DATE ? 1000 : 1;
        List<Long> instants = new ArrayList<>();
        Map<Grid, List<Long>> starts = new LinkedHashMap<>();
        for (String term : terms) {
            long first = dates.micros(term, false);
            long last = dates.micros(term, true);
            if (last - first < finestMicros) {
                instants.add(first - Math.floorMod(first, finestMicros));
            } else {
                long length = last - first + 1;
                starts.computeIfAbsent(new Grid(length, Math.floorMod(first, length)), _ -> new ArrayList<>())
                        .add(first);
            }
        }
        List<Sql> periods = new ArrayList<>();
        starts.forEach((grid, its) -> periods.add(field.anyValue(value -> grid.isInAnyOf(its, value))));
        return Sql.any(Lists.concat(periods, List.of(isAmong(field, instants))));
    }

    /** Periods of one length that follow one another, as days do. Any number of them take one condition. */
    private record Grid(long lengthMicros, long originMicros) {
        Sql isInAnyOf(List<Long> starts, Sql value) {
            Sql between = Sql.of(
                    "? BETWEEN ? AND ?",
                    value,
                    Sql.value(Type.TIMESTAMPTZ, Collections.min(starts)),
                    Sql.value(Type.TIMESTAMPTZ, Collections.max(starts) + lengthMicros - 1));
            return starts.size() == 1
                    ? between
                    : Sql.of(
                            "(? AND date_bin(?, ?, ?) = ANY (?))",
                            between,
                            Sql.value(Type.INTERVAL, new Interval(0, 0, lengthMicros)),
                            value,
                            Sql.value(Type.TIMESTAMPTZ, originMicros),
                            Sql.array(Type.TIMESTAMPTZ, starts));
        }
    }

    static Sql equalsInAnyCase(Field field, String text) {
        return like(field, literally(text), true);
    }

    static Sql prefix(Field field, Options prefix) {
        return like(field, literally(prefix.required("value")) + "%", prefix.flag("case_insensitive", false));
    }

    static Sql wildcard(Field field, Options wildcard) {
        String given = bounded(wildcard.required(wildcard.has("wildcard") ? "wildcard" : "value"));
        String pattern = WILDCARD_PIECE.matcher(given).replaceAll(piece -> switch (piece.group()) {
            case "*" -> "%";
            case "?" -> "_";
            default -> Matcher.quoteReplacement(literally(piece.group(1)));
        });
        return like(field, pattern, wildcard.flag("case_insensitive", false));
    }

    private static String literally(String text) {
        return bounded(text).replace("\\", "\\\\").replace("%", "\\%").replace("_", "\\_");
    }

    private static String bounded(String pattern) {
        if (pattern.length() > LONGEST_PATTERN) {
            throw ErrorCode.BAD_REQUEST.error("a pattern may have ", LONGEST_PATTERN, " characters");
        }
        return pattern;
    }

    private static Sql like(Field field, String pattern, boolean anyCase) {
        field.requireOrder();
        if (field.kind() != Field.Kind.KEYWORD) {
            throw ErrorCode.BAD_REQUEST.error(
                    "only a keyword can be matched by a pattern, and [", field.name(), "] is none");
        }
        // OpenSearch ignores the case of ASCII letters only.
        return field.anyValue(
                value -> Sql.of(anyCase ? "(?) COLLATE \"C\" ILIKE ?" : "? LIKE ?", value, Sql.text(pattern)));
    }

    private record Bound(String text, boolean lower, boolean inclusive) {
        /** Whether a period, such as a day, counts as its last moment. */
        boolean roundsUp() {
            return lower != inclusive;
        }

        Sql holdsFor(Sql value, Sql limit) {
            return Sql.of(lower ? (inclusive ? "? >= ?" : "? > ?") : (inclusive ? "? <= ?" : "? < ?"), value, limit);
        }
    }

    static Sql range(Field field, Options range, Instant now) {
        field.requireOrder();
        Map<Bound, Sql> limits = new LinkedHashMap<>();
        Stream.of(
                        bound(range, true, "gte", "gt", "from", "include_lower"),
                        bound(range, false, "lte", "lt", "to", "include_upper"))
                .flatMap(Optional::stream)
                .forEach(bound -> limits.put(bound, limit(field, bound, range, now)));
        return limits.isEmpty()
                ? exists(field)
                : field.anyValue(value -> Sql.all(limits.entrySet().stream()
                        .map(limit -> limit.getKey().holdsFor(value, limit.getValue()))
                        .toList()));
    }

    private static Optional<Bound> bound(
            Options range, boolean lower, String closed, String open, String either, String isClosed) {
        List<String> given = Stream.of(closed, open, either).filter(range::has).toList();
        if (given.size() > 1) {
            throw ErrorCode.BAD_REQUEST.error("a range takes only one of ", given);
        } else if (range.has(isClosed) && (range.has(closed) || range.has(open))) {
            throw ErrorCode.BAD_REQUEST.error("[", isClosed, "] goes with [", either, "], and not with ", given);
        }
        return given.stream()
                .findFirst()
                .map(key -> new Bound(range.required(key), lower, range.flag(isClosed, !key.equals(open))));
    }

    private static Sql limit(Field field, Bound bound, Options range, Instant now) {
        return switch (field.kind()) {
            case DATE -> {
                long micros = field.dates(range.text("format"), range.text("time_zone"), now)
                        .micros(bound.text(), bound.roundsUp());
                yield Sql.value(
                        field.type(),
                        field.mapped().type() == FieldType.DATE ? micros - Math.floorMod(micros, 1000) : micros);
            }
            case WHOLE -> {
                BigDecimal whole = field.number(bound.text())
                        .setScale(0, bound.roundsUp() ? RoundingMode.FLOOR : RoundingMode.CEILING);
                yield whole.toBigInteger().bitLength() < Long.SIZE
                        ? Sql.value(Type.BIGINT, whole.longValue())
                        : Sql.value(Type.NUMERIC, whole);
            }
            default ->
                Precision.of(field)
                        .map(precision -> limit(precision, Precision.read(field, bound.text()), bound))
                        .orElseGet(() -> field.value(field.asStored(bound.text()), now));
        };
    }

    /** All the values that round as the bound does lie on one side of the limit. */
    private static Sql limit(Precision precision, double given, Bound bound) {
        double rounded = precision.round(given);
        double lastBelow = rounded < given || (rounded == given && bound.roundsUp())
                ? precision.lastLike(given)
                : Math.nextDown(precision.firstLike(given));
        return Precision.literal(bound.roundsUp() ? lastBelow : Math.nextUp(lastBelow));
    }
}

package io.cutline.core.expr.eval;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Interval;
import io.cutline.core.data.SqlArray;
import io.cutline.core.expr.LetterMark;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.JsonText;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Numerics;
import io.cutline.core.expr.value.RegexSearch;
import io.cutline.core.expr.value.ValueBudget;
import io.cutline.core.expr.value.Values;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The values that a function such as {@code unnest} gives for one row. They are made only as they are taken. */
public final class SetFunctions {
    private SetFunctions() {}

    /** @param args boxed, and one for each of the call's */
    public static Iterator<?> of(Op function, List<Object> args, ValueBudget budget) {
        if (args.stream().anyMatch(Objects::isNull)) {
            return Collections.emptyIterator();
        }
        return switch (function) {
            case UNNEST -> ((SqlArray) args.getFirst()).stream().iterator();
            case JSON_ELEMENTS ->
                JsonText.elements((String) args.getFirst(), budget).stream()
                        .map(element -> args.size() > 1 ? JsonText.text(element) : element)
                        .iterator();
            case GENERATE_SERIES -> series(args).iterator();
            case REGEXP_MATCHES ->
                matches(
                        (String) args.get(0),
                        (String) args.get(1),
                        args.size() > 2 && args.get(2) instanceof String flags ? flags : "",
                        LetterMark.lettersOf(args),
                        budget);
            default -> throw new IllegalArgumentException(function + " gives no set");
        };
    }

    private static Iterator<SqlArray> matches(
            String text, String pattern, String flags, Letters letters, ValueBudget budget) {
        AtomicLong patternBytes = new AtomicLong();
        RegexSearch search = RegexSearch.compile(pattern, letters, flags, true, bytes -> {
            budget.cover(bytes);
            patternBytes.set(bytes);
        });
        RegexSearch.Matches matches = search.in(text, 1, bytes -> budget.cover(patternBytes.get() + bytes));
        return Stream.generate(() -> matches.next() ? matches.groups() : null)
                .takeWhile(Objects::nonNull)
                .limit(flags.contains("g") ? Long.MAX_VALUE : 1)
                .iterator();
    }

    /** The arguments are the first value, the last, the step, and for an interval perhaps a zone. */
    private static Stream<Object> series(List<Object> args) {
        Object step = args.get(2);
        int direction = Integer.signum(Values.compare(
                step,
                switch (step) {
                    case Long _ -> (Object) 0L;
                    case BigDecimal _ -> BigDecimal.ZERO;
                    default -> new Interval(0, 0, 0);
                }));
        if (direction == 0) {
            throw ErrorCode.BAD_REQUEST.error("step size cannot equal zero");
        }
        Zone zone = args.size() > 3 ? Zones.named((String) args.get(3)) : Zone.UTC;
        return Stream.iterate(
                args.getFirst(),
                value -> value != null && direction * Integer.signum(Values.compare(value, args.get(1))) <= 0,
                value -> next(value, step, zone));
    }

    /** Null beyond the last bigint. */
    private static Object next(Object value, Object step, Zone zone) {
        return switch (step) {
            case BigDecimal number -> Numerics.of(((BigDecimal) value).add(number));
            case Interval interval -> zone.add((Long) value, interval);
            default -> {
                long sum = (Long) value + (Long) step;
                yield (sum < (Long) value) == ((Long) step < 0) ? Long.valueOf(sum) : null;
            }
        };
    }
}

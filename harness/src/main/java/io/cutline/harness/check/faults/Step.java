package io.cutline.harness.check.faults;

import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One fault of a run.
 *
 * @param delay as in {@link Fault#delay}
 * @param aim none to draw one by lot
 */
public record Step(Fault fault, Duration delay, Optional<Roles.Aim> aim) {
    private static final Pattern SYNTAX = Pattern.compile("(?<name>[^:@]*)(:(?<millis>\\d{1,9}))?(@(?<aim>.*))?");
    private static final String SWEEP = "delay-sweep";

    /** Closest around a second, where a node is too slow for some of its peers' timeouts and not for others. */
    private static final List<Integer> SWEEP_MILLIS =
            List.of(100, 300, 600, 900, 1_100, 1_200, 1_300, 1_600, 2_000, 3_000);

    /** The names that {@link #parse} knows. */
    public static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Stream.concat(Arrays.stream(Fault.values()).map(Fault::toString), Stream.of(SWEEP))
                    .iterator();
        }
    }

    /** Reads {@code NAME[:MS][@AIM]}, such as {@code slow:1100@assembler}. */
    public static Stream<Step> parse(String text) {
        if (text.startsWith(SWEEP)) {
            return SWEEP_MILLIS.stream()
                    .flatMap(millis -> parse(Fault.SLOW + ":" + millis + text.substring(SWEEP.length())));
        }
        Matcher parts = SYNTAX.matcher(text);
        if (!parts.matches()) {
            throw new IllegalStateException(text + " is not NAME[:MS][@AIM]");
        }
        Fault fault = named(Fault.values(), parts.group("name"));
        Optional<Duration> given =
                Optional.ofNullable(parts.group("millis")).map(Long::valueOf).map(Duration::ofMillis);
        if (given.isPresent() && fault.delay().isZero()) {
            throw new IllegalStateException(fault + " takes no delay");
        }
        Duration delay = given.orElse(fault.delay());
        List<Roles.Aim> aims =
                parts.group("aim") == null ? fault.aims() : List.of(named(Roles.Aim.values(), parts.group("aim")));
        return aims.isEmpty()
                ? Stream.of(new Step(fault, delay, Optional.empty()))
                : aims.stream().map(aim -> new Step(fault, delay, Optional.of(aim)));
    }

    private static <T> T named(T[] values, String name) {
        return Arrays.stream(values)
                .filter(value -> value.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(name + " is none of " + Arrays.toString(values)));
    }

    @Override
    public String toString() {
        return fault
                + (delay.isZero() ? "" : ":" + delay.toMillis())
                + aim.map(at -> "@" + at).orElse("");
    }
}

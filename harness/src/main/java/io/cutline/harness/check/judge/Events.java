package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Period;
import io.cutline.harness.check.seen.Span;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run's events by kind, each kind in the order of the record. */
final class Events {
    private final Map<Class<?>, List<Event>> byKind;

    Events(List<Event> events) {
        byKind = events.stream().collect(Collectors.groupingBy(Event::getClass));
    }

    <E extends Event> Stream<E> all(Class<E> kind) {
        return byKind.getOrDefault(kind, List.of()).stream().map(kind::cast);
    }

    Stream<Period> periods() {
        return all(Event.Fault.class).map(Event.Fault::period);
    }

    boolean isHealthy(Span span) {
        return periods().noneMatch(period -> period.overlaps(span));
    }

    boolean isExcused(Span span) {
        return periods().anyMatch(period -> period.excuses(span));
    }

    /** The request, and the fault that it met. */
    String describe(Span span) {
        return span
                + periods()
                        .filter(period -> period.overlaps(span))
                        .map(period -> ", during " + period)
                        .collect(Collectors.joining());
    }
}

package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import java.util.Optional;

/** The part of promise 6 that names no time: no query to a sound node fails. */
record FailureRules(Events events, Findings findings) {
    void judge() {
        events.all(Event.Read.class).forEach(read -> query(read.span(), Optional.empty()));
        events.all(Event.NamedRead.class).forEach(read -> query(read.span(), Optional.empty()));
        events.all(Event.FailedRead.class)
                .forEach(read -> query(read.span(), Optional.of(read.mode() + " probe: " + read.error())));
        events.all(Event.Join.class).forEach(join -> query(join.span(), join.error()));
    }

    private void query(Span span, Optional<String> error) {
        if (!events.isExcused(span)) {
            findings.check(
                    Promise.AVAILABLE,
                    "queries to sound nodes",
                    error.map(text -> text + " (" + events.describe(span) + ")"));
        }
    }
}

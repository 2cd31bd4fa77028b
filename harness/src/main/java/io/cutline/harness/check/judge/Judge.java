package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Period;
import java.util.List;
import java.util.stream.Stream;

/** Holds a run's record against every promise. */
public final class Judge {
    private Judge() {}

    /** @param timing whether the machines were fast enough for the times in promises 4, 6 and 9 to apply */
    public static Findings of(List<Event> record, boolean timing) {
        var events = new Events(record);
        var ledger = new Ledger(events);
        var timelines = new Timelines(
                Stream.concat(events.all(Event.Applied.class), ledger.entries().map(Ledger.Entry::applied)));
        var findings = new Findings();
        findings.measured(summary(events));
        new DocumentRules(events, ledger, findings).judge();
        timelines.judgeNumbers(findings);
        ledger.entries()
                .filter(entry -> entry.write().outcome().equals(new Event.Outcome.Unknown(true)))
                .forEach(entry -> timelines.judgeOrderOfFailed(
                        entry.applied(), entry.write().span().done(), findings));
        new CutRules(events, ledger, timelines, findings).judge();
        new FailureRules(events, findings).judge();
        if (timing) {
            new TimingRules(events, findings).judge();
            new OverloadRules(events, findings).judge();
        }
        events.all(Event.Trial.class)
                .forEach(trial -> findings.add(trial.promise(), trial.unit(), trial.count(), trial.violations()));
        return findings;
    }

    private static String summary(Events events) {
        return "%d faults; %,d writes acknowledged in bulks and %,d probe writes; %,d joins and %,d probe queries answered"
                .formatted(
                        events.periods()
                                .filter(period -> !period.fault().equals(Period.WARM_UP))
                                .count(),
                        events.all(Event.Bulk.class)
                                .mapToLong(Event.Bulk::acknowledged)
                                .sum(),
                        events.all(Event.Write.class).count(),
                        events.all(Event.Join.class)
                                .filter(join -> join.error().isEmpty())
                                .count(),
                        events.all(Event.Read.class).count());
    }
}

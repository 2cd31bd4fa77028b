package io.cutline.exec.coordinator;

import io.cutline.core.access.Limit;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.memory.Memory;
import io.cutline.exec.admission.Permit;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.spill.SpillFolder;
import io.cutline.exec.task.Worker;
import io.cutline.plan.physical.JoinMethod;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What the queries that start on one node share.
 *
 * @param accounts gives each query its memory budget
 */
record Coordinator(
        QueryEngine.Host host,
        EngineSettings settings,
        ExchangeManager exchanges,
        Locator locator,
        SummaryClient summaries,
        NumberTries tries,
        Worker worker,

        SampleCache samples,
        PreparedPlans plans,
        StartCursors cursors,
        GuestDemand guests,
        IdleCursors idleCursors,
        Supplier<Permit> queryPermits,
        Supplier<Permit> taskPermits,
        CpuScheduler cpu,
        Supplier<Memory> accounts,
        SpillFolder spillFolder,
        Counters counters) {
    /** With no plan prepared yet. */
    Coordinator(
            QueryEngine.Host host,
            EngineSettings settings,
            ExchangeManager exchanges,
            Locator locator,
            SummaryClient summaries,
            NumberTries tries,
            Worker worker,
            SampleCache samples,
            IdleCursors idleCursors,
            Supplier<Permit> queryPermits,
            Supplier<Permit> taskPermits,
            CpuScheduler cpu,
            Supplier<Memory> accounts,
            SpillFolder spillFolder,
            Counters counters) {
        this(
                host,
                settings,
                exchanges,
                locator,
                summaries,
                tries,
                worker,
                samples,
                new PreparedPlans(samples.pool(), counters),
                new StartCursors(),
                GuestDemand.toldTo(host.catalog(), host.scheduler()),
                idleCursors,
                queryPermits,
                taskPermits,
                cpu,
                accounts,
                spillFolder,
                counters);
    }

    record Counters(
            Counter restarts,
            Counter retries,
            Counter hedges,
            Counter byNumbers,
            Counter byClasses,
            Counter declined,
            Counter plansReused,
            Counter plansMade,
            List<Counter> doneByMethod,
            List<Counter> declinedByMethod) {
        Counters(MeterRegistry meters) {
            this(
                    meters.counter("cutline.query.restarts"),
                    meters.counter("cutline.scan.retries"),
                    meters.counter("cutline.scan.hedges"),
                    meters.counter("cutline.joins.by_numbers"),
                    meters.counter("cutline.joins.by_classes"),
                    meters.counter("cutline.joins.declined"),
                    meters.counter("cutline.programs", "plan", "reused"),
                    meters.counter("cutline.programs", "plan", "made"),
                    byMethod(meters, "done"),
                    byMethod(meters, "declined"));
        }

        private static List<Counter> byMethod(MeterRegistry meters, String outcome) {
            return JoinMethod.inOrder().stream()
                    .map(method -> meters.counter(
                            "cutline.join.methods",
                            "method",
                            method.name().toLowerCase(Locale.ROOT),
                            "outcome",
                            outcome))
                    .toList();
        }

        @SuppressWarnings("EnumOrdinal")
        Counter of(JoinMethod method, JoinStrategy.Outcome outcome) {
            return (outcome instanceof JoinStrategy.Outcome.Done ? doneByMethod : declinedByMethod)
                    .get(method.ordinal());
        }
    }

    /** As a query sees it, whose role may allow less memory than the node does. */
    Coordinator within(Optional<Limit> limit) {
        if (limit.isEmpty()) {
            return this;
        }
        return new Coordinator(
                host,
                settings.within(limit.get().value()),
                exchanges,
                locator,
                summaries,
                tries,
                worker,
                samples,
                plans,
                cursors,
                guests,
                idleCursors,
                queryPermits,
                taskPermits,
                cpu,
                () -> accounts.get().within(limit),
                spillFolder,
                counters);
    }

    String self() {
        return host.transport().self();
    }
}

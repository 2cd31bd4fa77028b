package io.cutline.exec.coordinator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.memory.Memory;
import io.cutline.exec.admission.BigQueries;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.spill.SpillFolder;
import io.cutline.exec.task.Worker;
import io.micrometer.core.instrument.Counter;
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
        Worker worker,
        SampleCache samples,
        IdleCursors idleCursors,
        BigQueries bigQueries,
        CpuScheduler cpu,
        Supplier<Memory> accounts,
        SpillFolder spillFolder,
        Counter restarts,
        Counter retries,
        Counter hedges) {
    String self() {
        return host.transport().self();
    }
}

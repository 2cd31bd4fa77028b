package io.cutline.join;

import io.cutline.join.admission.Admission;
import io.cutline.join.dispatch.Dispatcher;
import io.cutline.join.operator.Memory;
import io.cutline.join.spill.SpillFolder;
import io.cutline.join.worker.Worker;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/**
 * What the queries that start on one node share.
 *
 * @param threads platform threads, since nothing preempts a virtual one, and a big query computes and reads files for long
 * @param accounts gives each query its memory budget
 */
record Coordinator(
        JoinService.Host host,
        JoinSettings settings,
        Dispatcher dispatcher,
        Worker worker,
        Excerpts excerpts,
        Admission admission,
        ExecutorService threads,
        Supplier<Memory> accounts,
        SpillFolder spillFolder,
        Counter restarts,
        Counter retries,
        Counter hedges) {
    String self() {
        return host.transport().self();
    }
}

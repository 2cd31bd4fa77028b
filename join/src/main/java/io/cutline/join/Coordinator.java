package io.cutline.join;

import io.cutline.join.dispatch.Dispatcher;
import io.cutline.join.operator.Memory;
import io.cutline.join.spill.SpillFolder;
import io.cutline.join.worker.Worker;
import io.micrometer.core.instrument.Counter;
import java.util.function.Supplier;

/**
 * What the queries that start on one node share.
 *
 * @param accounts gives each query its memory budget
 */
record Coordinator(
        String self,
        JoinSettings settings,
        Dispatcher dispatcher,
        Worker worker,
        Admission admission,
        Supplier<Memory> accounts,
        SpillFolder spillFolder,
        Counter retries,
        Counter hedges) {}

package io.cutline.cluster;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;

/** The memory pool's metrics, the same for each child. */
final class MemoryMeters {
    private MemoryMeters() {}

    static void register(MemoryPool pool, MeterRegistry meters) {
        for (ChildPool child : pool.children()) {
            Tags use = Tags.of("use", child.use().label());
            Gauge.builder("cutline.memory", child::usedBytes)
                    .baseUnit("bytes")
                    .tags(use)
                    .register(meters);
            Gauge.builder("cutline.memory.allowance", child::allowanceBytes)
                    .baseUnit("bytes")
                    .tags(use)
                    .register(meters);
            FunctionCounter.builder("cutline.memory.revoked", child, each -> (double) each.revokedBytes())
                    .baseUnit("bytes")
                    .tags(use)
                    .register(meters);
            FunctionCounter.builder("cutline.memory.refusals", child, each -> (double) each.refusals())
                    .tags(use)
                    .register(meters);
        }
    }
}

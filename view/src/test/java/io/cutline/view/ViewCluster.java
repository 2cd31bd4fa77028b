package io.cutline.view;

import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.coordinator.EngineSettings;
import io.cutline.exec.coordinator.TestCluster;
import io.cutline.plan.logical.Plan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A test cluster whose nodes also keep views. */
final class ViewCluster extends TestCluster {
    private final Map<String, ViewEngine> engines = new TreeMap<>();
    final List<MemoryPool> pools = new ArrayList<>();

    ViewCluster(Path folder, EngineSettings settings, ViewSettings views) {
        this(
                folder,
                settings,
                () -> MemoryPool.withLimits(Map.of(MemoryUse.VIEWS, views.memoryBytes())),
                views.owners(),
                views.eager());
    }

    ViewCluster(Path folder, EngineSettings settings, Supplier<MemoryPool> pool, int owners, boolean eager) {
        super(folder, settings);
        for (String node : NODES) {
            pools.add(pool.get());
            var own = new ViewSettings(pools.getLast().child(MemoryUse.VIEWS), owners, eager);
            engines.put(node, new ViewEngine(engine(node), join(node), own, _ -> {}, meters(node)));
        }
    }

    double viewBytes() {
        return (double) pools.stream()
                .mapToLong(pool -> pool.child(MemoryUse.VIEWS).usedBytes())
                .sum();
    }

    /** Starts a query with the cache on. */
    Execution repeat(String node, Plan plan, List<Expr.Literal> params, Cut cut) {
        return engines.get(node)
                .start(new Engine.Query(plan, params, indices(), cut, true, Engine.DynamicFilterMode.AUTO));
    }
}

package io.cutline.view;

import io.cutline.core.expr.Expr;
import io.cutline.core.memory.ChildPool;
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

/** A test cluster whose nodes also keep views. */
final class ViewCluster extends TestCluster {
    private final Map<String, ViewEngine> engines = new TreeMap<>();
    private final List<ChildPool> pools = new ArrayList<>();

    ViewCluster(Path folder, EngineSettings settings, ViewSettings views) {
        super(folder, settings);
        for (String node : NODES) {
            ViewSettings own = new ViewSettings(views.memoryBytes(), views.owners(), views.eager());
            pools.add(own.pool());
            engines.put(node, new ViewEngine(engine(node), join(node), own, _ -> {}, meters(node)));
        }
    }

    double viewBytes() {
        return (double) pools.stream().mapToLong(ChildPool::usedBytes).sum();
    }

    /** Starts a query with the cache on. */
    Execution repeat(String node, Plan plan, List<Expr.Literal> params, Cut cut) {
        return engines.get(node)
                .start(new Engine.Query(plan, params, indices(), cut, true, Engine.DynamicFilterMode.AUTO));
    }

    @Override
    public void close() {
        engines.values().forEach(ViewEngine::close);
        super.close();
    }
}

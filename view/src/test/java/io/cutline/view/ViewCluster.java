package io.cutline.view;

import io.cutline.core.expr.Expr;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.coordinator.JoinSettings;
import io.cutline.exec.coordinator.TestCluster;
import io.cutline.plan.logical.Plan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A test cluster whose nodes also keep views. */
final class ViewCluster extends TestCluster {
    private final Map<String, ReusingEngine> engines = new TreeMap<>();

    ViewCluster(Path folder, JoinSettings settings, ReuseSettings views) {
        super(folder, settings);
        for (String node : NODES) {
            engines.put(node, new ReusingEngine(engine(node), join(node), views, _ -> {}, meters(node)));
        }
    }

    /** Starts a query with the cache on. */
    Execution repeat(String node, Plan plan, List<Expr.Literal> params, Cut cut) {
        return engines.get(node).start(new Engine.Query(plan, params, indices(), cut, true, Engine.KeyTravel.AUTO));
    }

    @Override
    public void close() {
        engines.values().forEach(ReusingEngine::close);
        super.close();
    }
}

package io.cutline.exec.coordinator;

import io.cutline.cluster.state.ClusterState;
import io.cutline.core.wire.WireLevel;
import io.cutline.exec.task.Fragment;
import io.cutline.plan.physical.StageSplit;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** During a rolling upgrade, keeps on the coordinator whatever a worker of the older build could not read. */
final class OlderWorkers {
    private OlderWorkers() {}

    /**
     * Moves the workers' last steps to the coordinator, as few as need be. That changes no answer, since the coordinator then
     * runs them as a single worker with all the rows would. Fails if even the bare scan is too new.
     *
     * @param fragment what workers would be sent in order to run these steps
     */
    static StageSplit fit(StageSplit split, ClusterState state, Function<List<Step>, Fragment> fragment) {
        if (state.level() >= WireLevel.CURRENT) {
            return split;
        }
        List<Step> steps = split.onWorkers();
        for (int kept = steps.size(); kept >= 0; kept--) {
            if (WireLevel.canRead(state.level(), Fragment.class, fragment.apply(steps.subList(0, kept)))) {
                return new StageSplit(
                        steps.subList(0, kept),
                        Stream.concat(steps.stream().skip(kept), split.onCoordinator().stream())
                                .toList());
            }
        }
        throw state.notUpgraded("this query");
    }
}

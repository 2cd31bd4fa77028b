package io.cutline.cluster.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Which of a node's replicas can go on in another history, when either side may have forced their group. */
class CrossingTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, ALL, ALL);

    @Test
    void onlyThoseThatTheOtherSideHasNotGoneOnWithout() {
        assertThat(leftBehind(GROUP, GROUP)).isEmpty();
        assertThat(leftBehind(GROUP, forcedOn("a"))).isEmpty();
        assertThat(leftBehind(GROUP, forcedOn("b"))).hasSize(1);
        assertThat(leftBehind(GROUP, GROUP.settledOn(List.of("b", "c", "d")))).hasSize(1);
    }

    @Test
    void noneThatItsOwnSideHasForced() {
        assertThat(leftBehind(forcedOn("a"), GROUP)).hasSize(1);
        assertThat(leftBehind(forcedOn("a"), forcedOn("b"))).hasSize(1);
    }

    private static GroupInfo forcedOn(String survivor) {
        return GROUP.rescuedOn(List.of(survivor)).movingTo(ALL);
    }

    private static List<UUID> leftBehind(GroupInfo own, GroupInfo theirs) {
        return new Crossing("a", stateWith(own), stateWith(theirs), List.of(GROUP.id())).leftBehind();
    }

    private static ClusterState stateWith(GroupInfo group) {
        return ClusterState.EMPTY.withIndex(
                new IndexInfo("i", new UUID(0, 2), 0, true, new IndexSettings(1, 2, 1), Mapping.EMPTY, List.of(group)));
    }
}

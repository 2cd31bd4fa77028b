package io.cutline.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.recovery.ReplicaCalls.NodeReport;
import io.cutline.metadata.ClusterState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ZoneRulesTest {
    private final NodeReport own = new NodeReport(1, Map.of());

    private String problemsBeside(Optional<String> edition) {
        NodeReport other = new NodeReport(
                1, Map.of(), List.of(), own.newestLevel(), List.of(), edition, Optional.empty(), Optional.empty());
        Survey survey = new Survey(new ClusterState(1, Map.of(), Map.of()), false, Map.of("n0", own, "n1", other));
        return String.join("\n", Diagnosis.of(survey).problems());
    }

    @Test
    void healthNamesTheNodesOfEachEditionIfThereAreSeveral() {
        assertThat(problemsBeside(Optional.of("1999a")))
                .contains(
                        "different time zone rules",
                        "1999a=[n1]",
                        own.zoneRules().orElseThrow() + "=[n0]");
        assertThat(problemsBeside(own.zoneRules())).doesNotContain("zone");
        assertThat(problemsBeside(Optional.empty())).doesNotContain("zone");
    }
}

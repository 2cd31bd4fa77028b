package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.net.health.PeerHealth;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnopenedIndexTest {
    @ParameterizedTest
    @CsvSource({"fresh,UNAVAILABLE", "other,INDEX_NOT_FOUND"})
    void anIndexThatHasYetToElectItsLeadersIsNotCalledMissing(String name, ErrorCode expected) {
        List<GroupInfo> groups = List.of(GroupInfo.unstarted(new UUID(1, 0), 0, 1, List.of("a")));
        var index = new IndexInfo("fresh", new UUID(0, 0), 0, false, new IndexSettings(1, 0, 1), Mapping.EMPTY, groups);
        SimNode node = new Simulation(1).start("a");
        var catalog = new FixedCatalog(new ClusterState(1, Map.of(), Map.of("fresh", index)));
        Documents documents = new Documents(node, node, new PeerHealth(node, node), catalog);

        assertThat(CutlineException.of(documents.resolve(name).exceptionNow()).code())
                .isEqualTo(expected);
    }
}

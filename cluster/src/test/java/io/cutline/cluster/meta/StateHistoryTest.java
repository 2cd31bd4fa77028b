package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StateHistoryTest {
    private final ClusterState first = new ClusterState(
            1,
            Map.of("a", node("a"), "b", node("b")),
            Map.of("kept", index("kept", 1), "gone", index("gone", 2), "mapped", index("mapped", 3)));
    private final StateHistory stateHistory = new StateHistory();

    private static NodeInfo node(String name) {
        return new NodeInfo(name, "", "", "", "", true, false);
    }

    private static IndexInfo index(String name, long id) {
        List<GroupInfo> groups = List.of(GroupInfo.unstarted(new UUID(1, id), 0, 1, List.of("a")));
        return new IndexInfo(name, new UUID(0, id), 0, false, IndexSettings.DEFAULT, Mapping.EMPTY, groups);
    }

    @Test
    void aDeltaCarriesEveryKindOfChange() {
        MetadataCalls.Stamp held =
                ((MetadataCalls.Changed) stateHistory.stateUpdateFor(MetadataCalls.Stamp.NONE, first)).stamp();
        ClusterState second = first.withVersion(2)
                .withNodes(Map.of("a", node("a").asDown(), "c", node("c")))
                .withoutIndex("gone")
                .withIndex(index("new", 4))
                .withIndex(first.requireIndex("mapped")
                        .withMapping(new Mapping(List.of(new Mapping.Field("n", FieldType.LONG)))))
                .withChanges(first.groups()
                        .map(group -> new GroupChange(group, group.settledOn(List.of("c"))))
                        .toList());
        byte[] delta = ((MetadataCalls.Patched) stateHistory.stateUpdateFor(held, second)).delta();
        assertThat(Codec.of(StateDelta.class).decode(delta).applyTo(first)).isEqualTo(second);
    }

    @Test
    void aNodeWithTheSameVersionOfAnotherHistoryGetsTheWholeState() {
        MetadataCalls.Changed other = (MetadataCalls.Changed)
                new StateHistory().stateUpdateFor(MetadataCalls.Stamp.NONE, first.withoutIndex("gone"));
        stateHistory.stateUpdateFor(MetadataCalls.Stamp.NONE, first);
        assertThat(stateHistory.stateUpdateFor(other.stamp(), first.withVersion(2)))
                .isInstanceOf(MetadataCalls.Changed.class);
    }
}

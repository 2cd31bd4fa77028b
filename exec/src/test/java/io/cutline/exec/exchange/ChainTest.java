package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.GroupInfo;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChainTest {
    private static final int SETS = 160;

    private final Chain first = Chain.of(groups(0));

    @Test
    void aDeadNodesReplicasThatAreRebuiltInAnotherSetShiftNoRange() {
        Chain fresh = Chain.of(groups(1));
        assertThat(first.places().entrySet().stream()
                        .filter(place -> !fresh.places().get(place.getKey()).equals(place.getValue())))
                .hasSizeGreaterThan(SETS);

        Chain next = first.followedBy(groups(1));

        assertThat(next.places()).isEqualTo(first.places());
        assertThat(next.groups()).isEqualTo(groups(1));
    }

    @Test
    void movesThatComeOneByOneLeadToANewOrderInTheEnd() {
        Chain chain = first;
        for (int moved = 1; moved <= 21; moved++) {
            chain = chain.followedBy(groups(moved));
        }
        assertThat(chain).isEqualTo(Chain.of(groups(21)));
    }

    /** Three on each set of nodes. The first few sets have lost a node, whose replicas are in a distant set. */
    private static List<GroupInfo> groups(int moved) {
        return IntStream.range(0, 3 * SETS)
                .mapToObj(shard -> {
                    int set = shard % SETS;
                    List<String> nodes = List.of("a" + set, "b" + set, "c" + (set < moved ? set + SETS / 2 : set));
                    return new GroupInfo(new UUID(0, shard), shard, 1, nodes, nodes);
                })
                .toList();
    }
}

package io.cutline.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Learners;
import io.cutline.metadata.NodeInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GuestsTest {
    private static final UUID SMALL = new UUID(0, 1);
    private static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4", "n5");

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, NodeInfo> nodes = new TreeMap<>();
    private final Map<String, Set<UUID>> wishes = new HashMap<>();
    private final Map<String, DiskRoom> rooms = new HashMap<>();
    private final Set<String> gone = new HashSet<>();
    private final Destinations destinations = new Destinations();
    private ClusterState state;

    @BeforeEach
    void createSixNodesWithAnIndex() {
        for (String node : NODES) {
            nodes.put(node, new NodeInfo(node, "", "", "", "", true, false));
            wishes.put(node, Set.of(SMALL));
        }
        state = ClusterState.EMPTY.withNodes(nodes);
        var settings = new IndexSettings(8, 2, 1, 4);
        state = state.withIndex(new IndexInfo(
                "small", SMALL, 0, false, settings, Mapping.EMPTY, InitialPlacement.groups(state, settings, random)));
        finishMoves();
        reportGroupsOf(0);
    }

    @Test
    void everyNodeThatWishesReadsEveryGroupAndNoVoterMoves() {
        List<List<String>> voters = groups().stream().map(GroupInfo::members).toList();
        wishes.put("n5", Set.of());

        settle();

        assertThat(groups()).allMatch(group -> group.readers().containsAll(NODES.subList(0, 5)));
        assertThat(groups()).noneMatch(group -> group.learners().guests().contains("n5"));
        assertThat(groups()).extracting(GroupInfo::members).isEqualTo(voters);
    }

    @Test
    void aGuestGoesWithItsWishButOutlastsANewLeaderThatHasNotHeardIt() {
        settle();

        wishes.clear();
        settle();
        assertThat(groups()).allMatch(group -> group.readers().size() == NODES.size());

        NODES.forEach(node -> wishes.put(node, Set.of()));
        settle();
        assertThat(groups()).allMatch(group -> group.learners().equals(Learners.NONE));
    }

    @Test
    void anIndexThatIsLargeGetsNoneAndOneThatGrowsLosesThem() {
        reportGroupsOf(100 << 20);
        settle();
        assertThat(groups()).allMatch(group -> group.readers().size() == 3);

        reportGroupsOf(20 << 20);
        settle();
        reportGroupsOf(100 << 20);
        settle();
        assertThat(groups()).allMatch(group -> group.readers().size() == NODES.size());

        reportGroupsOf(200 << 20);
        settle();
        assertThat(groups()).allMatch(group -> group.readers().size() == 3);
    }

    @Test
    void aLostVoterIsReplacedAndItsNodeKeepsNothing() {
        settle();

        gone.add("n0");
        rooms.remove("n0");
        nodes.put("n0", nodes.get("n0").asDown());
        state = state.withNodes(nodes);
        settle();

        assertThat(groups()).noneMatch(group -> group.isOn("n0"));
        assertThat(groups())
                .allMatch(group -> group.withoutGuests().readers().size() == 3
                        && group.members().size() == 3);
    }

    @Test
    void moreReplicasMakeLearnersOfGuestsAndFewerRemoveThemBeforeAnyVoter() {
        settle();

        setReplicas(3);
        settle();
        assertThat(groups())
                .allMatch(group -> group.withoutGuests().readers().size() == 4
                        && group.readers().size() == 6);

        setReplicas(0);
        settle();
        assertThat(groups()).allMatch(group -> group.hosts().size() == 1);
    }

    private List<GroupInfo> groups() {
        return state.requireIndex("small").groups();
    }

    private void setReplicas(int replicas) {
        IndexInfo index = state.requireIndex("small");
        state = state.withIndex(index.withSettings(index.settings().withReplicas(replicas)));
    }

    private void reportGroupsOf(long bytes) {
        Map<UUID, Long> sizes = new HashMap<>();
        groups().forEach(group -> sizes.put(group.id(), bytes));
        NODES.forEach(node -> rooms.put(node, new DiskRoom(1L << 40, sizes)));
    }

    /** Until nothing more is planned. */
    private void settle() {
        var conditions =
                new PlacementPlanner.Conditions(gone, Outages.NONE, Set.of(), false, Map.of(), Set.of(), Disks.SOUND);
        for (int round = 0; ; round++) {
            assertThat(round).isLessThan(50);
            Guests guests = new Guests(state, conditions, wishes, rooms);
            List<GroupChange> changes = guests.departures();
            if (changes.isEmpty()) {
                changes = Guests.hiddenFrom(
                        plain -> PlacementPlanner.plan(plain, conditions, destinations, random), state);
            }
            changes = changes.isEmpty() ? guests.arrivals() : changes;
            if (changes.isEmpty()) {
                return;
            }
            assertThat(changes).allMatch(change -> groups().contains(change.from()));
            assertThat(changes)
                    .noneMatch(change -> change.to().target().size() < 3
                            && !change.to().learners().hosts().isEmpty());
            assertThat(changes)
                    .noneMatch(change -> change.to().learners().target().stream()
                            .anyMatch(change.to().target()::contains));
            state = state.withChanges(changes);
            finishMoves();
        }
    }

    private void finishMoves() {
        state = state.withChanges(state.dataGroups()
                .map(group -> {
                    GroupInfo arrived = group.settledOn(group.target());
                    return new GroupChange(
                            group, arrived.withLearners(arrived.learners().settled()));
                })
                .toList());
    }
}

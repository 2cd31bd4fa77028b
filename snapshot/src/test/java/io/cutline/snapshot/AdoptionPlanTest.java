package io.cutline.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.data.Holdings;
import io.cutline.cluster.data.LogLineage;
import io.cutline.cluster.data.PreparedReplica;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.Adoption;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.shard.feed.Seal;
import io.cutline.snapshot.adopt.AdoptionPlan;
import io.cutline.snapshot.adopt.AdoptionSurvey.Copy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each replica is of shard 0, has no definition, and had the voters a, b and c. Those in plain "deleted" served to the end. */
class AdoptionPlanTest {
    private static final UUID GROUP = new UUID(1, 1);
    private static final OptionalInt ONE_SHARD = OptionalInt.of(1);

    /** @param ends the last index of term 1, of term 2, and so on */
    private static Holdings through(long... ends) {
        List<LogLineage.Mark> marks = IntStream.range(0, ends.length)
                .mapToObj(i -> new LogLineage.Mark(i + 1, 1, ends[i]))
                .toList();
        long last = marks.getLast().index();
        return new Holdings(new LogLineage(0, marks), last, last);
    }

    private static Copy copy(
            String where, Holdings logged, Holdings acknowledged, List<String> flaws, Map<String, Integer> ids) {
        return new Copy(
                new Adoption.Source(where.substring(0, 1), where.substring(2)),
                new PreparedReplica(
                        GROUP,
                        0,
                        List.of(logged.lastIndex()),
                        Optional.empty(),
                        Mapping.EMPTY,
                        List.of(List.of("a", "b", "c")),
                        logged,
                        acknowledged,
                        flaws,
                        ids,
                        where.endsWith(":deleted"),
                        Optional.empty()));
    }

    private static Copy sound(String where, long... ends) {
        return copy(where, through(ends), through(ends), List.of(), Map.of());
    }

    private static Adoption adopt(Copy... copies) {
        return AdoptionPlan.of(List.of(copies), List.of(), ONE_SHARD, false).adoption();
    }

    private static List<String> sourcesOf(Adoption adoption) {
        return adoption.parts().getFirst().sources().stream()
                .map(Object::toString)
                .toList();
    }

    @Test
    void aLaterTermBeatsALongerLogWhoseTailWasNeverCommitted() {
        Copy deposed = copy("a:deleted", through(20), through(10), List.of(), Map.of());
        Adoption adoption = adopt(deposed, sound("b:deleted", 10, 12), sound("c:deleted", 10, 12));
        assertThat(sourcesOf(adoption)).containsExactly("b:deleted", "c:deleted");
        assertThat(adoption.doubts()).isEmpty();
    }

    /** An earlier build does not tell the seal. A definition can have missed the last switch. */
    @ParameterizedTest
    @CsvSource({
        "_reshape:orders, untold, true",
        "_reshape:orders, none, true",
        "orders, closed, true",
        "_reshape:orders, open, false",
        "orders, none, false",
        "orders, untold, false"
    })
    void anIndexThatFollowedAnotherMayLackItsWrites(String name, String seal, boolean isDoubted) {
        UUID index = new UUID(2, 2);
        var definition = new IndexInfo(name, index, 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of());
        Optional<Seal> told = switch (seal) {
            case "untold" -> Optional.empty();
            case "none" -> Optional.of(Seal.NONE);
            default -> Optional.of(new Seal(index, 7, seal.equals("closed"), 0, 7));
        };
        var replica = new PreparedReplica(
                GROUP,
                0,
                List.of(9L),
                Optional.of(definition),
                Mapping.EMPTY,
                List.of(List.of("a")),
                through(9),
                through(9),
                List.of(),
                Map.of(),
                true,
                told);

        assertThat(adopt(new Copy(new Adoption.Source("a", "deleted"), replica)).doubts())
                .hasSize(isDoubted ? 1 : 0)
                .allMatch(doubt -> doubt.contains("reshape"));
    }

    @Test
    void twoOfThreeSoundVotersProveThatNothingIsMissingAndOneDoesNot() {
        Adoption adoption = adopt(sound("a:deleted", 5), sound("b:deleted", 9));
        assertThat(sourcesOf(adoption)).containsExactly("b:deleted");
        assertThat(adoption.doubts()).isEmpty();

        Copy damaged = copy("b:deleted", through(5), through(5), List.of("damaged"), Map.of());
        for (Copy other : List.of(damaged, sound("b:forgotten", 3), sound("d:deleted", 5))) {
            assertThat(adopt(sound("a:deleted", 5), other).doubts())
                    .singleElement()
                    .asString()
                    .contains("[b, c]");
        }
    }

    @Test
    void aSilentNodeIsADoubtThoughItWasNoVoterUnlessMostVotersServedToTheEnd() {
        List<Copy> late = List.of(sound("a:deleted", 5), sound("b:deleted/t-1/r", 5), sound("c:deleted/t-1/r", 5));
        assertThat(AdoptionPlan.of(late, List.of("d"), ONE_SHARD, false)
                        .adoption()
                        .doubts())
                .singleElement()
                .asString()
                .contains("[d]");

        List<Copy> served = List.of(sound("a:deleted", 5), sound("b:deleted", 5));
        assertThat(AdoptionPlan.of(served, List.of("c", "d"), ONE_SHARD, false)
                        .adoption()
                        .doubts())
                .isEmpty();
    }

    /** The nodes with the later writes may answer and have them no longer. One that starts during the deletion knows the index's name. */
    @ParameterizedTest
    @ValueSource(strings = {"deleted/_unknown-1/r", "deleted/t-1/r"})
    void replicasThatMissedTheDeletionDoNotPassForTheIndex(String folder) {
        Copy a = sound("a:" + folder, 5);
        Copy b = sound("b:" + folder, 5);
        for (Adoption stale :
                List.of(adopt(a, b), adopt(a, b, sound("c:" + folder, 5)), adopt(a, sound("c:deleted", 5)))) {
            assertThat(stale.doubts()).singleElement().asString().contains("not serving at the deletion");
        }

        Copy c = sound("c:deleted", 9);
        assertThat(adopt(a, b, c).doubts()).isEmpty();
        assertThat(adopt(a, sound("b:deleted", 5), c).doubts()).isEmpty();
    }

    @Test
    void aReplicaThatWasGivenUpWithWritesOfItsOwnIsNamed() {
        Adoption adoption = adopt(sound("a:forgotten", 20), sound("b:deleted", 10, 12), sound("c:deleted", 10, 12));
        assertThat(adoption.doubts()).containsExactly("shard 0: a:forgotten has writes that b:deleted lacks");
    }

    @Test
    void theIdsShowAMissingLastGroup() {
        AdoptionPlan plan = AdoptionPlan.of(
                ofShardZeroAmongFour(PreparedReplica.ENOUGH_IDS), List.of(), OptionalInt.empty(), false);
        assertThat(plan.settings().shards()).isEqualTo(4);
        assertThat(plan.adoption().doubts()).containsExactly("shards 1 to 3: no replica was found");
        assertThatThrownBy(() ->
                        AdoptionPlan.of(ofShardZeroAmongFour(PreparedReplica.ENOUGH_IDS), List.of(), ONE_SHARD, false))
                .hasMessageContaining("allow [4]");
        assertThatThrownBy(() -> AdoptionPlan.of(ofShardZeroAmongFour(2), List.of(), OptionalInt.empty(), false))
                .hasMessageContaining("[shards] must say");
    }

    private static List<Copy> ofShardZeroAmongFour(int documents) {
        Map<String, Integer> ids = IntStream.iterate(0, n -> n + 1)
                .mapToObj(Integer::toString)
                .filter(id -> IndexInfo.shardOf(id, 4) == 0)
                .limit(documents)
                .collect(Collectors.toMap(id -> id, _ -> 0));
        return List.of(copy("a:deleted", through(5), through(5), List.of(), ids), sound("b:deleted", 5));
    }
}

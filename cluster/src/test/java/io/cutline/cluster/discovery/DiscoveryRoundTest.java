package io.cutline.cluster.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.Roster;
import io.cutline.metadata.GroupInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiscoveryRoundTest {
    private static final UUID OURS = new UUID(0, 1);
    private static final UUID THEIRS = new UUID(0, 2);

    @Test
    void exactlyOneOfManySeedsFounds() {
        List<Hello> seeds = IntStream.range(0, 120)
                .mapToObj(node -> hello("n" + node, node == 77, "n0"))
                .toList();
        List<Roster> founded = seeds.stream()
                .flatMap(self -> round(self, seeds.toArray(Hello[]::new)).founding().stream())
                .toList();
        assertThat(founded)
                .singleElement()
                .satisfies(roster -> assertThat(roster.group().members()).hasSize(5));
    }

    @Test
    void nobodyFoundsWhileASeedIsSilentOrAnyoneKnowsACluster() {
        Hello a = asked("a");
        assertThat(round(a, a, blank("b"), blank("c")).founding()).isPresent();
        assertThat(round(a, a, blank("b"), null).founding()).isEmpty();
        assertThat(round(a, a, blank("b"), member("c", OURS)).founding()).isEmpty();
        assertThat(new DiscoveryRound(a, List.of(Optional.of(a)), List.of(member("z", OURS))).founding())
                .isEmpty();
        assertThat(round(a, blank("b")).founding()).as("not a seed").isEmpty();
    }

    @Test
    void nobodyFoundsUnasked() {
        Hello a = blank("a");
        assertThat(round(a, a).founding()).isEmpty();
        assertThat(round(a, a, blank("b"), blank("c")).founding()).isEmpty();
        assertThat(round(a, a, blank("b"), asked("c")).founding()).isPresent();
    }

    @Test
    void oneForeignSeedIsRefusedAndDrivesNobodyAway() {
        Hello a = member("a", THEIRS);
        Hello b = member("b", OURS);
        Hello c = member("c", OURS);
        assertThat(round(a, a, b, c).refusal()).isPresent();
        assertThat(round(b, a, b, c).refusal()).isEmpty();
        assertThat(round(b, a, b, null).refusal()).isEmpty();
        assertThat(round(blank("d"), a, b, c).cluster()).contains(OURS);
    }

    /** A null seed is silent. */
    private static DiscoveryRound round(Hello self, Hello... seeds) {
        return new DiscoveryRound(
                self, Arrays.stream(seeds).map(Optional::ofNullable).toList(), List.of());
    }

    private static Hello blank(String name) {
        return hello(name, false, "a");
    }

    private static Hello asked(String name) {
        return hello(name, true, "a");
    }

    private static Hello hello(String name, boolean asked, String firstSeed) {
        return new Hello(
                name,
                UUID.randomUUID(),
                name + ":1",
                Optional.empty(),
                asked,
                Optional.of(firstSeed),
                List.of(),
                false,
                "",
                0,
                0,
                0,
                Map.of(),
                false);
    }

    private static Hello member(String name, UUID cluster) {
        Roster roster = new Roster(1, GroupInfo.unstarted(cluster, 0, 0, List.of(name)), Map.of());
        return new Hello(
                name,
                UUID.randomUUID(),
                name + ":1",
                Optional.of(roster),
                false,
                Optional.empty(),
                List.of(),
                false,
                "",
                0,
                0,
                0,
                Map.of(),
                false);
    }
}

package io.cutline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.Timings;
import io.cutline.raft.recovery.Incumbents;
import io.cutline.raft.recovery.Voters;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TermChecksTest {
    private static final Voters THREE = new Voters(List.of("a", "b", "c"), List.of());

    private final Simulation sim = new Simulation(1);
    private final Map<String, Long> terms = new HashMap<>();
    private final TermChecks checks = start("a");

    private TermChecks start(String name) {
        SimNode node = sim.start(name);
        terms.put(name, 5L);
        return new TermChecks(node, node, (_, _) -> OptionalLong.of(terms.get(name)));
    }

    private boolean confirm(Voters voters) {
        CompletableFuture<Boolean> result = checks.confirm(new UUID(0, 0), 5, voters, Incumbents.NONE, Duration.ZERO);
        assertThat(sim.runUntil(result::isDone, Duration.ofMillis(50))).isTrue();
        return result.join();
    }

    @Test
    void aSilentMinorityDelaysNothing() {
        start("b");
        start("c");
        sim.node("c").orElseThrow().pause();
        assertThat(confirm(THREE)).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void oneOfManyNodesAsksOneFollowerAndTheOtherOnlyIfThatIsSilent(Timings timings) {
        SimNode node = sim.start("a");
        TermChecks sparing =
                new TermChecks(node, node, () -> timings.askOtherVotersAfter(17), (_, _) -> OptionalLong.of(5));
        start("b");
        start("c");
        sim.node("b").orElseThrow().pause();
        for (long calls : List.of(2L, 1L)) {
            CompletableFuture<Boolean> result =
                    sparing.confirm(new UUID(0, 0), 5, THREE, Incumbents.NONE, Duration.ZERO);
            sim.run(Duration.ofMillis(50));
            assertThat(result).isCompletedWithValue(true);
            sim.run(Duration.ofSeconds(2));
            assertThat(sim.takeCallCounts()).containsEntry(TermChecks.TERMS.name(), calls);
        }
    }

    @Test
    void aChangeOfVotersNeedsBothMajorities() {
        List.of("b", "c", "d", "e").forEach(this::start);
        Voters joint = new Voters(List.of("a", "d", "e"), THREE.current());
        terms.putAll(Map.of("b", 6L, "d", 6L));
        assertThat(confirm(joint)).isTrue();
        terms.put("c", 6L);
        assertThat(confirm(joint)).isFalse();
        terms.putAll(Map.of("c", 5L, "e", 6L));
        assertThat(confirm(joint)).isFalse();
    }

    @Test
    void checksShareAMessageButNeverOneThatHasLeft() {
        List<Integer> sizes = new ArrayList<>();
        sim.start("b").serve(TermChecks.TERMS, (_, question) -> {
            sizes.add(question.groups().size());
            return new CompletableFuture<>();
        });
        IntStream.range(0, 20)
                .forEach(group -> checks.confirm(new UUID(0, group), 5, THREE, Incumbents.NONE, Duration.ZERO));
        sim.run(Duration.ofMillis(50));
        checks.confirm(new UUID(0, 0), 5, THREE, Incumbents.NONE, Duration.ZERO);
        sim.run(Duration.ofMillis(50));
        assertThat(sizes).containsExactly(20, 1);
    }
}

package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.exec.exchange.RemoteWork;
import io.cutline.plan.algebra.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One question for the replicas a, b and c, each of which answers with its name. */
class ShardInquiryTest {
    private final List<String> asked = new ArrayList<>();

    private Optional<String> answer(Set<String> cold, Set<String> dead) {
        ShardInquiry.Call<Integer, String> call = (nodes, questions, insists) -> CompletableFuture.completedFuture(
                nodes.stream().filter(node -> !dead.contains(node)).findFirst().map(node -> {
                    asked.add(insists ? node + " again" : node);
                    return new RemoteWork.Answer<>(
                            node,
                            Lists.map(questions, _ -> Optional.of(node).filter(_ -> insists || !cold.contains(node))));
                }));
        return new ShardInquiry<>(List.of(0), call, true, (_, _) -> false)
                .start(_ -> List.of("a", "b", "c"))
                .join()
                .getFirst();
    }

    @Test
    void aWarmReplicaAnswersForColdOnes() {
        assertThat(answer(Set.of("a", "b"), Set.of())).contains("c");
        assertThat(asked).containsExactly("a", "b", "c");
    }

    @Test
    void aColdReplicaAnswersIfNoOtherDoes() {
        assertThat(answer(Set.of("a", "b"), Set.of("c"))).contains("a");
        assertThat(asked).containsExactly("a", "b", "a again");
    }
}

package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.RecentOutcomes.Recall;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Shares;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.WriteResult;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentOutcomesTest {
    private static final int BUDGET_BYTES = 100_000;
    private static final int REASON_BYTES = 1_000;
    private static final int REQUESTS = 500;

    private final Shares budget = new Shares(MemoryPool.alone(MemoryUse.LOGS, BUDGET_BYTES));

    @Test
    void allReplicasTogetherKeepNoMoreThanTheBudgetAndSayWhatTheyForgot() {
        List<RecentOutcomes> replicas =
                Stream.generate(() -> new RecentOutcomes(budget)).limit(10).toList();
        replicas.forEach(RecentOutcomesTest::fill);
        replicas.forEach(RecentOutcomes::trim);

        assertThat(replicas.stream().mapToLong(RecentOutcomesTest::remembered).sum() * REASON_BYTES)
                .isLessThanOrEqualTo(BUDGET_BYTES);
        for (RecentOutcomes replica : replicas) {
            assertThat(replica.recall(id(0), -1)).isInstanceOf(Recall.Forgotten.class);
            assertThat(replica.recall(id(REQUESTS - 1), -1)).isInstanceOf(Recall.Applied.class);
            assertThat(replica.recall(id(REQUESTS), REQUESTS - 1)).isInstanceOf(Recall.NotApplied.class);
        }
    }

    @Test
    void aReplicaThatClosesLeavesItsRoomToTheNext() {
        RecentOutcomes first = new RecentOutcomes(budget);
        fill(first);
        long alone = remembered(first);
        first.forgetAll();

        RecentOutcomes second = new RecentOutcomes(budget);
        fill(second);

        assertThat(remembered(second)).isEqualTo(alone);
    }

    private static void fill(RecentOutcomes replica) {
        List<WriteResult> refusal = List.of(new WriteResult.Failed(ErrorCode.BAD_DOCUMENT, "x".repeat(REASON_BYTES)));
        for (int index = 0; index < REQUESTS; index++) {
            replica.add(id(index), new Outcome(new Machine.Position(1, index), null, refusal));
        }
    }

    private static long remembered(RecentOutcomes replica) {
        return IntStream.range(0, REQUESTS)
                .filter(index -> replica.recall(id(index), -1) instanceof Recall.Applied)
                .count();
    }

    private static UUID id(int index) {
        return new UUID(0, index);
    }
}

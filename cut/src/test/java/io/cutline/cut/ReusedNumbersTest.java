package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A recreated index and an accepted loss both use sequence numbers again, so no number may outlive its index's UUID and epoch. */
class ReusedNumbersTest {
    private static final List<GroupInfo> GROUPS = List.of(
            new GroupInfo(new UUID(1, 0), 0, 1, List.of("n0"), List.of("n0")),
            new GroupInfo(new UUID(1, 1), 1, 1, List.of("n1"), List.of("n1")));
    private static final IndexInfo INDEX = index(new UUID(0, 1));

    private static IndexInfo index(UUID uuid) {
        return new IndexInfo("a", uuid, 0, true, new IndexSettings(2, 0, 100), Mapping.EMPTY, GROUPS);
    }

    private static Map<UUID, Cut.Numbers> numbers(UUID of, int epoch, long... seqNos) {
        return Map.of(of, new Cut.Numbers(epoch, seqNos));
    }

    private static CutCalls.Answers answer(GroupInfo group, int epoch, long seqNo) {
        return new CutCalls.Answers(numbers(group.id(), epoch, seqNo), numbers(group.id(), epoch, seqNo), Map.of());
    }

    @Test
    void aCutCoversNeitherASuccessorOfItsIndexNorALaterEpoch() {
        Cut cut = new Cut(1, numbers(INDEX.uuid(), 0, 7, 9));
        assertThat(cut.seqNos(INDEX)).containsExactly(7, 9);
        for (IndexInfo other : List.of(index(new UUID(0, 2)), INDEX.inNextEpoch())) {
            assertThatThrownBy(() -> cut.seqNos(other)).hasMessageContaining("does not cover");
        }
    }

    @Test
    void aShardThatIsSilentOrAnswersForAnEarlierEpochLeavesItsIndexIncomplete() {
        Round round = new Round(0, 0);
        round.add(answer(GROUPS.getFirst(), 1, 7));
        assertThat(round.isComplete(INDEX.inNextEpoch())).isFalse();
        round.add(answer(GROUPS.getLast(), 0, 9));
        assertThat(round.isComplete(INDEX.inNextEpoch())).isFalse();
        round.add(answer(GROUPS.getLast(), 1, 2));
        assertThat(round.isComplete(INDEX.inNextEpoch())).isTrue();
    }

    @Test
    void numbersAreRaisedOnlyWithinTheirEpochAndTheLatestEpochIsRemembered() {
        Ledger ledger = new Ledger(1, numbers(INDEX.uuid(), 0, 7, 9), Map.of(), List.of());
        Cut afterTheLoss = ledger.next(numbers(INDEX.uuid(), 1, 3, 4));
        assertThat(afterTheLoss.seqNos(INDEX.inNextEpoch())).containsExactly(3, 4);

        ledger = ledger.with(afterTheLoss);
        ledger = ledger.with(ledger.next(numbers(INDEX.uuid(), 0, 7, 9)));
        assertThat(ledger.next(numbers(INDEX.uuid(), 1, 2, 5)).seqNos(INDEX.inNextEpoch()))
                .containsExactly(3, 5);
    }
}

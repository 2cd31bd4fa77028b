package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.shard.join.Origin;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClassTriesTest {
    private static final ClassTries.Kind KIND = kindOf("orders");

    private long nanos;
    private final ClassTries tries = new ClassTries(() -> nanos);

    private static ClassTries.Kind kindOf(String index) {
        return new ClassTries.Kind(index, List.of(), new Origin(new UUID(1, 1), 1, Column.ID), List.of(), List.of());
    }

    @Test
    void aKindThatIsAlwaysDeclinedTriesSeldomAndSpeaksForEveryJoin() {
        int tried = 0;
        int spokenFor = 0;
        for (int join = 0; join < 6000; join++, nanos += 10_000_000) {
            int demand = tries.demandOf(KIND);
            if (demand > 0) {
                tried++;
                spokenFor += demand;
                assertThat(spokenFor).isEqualTo(join + 1);
                tries.noteDeclined(KIND);
            }
        }

        assertThat(tried).isBetween(8, 15);
        assertThat(tries.demandOf(kindOf("other"))).isOne();
        tries.noteServed(KIND);
        assertThat(tries.demandOf(KIND)).isOne();
    }

    @Test
    void declinesAmongSuccessesHoldNoJoinBack() {
        for (int join = 0; join < 30; join++) {
            assertThat(tries.demandOf(KIND)).isOne();
            if (join % 3 == 0) {
                tries.noteServed(KIND);
            } else {
                tries.noteDeclined(KIND);
            }
        }
    }
}

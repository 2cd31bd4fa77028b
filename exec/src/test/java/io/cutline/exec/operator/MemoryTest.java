package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import org.junit.jupiter.api.Test;

class MemoryTest {
    /** Only OVERLOADED sends a fragment on to another replica. */
    @Test
    void aFullNodeBlamesAQueryThatWantsMostOfIt() {
        Memory node = Memory.ofNode(100);
        node.forQuery(75, 75).add(40);
        Memory hungry = node.forQuery(75, 75);
        hungry.add(45);

        assertThat(refusal(node.forQuery(75, 75).part(), 20).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal(hungry.part(), 20).code()).isEqualTo(ErrorCode.OUT_OF_MEMORY);
        assertThat(refusal(hungry.part(), 20)).hasMessageContaining("cutline.node_query_memory");
    }

    private static CutlineException refusal(Memory memory, long bytes) {
        return catchThrowableOfType(CutlineException.class, () -> memory.add(bytes));
    }
}

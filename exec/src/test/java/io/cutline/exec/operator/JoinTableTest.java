package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.BuildKey;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JoinTableTest {
    private static final int KEYS = 100;

    /** Just over a power of two, where the index has most room to spare. */
    private static final int ROWS = 1025;

    @Test
    void itIsChargedForTheCopyThatItsIndexKeepsOfEveryKey() {
        Vector column = Vector.of(Type.BIGINT, LongStream.range(0, ROWS).boxed().toList());
        Batch rows = new Batch(ROWS, Collections.nCopies(KEYS, column));
        List<BuildKey> keys = IntStream.range(0, KEYS)
                .mapToObj(key -> new BuildKey(key, false))
                .toList();
        Memory memory = Memory.ofNode(Long.MAX_VALUE);

        JoinTable table = JoinTable.of(rows, keys, new Context(memory, () -> {}, _ -> null, Optional.empty()));

        long furtherKeys = new KeyIndex(Batches.types(rows), ROWS).sizeInBytes()
                - new KeyIndex(List.of(Type.BIGINT), ROWS).sizeInBytes();
        assertThat(memory.used()).isEqualTo(table.sizeInBytes()).isGreaterThan(rows.sizeInBytes() + furtherKeys);
    }
}

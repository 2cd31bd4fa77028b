package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.settings.NodeSettings;
import io.cutline.plan.physical.BuildKey;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.Dictionary;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CodedKeysTest {
    private static final int ROWS = 100_000;

    private final Dictionary dictionary = new ColumnCache(MemoryPool.of(NodeSettings.inForce()))
            .field(new UUID(0, 1), new Column("key", Type.TEXT))
            .dictionary();
    private final int[] codes = IntStream.range(0, ROWS)
            .map(row -> row == 0 ? TextDictionary.NONE : dictionary.intern("größe " + row / 2))
            .toArray();
    private final Vector keys = new ObjectVector(new CodedText(dictionary, codes));

    @Test
    void theyHashAsTheirTextDoesWithoutBeingSpelledOut() {
        var mute = (TextDictionary) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {TextDictionary.class}, (_, method, args) -> {
                    assertThat(method.getName()).isNotEqualTo("value");
                    return method.invoke(dictionary, args);
                });

        assertThat(KeyIndex.hash(new Batch(ROWS, List.of(new ObjectVector(new CodedText(mute, codes))))))
                .isEqualTo(KeyIndex.hash(new Batch(ROWS, List.of(ObjectVector.spelled(keys)))));
    }

    /** A checkpoint may give up the core, which the threads that wait for the lock would then keep. */
    @Test
    void noCheckpointRunsUnderTheLockOfATable() {
        Context context = new Context(Memory.ofNode(Long.MAX_VALUE), () -> {}, _ -> null, Optional.empty());
        JoinTable table = JoinTable.of(new Batch(ROWS, List.of(keys)), List.of(new BuildKey(0, false)), context);

        Effort.under(() -> assertThat(Thread.holdsLock(table)).isFalse(), () -> {
            assertThat(table.distinct(0).size()).isEqualTo(ROWS / 2);
        });
    }
}

package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node has many indices of many fields, as with daily logs. */
class ManyFieldsTest {
    private static final Mapping WIDE = new Mapping(IntStream.range(0, 900)
            .mapToObj(field -> new Mapping.Field("f" + field, FieldType.LONG))
            .toList());
    private static final List<UUID> INDICES =
            IntStream.range(0, 400).mapToObj(index -> new UUID(1, index)).toList();

    private static ColumnCache cacheOf(long bytes) {
        return new ColumnCache(MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, bytes)));
    }

    /** It takes about a second, and would take hours if each field cost by all the others. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theirFieldsComeAndGoInLinearTime() {
        ColumnCache cache = cacheOf(1L << 40);
        INDICES.forEach(index -> cache.speculate(index, WIDE, 0));
        assertThat(cache.speculatedIndices()).hasSameSizeAs(INDICES);
        INDICES.forEach(index -> cache.field(index, new Column("asked", Type.BIGINT)));
        assertThat(cache.askedFields(INDICES.getLast()).stream()
                        .map(SharedField::slot)
                        .distinct())
                .hasSize(901);

        IntStream.range(0, 60).forEach(_ -> cache.advance());

        assertThat(INDICES).allMatch(index -> cache.askedFields(index).size() == 1);
        assertThat(cache.field(INDICES.getFirst(), new Column("later", Type.BIGINT))
                        .slot())
                .isZero();
    }

    @Test
    void theFieldsThatNoScanHasAskedForAreBounded() {
        ColumnCache cache = cacheOf(256 << 20);
        INDICES.subList(0, 20).forEach(index -> cache.speculate(index, WIDE, 0));
        cache.advance();

        assertThat(cache.speculatedIndices()).hasSizeBetween(1, 10);
    }
}

package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.wire.Tags;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A commit's columns must come back as the very ones that scans ask for. */
class WarmSetTest {
    private static final UUID INDEX = new UUID(1, 1);

    private final ColumnCache cache = new ColumnCache(MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 20)));

    @Test
    void aColumnKeepsItsOptions() {
        UUID source = new UUID(2, 2);
        Column column = new Mapping.Field("n", FieldType.LONG, Map.of(FieldOption.COERCE, "")).column();
        cache.field(source, column);

        WarmSet.renew(cache, INDEX, WarmSet.of(cache, source));

        assertThat(cache.askedFields(INDEX)).map(SharedField::column).containsExactly(column);
    }

    @Test
    void aTimestampOfFormat4IsADatesColumn() {
        WarmSet.renew(cache, INDEX, "at " + Tags.of(Type.TIMESTAMP) + " false false");

        assertThat(cache.askedFields(INDEX))
                .map(SharedField::column)
                .containsExactly(new Mapping.Field("at", FieldType.DATE).column());
    }
}

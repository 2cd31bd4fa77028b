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
import io.cutline.shard.document.RereadDates;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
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

    /** Or else every new segment, and every restart, would parse its sources. */
    @Test
    void datesThatWereReadAgainAreNeitherBuiltAheadNorKept() {
        var date = new Mapping.Field("at", FieldType.DATE);
        Column longText = new Mapping.Field(
                        "note",
                        FieldType.KEYWORD,
                        Map.of(FieldOption.IGNORE_ABOVE, Integer.toString(Integer.MAX_VALUE)))
                .column();
        List<SharedField> fields = Stream.of(
                        RereadDates.of(date, true).column(),
                        RereadDates.of(date, false).column(),
                        date.column(),
                        longText)
                .map(column -> cache.field(INDEX, column))
                .toList();
        assertThat(fields).map(SharedField::slot).doesNotHaveDuplicates();
        assertThat(cache.askedFields(INDEX))
                .map(SharedField::column)
                .containsExactlyInAnyOrder(date.column(), longText);
        assertThat(WarmSet.of(cache, INDEX).lines()).hasSize(2);
    }

    @Test
    void aTimestampOfFormat4IsADatesColumn() {
        WarmSet.renew(cache, INDEX, "at " + Tags.of(Type.TIMESTAMP) + " false false");

        assertThat(cache.askedFields(INDEX))
                .map(SharedField::column)
                .containsExactly(new Mapping.Field("at", FieldType.DATE).column());
    }
}

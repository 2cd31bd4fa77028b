package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A scan holds a large segment's codes between two pages, when it has no pin, so all scans must hold the same. */
class EvictedColumnTest {
    private static final int ROWS = 1 << 18;

    private final ColumnCache cache =
            new ColumnCache(MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 28, MemoryUse.OFF_HEAP_COLUMNS, 0L)));
    private final SharedField field = cache.field(new UUID(1, 1), new Column("key", Type.TEXT));
    private final CachedColumn column = new PartColumns(cache, new Segment()).get(field);
    private int loads;

    @Test
    void aScanTakesOverWhatAnotherStillHoldsAndTheCacheCountsItAgain() {
        Codes codes = column.codes(ROWS);
        long bytes = column.bytes();
        for (int scan = 0; scan < 3; scan++) {
            column.evict();
            assertThat(column.bytes()).isZero();

            assertThat(column.codes(ROWS)).isSameAs(codes);
            assertThat(column.bytes()).isEqualTo(bytes);
        }
        assertThat(loads).isOne();
    }

    @Test
    void whatIsHeldByAnEarlierDictionaryIsNotTakenOver() {
        Codes codes = column.codes(ROWS);
        Postings postings = column.postings(ROWS);

        cache.replaceDictionary(field);

        assertThat(column.codes(ROWS).dictionary()).isSameAs(field.dictionary()).isNotSameAs(codes.dictionary());
        assertThat(column.postings(ROWS).dictionary())
                .isSameAs(field.dictionary())
                .isNotSameAs(postings.dictionary());
    }

    private final class Segment implements ColumnSource {
        @Override
        public int rows() {
            return ROWS;
        }

        @Override
        public boolean isSealed() {
            return true;
        }

        @Override
        public boolean load(Column of, int rows, Codes.Builder into) {
            loads++;
            for (int row = 0; row < rows; row++) {
                into.add(into.dictionary().intern("k" + row % 100));
            }
            return true;
        }
    }
}

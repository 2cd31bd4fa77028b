package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.settings.NodeSettings;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A crowded cache, beside a large projection that has the same field. */
class ColumnSheddingTest {
    private static final int ROWS = 1 << 19;

    private final ColumnCache cache =
            new ColumnCache(MemoryPool.of(new NodeSettings(Map.of("cutline.memory", "70%"), 64 << 20, 4)));
    private final SharedField field = cache.field(new UUID(1, 1), new Column("customer", Type.BIGINT));
    private final CachedColumn column = new CachedColumn(cache, field, new Segment());

    private static final class Segment implements ColumnSource {
        @Override
        public int rows() {
            return ROWS;
        }

        @Override
        public boolean isSealed() {
            return true;
        }

        @Override
        public boolean load(Column column, int upTo, Codes.Builder into) {
            new Random(0).longs(upTo - into.size()).forEach(into::add);
            return true;
        }
    }

    @BeforeEach
    void crowdTheCache() {
        column.postings(ROWS);
        for (int other = 0; !cache.isCrowded(); other++) {
            SharedField another = cache.field(new UUID(1, 1), new Column("other" + other, Type.BIGINT));
            new CachedColumn(cache, another, new Segment()).codes(ROWS);
        }
        assertThat(column.hasPostings()).isTrue();
    }

    private void pass(int ticks, Runnable inEach) {
        for (int tick = 0; tick < ticks; tick++) {
            field.projectedAt(cache.tick(), ROWS);
            inEach.run();
            cache.advance();
        }
    }

    private void serve() {
        field.servedAt(cache.tick());
    }

    @Test
    void aPauseInAllQueriesShedsNothing() {
        pass(150, () -> {
            serve();
            column.postings(ROWS);
        });
        pass(600, () -> {});
        pass(5, this::serve);
        pass(120, () -> {});

        assertThat(column.hasPostings()).isTrue();
    }

    @Test
    void whatGoesUnusedWhileTheProjectionServesIsShed() {
        pass(150, this::serve);

        assertThat(column.cachedRows()).isZero();
    }

    @Test
    void soItIsIfTheProjectionServesOnlyNowAndThen() {
        for (int query = 0; query < 70; query++) {
            pass(1, this::serve);
            pass(20, () -> {});
        }

        assertThat(column.cachedRows()).isZero();
    }
}

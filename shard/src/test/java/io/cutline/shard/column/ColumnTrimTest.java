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

/** A join index fills the cache, and the few columns beside it are those of memtables, which can neither move nor go. */
class ColumnTrimTest {
    private final ColumnCache cache =
            new ColumnCache(MemoryPool.of(new NodeSettings(Map.of("cutline.memory", "70%"), 64 << 20, 4)));
    private final SharedField field = cache.field(new UUID(1, 1), new Column("amount", Type.BIGINT));
    private final Memtable bystander = new Memtable(1);

    /** The cache asks whether it is sealed each time that it looks for something to move. */
    private static final class Memtable implements ColumnSource {
        private final int rows;
        int looks;

        Memtable(int rows) {
            this.rows = rows;
        }

        @Override
        public int rows() {
            return rows;
        }

        @Override
        public boolean isSealed() {
            looks++;
            return false;
        }

        @Override
        public boolean load(Column column, int upTo, Codes.Builder into) {
            new Random(0).longs(upTo - into.size()).forEach(into::add);
            return true;
        }
    }

    private void build(Memtable source) {
        new CachedColumn(cache, field, source).codes(source.rows());
    }

    @BeforeEach
    void fill() {
        cache.noteJoinIndices(true);
        build(bystander);
        while (cache.bytes() < cache.budgetBytes() / 14) {
            build(new Memtable(4096));
        }
        cache.chargeProjections(cache.budgetBytes());
        bystander.looks = 0;
    }

    @Test
    void smallBuildsSearchItOnceATick() {
        for (int build = 0; build < 10; build++) {
            build(new Memtable(1));
        }
        assertThat(bystander.looks).isZero();

        cache.advance();
        build(new Memtable(1));
        assertThat(bystander.looks).isPositive();
    }

    @Test
    void growthHasItSearchedAtOnce() {
        cache.chargeProjections(cache.budgetBytes() / 32);

        assertThat(bystander.looks).isPositive();
    }
}

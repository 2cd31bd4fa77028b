package io.cutline.shard.projection;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyPlacesTest {
    private static final int NUMBERS = 20;

    @Test
    void keywordsTakeTheirPlacesInTheOrderOfAnotherDictionarysNumbers() throws NoRoomException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 27, MemoryUse.PROJECTIONS, 1L << 24));
        ColumnCache cache = new ColumnCache(pool);
        Dictionary own = cache.of(new UUID(1, 1), new Column("key", Type.TEXT));
        Dictionary origin = cache.of(new UUID(2, 2), new Column("key", Type.TEXT));
        Stream.of("k1", "k9", "only here", "k3", "k5", "k7").forEach(own::intern);
        IntStream.range(0, NUMBERS).forEach(n -> origin.intern("k" + n));
        own.translationFrom(origin.name())
                .learn(cache.spell(origin.name(), new int[0], 0, NUMBERS).orElseThrow());

        try (NativeMemory memory = new NativeMemory(pool.child(MemoryUse.PROJECTIONS))) {
            MemorySegment rows = MemorySegment.ofArray(new long[] {5, 1, 2, 5, 3});
            KeyPlaces places = KeyPlaces.of(List.of(rows), 5, 1, 5, own, memory, memory, () -> {});

            long[] found = new long[8];
            int count = places.find(new long[] {0, 1, 2, 3, 4, 5, 6, 99}, 0, 8, found);
            assertThat(Arrays.copyOf(found, count)).containsExactly(3, 4, 1, 0, 2);
            assertThat(places.count()).isEqualTo(5);
        }
    }
}

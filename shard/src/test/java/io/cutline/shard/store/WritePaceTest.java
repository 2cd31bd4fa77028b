package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of the room for memtables has taken two seconds to flush. No flush in the background ends after that one. */
class WritePaceTest {
    private static final long ROOM_BYTES = 2 << 20;
    private static final long FLUSH_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int DOCUMENTS_PER_ENTRY = 20;

    private ChildPool memtables;
    private OneShard one;
    private long written;

    @TempDir
    Path folder;

    @AfterEach
    void close() throws IOException {
        one.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterGivesAFlushTimeInManyShortPausesBeforeItsRoomIsUsedUp(boolean roomOfOneShard) throws IOException {
        open(roomOfOneShard);
        assertThat(pausesUntil(0.6)).containsOnly(0L);

        List<Long> pauses = pausesUntil(0.97);
        assertThat(pauses).isSorted().allMatch(nanos -> nanos < FLUSH_NANOS / 10);
        assertThat(one.background.pausedNanos()).isGreaterThan(FLUSH_NANOS);
    }

    @Test
    void aShardThatHoldsLittleIsNotSlowedForAnother() throws IOException {
        open(false);
        pausesUntil(0.97);
        long before = one.background.pausedNanos();

        OneShard.open(one.store, folder.resolve("calm"))
                .apply(new Shard.Stamp(1, 1, 0), OneShard.MAPPING, List.of(OneShard.document("d", 0)));
        assertThat(one.background.pausedNanos()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFlushesAtOnceHalveThePausesOnlyWhileTheNodeHasRoom(boolean hasRoom) throws IOException {
        open(false);
        var pace = new WritePace(one.background, () -> hasRoom);
        pace.time(1000, () -> one.background.pass(2));
        long before = one.background.pausedNanos();
        pace.time(0, () -> pace.time(0, () -> pace.pauseAfter(100, 0.8125)));
        assertThat(one.background.pausedNanos() - before).isEqualTo(FLUSH_NANOS / (hasRoom ? 20 : 10));
    }

    private void open(boolean roomOfOneShard) throws IOException {
        long ample = 100 * ROOM_BYTES;
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.MEMTABLES, roomOfOneShard ? ample : ROOM_BYTES));
        memtables = pool.child(MemoryUse.MEMTABLES);
        Limits limits = new Limits(pool, roomOfOneShard ? ROOM_BYTES / 2 : ample, Duration.ofHours(1));
        one = new OneShard(folder.resolve("flooded"), limits);
        pausesUntil(0.5);
        one.atNextDiskWrite = () -> one.background.pass(2);
        one.shard.commit();
    }

    /** Writes until so much of the room is taken, and gives the pause after each entry. */
    private List<Long> pausesUntil(double fill) throws IOException {
        List<Long> pauses = new ArrayList<>();
        while (memtables.usedBytes() < fill * ROOM_BYTES) {
            long before = one.background.pausedNanos();
            one.put(written, written + DOCUMENTS_PER_ENTRY);
            written += DOCUMENTS_PER_ENTRY;
            pauses.add(one.background.pausedNanos() - before);
        }
        return pauses;
    }
}

package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.spill.SpillFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitingRowsTest {
    /** Four batches that count as so much fill what may wait in memory. */
    private static final long BYTES = 1 << 20;

    private static final Duration SORT = Duration.ofSeconds(10);

    private final AtomicLong clock = new AtomicLong();

    @TempDir
    Path folder;

    private WaitingRows afterWorkOf(Duration time, long diskBytes) {
        Spill spill = new SpillFolder(folder.resolve("spill")).forQuery(new Spill.Limits(1 << 20, diskBytes, 0));
        var rows = new WaitingRows(Memory.ofNode(1 << 30), () -> new Spool(spill), clock::get);
        clock.addAndGet(time.toNanos());
        return rows;
    }

    private static void add(WaitingRows rows, int count) {
        for (long value = 0; value < count; value++) {
            rows.add(new Batch(1, List.of(Vector.of(Type.BIGINT, List.of(value)))), BYTES);
        }
    }

    @Test
    void aRunThatHasDoneLittleStartsOver() {
        WaitingRows rows = afterWorkOf(Duration.ofMillis(5), 1 << 20);
        assertThatThrownBy(() -> add(rows, 5)).isInstanceOf(WaitingRows.Outgrown.class);
    }

    @Test
    void aLongSortIsNotRepeatedAndItsRowsKeepTheirOrder() {
        WaitingRows rows = afterWorkOf(SORT, 1 << 20);
        add(rows, 7);
        clock.addAndGet(SORT.toNanos());
        rows.checkpoint();

        List<Object> given = new ArrayList<>();
        rows.forEach(batch -> given.addAll(batch.row(0)));
        rows.release();
        assertThat(given).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
        assertThat(rows.fitOutputAtOnce()).isFalse();
    }

    @Test
    void rowsWaitNoLongerThanStartingOverWouldTake() {
        WaitingRows rows = afterWorkOf(SORT, 1 << 20);
        add(rows, 1);
        clock.addAndGet(SORT.toNanos() + 1);
        assertThatThrownBy(rows::checkpoint).isInstanceOf(WaitingRows.Outgrown.class);
    }

    @Test
    void aFullDiskMakesItStartOverAndNotFail() {
        WaitingRows rows = afterWorkOf(SORT, 1);
        assertThatThrownBy(() -> add(rows, 5)).isInstanceOf(WaitingRows.Outgrown.class);
        rows.release();
    }
}

package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MultiDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class ColumnCacheTest {
    private static final long HEAP_BYTES = 64 << 20;
    private static final int ROWS = 1 << 20;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final ColumnCache cache =
            new ColumnCache(MemoryPool.of(new NodeSettings(Map.of("cutline.memory", "70%"), HEAP_BYTES, 4)));
    private final SharedField field = cache.field(new UUID(1, 1), new Column("late", Type.BIGINT));

    private static final class Rows implements ColumnSource {
        volatile boolean sealed;
        volatile int rows = ROWS;
        volatile Runnable beforeLoad = () -> {};

        @Override
        public int rows() {
            return rows;
        }

        @Override
        public boolean isSealed() {
            return sealed;
        }

        @Override
        public boolean load(Column column, int upTo, Codes.Builder into) {
            beforeLoad.run();
            new Random(0).longs(upTo - into.size()).forEach(into::add);
            return true;
        }
    }

    @Test
    void elementsThatCannotBeSortedInTheCacheAreScannedAndNeverWarmed() {
        Column nested = new Mapping.Field("lines.n", FieldType.LONG)
                .within(List.of("lines"))
                .column();
        Rows elements = new Rows();
        elements.sealed = true;
        CachedColumn column = new CachedColumn(cache, cache.field(new UUID(1, 1), nested), elements);
        column.warm(true);
        column.warm(false);
        assertThat(column.cachedRows()).isZero();
        assertThat(column.postings(ROWS)).isNull();
        assertThat(column.codes(ROWS).size()).isEqualTo(ROWS);
    }

    @Test
    void theNullsOfManyKeywordsAreFoundWithoutADictionary() throws IOException {
        int rows = 300_001;
        try (var files = new ByteBuffersDirectory();
                var writer = new IndexWriter(files, new IndexWriterConfig().setRAMBufferSizeMB(128))) {
            for (int row = 0; row < rows; row++) {
                writer.addDocument(
                        row % 7 == 0
                                ? List.of()
                                : List.of(new SortedDocValuesField("key", new BytesRef("k" + row % 100))));
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                var source = new Keywords(rows, reader);
                var column = new CachedColumn(cache, cache.field(new UUID(1, 1), new Column("key", Type.TEXT)), source);
                long before = cache.bytes();
                Codes nulls = column.side().nulls(rows);
                assertThat(IntStream.range(0, rows).filter(row -> nulls.isNull(row) != (row % 7 == 0)))
                        .isEmpty();
                assertThat(cache.bytes()).isGreaterThan(before);
                column.evict();
                assertThat(cache.bytes()).isEqualTo(before);
            }
        }
    }

    private record Keywords(int rows, DirectoryReader reader) implements ColumnSource {
        @Override
        public boolean isSealed() {
            return true;
        }

        @Override
        public boolean load(Column column, int upTo, Codes.Builder into) {
            throw new AssertionError("its codes were built");
        }

        @Override
        public boolean hasManyKeywords(Column column) {
            return true;
        }

        @Override
        public Optional<SortedDocValues> keywords(Column column) throws IOException {
            return Optional.of(MultiDocValues.getSortedValues(reader, column.name()));
        }
    }

    private static Rows segment() {
        Rows rows = new Rows();
        rows.sealed = true;
        return rows;
    }

    @Test
    void aFullCacheKeepsTheColumnThatAScanIsInTheMiddleOf() {
        cache.chargeProjections(cache.budgetBytes());
        Rows rows = segment();
        rows.rows = ROWS / 2;
        AtomicInteger builds = new AtomicInteger();
        rows.beforeLoad = builds::incrementAndGet;
        CachedColumn column = new CachedColumn(cache, field, rows);
        for (int page = 0; page < 5; page++) {
            column.codes(1);
            cache.advance();
            cache.tidy();
        }
        assertThat(builds).hasValue(1);
        cache.advance();
        cache.tidy();
        assertThat(column.cachedRows()).isZero();
    }

    @Test
    void buildsForWhichTheCacheHasNoRoomTakeTurns() {
        Rows first = segment();
        Rows second = segment();
        AtomicInteger begun = new AtomicInteger();
        second.beforeLoad = begun::incrementAndGet;
        CompletableFuture<Codes> other = new CompletableFuture<>();
        first.beforeLoad = () -> {
            var _ = other.completeAsync(
                    () -> new CachedColumn(cache, field, second).codes(ROWS), Thread::startVirtualThread);
            while (begun.get() == 0 && !cache.builds.turn.hasQueuedThreads()) {
                Thread.onSpinWait();
            }
            assertThat(begun).hasValue(0);
        };
        new CachedColumn(cache, field, first).codes(ROWS);
        assertThat(other.join().size()).isEqualTo(ROWS);
    }

    /** A build may be waiting for that very turn. */
    @Test
    void aTurnToParseTakesItsMemoryWithoutWaitingForAColumnThatIsBeingBuilt() {
        Rows source = new Rows();
        CachedColumn busy = new CachedColumn(cache, field, source);
        Rows segment = new Rows();
        segment.sealed = true;
        CachedColumn idle = new CachedColumn(cache, field, segment);
        busy.codes(ROWS);
        idle.codes(ROWS);
        long bothBytes = cache.bytes();

        CompletableFuture<Void> building = new CompletableFuture<>();
        CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
        source.rows = ROWS + 1;
        source.beforeLoad = () -> {
            building.complete(null);
            mayGoOn.join();
        };
        var built = CompletableFuture.supplyAsync(() -> busy.codes(ROWS + 1), Thread::startVirtualThread);
        try {
            assertThat(building).succeedsWithin(PATIENCE);
            assertThat(CompletableFuture.runAsync(
                            () -> cache.parsing().take(HEAP_BYTES).close(), Thread::startVirtualThread))
                    .succeedsWithin(PATIENCE);
            assertThat(cache.bytes()).isLessThan(bothBytes);
        } finally {
            mayGoOn.complete(null);
        }
        assertThat(built.join().size()).isEqualTo(ROWS + 1);
    }

    /** Nothing accounts for a dictionary once it has been replaced, and it may have gigabytes. */
    @Test
    void noColumnKeepsADictionaryThatWasReplacedDuringItsBuild() {
        ColumnCache own = new ColumnCache(MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 20)));
        SharedField field = own.field(new UUID(3, 3), new Column("key", Type.TEXT));
        for (boolean loads : List.of(false, true)) {
            var replaced = new WeakReference<>(field.dictionary());
            CachedColumn column = new CachedColumn(own, field, new ColumnSource() {
                @Override
                public int rows() {
                    return 1;
                }

                @Override
                public boolean isSealed() {
                    return true;
                }

                @Override
                public boolean load(Column wanted, int rows, Codes.Builder into) {
                    into.addValue("k");
                    own.replaceDictionary(field);
                    return loads;
                }
            });
            assertThat(column.codes(1) != null).isEqualTo(loads);
            System.gc();
            assertThat(replaced.refersTo(null)).isTrue();
            assertThat(column.cachedRows()).isZero();
        }
    }
}

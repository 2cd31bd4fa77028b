package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.wire.Codec;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slow scan does not keep a memtable for long after it has been flushed. */
class OverdueReadersTest {
    private static final Fragment.Target TARGET = new Fragment.Target(new UUID(1, 1), 0, 1, 1);

    private final ShardStore store =
            new LuceneShardStore(MemoryPool.withLimits(Map.of(MemoryUse.MEMTABLES, 4L << 20)), System::nanoTime);
    private Shard shard;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        shard = store.open(folder, new ShardStore.Settings(TARGET.index(), 0, 0, 1), _ -> {});
        shard.lease("test", -1, Duration.ofHours(1));
        write("first", 10);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void aReaderFallsDueOnceMuchHasBeenFlushedSinceItsMemtableAndItsSuccessorNever() throws IOException {
        try (ShardReader old = readFirstWrite()) {
            shard.commit();
            assertThat(old.isOverdue()).isFalse();
            write("later", 10);
            try (ShardReader successor = readFirstWrite()) {
                flushMuch();
                assertThat(old.isOverdue()).isTrue();
                assertThat(successor.isOverdue()).isFalse();
            }
        }
    }

    @Test
    void aPageStartsOverAtTheSameCut() throws IOException {
        List<ShardReader> scanned = new CopyOnWriteArrayList<>();
        var spec = new ScanSpec(List.of(Column.ID), Expr.TRUE, List.of(), List.of(0));
        var fragment = new Fragment(Fragment.Goal.ROWS, TARGET, spec, List.of());
        var request = new ScanRequest(
                UUID.randomUUID(),
                Optional.of(Packed.of(Codec.of(Fragment.class), fragment)),
                List.of(ShardCursor.start(0, 0)),
                true,
                60_000,
                1,
                Priority.NORMAL,
                false,
                Optional.empty(),
                List.of(),
                Optional.empty(),
                Optional.empty());
        try (ThreadScheduler scheduler = new ThreadScheduler("test");
                Worker worker = new Worker(
                        (_, _, _) -> Optional.of(shard),
                        new EndlessAtFirst(store, scanned),
                        scheduler,
                        () -> Memory.ofNode(1L << 30),
                        new CpuScheduler(1),
                        1 << 20)) {
            var reply = worker.start(request);
            await().atMost(Duration.ofSeconds(60)).until(() -> !scanned.isEmpty());
            flushMuch();

            List<Batch> rows = ((ScanReply.Page) reply.join())
                    .rows()
                    .unpack(ScanReply.Rows.class)
                    .batches();
            assertThat(rows).singleElement().satisfies(batch -> {
                assertThat(batch.rows()).isOne();
                assertThat(batch.row(0)).containsExactly("first");
            });
            assertThat(scanned).map(ShardReader::isOverdue).containsExactly(true, false);
        }
    }

    private ShardReader readFirstWrite() {
        return ((Shard.Opened.Ready) shard.openReader(0)).reader();
    }

    private void flushMuch() throws IOException {
        shard.commit();
        write("first", 3 << 20);
        shard.commit();
    }

    private void write(String id, int bytes) throws IOException {
        byte[] source = ("{\"pad\":\"" + "x".repeat(bytes) + "\"}").getBytes(StandardCharsets.UTF_8);
        shard.apply(
                new Shard.Stamp(shard.appliedLogIndex() + 1, 1, 0),
                Mapping.EMPTY,
                List.of(new Write.Index(id, source, Optional.empty())));
    }

    /** Its first scan gives its rows, and then goes on until it is stopped. */
    private record EndlessAtFirst(ShardStore store, List<ShardReader> scanned) implements ShardStore {
        @Override
        public Scanner scanner(UUID index, ScanSpec spec) {
            Scanner real = store.scanner(index, spec);
            return new Scanner() {
                @Override
                public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
                    long visited = real.scan(reader, afterSeqNo, sink);
                    scanned.add(reader);
                    while (scanned.size() == 1) {
                        sink.accept(new Batch(0, List.of()), reader.seqNo());
                    }
                    return visited;
                }

                @Override
                public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
                    throw new UnsupportedOperationException();
                }

                @Override
                public long estimate(List<ShardReader> readers) {
                    return real.estimate(readers);
                }
            };
        }

        @Override
        public Shard open(Path folder, Settings settings, Consumer<IOException> onFailure) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Numberings numberings() {
            return store.numberings();
        }

        @Override
        public void close() {}
    }
}

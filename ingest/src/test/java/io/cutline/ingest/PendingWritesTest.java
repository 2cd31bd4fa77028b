package io.cutline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PendingWritesTest {
    private static final Mapping MAPPING = new Mapping(
            List.of(new Mapping.Field("k", FieldType.LONG, Map.of())), Map.of("", Mapping.Dynamic.TRUE), "", 0, 0);
    private static final IndexInfo INDEX =
            new IndexInfo("logs", new UUID(0, 0), 0, true, new IndexSettings(1, 0, 1), MAPPING, List.of());
    private static final List<Write> WRITES =
            List.of(write("a", "k"), write("a", "new"), write("b", "k"), write("a", "k"));

    private final BlockingQueue<List<Write>> sent = new LinkedBlockingQueue<>();
    private final CompletableFuture<IndexInfo> mapped = new CompletableFuture<>();
    private long seqNo;
    private final PendingWrites pending = new PendingWrites(INDEX, WRITES, (_, some) -> {
        sent.add(some);
        return CompletableFuture.completedFuture(
                some.stream().map(_ -> saved(seqNo++)).toList());
    });

    private static Write write(String id, String field) {
        return new Write.Create(id, "{\"%s\":1}".formatted(field).getBytes(StandardCharsets.UTF_8));
    }

    private static int status(WriteResult result) {
        return result instanceof WriteResult.Failed failed ? failed.code().httpStatus() : 201;
    }

    private static WriteResult saved(long seqNo) {
        return new WriteResult.Applied(WriteResult.Effect.CREATED, new Version(seqNo, 1, 1));
    }

    @Test
    void aFieldThatCannotBeMappedFailsOnlyItsWriteAndLaterOnesToThatDocument() {
        mapped.completeExceptionally(ErrorCode.UNAVAILABLE.error("a group has no leader"));
        assertThat(pending.sendOnce(mapped, Duration.ofHours(1)).join())
                .map(PendingWritesTest::status)
                .containsExactly(201, 503, 201, 503);
    }

    @Test
    void aFieldThatIsSlowToBeMappedHoldsUpNoOthers() throws InterruptedException {
        var results = pending.sendOnce(mapped, Duration.ZERO);
        assertThat(sent.take()).containsExactly(WRITES.get(0), WRITES.get(2));
        mapped.complete(INDEX);
        assertThat(results.join()).containsExactly(saved(0), saved(2), saved(1), saved(3));
    }

    @Test
    void aWriteThatWaitedForItsFieldPassesNoEarlierOneThatWasRefused() {
        WriteResult refused = new WriteResult.Failed(ErrorCode.OVERLOADED, "too many");
        var apart =
                new PendingWrites(INDEX, List.of(write("a", "k"), write("a", "new"), write("b", "new")), (_, some) -> {
                    sent.add(some);
                    boolean isFirst = mapped.complete(INDEX);
                    return CompletableFuture.completedFuture(
                            Collections.nCopies(some.size(), isFirst ? refused : saved(0)));
                });
        assertThat(apart.sendOnce(mapped, Duration.ZERO).join())
                .map(PendingWritesTest::status)
                .containsExactly(429, 429, 201);
        assertThat(sent.stream().flatMap(List::stream).map(Write::id)).containsExactly("a", "b");
    }

    @Test
    void aBulkWhoseFieldsAreMappedInTimeStaysInOnePiece() {
        var results = pending.sendOnce(mapped, Duration.ofHours(1));
        mapped.complete(INDEX);
        results.join();
        assertThat(sent).containsExactly(WRITES);
    }
}

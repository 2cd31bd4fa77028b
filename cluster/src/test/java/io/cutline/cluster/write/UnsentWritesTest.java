package io.cutline.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.SharedWrite.Routed;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A model shard refuses a source with a new field, and the updates that its entry has no room for. */
class UnsentWritesTest {
    private static final Mapping DYNAMIC = new Mapping(
            List.of(new Mapping.Field("k", FieldType.LONG, Map.of())), Map.of("", Mapping.Dynamic.TRUE), "", 0, 0);

    private record Outcome(List<WriteResult> results, int chunks) {
        List<Integer> statuses() {
            return results.stream()
                    .map(result -> result instanceof WriteResult.Failed failed
                            ? failed.code().httpStatus()
                            : 200)
                    .toList();
        }
    }

    @Test
    void aDocumentsWritesAreAppliedInOrderAndNonePassesOneThatIsRefused() {
        Seeds.run(200, 2000, seed -> {
            Random random = new Random(seed);
            List<Write> writes = Stream.generate(() -> "d" + random.nextInt(30))
                    .limit(200)
                    .map(id -> random.nextInt(20) == 0
                            ? index(id, "new")
                            : List.of(update(id), index(id, "k"), delete(id)).get(random.nextInt(3)))
                    .toList();
            List<WriteResult> results =
                    send(writes, DYNAMIC, () -> 1 + random.nextInt(5)).results();
            Set<String> refused = new HashSet<>();
            Map<String, Long> last = new HashMap<>();
            for (int i = 0; i < writes.size(); i++) {
                String id = writes.get(i).id();
                if (hasNewField(writes.get(i)) || refused.contains(id)) {
                    refused.add(id);
                    assertThat(results.get(i).invitesResend()).isTrue();
                } else {
                    long seqNo =
                            ((WriteResult.Applied) results.get(i)).version().seqNo();
                    assertThat(seqNo).isGreaterThan(last.getOrDefault(id, -1L));
                    last.put(id, seqNo);
                }
            }
        });
    }

    @Test
    void repeatedDocumentsTakeFewRoundTrips() {
        for (Write write : List.of(update("a"), index("a", "k"))) {
            assertThat(send(Collections.nCopies(1000, write), DYNAMIC, () -> 1000)
                            .chunks())
                    .isOne();
        }
        List<Write> pairs = IntStream.range(0, 1000)
                .boxed()
                .flatMap(n -> Stream.of(update("d" + n), delete("d" + n)))
                .toList();
        assertThat(send(pairs, DYNAMIC, () -> 1000).chunks()).isLessThanOrEqualTo(10);
    }

    @Test
    void anUpdateThatNeverFindsRoomIsRefusedWithTheLaterWritesToItsDocument() {
        assertThat(send(List.of(update("a"), delete("a"), delete("b")), DYNAMIC, () -> 0)
                        .statuses())
                .containsExactly(429, 429, 200);
    }

    @Test
    void aBulkDoesNotRewriteWithoutEnd() {
        Outcome outcome = send(Collections.nCopies(2000, update("a")), DYNAMIC, () -> 1);
        assertThat(outcome.chunks()).isLessThan(110);
        assertThat(outcome.statuses()).isSorted().containsOnly(200, 429);
    }

    @Test
    void aWriteThatWasPassedAsTheMappingBecameDynamicIsNotToBeSentAgain() {
        assertThat(send(List.of(index("a", "new"), delete("a")), Mapping.EMPTY, () -> 1)
                        .statuses())
                .containsExactly(409, 200);
    }

    private static Outcome send(List<Write> writes, Mapping known, IntSupplier updatesOfAnEntry) {
        WriteResult[] results = new WriteResult[writes.size()];
        var unsent = new UnsentWrites(
                IntStream.range(0, writes.size())
                        .mapToObj(i -> new Routed(i, 0, writes.get(i)))
                        .toList(),
                known,
                results);
        int chunks = 0;
        long seqNo = 0;
        while (!unsent.isEmpty()) {
            List<Routed> chunk = unsent.nextChunk();
            List<WriteResult> answers = new ArrayList<>();
            int room = updatesOfAnEntry.getAsInt();
            for (Routed routed : chunk) {
                if (routed.write() instanceof Write.Update && --room < 0) {
                    answers.add(new WriteResult.Failed(
                            ErrorCode.OVERLOADED, "12 MB of this shard's documents at once; send it again"));
                } else if (hasNewField(routed.write())) {
                    answers.add(new WriteResult.Failed(ErrorCode.OVERLOADED, "the mapping changed; send it again"));
                } else {
                    answers.add(new WriteResult.Applied(WriteResult.Effect.UPDATED, new Version(seqNo++, 1, 1)));
                }
            }
            unsent.answered(chunk, answers, Duration.ofMillis(100L * chunks++).toNanos());
        }
        assertThat(Stream.of(results)
                        .filter(WriteResult.Applied.class::isInstance)
                        .count())
                .isEqualTo(seqNo);
        return new Outcome(List.of(results), chunks);
    }

    private static boolean hasNewField(Write write) {
        return write.sources().stream().anyMatch(source -> new String(source, UTF_8).contains("new"));
    }

    private static Write update(String id) {
        return new Write.Update(id, "{\"k\":1}".getBytes(UTF_8), Optional.empty(), Optional.empty());
    }

    private static Write index(String id, String field) {
        return new Write.Index(id, "{\"%s\":1}".formatted(field).getBytes(UTF_8), Optional.empty());
    }

    private static Write delete(String id) {
        return new Write.Delete(id, Optional.empty());
    }
}

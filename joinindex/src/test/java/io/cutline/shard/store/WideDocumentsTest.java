package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard holds at once is bounded in bytes, however wide its documents are. */
class WideDocumentsTest {
    private static final int ROWS = 3_000;
    private static final Mapping NOTES = new Mapping(
            List.of(new Mapping.Field("key", FieldType.KEYWORD), new Mapping.Field("note", FieldType.TEXT)));
    private static final ScanSpec BY_KEY = new ScanSpec(
            List.of(new Column("note", Type.TEXT), OneShard.COLUMNS.get(1)),
            Expr.TRUE,
            List.of(new ScanSpec.Terms(1, Vector.of(Type.TEXT, List.of("wide")))),
            List.of(0));

    @Test
    void aScanEndsItsPagesEarlyAndCanGoOnFromEach(@TempDir Path folder) throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            for (int n = 0; n < ROWS; n++) {
                one.apply(List.of(index("d" + n, source(n))));
                if (n == ROWS / 2) {
                    one.settle(100);
                }
            }
            Expr hasPad =
                    Exprs.call(Op.LIKE, Type.BOOLEAN, new Expr.Ref(1, Type.TEXT), new Expr.Literal(Type.TEXT, "%pad%"));
            var spec = new ScanSpec(
                    List.of(OneShard.COLUMNS.get(2), Column.SOURCE, Column.ID), hasPad, List.of(), List.of(0, 2, 1));
            List<List<Object>> rows = new ArrayList<>();
            try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
                for (long[] after = {-1}; rows.size() < ROWS; ) {
                    one.store.scanner(OneShard.INDEX, spec).scan(reader, after[0], (page, through) -> {
                        assertThat(page.sizeInBytes()).isLessThan(2L * Batch.TARGET_BYTES);
                        IntStream.range(0, page.rows()).mapToObj(page::row).forEach(rows::add);
                        after[0] = through;
                        return false;
                    });
                }
            }
            for (int n = 0; n < ROWS; n++) {
                assertThat(rows.get(n))
                        .isEqualTo(Arrays.asList(n % 3 == 0 ? null : (Object) (long) n, "d" + n, source(n)));
            }
        }
    }

    @Test
    void tinyUpdatesCannotRewriteAWideDocumentWithoutEnd(@TempDir Path folder) throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.apply(List.of(index("d", "{\"pad\":\"" + "x".repeat(4 << 20) + "\"}")));
            Write update = new Write.Update(
                    "d", "{\"n\":1}".getBytes(StandardCharsets.UTF_8), Optional.empty(), Optional.empty());

            List<WriteResult> results = apply(one, Collections.nCopies(20, update));

            assertThat(results.subList(0, 3)).allMatch(WriteResult.Applied.class::isInstance);
            assertThat(results.subList(3, 20)).allMatch(result -> failedWith(result, ErrorCode.OVERLOADED));
            assertThat(apply(one, List.of(update))).allMatch(WriteResult.Applied.class::isInstance);
        }
    }

    @Test
    void anObjectWithTooManyKeysIsRefused(@TempDir Path folder) throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            String many = IntStream.range(0, 110_000)
                    .mapToObj(i -> "\"" + i + "\":0")
                    .collect(Collectors.joining(",", "{", "}"));

            assertThat(apply(one, List.of(index("d", many))))
                    .allMatch(result -> failedWith(result, ErrorCode.TOO_LARGE));
        }
    }

    @Test
    void aRefusalQuotesOnlyTheStartOfAWideKey(@TempDir Path folder) throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            String key = "\uD83D\uDE00".repeat(20_000);

            WriteResult result = apply(one, List.of(index("d", "{\"" + key + "\":1,\"" + key + "\":2}")))
                    .getFirst();

            assertThat(((WriteResult.Failed) result).reason())
                    .hasSizeLessThan(2_100)
                    .endsWith("\uDE00...");
        }
    }

    @Test
    void aProjectionStopsCopyingTextThatItHasNoRoomFor(@TempDir Path folder) throws IOException {
        long budget = 8 << 20;
        Limits limits = new Limits(budget, 1 << 26, 1 << 26, Duration.ofSeconds(60));
        try (OneShard one = new OneShard(folder, limits)) {
            project(one);

            for (int version = 0; version < 30; version++) {
                String text = version + "x".repeat(1 << 20);
                apply(one, NOTES, List.of(note("d", "wide", text)));
                one.background.pass(1);
                one.background.runAll();
                assertThat(inAnyOrder(one, BY_KEY)).containsExactly(List.of(text));
                assertThat(one.store.cachedBytes()).isLessThan(budget);
            }
        }
        assertThat(limits.pool().child(MemoryUse.COLUMNS).usedBytes()).isLessThan(1 << 20);
    }

    /** The background never runs, as when merges have its threads. Memtables may take 8 MB. */
    @ParameterizedTest
    @ValueSource(ints = {6, 12})
    void aProjectionThatFallsFarBehindKeepsNoDocumentsAndCatchesUpFromSegments(int megabytes, @TempDir Path folder)
            throws IOException {
        try (OneShard one = new OneShard(folder, new Limits(1 << 26, 4 << 20, 1 << 20, Duration.ofSeconds(60)))) {
            project(one);
            long before = one.store.projectedScans();
            for (int n = 0; n < megabytes; n++) {
                String source = "{\"key\":\"wide\",\"note\":\"a\",\"pad\":\"" + "x".repeat(1 << 20) + "\"}";
                apply(one, NOTES, List.of(index("w" + n, source)));
            }

            assertThat(inAnyOrder(one, BY_KEY)).hasSize(megabytes);
            assertThat(one.store.projectedScans() - before).isOne();
            assertThat(one.store.cachedBytes()).isLessThan(1 << 20);
        }
    }

    private static void project(OneShard one) throws IOException {
        apply(
                one,
                NOTES,
                IntStream.range(0, ROWS)
                        .mapToObj(n -> note("d" + n, "k" + n, "short"))
                        .toList());
        for (int scan = 0; scan < 6; scan++) {
            inAnyOrder(one, BY_KEY);
            one.background.pass(1);
            one.background.runAll();
        }
        assertThat(one.store.projectedScans()).isPositive();
    }

    /** Only such a scan may read a projection. */
    private static List<List<Object>> inAnyOrder(OneShard one, ScanSpec spec) {
        List<List<Object>> rows = new ArrayList<>();
        try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
            one.store
                    .scanner(OneShard.INDEX, spec)
                    .scanAll(List.of(reader), Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
        }
        return rows;
    }

    private static boolean failedWith(WriteResult result, ErrorCode code) {
        return result instanceof WriteResult.Failed failed && failed.code() == code;
    }

    private static List<WriteResult> apply(OneShard one, List<Write> writes) throws IOException {
        return apply(one, OneShard.MAPPING, writes);
    }

    private static List<WriteResult> apply(OneShard one, Mapping mapping, List<Write> writes) throws IOException {
        return one.shard.apply(new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0), mapping, writes);
    }

    private static Write note(String id, String key, String text) {
        return index(id, "{\"key\":\"" + key + "\",\"note\":\"" + text + "\"}");
    }

    /** Runs of wide documents come after runs of narrow ones, so that no average can foresee them. */
    private static String source(int n) {
        return "{\"n\":" + (n % 3 == 0 ? null : n) + ",\"pad\":\"" + "x".repeat(n % 1000 >= 970 ? 200_000 : 5) + "\"}";
    }

    private static Write index(String id, String source) {
        return new Write.Index(id, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }
}

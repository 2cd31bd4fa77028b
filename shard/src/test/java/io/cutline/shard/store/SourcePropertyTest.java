package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.shard.DeletedId;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.DocumentParser;
import io.cutline.simulation.Seeds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A segment keeps no source whole, yet each comes back byte for byte. {@code -Dcutline.seeds=N} fuzzes for longer. */
class SourcePropertyTest {
    private static final ScanSpec SOURCES =
            new ScanSpec(List.of(Column.ID, Column.SOURCE), Expr.TRUE, List.of(), List.of(0, 1));

    /** Its columns hold other values than the sources do. */
    private static final Mapping LOSSY = new Mapping(List.of(
            new Mapping.Field("key", FieldType.KEYWORD, Map.of(FieldOption.IGNORE_ABOVE, "4")),
            new Mapping.Field("n", FieldType.LONG, Map.of(FieldOption.NULL_VALUE, "7")),
            new Mapping.Field(
                    "x",
                    FieldType.SCALED_FLOAT,
                    Map.of(FieldOption.SCALING_FACTOR, "100", FieldOption.IGNORE_MALFORMED, "")),
            new Mapping.Field("at", FieldType.DATE_NANOS),
            new Mapping.Field("late", FieldType.KEYWORD, Map.of(FieldOption.COERCE, "")),
            new Mapping.Field("body", FieldType.TEXT, Map.of(FieldOption.ARRAY, ""))));

    /** These are read from sources that lack the values of other fields. */
    private static final List<Mapping.Field> NEVER_MAPPED = List.of(
            new Mapping.Field("extra.key", FieldType.KEYWORD),
            new Mapping.Field("n", FieldType.DOUBLE),
            new Mapping.Field("o.n", FieldType.LONG),
            new Mapping.Field("key.words", FieldType.TEXT, Map.of(FieldOption.SUB_FIELD, "")));

    @TempDir
    Path root;

    @Test
    void everySourceAndTombstoneComesBackThroughFlushesMergesAndRestarts() {
        Seeds.run(8, 24, seed -> {
            try {
                Path folder = root.resolve("seed" + seed);
                new Story(folder, new SplittableRandom(seed), seed % 4 == 0 ? LOSSY : OddSources.MAPPING).run();
                IOUtils.rm(folder);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Test
    void aSourceWhoseValuesAreAllInColumnsTakesNextToNothing() throws IOException {
        RandomGenerator random = new SplittableRandom(1);
        try (OneShard one = new OneShard(root, OneShard.ROOMY)) {
            one.apply(IntStream.range(0, 20_000)
                    .mapToObj(n -> OneShard.document("PO-" + n, "k" + random.nextInt(256), random.nextInt(1 << 16)))
                    .toList());
            one.shard.commit();
        }

        // Three bytes are the values, and nearly four find the id.
        assertThat(root.resolve("_0.cfs").toFile().length() / 20_000.0).isBetween(3.0, 7.5);
    }

    private static final class Story {
        private final Path folder;
        private final RandomGenerator random;
        private final Mapping whole;
        private final Map<String, String> sources = new HashMap<>();
        private final Map<String, DeletedId> deleted = new HashMap<>();

        Story(Path folder, RandomGenerator random, Mapping whole) {
            this.folder = folder;
            this.random = random;
            this.whole = whole;
        }

        void run() throws IOException {
            int fields = random.nextInt(whole.fields().size() + 1);
            String afterNumber = random.nextBoolean() ? "" : "é";
            for (int start = 0; start < 3; start++) {
                try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
                    compare(one);
                    for (int flush = 0; flush < 3; flush++) {
                        Mapping mapping = new Mapping(
                                whole.fields().stream().limit(fields++).toList());
                        write(one, mapping, afterNumber);
                        one.settle(random.nextInt(100));
                    }
                    compare(one);
                    assertThat(one.failures).isEmpty();
                }
            }
        }

        private void write(OneShard one, Mapping mapping, String afterNumber) throws IOException {
            OddSources odd = new OddSources(random);
            byte[] source = odd.next();
            for (int left = random.nextInt(1 << random.nextInt(4, 11)); left >= 0; left--) {
                String id = random.nextInt(1 << random.nextInt(14)) + afterNumber;
                // A shape that has come twice is tried on the next source too.
                source = random.nextInt(4) == 0 ? source : odd.next();
                Write write = sources.containsKey(id) && random.nextInt(3) == 0
                        ? new Write.Delete(id, Optional.empty())
                        : new Write.Index(id, source, Optional.empty());
                WriteResult result = one.shard
                        .apply(new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0), mapping, List.of(write))
                        .getFirst();
                assertThat(result).isInstanceOf(WriteResult.Applied.class);
                if (write instanceof Write.Index index) {
                    sources.put(id, new String(index.source(), StandardCharsets.UTF_8));
                    deleted.remove(id);
                } else {
                    sources.remove(id);
                    deleted.put(id, new DeletedId(id, ((WriteResult.Applied) result).version()));
                }
            }
        }

        private void compare(OneShard one) throws IOException {
            for (String id : sources.keySet()) {
                assertThat(((Lookup.Found) one.shard.get(id)).source())
                        .isEqualTo(sources.get(id).getBytes(StandardCharsets.UTF_8));
            }
            assertThat(one.rows(SOURCES, one.shard.maxSeqNo()))
                    .hasSize(sources.size())
                    .allMatch(row -> row.get(1).equals(sources.get((String) row.get(0))));
            for (Mapping.Field field : NEVER_MAPPED) {
                var spec = new ScanSpec(List.of(Column.ID, field.column()), Expr.TRUE, List.of(), List.of(0, 1));
                var reader = DocumentParser.readerOf(field.column());
                for (List<Object> row : one.rows(spec, one.shard.maxSeqNo())) {
                    byte[] source = sources.get((String) row.get(0)).getBytes(StandardCharsets.UTF_8);
                    assertThat(row.get(1)).isEqualTo(reader.apply(source));
                }
            }
            for (DeletedId gone : deleted.values()) {
                assertThat(one.shard.get(gone.id())).isEqualTo(new Lookup.Deleted(gone.version()));
                assertThat(one.shard.tombstones(gone.version().seqNo(), 1)).containsExactly(gone);
            }
        }
    }
}

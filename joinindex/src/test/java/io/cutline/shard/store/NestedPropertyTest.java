package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.shard.Lookup;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.part.MappingHistory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A nested table equals a model of it through flushes, merges, late fields and rewinds, however its scans are cut into pages. */
class NestedPropertyTest {
    private static final List<String> LINES = List.of("lines");
    private static final Mapping.Field NESTED = new Mapping.Field("lines", FieldType.NESTED);
    private static final Mapping.Field SKU = new Mapping.Field("lines.sku", FieldType.KEYWORD).within(LINES);
    private static final Mapping.Field QTY = new Mapping.Field("lines.qty", FieldType.LONG).within(LINES);
    private static final List<Column> COLUMNS = List.of(
            Column.ID.in(LINES), OneShard.COLUMNS.get(1).in(LINES), Table.position(LINES), SKU.column(), QTY.column());
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4);
    private static final Expr WANTED = new Expr.Literal(Type.TEXT, "s7");

    @TempDir
    Path folder;

    /** By id, in the order of their writes. */
    private final Map<String, List<List<Object>>> orders = new LinkedHashMap<>();

    private final Map<String, String> sources = new HashMap<>();

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("cutline.nested.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyScanEqualsTheModel(long seed) throws IOException {
        Random random = new Random(seed);
        try (OneShard one = new OneShard(folder, seed % 2 == 0 ? ProjectionMode.ON : ProjectionMode.RANDOM)) {
            Mapping mapping = OneShard.MAPPING;
            for (int step = 0; step < 30; step++) {
                mapping = mapping.with(List.of(NESTED, SKU, QTY).subList(0, Math.min(3, step / 3)));
                long before = one.shard.maxSeqNo();
                List<List<Object>> earlier = lines();
                one.shard.lease("test", before, Duration.ofHours(1));
                one.shard.apply(
                        new Shard.Stamp(step, 1, 0),
                        mapping,
                        Stream.generate(() -> write(random))
                                .limit(random.nextInt(1, 600))
                                .toList());
                if (random.nextBoolean()) {
                    one.settle(100);
                }
                check(one, one.shard.maxSeqNo(), lines());
                check(one, before, earlier);
            }
            assertThat(one.store.projectedScans()).isPositive();
            for (var source : sources.entrySet()) {
                assertThat(((Lookup.Found) one.shard.get(source.getKey())).source())
                        .asString(StandardCharsets.UTF_8)
                        .isEqualTo(source.getValue());
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItDoesWhereSegmentsAreReadInPieces(long seed) throws IOException {
        try (var _ = Tuning.apply(Tuning.of(Map.of("element_part.most_rows", 200), _ -> false))) {
            everyScanEqualsTheModel(seed);
        }
    }

    @Test
    void aDecimalThatFormat5StoredAsADoubleIsReadFromItsSource() {
        var price = new Mapping.Field(
                "price", FieldType.SCALED_FLOAT, Map.of(FieldOption.COERCE, "", FieldOption.SCALING_FACTOR, "100.0"));
        MappingHistory history = MappingHistory.decode(new MappingHistory.Encoded("Ltl3VBDMP8BPp1j1xRDm5w==", "0"));

        assertThat(history.firstSeqNo(price.column())).isEmpty();
        history.change(new Mapping(List.of(price)), 50);
        assertThat(history.firstSeqNo(price.column())).hasValue(50);
    }

    private Write write(Random random) {
        String id = "d" + random.nextInt(2500);
        orders.remove(id);
        sources.remove(id);
        if (random.nextInt(8) == 0) {
            return new Write.Delete(id, Optional.empty());
        }
        String key = "k" + random.nextInt(20);
        List<List<Object>> rows = new ArrayList<>();
        StringJoiner source = new StringJoiner(",", "{'key':'" + key + "','lines':[", "]}");
        for (long position = 1, count = random.nextInt(random.nextInt(500) == 0 ? 6000 : 5);
                position <= count;
                position++) {
            String sku = random.nextInt(5) == 0 ? null : "s" + random.nextInt(200);
            Long qty = random.nextInt(5) == 0 ? null : random.nextLong(-5, 500);
            rows.add(Arrays.asList(id, key, position, sku, qty));
            source.add("{" + (sku == null ? "" : "'sku':'" + sku + "',") + "'qty':" + qty + "}");
        }
        orders.put(id, rows);
        sources.put(id, source.toString().replace('\'', '"'));
        return new Write.Index(id, sources.get(id).getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    private List<List<Object>> lines() {
        return orders.values().stream().flatMap(List::stream).toList();
    }

    private static void check(OneShard one, long seqNo, List<List<Object>> lines) {
        assertThat(paged(one, new ScanSpec(COLUMNS, Expr.TRUE, List.of(), ALL), seqNo))
                .isEqualTo(lines);

        List<List<Object>> found =
                lines.stream().filter(line -> "s7".equals(line.get(3))).toList();
        Expr isWanted = Exprs.compare(Op.EQ, new Expr.Ref(3, Type.TEXT), WANTED);
        assertThat(paged(one, new ScanSpec(COLUMNS, isWanted, List.of(), ALL), seqNo))
                .isEqualTo(found);

        // By a key of the documents and by one of the elements, each from a projection.
        for (int column : new int[] {1, 3}) {
            List<Object> keys = List.of("k3", "k11", "s7", "s150");
            var spec = new ScanSpec(
                    COLUMNS, Expr.TRUE, List.of(new ScanSpec.Terms(column, Vector.of(Type.TEXT, keys))), ALL);
            List<List<Object>> rows = new ArrayList<>();
            try (ShardReader reader = Scans.open(one.shard, seqNo)) {
                one.store
                        .scanner(OneShard.INDEX, spec)
                        .scanAll(List.of(reader), Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
            }
            assertThat(HashMultiset.create(rows))
                    .isEqualTo(HashMultiset.create(lines.stream()
                            .filter(line -> line.get(column) != null && keys.contains(line.get(column)))
                            .toList()));
        }

        Expr eachSku = Exprs.call(Op.EACH, Type.TEXT, new Expr.Ref(2, Type.TEXT_ARRAY));
        Expr hasWanted = Exprs.call(
                Op.ANY_ELEMENT,
                Type.BOOLEAN,
                new Expr.Ref(1, Type.INTEGER_ARRAY),
                Exprs.compare(Op.EQ, eachSku, WANTED));
        List<Column> gathered = List.of(
                Column.ID, Table.position(LINES).gathered(), SKU.column().gathered());
        assertThat(paged(one, new ScanSpec(gathered, hasWanted, List.of(), List.of(0)), seqNo))
                .isEqualTo(found.stream()
                        .map(line -> line.subList(0, 1))
                        .distinct()
                        .toList());
    }

    /** Stops as early as it can, over and over. */
    private static List<List<Object>> paged(OneShard one, ScanSpec spec, long seqNo) {
        List<List<Object>> rows = new ArrayList<>();
        long[] cursor = {-1};
        try (ShardReader reader = Scans.open(one.shard, seqNo)) {
            for (int size = -1; size < rows.size(); ) {
                size = rows.size();
                one.store.scanner(OneShard.INDEX, spec).scan(reader, cursor[0], (page, through) -> {
                    rows.addAll(Scans.boxed(page));
                    cursor[0] = through;
                    return false;
                });
            }
        }
        return rows;
    }
}

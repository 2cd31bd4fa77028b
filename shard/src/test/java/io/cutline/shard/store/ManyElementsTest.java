package io.cutline.shard.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManyElementsTest {
    private static final Mapping.Field LINES = new Mapping.Field("lines", FieldType.NESTED);

    @TempDir
    Path folder;

    private static void put(OneShard one, Mapping mapping, int from, int to, String source) throws IOException {
        List<Write> writes = IntStream.range(from, to)
                .<Write>mapToObj(id -> new Write.Index("d" + id, source.getBytes(UTF_8), Optional.empty()))
                .toList();
        one.shard.apply(new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0), mapping, writes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesStopAtMillionsOfElements(boolean inner) throws IOException {
        Mapping.Field parts = new Mapping.Field("lines.parts", FieldType.NESTED).within(List.of("lines"));
        String many = "[" + "{},".repeat(9999) + "{}]";
        String source = "{\"lines\":" + (inner ? "{\"parts\":" + many + "}" : many) + "}";
        List<String> nesting = (inner ? parts : LINES).nestingInside();
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            for (int first = 0; first < 440; first += 110) {
                put(one, new Mapping(List.of(LINES, parts)), first, first + 110, source);
                one.settle(60);
            }
            try (ShardReader reader = Scans.open(one.shard, 439)) {
                List<Integer> sizes = ((PartsReader) reader)
                        .parts().stream()
                                .map(part -> part.elements(nesting, 439).stream()
                                        .mapToInt(piece -> piece.rows())
                                        .sum())
                                .toList();
                assertThat(sizes.stream().mapToInt(size -> size).sum()).isEqualTo(4_400_000);
                assertThat(Collections.max(sizes)).isLessThanOrEqualTo(4_000_000);
            }
        }
    }

    @Test
    void aPageCanEndWithinADocument() throws IOException {
        Mapping.Field value = new Mapping.Field("lines.v", FieldType.LONG).within(List.of("lines"));
        String lines =
                IntStream.range(0, 10_000).mapToObj(v -> "{\"v\":" + v + "}").collect(Collectors.joining(","));
        ScanSpec spec = new ScanSpec(List.of(value.column()), Expr.TRUE, List.of(), List.of(0));
        List<List<List<Object>>> pages = new ArrayList<>();
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            put(one, new Mapping(List.of(LINES, value)), 0, 2, "{\"lines\":[" + lines + "]}");
            try (ShardReader reader = Scans.open(one.shard, 1)) {
                // An earlier build's cursor, after the first document.
                long[] cursor = {0};
                do {
                    pages.add(new ArrayList<>());
                    one.store.scanner(OneShard.INDEX, spec).scan(reader, cursor[0], (rows, through) -> {
                        assertThat(through).isGreaterThan(cursor[0]);
                        cursor[0] = through;
                        pages.getLast().addAll(Scans.boxed(rows));
                        return false;
                    });
                } while (!pages.getLast().isEmpty());
            }
        }
        assertThat(pages.getFirst()).hasSizeLessThan(10_000);
        assertThat(pages.stream().flatMap(List::stream).map(List::getFirst).toList())
                .isEqualTo(LongStream.range(0, 10_000).boxed().toList());
    }

    /** No merge counts the elements of documents that are older than their field. */
    @Test
    void aSegmentWithMoreElementsThanTheHeapHoldsIsReadInPieces() throws IOException {
        Mapping.Field value = new Mapping.Field("lines.v", FieldType.LONG).within(List.of("lines"));
        String source = "{\"lines\":[" + "{},".repeat(9998) + "{\"v\":1},{\"v\":9000000000000}]}";
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            put(one, Mapping.EMPTY, 0, 500, source);
            one.settle(60);
            put(one, new Mapping(List.of(LINES, value)), 500, 501, source);
            Expr isOne = Exprs.compare(Op.EQ, new Expr.Ref(0, Type.BIGINT), new Expr.Literal(Type.BIGINT, 1L));
            assertThat(one.rows(new ScanSpec(List.of(value.column()), isOne, List.of(), List.of(0)), 500))
                    .hasSize(501);
            try (ShardReader reader = Scans.open(one.shard, 500)) {
                List<List<Integer>> pieces = ((PartsReader) reader)
                        .parts().stream()
                                .map(part -> part.elements(LINES.nestingInside(), 500).stream()
                                        .map(piece -> piece.rows())
                                        .toList())
                                .toList();
                assertThat(pieces).anyMatch(ofPart -> ofPart.size() > 1);
                assertThat(pieces.stream().flatMap(List::stream)).allMatch(rows -> rows <= 4_000_000);
            }
        }
    }

    @Test
    void piecesOfAnInnerTableHaveEachElementBesideItsHolder() throws IOException {
        Mapping.Field parts = new Mapping.Field("lines.parts", FieldType.NESTED).within(List.of("lines"));
        Mapping.Field outer = new Mapping.Field("lines.n", FieldType.LONG).within(List.of("lines"));
        Mapping.Field inner = new Mapping.Field("lines.parts.v", FieldType.LONG).within(parts.nestingInside());
        String source =
                "{'lines':[{'n':1,'parts':[{'v':#},{'v':-#}]},{'n':2},{'n':3,'parts':{'v':#}}]}".replace('\'', '"');
        try (var _ = Tuning.apply(Tuning.of(Map.of("element_part.most_rows", 16), _ -> false));
                OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            List<List<Object>> expected = new ArrayList<>();
            for (int id = 0; id < 40; id++) {
                put(one, new Mapping(List.of(LINES, parts, outer, inner)), id, id + 1, source.replace("#", "" + id));
                expected.addAll(List.of(List.of(1L, (long) id), List.of(1L, (long) -id), List.of(3L, (long) id)));
            }
            one.settle(60);
            List<Column> columns = List.of(outer.column().in(parts.nestingInside()), inner.column());
            assertThat(one.rows(new ScanSpec(columns, Expr.TRUE, List.of(), List.of(0, 1)), 39))
                    .isEqualTo(expected);
        }
    }

    @Test
    void aFlushOfEmptyElementsDoesNotVisitEachField() throws IOException {
        List<Mapping.Field> inside = IntStream.range(0, 990)
                .mapToObj(i -> new Mapping.Field("lines.f" + i, FieldType.LONG).within(List.of("lines")))
                .toList();
        Mapping mapping =
                new Mapping(Stream.concat(Stream.of(LINES), inside.stream()).toList());
        String full = IntStream.range(0, 990)
                .mapToObj(i -> "\"f" + i + "\":" + i)
                .collect(Collectors.joining(",", "{", "},"));
        String source = "{\"lines\":[{}," + full + "{},".repeat(9996) + full + "{}]}";
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            put(one, mapping, 0, 10, source);
            long before = threads.getCurrentThreadAllocatedBytes();
            one.shard.commit();
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isBetween(1L << 20, 300L << 20);

            ScanSpec values = new ScanSpec(List.of(inside.get(7).column()), Expr.TRUE, List.of(), List.of(0));
            List<List<Object>> rows = one.rows(values, 0);
            assertThat(rows).hasSize(10_000);
            assertThat(IntStream.range(0, 10_000).filter(row -> rows.get(row).equals(List.of(7L))))
                    .containsExactly(1, 9998);
            ScanSpec sources = new ScanSpec(List.of(Column.SOURCE), Expr.TRUE, List.of(), List.of(0));
            assertThat(one.rows(sources, 9)).hasSize(10).containsOnly(List.of(source));
        }
    }
}

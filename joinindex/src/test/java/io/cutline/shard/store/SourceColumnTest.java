package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.shard.ScanSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code _source} reads as any text column does, though it has neither codes nor terms. */
class SourceColumnTest {
    private static final List<Column> COLUMNS = List.of(Column.SOURCE, OneShard.COLUMNS.get(1));
    private static final Expr SOURCE = new Expr.Ref(0, Type.TEXT);

    @Test
    void itIsReadAndFilteredInSegmentsMemtablesAndProjections(@TempDir Path folder) throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.apply(LongStream.range(0, 20_000)
                    .mapToObj(n -> OneShard.document("d" + n, n % 20))
                    .toList());
            one.settle(100);
            one.apply(List.of(OneShard.document("in the memtable", 7)));
            String source = "{\"key\": \"k7\", \"n\": 7}";
            List<ScanSpec> specs = List.of(
                    spec(Exprs.compare(Op.EQ, SOURCE, new Expr.Literal(Type.TEXT, source))),
                    spec(Exprs.call(Op.MATCH, Type.BOOLEAN, SOURCE, new Expr.Literal(Type.TEXT, "k7"))),
                    spec(Expr.TRUE, new ScanSpec.Terms(0, Vector.of(Type.TEXT, List.of(source)))),
                    spec(Expr.TRUE, OneShard.keys(LongStream.of(7))));
            for (int round = 0; round < 6; round++) {
                one.apply(List.of(OneShard.document("later " + round, 7)));
                for (ScanSpec spec : specs) {
                    assertThat(one.rows(spec, one.shard.maxSeqNo()))
                            .hasSize(1002 + round)
                            .containsOnly(List.of(source, "k7"));
                }
                one.background.pass(1);
                one.background.runAll();
            }
        }
    }

    private static ScanSpec spec(Expr filter, ScanSpec.Terms... terms) {
        return new ScanSpec(COLUMNS, filter, List.of(terms), List.of(0, 1));
    }
}

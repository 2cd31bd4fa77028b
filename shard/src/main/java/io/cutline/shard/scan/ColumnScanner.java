package io.cutline.shard.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.SortKey;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;

/** A scan spec, with its filter split and its term lists looked up once for all of a node's shards. */
public final class ColumnScanner implements Scanner {
    private final IntFunction<SharedField> fields;
    private final Filter filter;
    private final List<SharedField> output;

    /** @param sharedFields gives the node's field for a column of the spec's index */
    public ColumnScanner(ScanSpec spec, Function<Column, SharedField> sharedFields) {
        this.fields = position -> sharedFields.apply(spec.columns().get(position));
        this.filter = Filter.of(spec, fields);
        this.output = spec.output().stream().map(fields::apply).toList();
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        List<Slice> slices = new ArrayList<>();
        Slice.addAll(reader, afterSeqNo, slices);
        return inOrder(slices, sink);
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        List<Slice> slices = Slice.of(readers);
        SharedField sorted = first.map(key -> fields.apply(key.column())).orElse(null);
        // The codes of text say nothing of its order.
        if (sorted == null || sorted.column().type() == Type.TEXT) {
            return inOrder(slices, (rows, _) -> sink.accept(rows));
        }
        Scan scan = new Scan(filter, fields);
        Ranking ranking = new Ranking(
                first.orElseThrow().descending(), first.orElseThrow().nullsFirst());
        new BestFirst(scan, sorted, ranking, new BatchBuilder(output), sink).run(slices);
        return scan.visited();
    }

    @Override
    public long estimate(List<ShardReader> readers) {
        return Sample.estimate(new Scan(filter, fields), Slice.of(readers));
    }

    private long inOrder(List<Slice> slices, Pages sink) {
        Scan scan = new Scan(filter, fields);
        Pager pager = new Pager(new BatchBuilder(output), sink);
        for (Slice slice : slices) {
            if (!scan.all(slice, pager)) {
                return scan.visited();
            }
        }
        pager.finish();
        return scan.visited();
    }

    /** Sends a page whenever the next run of rows might overfill it. */
    private static final class Pager implements Scan.Matches {
        private final BatchBuilder page;
        private final Pages sink;
        private Part lastPart;
        private int lastRow;

        Pager(BatchBuilder page, Pages sink) {
            this.page = page;
            this.sink = sink;
        }

        @Override
        public boolean accept(Slice slice, int[] rows, int count) {
            page.add(slice, rows, count);
            lastPart = slice.part();
            lastRow = rows[count - 1];
            return page.rows() + Scan.RUN_ROWS <= Batch.TARGET_ROWS || send();
        }

        void finish() {
            if (page.rows() > 0) {
                send();
            }
        }

        private boolean send() {
            return sink.accept(page.build(), lastPart.seqNo(lastRow));
        }
    }
}

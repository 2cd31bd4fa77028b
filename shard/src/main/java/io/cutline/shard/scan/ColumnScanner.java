package io.cutline.shard.scan;

import com.google.common.collect.Iterables;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.part.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/** A scan spec, with its filter split and its term lists looked up once for all of a node's shards. */
public final class ColumnScanner implements Scanner {
    private final ScanSpec spec;
    private final IntFunction<SharedField> fields;
    private final Filter filter;
    private final List<SharedField> output;

    /** @param sharedFields gives the node's field for a column of the spec's index */
    public ColumnScanner(ScanSpec spec, Function<Column, SharedField> sharedFields) {
        this.spec = spec;
        this.fields = position -> sharedFields.apply(spec.columns().get(position));
        this.filter = Filter.of(spec, fields);
        this.output = new ArrayList<>(spec.output().size());
        for (int position : spec.output()) {
            output.add(fields.apply(position));
        }
    }

    public ScanSpec spec() {
        return spec;
    }

    public Filter filter() {
        return filter;
    }

    /** The node's field for each position in the spec's columns. */
    public IntFunction<SharedField> fields() {
        return fields;
    }

    public List<SharedField> output() {
        return output;
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        List<Slice> slices = new ArrayList<>();
        Slice.addAll(reader, afterSeqNo, slices);
        return inOrder(slices, Scan.Sieve.NONE, sink);
    }

    /** The codes of text say nothing of its order, and an array has none. */
    public Optional<SortKey> usable(Optional<SortKey> sort) {
        return sort.filter(key -> spec.columns().get(key.column()).type().storage() != Type.Storage.OBJECT);
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> sort, Rows sink) {
        List<Slice> slices = Slice.of(readers);
        if (sort.isPresent() && spec.columns().get(sort.get().column()).type() == Type.TEXT) {
            try (TextBound bound = new TextBound(fields.apply(sort.get().column()), sort.get(), sink)) {
                return inOrder(slices, bound, sink.asPages());
            }
        } else if (usable(sort).isEmpty()) {
            return inOrder(busyOnesLast(slices), Scan.Sieve.NONE, sink.asPages());
        }
        Scan scan = new Scan(filter, fields, sink.memory());
        SortKey key = sort.get();
        new BestFirst(
                        scan,
                        fields.apply(key.column()),
                        Ranking.of(key),
                        new BatchBuilder(output, filter, sink.memory()),
                        sink)
                .run(slices);
        return scan.visited();
    }

    @Override
    public long totalAll(List<ShardReader> readers, Totaller.Request request, Consumer<Batch> totals, Rows sink) {
        if (spec.share().isPresent()) {
            return scanAll(readers, Optional.empty(), sink);
        }
        Scan scan = new Scan(filter, fields, sink.memory());
        Iterable<Slice> rest =
                Iterables.filter(busyOnesLast(Slice.of(readers)), slice -> !scan.total(slice, output, request, totals));
        return inOrder(rest, Scan.Sieve.NONE, sink.asPages()) + scan.visited();
    }

    /**
     * Whether ranges leave it at most so many rows to visit, and one of its columns is at hand for those. Where that is all that is
     * missing, asking counts towards a build in the background.
     */
    public boolean isNarrow(List<ShardReader> readers, long mostRows, SharedField column) {
        List<Condition> ranges =
                filter.conditions().stream().filter(InRanges.class::isInstance).toList();
        if (ranges.isEmpty()) {
            return false;
        }
        List<Slice> slices = Slice.of(readers);
        long[] scratch = new long[Scan.RUN_ROWS];
        long[] rows = new long[slices.size()];
        long all = 0;
        for (int i = 0; i < rows.length && all <= mostRows; i++) {
            SliceFilter bound = SliceFilter.bind(ranges, slices.get(i), MemoryAccount.small(), scratch);
            rows[i] = bound == null ? 0 : Math.max(1, bound.rowsInPassingBlocks());
            all += rows[i];
        }
        boolean atHand = true;
        for (int i = 0; i < rows.length && all <= mostRows; i++) {
            Slice slice = slices.get(i);
            atHand &= rows[i] == 0 || slice.part().columns().get(column).codesForFew(slice.to(), (int) rows[i]) != null;
        }
        return all <= mostRows && atHand;
    }

    /** An index's first scans come together. In one order they would all wait, part after part, for the one that builds. */
    private static Iterable<Slice> busyOnesLast(List<Slice> slices) {
        List<Slice> busy = new ArrayList<>(0);
        return Iterables.concat(
                Iterables.filter(slices, slice -> !(slice.part().columns().areBeingBuilt() && busy.add(slice))), busy);
    }

    @Override
    public long estimate(List<ShardReader> readers) {
        return Sample.estimate(new Scan(filter, fields, MemoryAccount.small()), Slice.of(readers));
    }

    private long inOrder(Iterable<Slice> slices, Scan.Sieve sieve, Pages sink) {
        Scan scan = new Scan(filter, fields, sink.memory());
        scan.siftBy(sieve);
        Pager pager = new Pager(new BatchBuilder(output, filter, sink.memory()), sink);
        double share = spec.share().orElse(1.0);
        for (Slice slice : slices) {
            if (!(share < 1 ? scan.some(slice, share, pager) : scan.all(slice, pager))) {
                return scan.visited();
            }
        }
        pager.finish();
        return scan.visited();
    }

    /** Sends a page whenever it is full. */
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
            lastPart = slice.part();
            for (int from = 0; from < count; ) {
                from += page.add(slice, rows, from, count);
                lastRow = rows[from - 1];
                if (page.isFull() && !send()) {
                    return false;
                }
            }
            return true;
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

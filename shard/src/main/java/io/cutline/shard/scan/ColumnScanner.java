package io.cutline.shard.scan;

import com.google.common.collect.Iterables;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import io.cutline.shard.projection.ProjectedRows;
import io.cutline.shard.projection.Projections;
import io.cutline.shard.slab.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;

/** A scan spec, with its filter split and its term lists looked up once for all of a node's shards. */
public final class ColumnScanner implements Scanner {
    /** A sort can stop early in the shards' own parts. That beats looking up more keys than this for each shard. */
    private static final int SORTED_KEYS_PER_SHARD = 128;

    private final ScanSpec spec;
    private final Projections projections;
    private final IntFunction<SharedField> fields;
    private final Filter filter;
    private final List<SharedField> output;

    /** @param sharedFields gives the node's field for a column of the spec's index */
    public ColumnScanner(ScanSpec spec, Function<Column, SharedField> sharedFields, Projections projections) {
        this.spec = spec;
        this.projections = projections;
        this.fields = position -> sharedFields.apply(spec.columns().get(position));
        this.filter = Filter.of(spec, fields);
        this.output = spec.output().stream().map(fields::apply).toList();
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        return KeyedScan.onlyKeyOf(filter, projections)
                .filter(_ -> canProject(spec))
                .flatMap(key -> scanKey(key, List.of(reader), afterSeqNo, sink))
                .orElseGet(() -> scanParts(reader, afterSeqNo, sink));
    }

    /** Empty unless a projection can. */
    private Optional<Long> scanKey(InList key, List<ShardReader> reader, long afterSeqNo, Pages sink) {
        KeyedScan keyed = new KeyedScan(filter, key, fields, output);
        return projections
                .read(
                        reader,
                        keyed.need(Optional.empty(), reader, projections),
                        keyed.search(new Reservation(sink.memory())))
                .flatMap(projected -> {
                    try (projected) {
                        return keyed.open(projected, sink).map(scan -> {
                            SlabScan.Work.of(projected).forEach(work -> scan.inOrder(work, afterSeqNo, sink));
                            return scan.visited();
                        });
                    }
                });
    }

    private long scanParts(ShardReader reader, long afterSeqNo, Pages sink) {
        List<Slice> slices = new ArrayList<>();
        Slice.addAll(reader, afterSeqNo, slices);
        return inOrder(slices, Scan.Sieve.NONE, sink);
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        Optional<SortKey> sort = usable(first);
        Optional<CodeCondition> keys = readers.isEmpty() ? Optional.empty() : keysToProject(readers, sort);
        if (keys.isEmpty()) {
            return scanParts(readers, first, sink);
        }
        KeyedScan keyed = new KeyedScan(filter, keys.get(), fields, output);
        List<ShardReader> rest = readers;
        long visited = 0;
        try (Reservation sought = new Reservation(sink.memory());
                ProjectedRows projected = projections
                        .read(readers, keyed.need(sort, readers, projections), keyed.search(sought))
                        .orElse(null)) {
            SlabScan scan =
                    projected == null ? null : keyed.open(projected, sink).orElse(null);
            if (scan != null) {
                rest = scan.run(SlabScan.Work.of(projected), sort, sink) ? projected.others() : List.of();
                visited = scan.visited();
            }
        }
        return visited + (rest.isEmpty() ? 0 : scanParts(rest, first, sink));
    }

    @Override
    public Sharing sharing(List<ShardReader> readers, Optional<SortKey> first) {
        Optional<SortKey> sort = usable(first);
        return keysToProject(readers, sort)
                .map(keys -> projections.sharing(
                        readers, new KeyedScan(filter, keys, fields, output).need(sort, readers, projections)))
                .orElse(Sharing.NONE);
    }

    /** The codes of text say nothing of its order, and an array has none. */
    private Optional<SortKey> usable(Optional<SortKey> sort) {
        return sort.filter(key -> spec.columns().get(key.column()).type().storage() != Type.Storage.OBJECT);
    }

    /** The keys to look up in a projection. Empty if the shards are better read from their parts. */
    private Optional<CodeCondition> keysToProject(List<ShardReader> readers, Optional<SortKey> sort) {
        if (!canProject(spec)) {
            return Optional.empty();
        }
        boolean forced = projections.mode().isForced();
        return KeyedScan.keysOf(filter, readers.getFirst(), projections, forced)
                .filter(keys ->
                        forced || sort.isEmpty() || KeyedScan.sizeOf(keys) <= SORTED_KEYS_PER_SHARD * readers.size());
    }

    static boolean canProject(ScanSpec spec) {
        return spec.columns().stream().noneMatch(column -> column.type().isArray());
    }

    private long scanParts(List<ShardReader> readers, Optional<SortKey> sort, Rows sink) {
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

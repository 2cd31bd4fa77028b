package io.cutline.joinindex.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Reservation;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.build.Projections;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.scan.CodeCondition;
import io.cutline.shard.scan.ColumnScanner;
import io.cutline.shard.scan.InList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads a scan that a list of keys selects from a projection, and leaves any other to the shards' own parts. */
public final class ProjectedScanner implements Scanner {
    /** A sort can stop early in the shards' own parts. That beats looking up more keys than this for each shard. */
    private static final int SORTED_KEYS_PER_SHARD = 128;

    private final ColumnScanner parts;
    private final Projections projections;

    /** @param parts whose spec {@link #canProject} */
    public ProjectedScanner(ColumnScanner parts, Projections projections) {
        this.parts = parts;
        this.projections = projections;
    }

    public static boolean canProject(ScanSpec spec) {
        for (Column column : spec.columns()) {
            if (column.type().isArray()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        return KeyedScan.onlyKeyOf(parts.filter(), projections)
                .flatMap(key -> scanKey(key, List.of(reader), afterSeqNo, sink))
                .orElseGet(() -> parts.scan(reader, afterSeqNo, sink));
    }

    /** Empty unless a projection can. */
    private Optional<Long> scanKey(InList key, List<ShardReader> reader, long afterSeqNo, Pages sink) {
        KeyedScan keyed = keyedBy(key);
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

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        Optional<SortKey> sort = parts.usable(first);
        Optional<CodeCondition> keys = readers.isEmpty() ? Optional.empty() : keysToProject(readers, sort);
        if (keys.isEmpty()) {
            return parts.scanAll(readers, first, sink);
        }
        KeyedScan keyed = keyedBy(keys.get());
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
        return visited + (rest.isEmpty() ? 0 : parts.scanAll(rest, first, sink));
    }

    @Override
    public long totalAll(List<ShardReader> readers, Totaller.Request request, Consumer<Batch> totals, Rows sink) {
        return readers.isEmpty() || keysToProject(readers, Optional.empty()).isEmpty()
                ? parts.totalAll(readers, request, totals, sink)
                : scanAll(readers, Optional.empty(), sink);
    }

    @Override
    public Sharing sharing(List<ShardReader> readers, Optional<SortKey> first) {
        Optional<SortKey> sort = parts.usable(first);
        return keysToProject(readers, sort)
                .map(keys -> projections.sharing(readers, keyedBy(keys).need(sort, readers, projections)))
                .orElse(Sharing.NONE);
    }

    @Override
    public long estimate(List<ShardReader> readers) {
        return parts.estimate(readers);
    }

    private KeyedScan keyedBy(CodeCondition keys) {
        return new KeyedScan(parts.filter(), keys, parts.fields(), parts.output());
    }

    /** The keys to look up in a projection. Empty if the shards are better read from their parts. */
    private Optional<CodeCondition> keysToProject(List<ShardReader> readers, Optional<SortKey> sort) {
        boolean forced = projections.mode().isForced();
        return KeyedScan.keysOf(parts.filter(), readers.getFirst(), projections, forced)
                .filter(keys ->
                        forced || sort.isEmpty() || KeyedScan.sizeOf(keys) <= SORTED_KEYS_PER_SHARD * readers.size());
    }
}

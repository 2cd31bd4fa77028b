package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.PooledCache;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.task.Fragment;
import io.cutline.exec.task.Sample;
import io.cutline.plan.physical.ColumnStatistics;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * What a node keeps of random samples of indices. They steer plans and reach no answer. Thread-safe.
 *
 * <p>It has the statistics of each column that queries join or group by. Of an index that the node holds no replica of, it also has
 * about a thousand rows, in the columns that some filter reads. Queries estimate their own filters from those, which saves a round
 * trip for each scan.
 */
final class SampleCache {
    private static final int ROWS = 1024;
    /** For statistics. The repeats in a sample grow by the square of its size. */
    private static final int VALUES = 16_384;

    private static final int MOST_SHARDS = 16;
    private static final int MOST_BYTES = 128 << 10;
    private static final int ENTRY_BYTES = 1 << 10;
    /** Fewer cannot tell a rare value from a very rare one. */
    private static final int LEAST_MATCHES = 8;

    /** One shard of the index, at the query's cut. */
    interface Source {
        long seqNo();

        Sample sample(ScanSpec spec);

        /** Reads this shard and the next ones, so many in all. */
        void scan(ScanSpec spec, List<Step> steps, int shards, Sink rows);
    }

    private record Key(Fragment.Target target, List<Column> columns, boolean forStatistics) {}

    private sealed interface Known {}

    /** The shard has been asked once. What is not wanted twice is not worth fetching. */
    private record Asked(long documents) implements Known {}

    /** @param rows empty if they are too large to keep */
    private record CachedSample(Age age, long documents, Optional<Batch> rows) implements Known {}

    private record CachedStatistics(Age age, ColumnStatistics statistics) implements Known {}

    /** A shard's sequence number and documents when a sample was taken. */
    private record Age(long seqNo, double documents) {
        /** Until the shard has had a write for every second document. */
        boolean serves(Source shard) {
            return Math.abs(shard.seqNo() - seqNo) <= documents / 2;
        }
    }

    private final PooledCache<Key, Known> kept;

    private final ChildPool pool;

    SampleCache(ChildPool pool) {
        this.pool = pool;
        kept = new PooledCache<>(pool, Math.min(pool.limitBytes() / 4, 16 << 20));
    }

    ChildPool pool() {
        return pool;
    }

    Sample sample(Fragment.Target target, ScanSpec spec, Source shard) {
        if (!spec.bloomPredicates().isEmpty()) {
            return shard.sample(spec);
        }
        BitSet tested = Exprs.columns(spec.filter());
        // Only a column tells a nested table from that of its documents.
        boolean needsOne = tested.isEmpty() && !Column.nestingOf(spec.columns()).isEmpty();
        List<Integer> read = needsOne ? List.of(0) : tested.stream().boxed().toList();
        Key key = new Key(target, read.stream().map(spec.columns()::get).toList(), false);
        Expr filter = Exprs.remap(spec.filter(), read::indexOf);
        return switch (kept.get(key).orElse(null)) {
            case CachedSample cachedSample
            when cachedSample.age.serves(shard) -> count(cachedSample, filter).orElseGet(() -> shard.sample(spec));
            case Asked(long documents) -> {
                CachedSample cachedSample = fetch(key.columns, documents, shard);
                put(key, cachedSample);
                yield count(cachedSample, filter).orElseGet(() -> shard.sample(spec));
            }
            case null, default -> {
                Sample sample = shard.sample(spec);
                put(key, new Asked(sample.documents()));
                yield sample;
            }
        };
    }

    /** @param documents about how many the index has */
    ColumnStatistics statistics(Fragment.Target target, Column column, double documents, Source shard) {
        Key key = new Key(target, List.of(column), true);
        if (kept.get(key).orElse(null) instanceof CachedStatistics cached && cached.age.serves(shard)) {
            return cached.statistics;
        }
        ColumnStatistics statistics = column.type().isArray() || column.fullText() || documents == 0
                ? ColumnStatistics.unknown(documents)
                : measure(column, documents, target.shards(), shard);
        // An empty shard says nothing of the others, so it is given a little slack.
        Age age = new Age(shard.seqNo(), Math.max(2, documents / target.shards()));
        kept.put(key, new CachedStatistics(age, statistics), ENTRY_BYTES + statistics.sizeInBytes());
        return statistics;
    }

    /** Only hashes travel, so long values cost no more than short ones. */
    private static ColumnStatistics measure(Column column, double documents, int allShards, Source shard) {
        double each = documents / allShards;
        int shards = (int) Math.min(Math.ceil(VALUES / each), Math.min(allShards, MOST_SHARDS));
        double share = Math.min(1, VALUES / (each * shards));
        long[] ofNull = new long[1];
        Values.hashInto(Vector.of(column.type(), Collections.singletonList(null)), ofNull);
        LongStream.Builder hashes = LongStream.builder();
        int[] rows = {0};
        // A node of an earlier version knows no share, and would give every row.
        List<Step> steps = List.of(new Step.Hash(), new Step.Limit(0, 2L * VALUES));
        shard.scan(ScanSpec.sample(List.of(column), share), steps, shards, batch -> {
            rows[0] += batch.rows();
            Arrays.stream(((LongVector) batch.column(0)).values(), 0, batch.rows())
                    .filter(hash -> hash != ofNull[0])
                    .forEach(hashes);
            return true;
        });
        long[] present = hashes.build().toArray();
        boolean isWhole = share == 1 && shards == allShards && rows[0] < 2 * VALUES;
        return ColumnStatistics.ofSample(present, rows[0] - present.length, isWhole ? rows[0] : documents);
    }

    private void put(Key key, Known known) {
        long rowBytes = known instanceof CachedSample sample
                ? sample.rows.map(Batch::sizeInBytes).orElse(0L)
                : 0;
        kept.put(key, known, ENTRY_BYTES + Math.toIntExact(rowBytes));
    }

    private static CachedSample fetch(List<Column> columns, long documents, Source shard) {
        double share = Math.min(1, (double) ROWS / Math.max(1, documents));
        Memory size = Memory.ofNode(Long.MAX_VALUE);
        RowCollector rows = new RowCollector(size);
        BooleanSupplier fits = () -> size.used() <= MOST_BYTES && rows.rows() <= 2 * ROWS;
        shard.scan(ScanSpec.sample(columns, share), List.of(), 1, batch -> rows.accept(batch) && fits.getAsBoolean());
        Age age = new Age(shard.seqNo(), documents);
        return fits.getAsBoolean()
                ? new CachedSample(
                        age,
                        share < 1 ? documents : rows.rows(),
                        Optional.of(
                                rows.drain(columns.stream().map(Column::type).toList())))
                : new CachedSample(age, documents, Optional.empty());
    }

    private static Optional<Sample> count(CachedSample cachedSample, Expr filter) {
        return cachedSample.rows.flatMap(rows -> {
            try {
                long matches = Evaluator.compile(filter).filter(rows).rows();
                boolean telling = matches >= LEAST_MATCHES || rows.rows() == cachedSample.documents;
                long inShard = matches * cachedSample.documents / Math.max(1, rows.rows());
                return telling ? Optional.of(new Sample(1, cachedSample.documents, inShard)) : Optional.empty();
            } catch (CutlineException _) {
                // The filter fails on some row, which only the scan itself may report.
                return Optional.empty();
            }
        });
    }
}

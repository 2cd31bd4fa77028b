package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.PooledCache;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.task.Fragment;
import io.cutline.exec.task.Sample;
import io.cutline.shard.ScanSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * About a thousand rows of an index that this node holds no replica of, in the columns that some filter reads. Queries estimate
 * their own filters from them, which saves a round trip for each scan. They steer plans and reach no answer. Thread-safe.
 */
final class SampleCache {
    private static final int ROWS = 1024;
    private static final int MOST_BYTES = 128 << 10;
    private static final int ENTRY_BYTES = 1 << 10;
    /** Fewer cannot tell a rare value from a very rare one. */
    private static final int LEAST_MATCHES = 8;

    /** One shard of the index, at the query's cut. */
    interface Source {
        long seqNo();

        Sample sample(ScanSpec spec);

        void scan(ScanSpec spec, Sink rows);
    }

    private record Key(Fragment.Target target, List<Column> columns) {}

    private sealed interface Known {}

    /** The shard has been asked once. What is not wanted twice is not worth fetching. */
    private record Asked(long documents) implements Known {}

    /** @param rows empty if they are too large to keep */
    private record CachedSample(long seqNo, long documents, Optional<Batch> rows) implements Known {
        /** Until its shard has had a write for every second document. */
        boolean serves(Source shard) {
            return Math.abs(shard.seqNo() - seqNo) <= documents / 2;
        }
    }

    private final PooledCache<Key, Known> kept;

    SampleCache(ChildPool pool) {
        kept = new PooledCache<>(pool, Math.min(pool.limitBytes() / 4, 16 << 20));
    }

    Sample sample(Fragment.Target target, ScanSpec spec, Source shard) {
        if (!spec.bloomPredicates().isEmpty() || spec.since().isPresent()) {
            return shard.sample(spec);
        }
        List<Integer> read = Exprs.columns(spec.filter()).stream().boxed().toList();
        Key key = new Key(target, read.stream().map(spec.columns()::get).toList());
        Expr filter = Exprs.remap(spec.filter(), read::indexOf);
        return switch (kept.get(key).orElse(null)) {
            case CachedSample cachedSample
            when cachedSample.serves(shard) -> count(cachedSample, filter).orElseGet(() -> shard.sample(spec));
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

    private void put(Key key, Known known) {
        long rowBytes = known instanceof CachedSample sample
                ? sample.rows.map(Batch::sizeInBytes).orElse(0L)
                : 0;
        kept.put(key, known, ENTRY_BYTES + Math.toIntExact(rowBytes));
    }

    /** Every so many writes, and so of every age. */
    private static CachedSample fetch(List<Column> columns, long documents, Source shard) {
        long step = (documents / ROWS) | 1;
        List<Column> scanned =
                Stream.concat(columns.stream(), Stream.of(Column.SEQ_NO)).toList();
        Expr rest = Exprs.call(
                Op.MODULO, Type.BIGINT, new Expr.Ref(columns.size(), Type.BIGINT), new Expr.Literal(Type.BIGINT, step));
        Expr picked = Exprs.compare(Op.EQ, rest, new Expr.Literal(Type.BIGINT, 0L));
        Memory size = Memory.ofNode(Long.MAX_VALUE);
        RowCollector rows = new RowCollector(size);
        shard.scan(
                new ScanSpec(
                        scanned,
                        picked,
                        List.of(),
                        IntStream.range(0, columns.size()).boxed().toList()),
                batch -> rows.accept(batch) && size.used() <= MOST_BYTES);
        return size.used() > MOST_BYTES
                ? new CachedSample(shard.seqNo(), documents, Optional.empty())
                : new CachedSample(
                        shard.seqNo(),
                        rows.rows() * step,
                        Optional.of(
                                rows.drain(columns.stream().map(Column::type).toList())));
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

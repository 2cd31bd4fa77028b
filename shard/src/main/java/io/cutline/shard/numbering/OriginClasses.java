package io.cutline.shard.numbering;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.CutReaders;
import io.cutline.shard.ShardReader;
import io.cutline.shard.numbering.OrderedColumns.Ordered;
import io.cutline.shard.numbering.RecentChanges.Coded;
import io.cutline.shard.part.PartsReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.BytesRef;

/** Selects classes from a node's shards. It looks at each shard once for a cut and a column, and at none for a query. Thread-safe. */
final class OriginClasses {
    /** A column with more values is no part of a class. */
    static final Knob MOST_CODES = new Knob("origin_classes.most_codes", 8192, 8);

    /** Unless a column has at least so many rows for each value, or very few values, its codes take more than the rows' numbers would. */
    private static final int ROWS_PER_CODE = 16;

    private static final int FEW_CODES = 64;

    /** Over all an index's shards, a set has the changes of at most about so many writes. After a burst, workers ask for the rest. */
    private static final Knob MOST_WRITES = new Knob("origin_classes.most_writes", 16_384, 1);

    /** So often it forgets the values that no row may have any more. */
    private static final int TICKS_BETWEEN_SWEEPS = 300;

    private static final int MOST_COUNTED_FILTERS = 12;

    private record Field(UUID index, Column column) {}

    private record ChangesBy(Column key) {}

    private final LocalNumberings node;
    private final Map<Field, SharedValues> values = new ConcurrentHashMap<>();
    private final Map<Numbering, Cache<List<Column>, ClassCounts>> counts =
            new MapMaker().weakKeys().makeMap();
    private final Map<Numbering, IntObjectHashMap<BytesRef>> summarizedKeys =
            new MapMaker().weakKeys().makeMap();

    OriginClasses(LocalNumberings node) {
        this.node = node;
    }

    /** Empty unless every shard has numbers at its reader, and few values in each of the selector's columns. */
    Optional<ClassSelection> select(
            List<ShardReader> readers, int indexShards, Column key, ClassSelector selector, MemoryAccount memory) {
        RecentChanges changes = changesOf(readers, indexShards, key);
        if (changes == null) {
            return Optional.empty();
        }
        List<Coded> coded = new ArrayList<>();
        for (Column column : selector.columns()) {
            Optional<Coded> one = changes.column(column, () -> read(column, changes, readers, indexShards));
            if (one.isEmpty()) {
                return Optional.empty();
            }
            coded.add(one.get());
        }
        List<Column> filtered = selector.filtered();
        Optional<ClassCensus> census =
                changes.census(filtered, coded.subList(0, filtered.size()), numbering -> countsOf(numbering, filtered));
        return selector.select(changes, coded, census, memory);
    }

    /** Empty unless every shard has numbers at its reader. */
    Optional<ClassSummary> summarize(List<ShardReader> readers, int indexShards, Column key, List<ClassShape> shapes) {
        RecentChanges changes = changesOf(readers, indexShards, key);
        if (changes == null) {
            return Optional.empty();
        }
        var summary = new Summarizer(changes);
        for (ClassShape shape : shapes) {
            for (Column column : shape.columns()) {
                changes.column(column, () -> read(column, changes, readers, indexShards))
                        .ifPresent(coded -> summary.add(column, coded));
            }
            summary.count(shape.filtered(), numbering -> countsOf(numbering, shape.filtered()));
        }
        return summary.build(key, summarizedKeys);
    }

    private RecentChanges changesOf(List<ShardReader> readers, int indexShards, Column key) {
        return CutReaders.derive(readers, new ChangesBy(key), () -> recentChanges(readers, indexShards, key));
    }

    private ClassCounts countsOf(Numbering numbering, List<Column> columns) {
        return counts.computeIfAbsent(
                        numbering,
                        _ -> CacheBuilder.newBuilder()
                                .concurrencyLevel(1)
                                .maximumSize(MOST_COUNTED_FILTERS)
                                .build())
                .asMap()
                .computeIfAbsent(columns, _ -> new ClassCounts());
    }

    /** Null if a shard has no numbers. */
    private RecentChanges recentChanges(List<ShardReader> readers, int indexShards, Column key) {
        node.ask(readers, key, Optional.empty());
        List<NumberedReader> numbered = new ArrayList<>();
        try {
            long[] baseSeqNos = new long[readers.size()];
            for (ShardReader reader : readers) {
                Optional<NumberedReader> opened = node.open((PartsReader) reader, key);
                if (opened.isEmpty()) {
                    return null;
                }
                numbered.add(opened.get());
                baseSeqNos[numbered.size() - 1] = baseOf(opened.get(), MOST_WRITES.value() / indexShards);
            }
            return new RecentChanges(numbered, baseSeqNos);
        } finally {
            numbered.forEach(NumberedReader::close);
        }
    }

    /** The point that workers have most likely reached, or a later one if the writes since are too many, or are not all at hand. */
    private long baseOf(NumberedReader numbered, int mostWrites) {
        PartsReader reader = numbered.reader();
        long atHand =
                Math.max(numbered.numbering().epoch().seqNo(), reader.source().floorSeqNo());
        long wanted = Math.max(node.followedSeqNo(reader), reader.seqNo() - mostWrites);
        return Math.min(reader.seqNo(), Math.max(atHand, wanted));
    }

    private Optional<Coded> read(Column column, RecentChanges changes, List<ShardReader> readers, int indexShards) {
        List<NumberedReader> numbered = new ArrayList<>();
        try {
            for (ShardReader reader : readers) {
                Optional<NumberedReader> opened = node.open((PartsReader) reader, changes.nameAt(numbered.size()));
                opened.ifPresent(numbered::add);
                if (opened.filter(some -> mayBeOfClass(column, some)).isEmpty()) {
                    return Optional.empty();
                }
            }
            int[] missing = IntStream.range(0, numbered.size())
                    .filter(at -> numbered.get(at).numbering().columns().wouldLayOut(column))
                    .toArray();
            if (missing.length > 1) {
                CpuScheduler.forEach(missing.length, item -> columnOf(column, numbered.get(missing[item])));
            }
            UUID index = numbered.getFirst().numbering().name().index();
            SharedValues shared =
                    values.computeIfAbsent(new Field(index, column), _ -> new SharedValues(column.type()));
            long rows = numbered.getFirst().reader().source().count() * indexShards;
            long most = Math.min(MOST_CODES.value(), Math.max(FEW_CODES, rows / ROWS_PER_CODE));
            return changes.read(shared, at -> columnOf(column, numbered.get(at)).filter(_ -> shared.size() <= most))
                    .filter(coded -> coded.size() <= most);
        } finally {
            numbered.forEach(NumberedReader::close);
        }
    }

    private static boolean mayBeOfClass(Column column, NumberedReader reader) {
        return OutputValues.mayHaveFewValues(column, reader.numbering().epoch().key())
                && reader.numbering().columns().knownCodes(column) <= MOST_CODES.value();
    }

    /** Empty unless it can be a part of a class. */
    static Optional<Ordered> columnOf(Column column, NumberedReader reader) {
        return mayBeOfClass(column, reader)
                ? reader.numbering().columns().get(column, reader).filter(_ -> mayBeOfClass(column, reader))
                : Optional.empty();
    }

    void maintain(long tick) {
        if (tick % TICKS_BETWEEN_SWEEPS == 0) {
            values.clear();
            summarizedKeys.clear();
        }
    }
}

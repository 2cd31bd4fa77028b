package io.cutline.joinindex.scan;

import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.joinindex.build.Need;
import io.cutline.joinindex.build.Projections;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.scan.ColumnScanner;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Joins a narrow window of rows, such as the last days', to classes that have a good part of all keys. Slabs hold each key's rows
 * together, so they would test nearly every row. The shards' parts hold them roughly by time, so it reads the window there, and looks
 * up each row's class. Any other join is left to the slabs. See {@code journal/narrow-windows.md}.
 */
final class WindowJoin implements JoinScanner {
    /** Slabs test fewer rows in about a millisecond. */
    private static final Knob MANY_ROWS = new Knob("window_join.many_rows", 1 << 20, 1);

    /** A join to fewer than one key in this many is never looked at, which spares most joins the cost of asking. */
    private static final int KEYS_PER_MEMBER = 4;

    /** A row of a part costs about as much as so many of a slab. With 0, any window is narrow. */
    private static final Knob SLAB_ROWS_PER_ROW = new Knob("window_join.slab_rows_per_row", 24, 0);

    private final JoinScanner slabs;
    private final ScanSpec spec;
    private final IndexJoin join;
    private final Function<Column, SharedField> fields;
    private final Projections projections;

    private WindowJoin(
            JoinScanner slabs,
            ScanSpec spec,
            IndexJoin join,
            Function<Column, SharedField> fields,
            Projections projections) {
        this.slabs = slabs;
        this.spec = spec;
        this.join = join;
        this.fields = fields;
        this.projections = projections;
    }

    /** Gives {@code slabs} itself for a join that needs more of its members than their tags. */
    static JoinScanner before(
            JoinScanner slabs,
            ScanSpec spec,
            List<IndexJoin> joins,
            Function<Column, SharedField> fields,
            Projections projections) {
        IndexJoin join = joins.getFirst();
        boolean possible = joins.size() == 1
                && join.classes().isPresent()
                && !join.givesPlaces()
                && (join.match() == IndexJoin.Match.PAIRS || join.match() == IndexJoin.Match.ROW_ONCE)
                && spec.terms().isEmpty()
                && spec.bloomPredicates().isEmpty()
                && spec.output().contains(join.column())
                && !spec.columns().get(join.column()).isNested();
        return possible ? new WindowJoin(slabs, spec, join, fields, projections) : slabs;
    }

    @Override
    public Optional<Morsels> open(List<ShardReader> readers, int fromPlace, int toPlace, MemoryAccount memory) {
        return (fromPlace == 0 && toPlace > 0 ? openWindow(readers, memory) : Optional.<Morsels>empty())
                .or(() -> slabs.open(readers, fromPlace, toPlace, memory));
    }

    private Optional<Morsels> openWindow(List<ShardReader> readers, MemoryAccount memory) {
        SharedField key = fields.apply(spec.columns().get(join.column()));
        int keys = projections.knownKeys(key).orElse(0);
        if (keys == 0 || (long) KEYS_PER_MEMBER * join.members() < keys) {
            return Optional.empty();
        }
        double slabRows = Math.min(1, (double) join.members() / keys)
                * readers.stream().mapToLong(ShardReader::rows).sum();
        ColumnScanner parts = new ColumnScanner(spec, fields);
        if (slabRows < MANY_ROWS.value()
                || !parts.isNarrow(readers, (long) (slabRows / SLAB_ROWS_PER_ROW.value()), key)) {
            return Optional.empty();
        }
        return projections
                .prepare(readers, new Need(key, Set.of(), 0, 0), List.of(join), List.of(key))
                .map(List::getFirst)
                .map(learnt -> new WindowMorsels(
                        parts,
                        readers,
                        join,
                        learnt.choice().orElseThrow(),
                        learnt.learner().ids(),
                        memory));
    }
}

package io.cutline.shard.pinned;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.scan.CodeCondition;
import io.cutline.shard.scan.Condition;
import io.cutline.shard.scan.Filter;
import io.cutline.shard.scan.IsNull;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.lucene.internal.hppc.IntHashSet;

/** One scan and its join, made ready for any {@link PinnedIndex}. Thread-safe. */
final class PinnedJoin {
    final ScanSpec spec;
    final IndexJoin join;
    final IntFunction<SharedField> fields;
    final List<CodeCondition> conditions;
    final List<Expr> residue;
    private final Set<Column> read = new LinkedHashSet<>();

    /** Null until an index is at hand. All indices that have these sets' numbers give the same. */
    private Places places;

    /**
     * Each has an entry for each place.
     *
     * @param homes the first slot with its key
     * @param repeated whether an earlier place has that too
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Places(int[] homes, int[] tags, BitSet repeated) {}

    private PinnedJoin(
            ScanSpec spec,
            IndexJoin join,
            IntFunction<SharedField> fields,
            List<CodeCondition> conditions,
            List<Expr> residue) {
        this.spec = spec;
        this.join = join;
        this.fields = fields;
        this.conditions = conditions;
        this.residue = residue;
        conditions.forEach(condition -> read.add(condition.field().column()));
        residue.forEach(conjunct ->
                Exprs.columns(conjunct).stream().mapToObj(spec.columns()::get).forEach(read::add));
        spec.output().stream()
                .filter(column -> column != join.column())
                .map(spec.columns()::get)
                .forEach(read::add);
    }

    /**
     * Empty if a condition needs more than codes.
     *
     * @param memory is charged for the places
     */
    static Optional<PinnedJoin> of(
            ScanSpec spec, IndexJoin join, IntFunction<SharedField> fields, MemoryAccount memory) {
        Filter filter = Filter.of(spec, fields);
        Column key = spec.columns().get(join.column());
        List<CodeCondition> conditions = new ArrayList<>();
        for (Condition condition : filter.conditions()) {
            if (!(condition instanceof CodeCondition byCodes)
                    || !Numberings.canNumber(byCodes.field().column())
                    || byCodes.field().column().isId()) {
                return Optional.empty();
            }
            // Every row of the index has a key.
            if (!(byCodes instanceof IsNull test
                    && !test.wanted()
                    && test.field().column().equals(key))) {
                conditions.add(byCodes);
            }
        }
        memory.add(2L * Integer.BYTES * join.size());
        return Optional.of(new PinnedJoin(spec, join, fields, conditions, filter.residue()));
    }

    List<NumberSet> sets() {
        return join.sets();
    }

    /** Those that an index must have. */
    List<Column> columns(boolean withShard) {
        List<Column> all = new ArrayList<>(read);
        if (withShard) {
            all.add(Column.SHARD);
        }
        return all;
    }

    synchronized Places placesIn(OriginNumbers numbers) {
        if (places == null) {
            places = CpuScheduler.keepingCore(() -> open(numbers));
        }
        return places;
    }

    private Places open(OriginNumbers numbers) {
        int[] homes = new int[join.size()];
        int[] tags = new int[homes.length];
        var slots = new NumberSet.Sink() {
            int place;
            int firstSlot;
            int codeBase;

            @Override
            public void add(int block, long keys, int code) {
                for (long left = keys; left != 0; left &= left - 1, place++) {
                    homes[place] = firstSlot + (block << 6 | Long.numberOfTrailingZeros(left));
                    tags[place] = join.givesPlaces() ? place : codeBase + code;
                }
            }
        };
        for (int set = 0; set < sets().size(); set++) {
            slots.firstSlot = numbers.firstSlotOf(sets().get(set).extent().name());
            slots.codeBase = join.codeBases()[set];
            sets().get(set).forEach(slots);
        }
        BitSet repeated = new BitSet();
        IntHashSet seen = new IntHashSet();
        for (int place = 0; place < homes.length; place++) {
            if (numbers.isShared(homes[place])) {
                homes[place] = numbers.homeOf(homes[place]);
                repeated.set(place, !seen.add(homes[place]));
            }
        }
        return new Places(homes, tags, repeated);
    }
}

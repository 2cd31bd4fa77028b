package io.cutline.shard.pinned;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.scan.BatchBuilder;
import io.cutline.shard.scan.Filter;
import io.cutline.shard.scan.Scan;
import io.cutline.shard.scan.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.ArrayUtil;

/** Finds the rows at a pin that pass a filter, and gathers their values. Rows with equal values share them, while those are few. For one thread. */
final class PinnedSelector implements AutoCloseable {
    private static final int MOST_SHARED_ROWS = 1 << 12;
    private static final int WORKING_BYTES_PER_MEMBER = 32;

    private final List<SharedField> output;
    private final MemoryAccount memory;
    private final Reservation working;
    private final Scan scan;
    private final BatchBuilder page;
    private final List<Batch> batches = new ArrayList<>();
    private int valueRows;

    /** Null once the values have turned out to be many. */
    private List<Axis> axes;

    private final long[] scratch = new long[Scan.RUN_ROWS];
    private final int[] ranked = new int[Scan.RUN_ROWS];
    private final int[] codes = new int[Scan.RUN_ROWS];

    /** Each has a number in its upper half, and its row of the values in the lower. */
    private long[] members = {};

    private int size;

    /** @param numbers rising */
    @SuppressWarnings("ArrayRecordComponent")
    record Members(int[] numbers, int[] codes) {}

    PinnedSelector(ScanSpec spec, Column key, IntFunction<SharedField> fields, MemoryAccount memory) {
        this.memory = memory;
        output = spec.output().stream().map(fields::apply).toList();
        working = new Reservation(memory);
        scan = new Scan(Filter.of(spec, fields), fields, memory);
        page = new BatchBuilder(output, memory);
        boolean mayBeFew = output.stream()
                .map(SharedField::column)
                .allMatch(column -> Numberings.canNumber(column) && !column.isId() && !column.equals(key));
        axes = mayBeFew ? output.stream().map(Axis::new).toList() : null;
    }

    Members select(ShardReader reader, RowRanks ranks, IntPredicate isWanted) {
        size = 0;
        for (Slice slice : Slice.of(List.of(reader))) {
            scan.all(slice, (_, rows, count) -> {
                ranks.read(slice, rows, count, scratch, ranked, 0);
                int kept = 0;
                for (int i = 0; i < count; i++) {
                    rows[kept] = rows[i];
                    ranked[kept] = ranked[i];
                    kept += isWanted.test(ranked[i]) ? 1 : 0;
                }
                if (kept > 0) {
                    add(slice, rows, kept);
                }
                return true;
            });
        }
        Arrays.sort(members, 0, size);
        Members found = new Members(new int[size], new int[size]);
        for (int i = 0; i < size; i++) {
            found.numbers[i] = (int) (members[i] >>> Integer.SIZE);
            found.codes[i] = (int) members[i];
        }
        return found;
    }

    private void add(Slice slice, int[] rows, int count) {
        if (axes != null && !combine(slice, rows, count)) {
            axes = null;
        }
        working.cover((long) WORKING_BYTES_PER_MEMBER * (size + count));
        members = ArrayUtil.grow(members, size + count);
        int added = 0;
        for (int i = 0; i < count; i++) {
            int code = axes == null ? valueRows : codes[i];
            if (code == valueRows) {
                rows[added++] = rows[i];
                valueRows++;
            }
            members[size++] = (long) ranked[i] << Integer.SIZE | code;
        }
        page.addAll(slice, rows, added, this::keep);
    }

    /** Numbers the rows' combinations of values in order of their first appearance, as the rows of the values are. False if it cannot. */
    private boolean combine(Slice slice, int[] rows, int count) {
        Arrays.fill(codes, 0, count, 0);
        for (Axis axis : axes) {
            if (valueRows > MOST_SHARED_ROWS || !axis.refine(slice, rows, count)) {
                return false;
            }
        }
        return true;
    }

    /** One column of the output. */
    private final class Axis {
        private final SharedField field;

        /** For each combination of the columns before: what it becomes with each code of this one, and with NULL. Each is one too high. */
        private final List<LongIntHashMap> byCode = new ArrayList<>();

        private int[] byNull = {};
        private Dictionary dictionary;
        private int combinations;

        Axis(SharedField field) {
            this.field = field;
        }

        boolean refine(Slice slice, int[] rows, int count) {
            CodeReader column = slice.codesFor(field, rows, count);
            if (column == null || (combinations > 0 && !Objects.equals(column.dictionary(), dictionary))) {
                return false;
            }
            dictionary = column.dictionary();
            column.read(rows, count, scratch, 0);
            for (int i = 0; i < count; i++) {
                codes[i] = after(codes[i], column.isNull(rows[i]), scratch[i]);
            }
            return true;
        }

        private int after(int earlier, boolean isNull, long code) {
            while (byCode.size() <= earlier) {
                byCode.add(new LongIntHashMap());
                byNull = ArrayUtil.grow(byNull, byCode.size());
            }
            int known = isNull ? byNull[earlier] : byCode.get(earlier).get(code);
            if (known > 0) {
                return known - 1;
            } else if (isNull) {
                byNull[earlier] = combinations + 1;
            } else {
                byCode.get(earlier).put(code, combinations + 1);
            }
            return combinations++;
        }
    }

    private boolean keep(Batch rows) {
        memory.add(rows.sizeInBytes());
        return batches.add(rows);
    }

    /** Of all that it has selected. They stay charged. */
    Batch values() {
        if (page.rows() > 0) {
            keep(page.build());
        }
        return Batch.concat(output.stream().map(field -> field.column().type()).toList(), batches);
    }

    @Override
    public void close() {
        working.close();
    }
}

package io.cutline.shard.scan;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.knob.Knob;
import io.cutline.core.settings.NodeSetting;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.column.StretchTotals;
import io.cutline.shard.join.Totaller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts and sums the rows of one slice of a segment that pass a filter, by a column of few values. Where most of a stretch passes, it
 * takes the {@link StretchTotals} and reads only the rows that fail. See {@code journal/few-groups.md}. For one thread.
 */
final class SliceTotals {
    /** Fewer rows are given as they are in under a tenth of a millisecond. */
    private static final Knob LEAST_ROWS = new Knob("slice_totals.least_rows", 1 << 13, 1);

    private static final Knob STRETCH_BLOCKS = new Knob("slice_totals.stretch_blocks", 64, 1);

    /** With one summed column, the stored totals then take under a byte a row. */
    private static final int MOST_GROUPS = 128;

    private static final boolean KEEPS_TOTALS = NodeSetting.STORED_SUMS.choice().equals("on");

    private final Slice slice;
    private final Optional<SharedField> groupBy;
    private final List<SharedField> summedFields;

    /** Null if all rows are one group. Otherwise group 0 is NULL, and the others count from its lowest code. */
    private final Codes keys;

    private final List<Codes> summed;
    private final int groups;
    private final int stretchBlocks = STRETCH_BLOCKS.value();
    private final int[] rows = new int[stretchBlocks * Codes.BLOCK_ROWS];
    private final int[] groupOf = new int[rows.length];
    private final long[] values = new long[rows.length];
    private long visited;

    private SliceTotals(
            Slice slice,
            Optional<SharedField> groupBy,
            List<SharedField> summedFields,
            Codes keys,
            List<Codes> summed) {
        this.slice = slice;
        this.groupBy = groupBy;
        this.summedFields = summedFields;
        this.keys = keys;
        this.summed = summed;
        groups = keys == null || keys.min() > keys.max() ? 1 : (int) (keys.max() - keys.min()) + 2;
    }

    /** Whether it is worth asking {@link #of}, which may load columns. */
    static boolean suits(Slice slice) {
        return slice.part().isSealed() && slice.from() == 0 && slice.rows() >= LEAST_ROWS.value();
    }

    /**
     * Empty if the groups may be many, or a sum might overflow.
     *
     * @param output what the request's positions are of
     */
    static Optional<SliceTotals> of(Slice slice, List<SharedField> output, Totaller.Request request) {
        Optional<SharedField> groupBy =
                request.groupBy().stream().mapToObj(output::get).findAny();
        if (groupBy.isPresent() && !mayGroup(slice, groupBy.get())) {
            return Optional.empty();
        }
        Codes keys = groupBy.map(slice::codes).orElse(null);
        if (groupBy.isPresent() && (keys == null || !hasFewValues(keys))) {
            return Optional.empty();
        }
        List<SharedField> fields = request.summed().stream().map(output::get).toList();
        List<Codes> summed = fields.stream().map(slice::codes).toList();
        return summed.stream().allMatch(SliceTotals::cannotOverflow)
                ? Optional.of(new SliceTotals(slice, groupBy, fields, keys, summed))
                : Optional.empty();
    }

    private static boolean mayGroup(Slice slice, SharedField field) {
        Type type = field.column().type();
        return type.storage() == Type.Storage.LONG
                || (type == Type.TEXT
                        && !field.column().isId()
                        && !field.column().fullText()
                        && !slice.part().hasManyKeywords(field.column()));
    }

    private static boolean hasFewValues(Codes codes) {
        return (codes.min() > codes.max() || Long.compareUnsigned(codes.max() - codes.min(), MOST_GROUPS - 1) < 0)
                && (codes.dictionary() == null || codes.dictionary().longest() <= CodedText.LONGEST);
    }

    private static boolean cannotOverflow(Codes codes) {
        long most = Long.MAX_VALUE / Math.max(1, codes.size());
        return codes.min() >= -most && codes.max() <= most;
    }

    long visited() {
        return visited;
    }

    /** As {@link Totaller#total}. The filter {@linkplain SliceFilter#decidesByBlocks decides by blocks}. */
    Batch total(SliceFilter filter) {
        long[] totals = new long[groups * (1 + 2 * summed.size())];
        Optional<StretchTotals> stored = KEEPS_TOTALS ? stored(totals.length) : Optional.empty();
        long[] masks = new long[stretchBlocks];
        boolean skips = filter.skipsBlocks();
        for (int stretch = 0; stretch < Math.ceilDiv(slice.to(), rows.length); stretch++) {
            int passing = 0;
            for (int i = 0, block = stretch * stretchBlocks; i < masks.length; i++, block++) {
                boolean mayPass = block < Codes.blocks(slice.to()) && (!skips || filter.mayPass(block));
                masks[i] = mayPass ? filter.passing(block, 0, slice.to()) : 0;
                passing += Long.bitCount(masks[i]);
                visited += mayPass ? Math.min(Codes.BLOCK_ROWS, slice.to() - block * Codes.BLOCK_ROWS) : 0;
            }
            Effort.spend(masks.length + passing);
            if (stored.isPresent() && 2 * passing > rows.length) {
                addByDifference(stored.get(), stretch, masks, totals);
            } else if (passing > 0) {
                add(stretch, masks, 1, totals);
            }
        }
        return toRows(totals);
    }

    /** They are kept with the first column that is read. If none is, there is nothing to spare. */
    private Optional<StretchTotals> stored(int width) {
        var kind = new StretchTotals.Kind(
                groupBy.map(SharedField::column),
                Optional.ofNullable(keys).map(Codes::dictionary).map(dictionary -> dictionary.identity),
                summedFields.stream().map(SharedField::column).toList(),
                rows.length);
        return Stream.concat(summedFields.stream(), groupBy.stream())
                .findFirst()
                .flatMap(field -> slice.part().columns().get(field).side().totals(kind, width));
    }

    /** Rows beyond the slice are in the stored totals too, and fail. */
    private void addByDifference(StretchTotals stored, int stretch, long[] masks, long[] totals) {
        long[] whole = stored.of(stretch);
        long[] existing = new long[masks.length];
        for (int i = 0; i < masks.length; i++) {
            long left = slice.part().rows() - (long) stretch * rows.length - (long) i * Codes.BLOCK_ROWS;
            existing[i] = left >= Codes.BLOCK_ROWS ? -1 : left <= 0 ? 0 : ~(-1L << left);
            masks[i] = ~masks[i] & existing[i];
        }
        if (whole == null) {
            whole = new long[totals.length];
            add(stretch, existing, 1, whole);
            stored.keep(stretch, whole);
        }
        for (int i = 0; i < totals.length; i++) {
            totals[i] += whole[i];
        }
        add(stretch, masks, -1, totals);
    }

    /** The totals are each group's rows, and then for each summed column each group's NULLs and each group's sum. */
    private void add(int stretch, long[] masks, long sign, long[] totals) {
        int count = 0;
        for (int i = 0; i < masks.length; i++) {
            count = SliceFilter.list(stretch * stretchBlocks + i, masks[i], rows, count);
        }
        findGroups(count);
        for (int i = 0; i < count; i++) {
            totals[groupOf[i]] += sign;
        }
        for (int column = 0; column < summed.size(); column++) {
            Codes codes = summed.get(column);
            int nulls = groups * (1 + 2 * column);
            codes.read(rows, count, values, 0);
            for (int i = 0; codes.hasNulls() && i < count; i++) {
                if (codes.isNull(rows[i])) {
                    totals[nulls + groupOf[i]] += sign;
                    values[i] = 0;
                }
            }
            for (int i = 0; i < count; i++) {
                totals[nulls + groups + groupOf[i]] += sign * values[i];
            }
        }
    }

    private void findGroups(int count) {
        if (groups == 1) {
            return;
        }
        keys.read(rows, count, values, 0);
        long lowest = keys.min();
        boolean hasNulls = keys.hasNulls();
        for (int i = 0; i < count; i++) {
            groupOf[i] = hasNulls && keys.isNull(rows[i]) ? 0 : (int) (values[i] - lowest) + 1;
        }
    }

    private Batch toRows(long[] totals) {
        int[] present =
                IntStream.range(0, groups).filter(group -> totals[group] > 0).toArray();
        List<Vector> columns = new ArrayList<>();
        groupBy.ifPresent(field -> columns.add(keysOf(present, field.column().type())));
        columns.add(column(present, group -> totals[group]));
        for (int column = 0; column < summed.size(); column++) {
            int nulls = groups * (1 + 2 * column);
            columns.add(column(present, group -> totals[group] - totals[nulls + group]));
            columns.add(column(present, group -> totals[nulls + groups + group]));
        }
        return new Batch(present.length, columns);
    }

    private static Vector column(int[] present, IntToLongFunction value) {
        return new LongVector(
                Type.BIGINT, Arrays.stream(present).mapToLong(value).toArray(), null);
    }

    private Vector keysOf(int[] present, Type type) {
        VectorBuilder built = new VectorBuilder(type, present.length);
        for (int group : present) {
            long code = keys.min() + group - 1;
            if (group == 0) {
                built.addNull();
            } else if (type == Type.TEXT) {
                built.add(keys.dictionary().value((int) code));
            } else {
                built.addLong(code);
            }
        }
        return built.build();
    }
}

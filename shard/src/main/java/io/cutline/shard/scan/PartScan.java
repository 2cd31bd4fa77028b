package io.cutline.shard.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/** A scan for a caller that has a layout of its own: it finds rows without reading them, and reads rows that were found elsewhere. Thread-safe. */
public final class PartScan {
    private final IntFunction<SharedField> fields;
    private final Filter filter;
    private final Function<Column, SharedField> sharedFields;

    public PartScan(ScanSpec spec, Function<Column, SharedField> sharedFields) {
        this.fields = position -> sharedFields.apply(spec.columns().get(position));
        this.filter = Filter.of(spec, fields);
        this.sharedFields = sharedFields;
    }

    /** The values that pass a condition on one column, of which NULL is none. */
    public sealed interface Passing {
        /** Whether it names its values one by one. */
        default boolean isList() {
            return !(this instanceof Ranges(long[] lows, long[] highs)) || Arrays.equals(lows, highs);
        }

        /** Of codes, rising and apart, with both ends included. */
        record Ranges(long[] lows, long[] highs) implements Passing {}

        record Texts(Set<String> texts) implements Passing {}
    }

    /** Empty unless the condition is a range or a list. */
    public Optional<Passing> valuesPassing(Expr condition) {
        return new Recogniser(fields).condition(condition, false).map(known -> switch (known) {
            case InRanges ranges -> new Passing.Ranges(ranges.lows(), ranges.highs());
            case InList list
            when !list.negated() && list.field().dictionary() != null ->
                new Passing.Texts(list.values().strings());
            case InList list
            when !list.negated() -> {
                long[] codes =
                        Arrays.stream(list.values().in(null).codes()).sorted().toArray();
                yield new Passing.Ranges(codes, codes);
            }
            default -> null;
        });
    }

    public interface Matches {
        void accept(Part part, int[] rows, int count);
    }

    public void find(ShardReader reader, MemoryAccount memory, Matches out) {
        Scan scan = new Scan(filter, fields, memory);
        for (Slice slice : Slice.of(List.of(reader))) {
            scan.all(slice, (_, rows, count) -> {
                out.accept(slice.part(), rows, count);
                return true;
            });
        }
    }

    /** Gives those of some rows that pass the filter. They are known by their sequence numbers, which rise, and the reader sees them all. */
    public void keep(ShardReader reader, long[] seqNos, MemoryAccount memory, LongConsumer passed) {
        long[] scratch = new long[Scan.RUN_ROWS];
        Residue residue = filter.residue().isEmpty() ? null : new Residue(filter.residue(), fields, memory);
        forEachRun(reader, seqNos, slice -> {
            SliceFilter tests = SliceFilter.bind(filter.conditions(), slice, memory, scratch);
            return rows -> {
                int kept = tests == null ? 0 : tests.keep(-1, rows, rows.length);
                kept = residue == null || kept == 0 ? kept : residue.keep(slice, rows, kept);
                Arrays.stream(rows, 0, kept).mapToLong(slice.part()::seqNo).forEach(passed);
            };
        });
    }

    /** Gives some columns of such rows, in order, whether or not they pass. */
    public void read(
            ShardReader reader, long[] seqNos, List<Column> columns, MemoryAccount memory, Consumer<Batch> out) {
        BatchBuilder page = new BatchBuilder(columns.stream().map(sharedFields).toList(), memory);
        forEachRun(
                reader,
                seqNos,
                slice -> rows -> page.addAll(slice, rows, rows.length, full -> {
                    out.accept(full);
                    return true;
                }));
        if (page.rows() > 0) {
            out.accept(page.build());
        }
        page.release();
    }

    private static void forEachRun(ShardReader reader, long[] seqNos, Function<Slice, Consumer<int[]>> open) {
        int next = 0;
        for (Slice slice : Slice.of(List.of(reader))) {
            Part part = slice.part();
            int found = Arrays.binarySearch(seqNos, next, seqNos.length, part.seqNo(slice.to() - 1));
            int end = found >= 0 ? found + 1 : ~found;
            Consumer<int[]> out = next < end ? open.apply(slice) : null;
            while (next < end) {
                int[] rows = new int[Math.min(Scan.RUN_ROWS, end - next)];
                for (int i = 0; i < rows.length; i++) {
                    long guess = i == 0 ? 0 : rows[i - 1] + seqNos[next] - seqNos[next - 1];
                    rows[i] = rowOf(part, seqNos[next++], (int) Math.min(guess, slice.to() - 1));
                }
                out.accept(rows);
            }
        }
        if (next < seqNos.length) {
            throw noRow(seqNos[next]);
        }
    }

    /** @param guess is right wherever no write has been merged away since the row before */
    private static int rowOf(Part part, long seqNo, int guess) {
        int row = part.seqNo(guess) == seqNo ? guess : part.rowsThrough(seqNo) - 1;
        if (row < 0 || part.seqNo(row) != seqNo) {
            throw noRow(seqNo);
        }
        return row;
    }

    private static IllegalArgumentException noRow(long seqNo) {
        return new IllegalArgumentException("the reader has no row of sequence number " + seqNo);
    }
}

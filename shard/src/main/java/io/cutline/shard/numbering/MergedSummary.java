package io.cutline.shard.numbering;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Several nodes' {@link ClassSummary ClassSummaries} of one cut, from which classes are selected as those nodes would. It never changes. */
public final class MergedSummary extends ChangedRows {
    /** Nodes that have different values may have many more classes together than each has counted. */
    private static final long MOST_COUNTED = 1 << 16;

    private static final int BYTES_PER_VALUE = 160;

    /** @param codesOfParts by part and the place of a code there: its code here */
    @SuppressWarnings("ArrayRecordComponent")
    private record Merged(SharedValues values, int size, int[] before, int[] after, int[][] codesOfParts)
            implements Codes {}

    private final int[] shards;
    private final long[] baseSeqNos;
    private final Vector keys;
    private final byte[] existed;
    private final Map<Column, Merged> columns = new HashMap<>();
    private final Map<List<Column>, ClassCensus> censuses = new HashMap<>();

    /** @param parts at least one */
    public MergedSummary(List<ClassSummary> parts) {
        shards = Ints.concat(parts.stream().map(ClassSummary::shards).toArray(int[][]::new));
        baseSeqNos = Longs.concat(parts.stream().map(ClassSummary::baseSeqNos).toArray(long[][]::new));
        keys = Batch.concat(
                        List.of(parts.getFirst().keys().type()),
                        parts.stream()
                                .map(part -> new Batch(part.keys().size(), List.of(part.keys())))
                                .toList())
                .column(0);
        existed = new byte[keys.size()];
        int next = 0;
        for (ClassSummary part : parts) {
            System.arraycopy(part.existed(), 0, existed, next, part.existed().length);
            next += part.existed().length;
        }
        for (ClassSummary.Codes first : parts.getFirst().columns()) {
            List<ClassSummary.Codes> all = parts.stream()
                    .flatMap(part -> part.columns().stream())
                    .filter(own -> own.column().equals(first.column()))
                    .toList();
            if (all.size() == parts.size()
                    && all.stream().mapToLong(own -> own.codes().size()).sum() <= ValueTable.MOST_TEXTS) {
                columns.put(first.column(), merge(all));
            }
        }
        for (ClassSummary.Counts first : parts.getFirst().counts()) {
            List<ClassSummary.Counts> all = parts.stream()
                    .flatMap(part -> part.counts().stream())
                    .filter(own -> own.by().equals(first.by()))
                    .toList();
            if (all.size() == parts.size() && columns.keySet().containsAll(first.by())) {
                addUp(all).ifPresent(census -> censuses.put(first.by(), census));
            }
        }
    }

    private Merged merge(List<ClassSummary.Codes> parts) {
        var values = new SharedValues(parts.getFirst().column().type());
        int[][] codesOfParts = new int[parts.size()][];
        int[] before = new int[keys.size()];
        int[] after = new int[keys.size()];
        for (int part = 0, change = 0; part < codesOfParts.length; part++) {
            ClassSummary.Codes own = parts.get(part);
            codesOfParts[part] = values.takeIn(own.codes());
            for (int row = 0; row < own.before().length; row++, change++) {
                before[change] = codesOfParts[part][own.before()[row]];
                after[change] = codesOfParts[part][own.after()[row]];
            }
        }
        return new Merged(values, values.size(), before, after, codesOfParts);
    }

    private Optional<ClassCensus> addUp(List<ClassSummary.Counts> parts) {
        List<Merged> by = parts.getFirst().by().stream().map(columns::get).toList();
        int[] sizes = by.stream().mapToInt(Merged::size).toArray();
        double classes = Arrays.stream(sizes).asDoubleStream().reduce(1, (one, other) -> one * other);
        if (classes > MOST_COUNTED) {
            return Optional.empty();
        }
        var census = new ClassCensus(sizes, new long[(int) classes]);
        for (int part = 0; part < parts.size(); part++) {
            List<int[]> codes = new ArrayList<>();
            for (Merged column : by) {
                codes.add(column.codesOfParts[part]);
            }
            int[][] offsets = census.offsetsOf(codes);
            long[] rows = parts.get(part).rows();
            for (int place = 0; place < rows.length; place++) {
                int here = 0;
                for (int column = offsets.length - 1, rest = place; column >= 0; rest /= offsets[column--].length) {
                    here += offsets[column][rest % offsets[column].length];
                }
                census.rows()[here] += rows[place];
            }
        }
        return Optional.of(census);
    }

    /** Empty if some node left out one of the selector's columns, or if the tags would be too many. */
    Optional<ClassSelection> select(ClassSelector selector, MemoryAccount memory) {
        if (!columns.keySet().containsAll(selector.columns())) {
            return Optional.empty();
        }
        return selector.select(
                this,
                selector.columns().stream().map(columns::get).toList(),
                Optional.ofNullable(censuses.get(selector.filtered())),
                memory);
    }

    /** About what it takes of the heap. */
    public long bytes() {
        long bytes = keys.heldBytes();
        for (Merged column : columns.values()) {
            bytes += 8L * keys.size()
                    + (long) (BYTES_PER_VALUE + Integer.BYTES * column.codesOfParts.length) * column.size;
        }
        for (ClassCensus census : censuses.values()) {
            bytes += (long) Long.BYTES * census.rows().length;
        }
        return bytes;
    }

    @Override
    int[] shardNumbers() {
        return shards;
    }

    @Override
    long[] baseSeqNos() {
        return baseSeqNos;
    }

    @Override
    int count() {
        return keys.size();
    }

    @Override
    boolean hadRow(int change) {
        return (existed[change] & ClassSummary.AT_BASE) != 0;
    }

    @Override
    boolean hasRow(int change) {
        return (existed[change] & ClassSummary.AT_CUT) != 0;
    }

    @Override
    Optional<Vector> keysOf(int[] changes, Column key) {
        return Optional.of(keys.gather(changes, changes.length));
    }
}

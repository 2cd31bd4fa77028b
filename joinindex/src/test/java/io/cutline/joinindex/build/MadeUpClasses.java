package io.cutline.joinindex.build;

import static io.cutline.joinindex.build.MadeUpOrigin.NONE;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.numbering.ChangedKeys;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassCode;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.ClassRows;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.PassingClasses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The classes of a {@link MadeUpOrigin}: as they were when its log began, at the sequence number 0, and each change since. */
final class MadeUpClasses {
    private static final List<ClassCode> CODES =
            IntStream.range(0, 64).mapToObj(value -> ClassCode.of((long) value)).toList();

    private record Change(long seqNo, int key, int columns, boolean joins) {}

    private final MadeUpOrigin origin;
    private final int[] valueCounts;
    private final int[][] first;
    private final List<List<Change>> logs;
    private final long[] seqNos;

    /** @param valueCounts how many values each column has */
    MadeUpClasses(MadeUpOrigin origin, int... valueCounts) {
        this.origin = origin;
        this.valueCounts = valueCounts;
        first = Arrays.stream(origin.columns).map(int[]::clone).toArray(int[][]::new);
        Arrays.setAll(
                first, shard -> Arrays.copyOf(first[shard], origin.extent(shard).count()));
        logs = Stream.<List<Change>>generate(ArrayList::new).limit(first.length).toList();
        seqNos = new long[first.length];
    }

    /** Says that a write takes a row out of a class and puts one into another. Either may be {@link MadeUpOrigin#NONE}. */
    void log(int shard, int oldKey, int oldColumns, int key, int columns) {
        long seqNo = ++seqNos[shard];
        if (oldKey != NONE && oldColumns != NONE) {
            logs.get(shard).add(new Change(seqNo, oldKey, oldColumns, false));
        }
        if (key != NONE && columns != NONE) {
            logs.get(shard).add(new Change(seqNo, key, columns, true));
        }
    }

    private static Column column(int position) {
        return new Column("c" + position, Type.BIGINT);
    }

    private static ClassRows rows(List<Column> columns, int[] packed) {
        return new ClassRows(
                columns.stream().map(_ -> CODES).toList(),
                columns.stream()
                        .map(column -> Arrays.stream(packed)
                                .map(all ->
                                        MadeUpOrigin.column(all, column.name().charAt(1) - '0'))
                                .toArray())
                        .toList());
    }

    ClassPage page(ClassSource.Subject subject, int shard) {
        IntStream.Builder runs = IntStream.builder();
        IntStream.Builder classes = IntStream.builder();
        int[] own = Arrays.copyOf(first[shard], origin.extent(shard).count());
        Arrays.fill(own, first[shard].length, own.length, NONE);
        for (int from = 0, to = 0; from < own.length; from = to) {
            while (to < own.length && own[to] == own[from]) {
                to++;
            }
            runs.add(own[from] == NONE ? ~(to - from) : to - from);
            if (own[from] != NONE) {
                classes.add(own[from]);
            }
        }
        return new ClassPage(
                origin.extent(shard),
                0,
                0,
                runs.build().toArray(),
                rows(subject.columns(), classes.build().toArray()));
    }

    /** Only for an origin whose keys are domains. */
    ClassChanges changes(ClassSource.Subject subject, ClassSource.ChangesWanted wanted) {
        List<Change> some = logs.get(wanted.shard()).stream()
                .filter(change -> change.seqNo > wanted.afterSeqNo() && change.seqNo <= wanted.throughSeqNo())
                .toList();
        byte[] joins = new byte[some.size()];
        IntStream.range(0, joins.length).forEach(i -> joins[i] = (byte) (some.get(i).joins ? 1 : 0));
        return new ClassChanges(
                wanted.throughSeqNo(),
                some.stream().mapToLong(Change::seqNo).toArray(),
                joins,
                Vector.of(
                        Type.TEXT,
                        some.stream()
                                .<Object>map(change -> MadeUpData.spell(change.key))
                                .toList()),
                rows(subject.columns(), some.stream().mapToInt(Change::columns).toArray()));
    }

    /**
     * The members as they were so many writes of each shard ago.
     *
     * @param ranges for some columns, the lowest value and the highest
     * @param tagged the column whose value is the tag, or {@link MadeUpOrigin#NONE}
     */
    ClassSet select(Map<Integer, int[]> ranges, int tagged, long writesAgo) {
        List<PassingClasses.Axis> axes = new ArrayList<>();
        List<PassingClasses.Side> sides = new ArrayList<>();
        new TreeMap<>(ranges).forEach((position, range) -> {
            sides.add(new PassingClasses.Side(
                    axes.size(), IntStream.rangeClosed(0, range[1] - range[0]).toArray()));
            axes.add(new PassingClasses.Axis(
                    column(position), CODES.subList(range[0], range[1] + 1), false, valueCounts[position]));
        });
        if (tagged != NONE) {
            axes.add(new PassingClasses.Axis(
                    column(tagged), CODES.subList(0, valueCounts[tagged]), true, valueCounts[tagged]));
        }
        long[] cut =
                Arrays.stream(seqNos).map(last -> Math.max(0, last - writesAgo)).toArray();
        var none = new ChangedKeys(Vector.of(origin.origin.key().type(), List.of()), new int[0]);
        return new ClassSet(
                new PassingClasses(axes, List.of(new PassingClasses.Box(sides))), 0, cut, cut, none, 1, false, 1);
    }
}

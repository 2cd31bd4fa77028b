package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.shard.numbering.OrderedColumns.Ordered;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.BytesRef;

/**
 * The numbers of some shards whose rows differ between each shard's base and one cut. All queries at that cut share it, so none of them
 * has to look at a shard. Thread-safe.
 */
final class RecentChanges extends ChangedRows {
    /** Each shard keeps a count for each class, and each cut adds those up. */
    private static final int MOST_COUNTED_BITS = 14;

    /**
     * One column of the changed numbers' rows, with 0 where there is no row.
     *
     * @param own the column of each shard, and {@code shared} the code here of each of its codes
     */
    record Coded(SharedValues values, int size, int[] before, int[] after, Ordered[] own, int[][] shared)
            implements Codes {}

    /** @param end of its numbers among those of all the shards */
    private record OfShard(Numbering numbering, Tail.Seen seen, int end) {}

    private final List<OfShard> shards = new ArrayList<>();
    private final int[] shardNumbers;
    private final long[] baseSeqNos;

    // By changed number: the slots of its rows, if any, and its key once that has been read.
    private final int[] before;
    private final int[] after;
    private final BytesRef[] keys;

    private final Map<Column, Optional<Coded>> columns = new ConcurrentHashMap<>();
    private final Map<List<Column>, Optional<ClassCensus>> censuses = new ConcurrentHashMap<>();

    /** @param baseSeqNos one for each reader, within its epoch and no later than it */
    RecentChanges(List<NumberedReader> readers, long[] baseSeqNos) {
        this.baseSeqNos = baseSeqNos;
        shardNumbers =
                readers.stream().mapToInt(reader -> reader.reader().shard()).toArray();
        IntArrayList oldSlots = new IntArrayList();
        IntArrayList newSlots = new IntArrayList();
        for (NumberedReader reader : readers) {
            long writes = baseSeqNos[shards.size()] - reader.numbering().epoch().seqNo();
            list(reader.seen(), Math.toIntExact(writes), oldSlots, newSlots);
            shards.add(new OfShard(reader.numbering(), reader.seen(), oldSlots.size()));
        }
        before = oldSlots.toArray();
        after = newSlots.toArray();
        keys = new BytesRef[before.length];
    }

    /** A row that ended and the one that took its number make one change. */
    private static void list(Tail.Seen seen, int baseWrites, IntArrayList oldSlots, IntArrayList newSlots) {
        IntIntHashMap changeOfNumber = new IntIntHashMap(seen.writes() - baseWrites);
        for (int write = baseWrites; write < seen.writes(); write++) {
            int ended = seen.endedSlots()[write];
            if (ended != Tail.NONE && ended < seen.sorted() + baseWrites) {
                changeOfNumber.put(seen.numberOf(ended), oldSlots.size());
                oldSlots.add(ended);
                newSlots.add(Tail.NONE);
            }
            int added = seen.sorted() + write;
            if (seen.isVisible(added)) {
                int change = changeOfNumber.getOrDefault(seen.numberOf(added), oldSlots.size());
                if (change == oldSlots.size()) {
                    oldSlots.add(Tail.NONE);
                    newSlots.add(Tail.NONE);
                }
                newSlots.set(change, added);
            }
        }
    }

    @Override
    int[] shardNumbers() {
        return shardNumbers;
    }

    @Override
    long[] baseSeqNos() {
        return baseSeqNos;
    }

    @Override
    int count() {
        return before.length;
    }

    @Override
    boolean hadRow(int change) {
        return before[change] != Tail.NONE;
    }

    @Override
    boolean hasRow(int change) {
        return after[change] != Tail.NONE;
    }

    NumberingName nameAt(int position) {
        return shards.get(position).numbering().name();
    }

    /** What {@code make} gave for the column when it was first asked for. */
    Optional<Coded> column(Column column, Supplier<Optional<Coded>> make) {
        Optional<Coded> known = columns.getOrDefault(column, Optional.empty());
        if (known.isEmpty() && !columns.containsKey(column)) {
            known = make.get();
            columns.put(column, known);
        }
        return known;
    }

    /**
     * Reads a column. Empty if some shard lacks it as far back as its base.
     *
     * @param ordered gives it for the shard at a position
     */
    Optional<Coded> read(SharedValues values, Function<Integer, Optional<Ordered>> ordered) {
        int[] oldCodes = new int[before.length];
        int[] newCodes = new int[before.length];
        Ordered[] all = new Ordered[shards.size()];
        int[][] allShared = new int[all.length][];
        for (int position = 0, change = 0; position < shards.size(); position++) {
            Ordered own = ordered.apply(position).orElse(null);
            if (own == null || own.floorSeqNo() > baseSeqNos[position]) {
                return Optional.empty();
            }
            int[] shared = values.takeIn(own.values());
            all[position] = own;
            allShared[position] = shared;
            for (; change < shards.get(position).end(); change++) {
                oldCodes[change] =
                        before[change] == Tail.NONE ? 0 : shared[own.planes().get(before[change])];
                newCodes[change] =
                        after[change] == Tail.NONE ? 0 : shared[own.planes().get(after[change])];
            }
        }
        return Optional.of(new Coded(values, values.size(), oldCodes, newCodes, all, allShared));
    }

    /**
     * The rows at the cut, by some columns. Empty if their classes are too many to count.
     *
     * @param coded one for each of the columns
     * @param countsOf gives what a numbering keeps by those
     */
    Optional<ClassCensus> census(List<Column> by, List<Coded> coded, Function<Numbering, ClassCounts> countsOf) {
        return CpuScheduler.keepingCore(() -> censuses.computeIfAbsent(by, _ -> takeCensus(coded, countsOf)));
    }

    private Optional<ClassCensus> takeCensus(List<Coded> coded, Function<Numbering, ClassCounts> countsOf) {
        int[] sizes = coded.stream().mapToInt(Coded::size).toArray();
        if (Arrays.stream(sizes).map(ClassCounts::widthFor).sum() > MOST_COUNTED_BITS) {
            return Optional.empty();
        }
        List<NodeCensus.OfShard> counted = new ArrayList<>(shards.size());
        shards.forEach(
                shard -> counted.add(new NodeCensus.OfShard(new WeakReference<>(shard.numbering()), shard.seen())));
        ClassCounts first = countsOf.apply(shards.getFirst().numbering());
        ClassCensus census = Optional.ofNullable(first.lastOfNode)
                .flatMap(last -> last.movedTo(counted, coded, sizes))
                .orElseGet(() -> addUp(coded, sizes, countsOf));
        first.lastOfNode = new NodeCensus(census, counted, List.copyOf(coded));
        return Optional.of(census);
    }

    private ClassCensus addUp(List<Coded> coded, int[] sizes, Function<Numbering, ClassCounts> countsOf) {
        ClassCensus census =
                new ClassCensus(sizes, new long[Arrays.stream(sizes).reduce(1, Math::multiplyExact)]);
        for (int position = 0; position < shards.size(); position++) {
            List<Ordered> own = new ArrayList<>();
            List<int[]> shared = new ArrayList<>();
            for (Coded column : coded) {
                own.add(column.own()[position]);
                shared.add(column.shared()[position]);
            }
            OfShard shard = shards.get(position);
            countsOf.apply(shard.numbering()).addTo(census.rows(), census.offsetsOf(shared), own, shard.seen());
        }
        return census;
    }

    @Override
    Optional<Vector> keysOf(int[] changes, Column key) {
        VectorBuilder spelled = new VectorBuilder(key.type(), changes.length);
        for (int change : changes) {
            BytesRef one = keyOf(change);
            if (one == null) {
                return Optional.empty();
            } else if (one.length == KeysByNumber.NULL) {
                spelled.add(null);
            } else {
                KeysByNumber.add(key.type(), one.bytes, one.offset, one.length, spelled);
            }
        }
        return Optional.of(spelled.build());
    }

    /**
     * The same, for a caller that wants most of them at one cut after another. A key stays among the changes for some twenty cuts, and
     * is read from its file in only the first.
     *
     * @param lastKeys by numbering and number: those of the last such call, which it replaces with these. No inner map ever changes
     */
    synchronized Optional<Vector> keysOf(
            int[] changes, Column key, Map<Numbering, IntObjectHashMap<BytesRef>> lastKeys) {
        for (int change : changes) {
            OfShard shard = shardOf(change);
            IntObjectHashMap<BytesRef> last = lastKeys.get(shard.numbering());
            if (keys[change] == null && last != null) {
                keys[change] = last.get(numberOf(change, shard));
            }
        }
        Optional<Vector> spelled = keysOf(changes, key);
        int change = 0;
        for (OfShard shard : shards) {
            IntObjectHashMap<BytesRef> known = new IntObjectHashMap<>(shard.end() - change);
            for (; change < shard.end(); change++) {
                int number = numberOf(change, shard);
                if (number < shard.numbering().name().sorted()) {
                    known.put(number, keys[change]);
                }
            }
            lastKeys.put(shard.numbering(), known);
        }
        return spelled;
    }

    private int numberOf(int change, OfShard shard) {
        return shard.seen().numberOf(hadRow(change) ? before[change] : after[change]);
    }

    /** Null if its epoch has been dropped. A NULL key has that for its length. */
    private synchronized BytesRef keyOf(int change) {
        if (keys[change] != null) {
            return keys[change];
        }
        OfShard shard = shardOf(change);
        if (!shard.numbering().acquire()) {
            return null;
        }
        try {
            BytesRef key = shard.numbering().keys(shard.seen()).at(numberOf(change, shard));
            keys[change] = key == null ? new BytesRef() : BytesRef.deepCopyOf(key);
            keys[change].length = key == null ? KeysByNumber.NULL : key.length;
            return keys[change];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            shard.numbering().release();
        }
    }

    private OfShard shardOf(int change) {
        int position = 0;
        while (shards.get(position).end() <= change) {
            position++;
        }
        return shards.get(position);
    }
}

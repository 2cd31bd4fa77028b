package io.cutline.joinindex.build;

import io.cutline.core.data.Column;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.KnownNumbers;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Renumbering;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A large origin for {@link JoinIndexBenchmark}, as plain arrays. Each document has a key and four columns, which are the bytes of an
 * int. It is numbered in the order of those, and then written to.
 */
final class MadeUpOrigin {
    /** For a key that is NULL, and for the columns of a number that has no row. */
    static final int NONE = -1;

    record Document(int id, int key, int columns) {}

    final Origin origin;

    // By shard and then by number.
    final int[][] keys;
    final int[][] columns;

    /** Null until it logs its changes. */
    MadeUpClasses classes;

    private final int[] counts;
    private final int[] numberOfId;
    private final IntFunction<byte[]> spelling;
    private final KnownNumbers[] known;
    private final Renumbering[] renumberings;

    /** @param ordered false to number it in no useful order */
    MadeUpOrigin(
            Column key,
            int shards,
            int size,
            IntFunction<Document> loaded,
            boolean ordered,
            IntFunction<byte[]> spelling) {
        this.spelling = spelling;
        origin = new Origin(new UUID(2, shards), shards, key);
        keys = new int[shards][];
        columns = new int[shards][];
        counts = new int[shards];
        numberOfId = new int[size + size / 8];
        known = new KnownNumbers[shards];
        renumberings = new Renumbering[shards];
        Arrays.fill(numberOfId, NONE);
        IntStream.range(0, shards).parallel().forEach(shard -> {
            keys[shard] = new int[numberOfId.length / shards + 1];
            columns[shard] = new int[keys[shard].length];
            IntStream.iterate(shard, id -> id < size, id -> id + shards)
                    .mapToLong(
                            id -> (ordered ? loaded.apply(id).columns() : Values.mix(id) >>> 33) << Integer.SIZE | id)
                    .sorted()
                    .forEach(ranked -> write(loaded.apply((int) ranked)));
            startEpoch(shard, 1);
        });
    }

    static int column(int columns, int position) {
        return (byte) (columns >> (24 - 8 * position));
    }

    static int with(int columns, int position, int value) {
        return (columns & ~(255 << (24 - 8 * position))) | value << (24 - 8 * position);
    }

    private void startEpoch(int shard, long epoch) {
        var name = new NumberingName(origin.index(), shard, origin.key().name(), epoch, counts[shard], epoch);
        known[shard] = new KnownNumbers(name, new long[] {epoch});
    }

    void write(Document document) {
        int shard = document.id() % counts.length;
        int number = numberOfId[document.id()];
        if (classes != null) {
            classes.log(
                    shard,
                    number == NONE ? NONE : keys[shard][number],
                    number == NONE ? NONE : columns[shard][number],
                    document.key(),
                    document.columns());
        }
        if (number == NONE || keys[shard][number] != document.key()) {
            if (number != NONE) {
                columns[shard][number] = NONE;
            }
            number = counts[shard]++;
            numberOfId[document.id()] = number;
            keys[shard][number] = document.key();
        }
        columns[shard][number] = document.columns();
    }

    Extent extent(int shard) {
        known[shard].add(spell(new NumberSource.Range(known[shard].name(), known[shard].count(), counts[shard])));
        return known[shard].extent();
    }

    /** Sorts a shard's rows afresh. It cannot be written to after that. */
    void renumber(int shard) {
        int[] oldKeys = keys[shard];
        int[] oldColumns = columns[shard];
        Extent previous = extent(shard);
        int[] order = IntStream.range(0, counts[shard])
                .filter(number -> oldColumns[number] != NONE)
                .mapToLong(number -> (long) oldColumns[number] << Integer.SIZE | number)
                .sorted()
                .mapToInt(ranked -> (int) ranked)
                .toArray();
        keys[shard] = Arrays.stream(order).map(number -> oldKeys[number]).toArray();
        columns[shard] = Arrays.stream(order).map(number -> oldColumns[number]).toArray();
        counts[shard] = order.length;
        startEpoch(shard, previous.name().epoch() + 1);
        renumberings[shard] = new Renumbering(known[shard].name(), previous, 0, order);
    }

    KeysByNumber spell(NumberSource.Range range) {
        int shard = range.name().shard();
        int[] lengths = new int[Math.min(range.to(), counts[shard]) - range.from()];
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int i = 0; i < lengths.length; i++) {
            int key = keys[shard][range.from() + i];
            byte[] spelled = key == NONE ? new byte[0] : spelling.apply(key);
            lengths[i] = key == NONE ? KeysByNumber.NULL : spelled.length;
            bytes.writeBytes(spelled);
        }
        return new KeysByNumber(range.name(), range.from(), lengths, bytes.toByteArray());
    }

    Renumbering renumbering(NumberSource.Range range) {
        Renumbering whole = renumberings[range.name().shard()];
        return new Renumbering(
                whole.name(),
                whole.previous(),
                range.from(),
                Arrays.copyOfRange(whole.previousNumbers(), range.from(), range.to()));
    }

    /** Says of a shard's number what its code is, or {@link #NONE} to leave it out. */
    interface Choice {
        int code(int shard, int number, int columns);
    }

    IndexJoin select(int position, Choice choice, boolean places, IndexJoin.Match match) {
        List<NumberSet> sets = IntStream.range(0, counts.length)
                .parallel()
                .mapToObj(shard -> {
                    int[] own = columns[shard];
                    IntUnaryOperator code =
                            number -> own[number] == NONE ? NONE : choice.code(shard, number, own[number]);
                    int[] numbers = IntStream.range(0, counts[shard])
                            .filter(number -> code.applyAsInt(number) != NONE)
                            .toArray();
                    return NumberSet.of(
                            extent(shard),
                            numbers,
                            Arrays.stream(numbers).map(code).toArray());
                })
                .toList();
        return new IndexJoin(position, origin, sets, new int[sets.size()], places, match);
    }
}

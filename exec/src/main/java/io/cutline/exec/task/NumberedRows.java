package io.cutline.exec.task;

import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.exec.keys.KeyField;
import io.cutline.exec.keys.KeyNumbers;
import io.cutline.exec.keys.Translator;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A page of a join's build side, whose keys travel as numbers. Its rows are in order of those, which packs them best.
 *
 * @param others every column but the key
 */
public record NumberedRows(KeyNumbers keys, Batch others) {
    private static final int DIGIT_BITS = 11;

    /** Codes lie close if there is a row for every so many. */
    private static final int CODES_PER_ROW = 256;

    /** What the reader of a scan asks for. */
    public record Wanted(int column, KeyField field) {
        Sink originatingHere(RowCollector page) {
            return rows -> page.accept(rows.with(column, KeyNumbers.originatingHere(rows.column(column))));
        }
    }

    /**
     * Empty unless every key {@link KeyNumbers#canNumber}, in one dictionary of this node.
     *
     * @param sort whether to put them in order. They then have one origin
     * @param memory is left charged for the copy
     */
    public static Optional<NumberedRows> of(List<Batch> batches, Wanted wanted, boolean sort, Memory memory) {
        List<Batch> some = batches.stream().filter(batch -> batch.rows() > 0).toList();
        if (some.isEmpty() || !some.stream().allMatch(batch -> KeyNumbers.canNumber(batch.column(wanted.column)))) {
            return Optional.empty();
        }
        long dictionaries = some.stream()
                .map(batch -> ObjectVector.codesOf(batch.column(wanted.column)).dictionary())
                .distinct()
                .count();
        if (dictionaries > 1) {
            return Optional.empty();
        }
        memory.add(some.stream().mapToLong(Batch::sizeInBytes).sum());
        Batch rows = Batch.concat(typesOf(some.getFirst()), some);
        if (sort) {
            rows = rows.gather(
                    order(ObjectVector.codesOf(rows.column(wanted.column)).codes()), rows.rows());
        }
        List<Vector> others = new ArrayList<>(rows.columns());
        Vector keys = others.remove(wanted.column);
        return Optional.of(new NumberedRows(KeyNumbers.of(keys), new Batch(rows.rows(), others)));
    }

    private static List<Type> typesOf(Batch batch) {
        return batch.columns().stream().map(Vector::type).toList();
    }

    /**
     * The rows in order of their codes. Where codes lie close, a bitmap of them gives each its rank, and the rows that repeat a code
     * follow all the others. That keeps the list of each key's first row regular, so that it too packs well.
     */
    private static int[] order(int[] codes) {
        int highest = Arrays.stream(codes).max().orElseThrow();
        if (highest / CODES_PER_ROW > codes.length) {
            return radixOrder(codes);
        }
        // By code plus one, for NULL's sake.
        long[] bits = new long[(highest + 1) / Long.SIZE + 1];
        BitSet repeats = new BitSet();
        for (int row = 0; row < codes.length; row++) {
            int bit = codes[row] + 1;
            if ((bits[bit >>> 6] >>> bit & 1) != 0) {
                repeats.set(row);
            }
            bits[bit >>> 6] |= 1L << bit;
        }
        int[] bitsBefore = new int[bits.length + 1];
        for (int word = 0; word < bits.length; word++) {
            bitsBefore[word + 1] = bitsBefore[word] + Long.bitCount(bits[word]);
        }
        int[] ranks = new int[codes.length];
        for (int row = 0; row < codes.length; row++) {
            int bit = codes[row] + 1;
            ranks[row] = bitsBefore[bit >>> 6] + Long.bitCount(bits[bit >>> 6] & ((1L << bit) - 1));
        }
        int[] repeated = repeats.stream().toArray();
        int[] byCode = radixOrder(Arrays.stream(repeated).map(row -> codes[row]).toArray());
        for (int i = 0; i < byCode.length; i++) {
            ranks[repeated[byCode[i]]] = bitsBefore[bits.length] + i;
        }
        int[] rows = new int[codes.length];
        for (int row = 0; row < rows.length; row++) {
            rows[ranks[row]] = row;
        }
        return rows;
    }

    /** A radix sort of the positions. Each word has a code plus one in its high half. */
    private static int[] radixOrder(int[] codes) {
        long[] words = new long[codes.length];
        long all = 0;
        for (int row = 0; row < codes.length; row++) {
            words[row] = (codes[row] + 1L) << Integer.SIZE | row;
            all |= words[row];
        }
        long[] spare = new long[codes.length];
        int digitBits = codes.length > 1 << DIGIT_BITS ? DIGIT_BITS : Byte.SIZE;
        int mask = (1 << digitBits) - 1;
        for (int shift = Integer.SIZE; shift < Long.SIZE && all >>> shift != 0; shift += digitBits) {
            int[] starts = new int[mask + 2];
            for (long word : words) {
                starts[((int) (word >>> shift) & mask) + 1]++;
            }
            for (int digit = 1; digit < starts.length; digit++) {
                starts[digit] += starts[digit - 1];
            }
            for (long word : words) {
                spare[starts[(int) (word >>> shift) & mask]++] = word;
            }
            long[] sorted = spare;
            spare = words;
            words = sorted;
        }
        int[] rows = new int[codes.length];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = (int) words[i];
        }
        return rows;
    }

    /** The page as {@link ScanReply.Rows} that stay on this node. Empty if it must be asked for again, as text. */
    public CompletableFuture<Optional<Packed>> translate(Wanted wanted, String from, Translator translator) {
        return translator
                .translate(keys, wanted.field, from)
                .thenApply(translated -> translated.map(column -> {
                    List<Vector> columns = new ArrayList<>(others.columns());
                    columns.add(wanted.column, column);
                    Batch rows = new Batch(others.rows(), columns);
                    return Packed.staying(new ScanReply.Rows(List.of(rows)), rows.sizeInBytes());
                }));
    }
}

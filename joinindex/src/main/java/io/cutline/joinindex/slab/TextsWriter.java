package io.cutline.joinindex.slab;

import com.google.common.primitives.Bytes;
import io.cutline.shard.column.Packing;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;

/** Copies one column of text for a {@link TableWriter}, whose parameters it has. */
final class TextsWriter {
    private static final int ROWS_AT_ONCE = 256;

    private final List<Picked> sources;
    private final int[] order;
    private final long[] values;
    private final NativeMemory memory;
    private final Runnable checkpoint;

    /** By source. Null where it lacks the column. */
    private final Rows.Texts[] texts;

    private final boolean[] occurs = new boolean[1 << Byte.SIZE];
    private final int[] positions = new int[1 << Byte.SIZE];
    private byte[] utf8 = {};
    private int longest;

    /** Keeps the compiler from dropping the reads that only fetch. */
    @SuppressWarnings("unused")
    private long fetched;

    TextsWriter(
            Stored column,
            List<Picked> sources,
            int[] order,
            long[] scratch,
            NativeMemory memory,
            Runnable checkpoint) {
        this.sources = sources;
        this.order = order;
        this.values = scratch;
        this.memory = memory;
        this.checkpoint = checkpoint;
        texts = sources.stream().map(picked -> picked.source().texts(column)).toArray(Rows.Texts[]::new);
    }

    Rows.Texts write() {
        IntStream.range(0, texts.length).forEach(this::survey);
        byte[] alphabet = Bytes.toArray(IntStream.range(0, occurs.length)
                .filter(letter -> occurs[letter])
                .boxed()
                .toList());
        IntStream.range(0, alphabet.length)
                .forEach(position -> positions[Byte.toUnsignedInt(alphabet[position])] = position);
        return (long) longest * ShortTexts.bitsPerLetter(alphabet) < Long.SIZE
                ? writeShort(alphabet)
                : writeLong(alphabet);
    }

    private void survey(int source) {
        if (texts[source] instanceof ShortTexts known) {
            noteLetters(known.alphabet(), known.alphabet().length);
            longest = Math.max(longest, known.longest());
            return;
        }
        readEach(source, (_, length) -> {
            noteLetters(utf8, length);
            longest = Math.max(longest, length);
        });
    }

    private void noteLetters(byte[] letters, int count) {
        for (int i = 0; i < count; i++) {
            occurs[Byte.toUnsignedInt(letters[i])] = true;
        }
    }

    private interface Visitor {
        /** The text is in {@link #utf8}. */
        void visit(int picked, int length);
    }

    private void readEach(int source, Visitor visitor) {
        Picked picked = sources.get(source);
        for (int from = 0; from < picked.count(); from += ROWS_AT_ONCE) {
            checkpoint.run();
            int to = Math.min(picked.count(), from + ROWS_AT_ONCE);
            for (int i = from; i < to && texts[source] != null; i++) {
                fetched += texts[source].fetch(picked.rows()[i]);
            }
            for (int i = from; i < to; i++) {
                visitor.visit(i, read(source, picked.rows()[i]));
            }
        }
    }

    /** Into {@link #utf8}. Gives the length. */
    private int read(int source, int row) {
        int length = texts[source] == null ? Rows.Texts.NULL : texts[source].length(row);
        if (length > 0) {
            utf8 = ArrayUtil.growNoCopy(utf8, length);
            texts[source].copy(row, utf8, 0);
        }
        return length;
    }

    private ShortTexts writeShort(byte[] alphabet) {
        int bits = ShortTexts.bitsPerLetter(alphabet);
        for (int source = 0, at = 0;
                source < texts.length;
                at += sources.get(source++).count()) {
            int first = at;
            if (texts[source] instanceof ShortTexts known && Arrays.equals(known.alphabet(), alphabet)) {
                known.fields()
                        .read(sources.get(source).rows(), sources.get(source).count(), values, first);
            } else {
                readEach(source, (picked, length) -> values[first + picked] = fieldOf(length, bits));
            }
        }
        var fields = new BitFields.Writer(order.length, longest * bits + 1, memory);
        long[] gathered = new long[ROWS_AT_ONCE];
        for (int from = 0; from < order.length; from += ROWS_AT_ONCE) {
            checkpoint.run();
            int count = Math.min(ROWS_AT_ONCE, order.length - from);
            for (int i = 0; i < count; i++) {
                gathered[i] = values[order[from + i]];
            }
            for (int i = 0; i < count; i++) {
                fields.add(gathered[i]);
            }
        }
        return new ShortTexts(fields.finish(), alphabet);
    }

    private long fieldOf(int length, int bits) {
        long field = length == Rows.Texts.NULL ? 0 : 1;
        for (int i = length - 1; i >= 0; i--) {
            field = field << bits | positions[Byte.toUnsignedInt(utf8[i])];
        }
        return field;
    }

    private PackedTexts writeLong(byte[] alphabet) {
        for (int source = 0, at = 0; source < texts.length; source++) {
            Picked picked = sources.get(source);
            for (int i = 0; i < picked.count(); i++) {
                values[at++] = (long) source << Integer.SIZE | picked.rows()[i];
            }
        }
        int size = order.length;
        long allBytes = 0;
        long mostInWord = 0;
        for (long row = 0, wordStart = 0; row < size; row++) {
            wordStart = row % Long.SIZE == 0 ? allBytes : wordStart;
            allBytes += Math.max(0, readInOrder((int) row));
            mostInWord = Math.max(mostInWord, allBytes - wordStart);
        }
        var starts = new BitFields.Writer(size / Long.SIZE + 1L, Packing.bitsFor(allBytes), memory);
        var ends = new BitFields.Writer(size, Packing.bitsFor(2 * mostInWord + 1), memory);
        var letters = new BitFields.Writer(allBytes, Packing.bitsFor(Math.max(0, alphabet.length - 1)), memory);
        for (long row = 0, used = 0, wordStart = 0; row < size; row++) {
            if (row % Long.SIZE == 0) {
                wordStart = used;
                starts.add(used);
            }
            int length = readInOrder((int) row);
            for (int i = 0; i < length; i++, used++) {
                letters.add(positions[Byte.toUnsignedInt(utf8[i])]);
            }
            ends.add(2 * (used - wordStart) + (length == Rows.Texts.NULL ? 1 : 0));
        }
        return new PackedTexts(starts.finish(), ends.finish(), letters.finish(), alphabet);
    }

    /** As {@link #read}, for a row of the table. */
    private int readInOrder(int row) {
        if (row % ROWS_AT_ONCE == 0) {
            checkpoint.run();
        }
        long where = values[order[row]];
        return read((int) (where >>> Integer.SIZE), (int) where);
    }
}

package io.cutline.joinindex.build;

import io.cutline.core.data.Batch;
import io.cutline.joinindex.slab.LooseRows;
import io.cutline.joinindex.slab.RowName;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.column.CachedColumn;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Reads a projection's rows from memtables and segments. A row whose key is NULL is left out. Thread-safe. */
record PartRows(SharedField key, KeyIds ids) {
    private static final int ROWS_AT_ONCE = 1024;

    /** A member loses a column of text whose rows have more than this on average, beyond {@link #SPARE_TEXT_BYTES}. */
    private static final int MOST_TEXT_BYTES = 128;

    private static final int SPARE_TEXT_BYTES = 256 << 10;

    /**
     * Adds those of a part's rows from one up to another that are wanted. The member loses each column that cannot be copied.
     *
     * @param afterSome is run every so many rows, and may clear {@code into}
     */
    void copy(Member member, Part part, int from, int to, IntPredicate wanted, LooseRows into, Runnable afterSome)
            throws IOException {
        Codes keys = keyCodes(part, to, to - from);
        copyAdded(member, part, from, to, into, afterSome, (rows, all, values) -> {
            int count = 0;
            for (int i = 0; i < all; i++) {
                rows[count] = rows[i];
                count += wanted.test(rows[i]) ? 1 : 0;
            }
            readIds(part, keys, rows, count, values);
            return addKeyed(member, part, rows, values, count, into);
        });
    }

    /** The same for all of a part's first rows, whatever their keys, which it does not read. */
    static void copyUnkeyed(Member member, Part part, int to, LooseRows into, Runnable afterSome) throws IOException {
        copyAdded(member, part, 0, to, into, afterSome, (rows, count, _) -> {
            for (int i = 0; i < count; i++) {
                into.add(KeyIds.NONE, RowName.of(member.number, part.seqNo(rows[i])));
            }
            return count;
        });
    }

    private interface Adder {
        /** Keeps, in place, the rows that it has added, and counts them. */
        int add(int[] rows, int count, long[] scratch) throws IOException;
    }

    private static void copyAdded(
            Member member, Part part, int from, int to, LooseRows into, Runnable afterSome, Adder adder)
            throws IOException {
        List<Stored> columns = into.columns();
        Codes[] codes = new Codes[columns.size()];
        for (int column = 0; column < codes.length; column++) {
            afterSome.run();
            codes[column] = columns.get(column).isText() ? null : codes(part, columns.get(column), to, to - from);
        }
        long[] textRoom = new long[codes.length];
        int[] rows = new int[Math.min(ROWS_AT_ONCE, to - from)];
        long[] values = new long[rows.length];
        for (int start = from; start < to; start += ROWS_AT_ONCE) {
            int all = Math.min(ROWS_AT_ONCE, to - start);
            for (int i = 0; i < all; i++) {
                rows[i] = start + i;
            }
            int first = into.size();
            int count = adder.add(rows, all, values);
            for (int column = 0; column < codes.length; column++) {
                Stored stored = columns.get(column);
                if (codes[column] != null) {
                    copyCodes(codes[column], rows, count, values, into, first, column);
                } else if (!stored.isText()
                        || !member.copies(stored)
                        || !copyTexts(part, rows, count, textRoom, into, first, column)) {
                    member.keepColumns(other -> !other.equals(stored));
                }
            }
            afterSome.run();
        }
    }

    /** Keeps, in place, the rows that it has added, and counts them. */
    private static int addKeyed(Member member, Part part, int[] rows, long[] keyIds, int count, LooseRows into) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (keyIds[i] != KeyIds.NONE) {
                into.add((int) keyIds[i], RowName.of(member.number, part.seqNo(rows[i])));
                rows[kept++] = rows[i];
            }
        }
        return kept;
    }

    private static void copyCodes(
            Codes codes, int[] rows, int count, long[] values, LooseRows into, int first, int column) {
        codes.read(rows, count, values, 0);
        for (int i = 0; i < count; i++) {
            if (!codes.isNull(rows[i])) {
                into.set(first + i, column, values[i]);
            }
        }
    }

    /**
     * False if they are too wide.
     *
     * @param room by column, how far below their share its rows have stayed
     */
    private static boolean copyTexts(
            Part part, int[] rows, int count, long[] room, LooseRows into, int first, int column) throws IOException {
        Object[] texts = new Object[count];
        // What is asked of this may be the size of a whole source, so it only bounds what is held at once.
        long[] held = {0};
        IntPredicate narrow = bytes -> (held[0] += bytes) <= 2L * Batch.TARGET_BYTES;
        if (part.readText(into.columns().get(column).field().column(), rows, count, texts, 0, narrow) < count) {
            return false;
        }
        room[column] += (long) MOST_TEXT_BYTES * count;
        for (int i = 0; i < count; i++) {
            if (texts[i] instanceof String text) {
                byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
                room[column] -= utf8.length;
                if (room[column] < -SPARE_TEXT_BYTES) {
                    return false;
                }
                into.setText(first + i, column, utf8);
            }
        }
        return true;
    }

    /**
     * The ids of some rising rows' keys.
     *
     * @param known gives a row's, or {@link KeyIds#NONE} if it cannot tell. That spares reading it as text, which may take three pages of a disk
     */
    int[] keysOf(Part part, int[] rows, IntUnaryOperator known) throws IOException {
        Codes keys = keyCodes(part, rows[rows.length - 1] + 1, rows.length);
        if (keys != null) {
            return readIds(part, keys, rows);
        }
        int[] ids = new int[rows.length];
        int[] unknown = new int[rows.length];
        int count = 0;
        for (int i = 0; i < rows.length; i++) {
            ids[i] = known.applyAsInt(rows[i]);
            unknown[count] = rows[i];
            count += ids[i] == KeyIds.NONE ? 1 : 0;
        }
        int[] read = readIds(part, null, Arrays.copyOf(unknown, count));
        for (int i = 0, next = 0; next < count; i++) {
            ids[i] = ids[i] == KeyIds.NONE ? read[next++] : ids[i];
        }
        return ids;
    }

    private int[] readIds(Part part, Codes keys, int[] rows) throws IOException {
        int[] found = new int[rows.length];
        long[] values = new long[Math.min(rows.length, ROWS_AT_ONCE)];
        for (int from = 0; from < rows.length; from += ROWS_AT_ONCE) {
            int[] some = Arrays.copyOfRange(rows, from, Math.min(rows.length, from + ROWS_AT_ONCE));
            readIds(part, keys, some, some.length, values);
            for (int i = 0; i < some.length; i++) {
                found[from + i] = (int) values[i];
            }
        }
        return found;
    }

    /** Null if so many keys are better read as text, or can only be. */
    private Codes keyCodes(Part part, int rows, int reads) throws IOException {
        if (!Stored.hasCodes(key.column())) {
            return null;
        }
        boolean few = ids.dictionary() != null
                && part instanceof Segment
                && (long) CachedColumn.ROWS_PER_KEYWORD * reads < part.rows();
        return few
                ? part.columns().get(key).peek(rows, ids.dictionary())
                : codes(part, new Stored(key, ids.dictionary()), rows, reads);
    }

    private void readIds(Part part, Codes keys, int[] rows, int count, long[] into) throws IOException {
        if (keys != null) {
            keys.read(rows, count, into, 0);
            ids.internEach(into, count, keys.hasNulls() ? i -> keys.isNull(rows[i]) : _ -> false);
            return;
        }
        Object[] texts = new Object[count];
        part.readText(key.column(), rows, count, texts, 0, _ -> true);
        for (int i = 0; i < count; i++) {
            into[i] = texts[i] instanceof String text ? ids.intern(text) : KeyIds.NONE;
        }
    }

    /**
     * Null if its dictionary has no room. A column of which only a part is read is cached, since the next writes will need it too.
     *
     * @param rows so many of the first are covered
     */
    private static Codes codes(Part part, Stored column, int rows, int reads) throws IOException {
        CachedColumn cached = part.columns().get(column.field());
        if (reads < part.rows() / 2
                && Objects.equals(column.dictionary(), column.field().dictionary())) {
            Codes codes = cached.codes(rows);
            if (codes == null || Objects.equals(codes.dictionary(), column.dictionary())) {
                return codes;
            }
        }
        return cached.borrow(rows, column.dictionary());
    }
}

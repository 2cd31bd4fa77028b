package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * Rows on the heap in order of arrival, each in neighbouring longs so that one cache miss fetches it. One thread appends, and others
 * read a {@link #snapshot}.
 */
public final class LooseRows implements Rows {
    private final List<Stored> columns;

    /** A row has its name, then a bit for each column that has a value, and from here on the values. */
    private final int firstCell;

    private final int stride;

    /** Each row's key: its id, or in a tail its slot. */
    private int[] keys = {};

    private long[] cells = {};
    private byte[] text = {};
    private int textBytes;
    private int size;

    /** Keeps the compiler from dropping the reads of {@link #fetch}. */
    @SuppressWarnings("unused")
    private long fetched;

    public LooseRows(List<Stored> columns) {
        this.columns = columns;
        firstCell = 1 + Math.ceilDiv(columns.size(), Long.SIZE);
        stride = firstCell + columns.size();
    }

    public List<Stored> columns() {
        return columns;
    }

    /** Adds a row that is NULL in every column, and gives its position. */
    public int add(int key, long name) {
        if (size == keys.length) {
            long rows = Math.max(Long.BYTES, size + size / 2L);
            if (rows * stride > ArrayUtil.MAX_ARRAY_LENGTH) {
                throw new NoRoomException();
            }
            keys = Arrays.copyOf(keys, (int) rows);
            cells = Arrays.copyOf(cells, (int) rows * stride);
        }
        keys[size] = key;
        cells[size * stride] = name;
        for (int word = 1; word < firstCell; word++) {
            cells[size * stride + word] = 0;
        }
        return size++;
    }

    /** @param column its position among {@link #columns} */
    public void set(int row, int column, long code) {
        cells[row * stride + 1 + (column >>> 6)] |= 1L << column;
        cells[row * stride + firstCell + column] = code;
    }

    public void setText(int row, int column, byte[] utf8) {
        int start = makeRoom(row, column, utf8.length);
        System.arraycopy(utf8, 0, text, start, utf8.length);
    }

    private int makeRoom(int row, int column, int length) {
        int start = textBytes;
        if (length > ArrayUtil.MAX_ARRAY_LENGTH / 2 - start) {
            throw new NoRoomException();
        }
        textBytes += length;
        if (textBytes > text.length) {
            text = Arrays.copyOf(text, Math.max(textBytes, text.length + text.length / 2));
        }
        set(row, column, (long) start << Integer.SIZE | length);
        return start;
    }

    /** Gives a way to add copies of another's rows. Columns that it lacks are NULL. */
    Copier copierFrom(Rows source) {
        return new Copier(source);
    }

    final class Copier {
        private final Rows source;
        private final CodeReader[] codes = new CodeReader[columns.size()];
        private final Texts[] texts = new Texts[columns.size()];
        private final int[] one = new int[1];
        private final long[] value = new long[1];

        private Copier(Rows source) {
            this.source = source;
            for (int column = 0; column < codes.length; column++) {
                codes[column] = source.codes(columns.get(column));
                texts[column] = codes[column] == null ? source.texts(columns.get(column)) : null;
            }
        }

        int add(int key, int sourceRow) {
            int row = LooseRows.this.add(key, source.name(sourceRow));
            fill(row, sourceRow);
            return row;
        }

        /** Sets the values that the source has, and leaves the row's others as they are. */
        void fill(int row, int sourceRow) {
            one[0] = sourceRow;
            for (int column = 0; column < codes.length; column++) {
                if (codes[column] != null && !codes[column].isNull(sourceRow)) {
                    codes[column].read(one, 1, value, 0);
                    set(row, column, value[0]);
                } else if (texts[column] != null && texts[column].length(sourceRow) != Texts.NULL) {
                    int start = makeRoom(row, column, texts[column].length(sourceRow));
                    texts[column].copy(sourceRow, text, start);
                }
            }
        }
    }

    /** Brings some rows into the CPU's cache, in loops so short that the misses overlap. */
    void fetch(int[] rows) {
        long sum = 0;
        for (int row : rows) {
            sum += cells[row * stride] + cells[row * stride + stride - 1];
        }
        for (int column = 0; column < columns.size() && textBytes > 0; column++) {
            if (columns.get(column).isText()) {
                for (int row : rows) {
                    // The cell of a NULL may hold anything.
                    sum += text[
                            (int) Math.min(cells[row * stride + firstCell + column] >>> Integer.SIZE, textBytes - 1)];
                }
            }
        }
        fetched = sum;
    }

    /** Only for rows of which no snapshot has been taken. */
    public void clear() {
        size = 0;
        textBytes = 0;
    }

    /** The rows so far, which later additions leave alone. */
    LooseRows snapshot() {
        LooseRows same = new LooseRows(columns);
        same.keys = keys;
        same.cells = cells;
        same.text = text;
        same.textBytes = textBytes;
        same.size = size;
        return same;
    }

    /** The key of the row that has this name, or {@link KeyIds#NONE}. It may be missed unless the rows' names rise. */
    public int keyOf(long name) {
        int row = Codes.countThrough(this::name, size(), name) - 1;
        return row >= 0 && name(row) == name ? keys()[row] : KeyIds.NONE;
    }

    /** By row. It may be longer than {@link #size}. */
    int[] keys() {
        return keys;
    }

    long usedBytes() {
        return (4 + 8L * stride) * size + textBytes;
    }

    long bytes() {
        return 4L * keys.length + 8L * cells.length + text.length;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long name(int row) {
        return cells[row * stride];
    }

    @Override
    public CodeReader codes(Stored column) {
        int position = column.isText() ? -1 : columns.indexOf(column);
        return position < 0 ? null : new Cells(position);
    }

    @Override
    public Texts texts(Stored column) {
        int position = column.isText() ? columns.indexOf(column) : -1;
        return position < 0 ? null : new Cells(position);
    }

    private final class Cells implements CodeReader, Texts {
        private final int column;

        Cells(int column) {
            this.column = column;
        }

        private long get(int row) {
            return cells[row * stride + firstCell + column];
        }

        @Override
        public void read(int[] rows, int count, long[] into, int offset) {
            for (int i = 0; i < count; i++) {
                into[offset + i] = get(rows[i]);
            }
        }

        @Override
        public boolean isNull(int row) {
            return (cells[row * stride + 1 + (column >>> 6)] >>> column & 1) == 0;
        }

        @Override
        public Dictionary dictionary() {
            return columns.get(column).dictionary();
        }

        @Override
        public int length(int row) {
            return isNull(row) ? NULL : (int) get(row);
        }

        @Override
        public void copy(int row, byte[] into, int offset) {
            System.arraycopy(text, (int) (get(row) >>> Integer.SIZE), into, offset, (int) get(row));
        }
    }
}

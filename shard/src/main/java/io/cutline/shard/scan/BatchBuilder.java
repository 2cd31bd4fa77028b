package io.cutline.shard.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Places;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.apache.lucene.util.ArrayUtil;

/** Gathers chosen rows of any number of slices into a batch, whose text it charges for and keeps within bounds. For one thread. */
public final class BatchBuilder {
    /** For each byte of UTF-8: two in a string, and as many while it is decoded. */
    private static final int WORKING_BYTES = 4;

    private final List<Gatherer> columns = new ArrayList<>();
    private final Reservation reservation;
    private final int targetRows;
    private final long textColumns;
    private int rows;

    /** Of the text in the batch, as strings. */
    private long bytes;

    /** How many rows to try. Where one column stops short, what the columns before it read beyond that is wasted. */
    private int rowsAtOnce = Batch.TARGET_ROWS;

    public BatchBuilder(List<SharedField> fields, MemoryAccount memory) {
        this(fields, _ -> null, _ -> null, memory);
    }

    /** For a scan's output, which has only rows that passed the filter. */
    public BatchBuilder(List<SharedField> fields, Filter passed, MemoryAccount memory) {
        this(fields, passed::placesOf, _ -> null, memory);
    }

    /** @param given for each field, null unless it is not read from the rows */
    public BatchBuilder(List<SharedField> fields, List<GivenCodes> given, MemoryAccount memory) {
        this(fields, _ -> null, given::get, memory);
    }

    private BatchBuilder(
            List<SharedField> fields,
            Function<SharedField, WantedCodes> lists,
            IntFunction<GivenCodes> given,
            MemoryAccount memory) {
        int texts = 0;
        for (SharedField field : fields) {
            columns.add(new Gatherer(field, lists.apply(field), given.apply(columns.size())));
            texts += field.column().type().storage() == Type.Storage.OBJECT ? 1 : 0;
        }
        reservation = new Reservation(memory);
        targetRows = Batch.targetRows(fields.size());
        textColumns = texts;
    }

    public int rows() {
        return rows;
    }

    /** Whether it is time to {@link #build}: another run of rows might not fit, or the text is large. */
    boolean isFull() {
        return rows + Scan.RUN_ROWS > targetRows || bytes >= Batch.TARGET_BYTES / 2;
    }

    /** Adds the picked rows from {@code from} up to {@code to}, or as many as fit, and counts them. It always adds one. */
    int add(RowValues slice, int[] picked, int from, int to) {
        if (rows == 0) {
            release();
        }
        int count = Math.min(to - from, Math.min(rowsAtOnce, Math.max(1, targetRows - rows)));
        int[] own = from == 0 ? picked : Arrays.copyOfRange(picked, from, from + count);
        int taken = count;
        for (Gatherer column : columns) {
            taken = column.add(slice, own, from, taken, rows);
        }
        rowsAtOnce = Math.min(2 * (taken < count ? taken : rowsAtOnce), Batch.TARGET_ROWS);
        rows += taken;
        reservation.shrinkTo(bytes);
        return taken;
    }

    /** Adds all the picked rows, and hands on each batch that fills. Stops, and gives false, once {@code out} has. */
    public boolean addAll(RowValues slice, int[] picked, int count, Predicate<Batch> out) {
        for (int from = 0; from < count; ) {
            from += add(slice, picked, from, count);
            if (isFull() && !out.test(build())) {
                return false;
            }
        }
        return true;
    }

    /** The rows so far. They stay charged until the builder starts on the next. */
    public Batch build() {
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (Gatherer column : columns) {
            vectors.add(column.build(rows));
        }
        Batch batch = new Batch(rows, vectors);
        rows = 0;
        bytes = 0;
        return batch;
    }

    /** Gives back the charge for the last batch. */
    void release() {
        reservation.close();
    }

    /** One column. Its arrays are kept from batch to batch, and copied at the exact size. */
    private final class Gatherer {
        private final SharedField field;
        /** Null unless it gathers places in this list. */
        private final WantedCodes list;

        private final GivenCodes given;

        private final Type type;
        private long[] codes = {};
        private Object[] strings = {};
        private final BitSet nulls = new BitSet();
        /** The slice's codes are held, or a cache that is too small would build them again for every run of rows. */
        private RowValues current;

        private CodeReader source;

        /** Null unless the batch's text so far is all in {@link #codes}, by this dictionary. */
        private Dictionary codedBy;

        /** Null unless it is all here. It may have more rows than the batch, if a later column had no room for those. */
        private Utf8Text.Builder utf8;

        /** Keeps that builder's arrays for the next batch. */
        private Utf8Text.Builder spareUtf8;

        /** If so UTF-8 is no longer tried, which would read each batch's first value twice. */
        private boolean hasWideValues;

        /** Where the batch's bytes stood when this column began to read. */
        private long bytesBefore;

        Gatherer(SharedField field, WantedCodes list, GivenCodes given) {
            this.given = given;
            this.field = field;
            this.list = list;
            this.type =
                    given != null ? given.type : list == null ? field.column().type() : Type.INTEGER;
        }

        /** Says how many of the rows fit. They were picked from the position {@code from} on. */
        int add(RowValues slice, int[] picked, int from, int count, int offset) {
            if (given != null) {
                source = given.from(from);
            } else if (source == null || !slice.equals(current)) {
                current = slice;
                source = type.isArray() ? null : slice.codesFor(field, picked, count);
            }
            if (type.storage() != Type.Storage.OBJECT) {
                codes = ArrayUtil.grow(codes, offset + count);
                if (list != null) {
                    return addPlaces(picked, count, offset);
                }
                addCodes(picked, count, offset);
                return count;
            }
            // Short keywords cannot make a batch much too large, and are not measured.
            boolean measured = source == null || source.dictionary().longest() > CodedText.LONGEST;
            if (!measured && (offset == 0 || source.dictionary().equals(codedBy))) {
                codedBy = source.dictionary();
                utf8 = null;
                codes = ArrayUtil.grow(codes, offset + count);
                addCodes(picked, count, offset);
                return count;
            }
            bytesBefore = bytes;
            int added = type == Type.TEXT ? addUtf8(picked, count, offset) : 0;
            return added > 0 ? added : addStrings(picked, count, offset);
        }

        /** Says how many of the rows it has added. If none, they are to be read as strings. */
        private int addUtf8(int[] picked, int count, int offset) {
            if (!goOnAsUtf8(offset)) {
                return 0;
            }
            if (hasWideValues) {
                return 0;
            } else if (source == null) {
                current.readUtf8(field, picked, count, utf8);
            } else {
                source.dictionary().addUtf8(readCodes(picked, count), count, utf8);
            }
            int read = utf8.rows() - offset;
            if (read > 0 && (bytes - bytesBefore + 2L * utf8.bytesFrom(offset)) * textColumns <= Batch.TARGET_BYTES) {
                admit(utf8.bytesFrom(offset));
                return read;
            }
            int admitted = 0;
            while (admitted < read && admit(utf8.length(offset + admitted))) {
                admitted++;
            }
            return admitted;
        }

        /** Has {@link #utf8} hold the batch's rows so far. False if those are strings. */
        private boolean goOnAsUtf8(int offset) {
            if (utf8 == null && (offset == 0 || codedBy != null)) {
                spareUtf8 = spareUtf8 == null ? new Utf8Text.Builder(0) : spareUtf8;
                utf8 = spareUtf8;
                utf8.truncate(0);
                if (codedBy != null && offset > 0) {
                    utf8.addAll(ObjectVector.toUtf8(takeCoded(offset)));
                }
                codedBy = null;
            }
            if (utf8 != null) {
                utf8.truncate(offset);
            }
            return utf8 != null;
        }

        private int[] readCodes(int[] picked, int count) {
            codes = ArrayUtil.grow(codes, count);
            source.read(picked, count, codes, 0);
            boolean hasNulls = source.hasNulls();
            int[] narrow = new int[count];
            for (int i = 0; i < count; i++) {
                narrow[i] = hasNulls && source.isNull(picked[i]) ? Dictionary.NONE : (int) codes[i];
            }
            return narrow;
        }

        /** Short ones join the UTF-8 before them, so that a memtable's few rows do not make a segment's strings. */
        private int addStrings(int[] picked, int count, int offset) {
            strings = ArrayUtil.grow(strings, offset + count);
            int read = source == null
                    ? current.readText(field, picked, count, strings, offset, this::admit)
                    : spell(readCodes(picked, count), offset);
            hasWideValues |= strings[offset] instanceof String first && first.length() > Utf8Text.LONGEST;
            if (utf8 != null) {
                int added = 0;
                while (offset > 0 && added < read && utf8.add((String) strings[offset + added])) {
                    added++;
                }
                if (offset == 0 || added < read) {
                    System.arraycopy(takeUtf8(offset).values(), 0, strings, 0, offset);
                }
            }
            return read;
        }

        private int spell(int[] some, int offset) {
            for (int i = 0; i < some.length; i++) {
                String value =
                        some[i] == Dictionary.NONE ? null : source.dictionary().value(some[i]);
                if (value != null && !admit(value.length())) {
                    return i;
                }
                strings[offset + i] = value;
            }
            return some.length;
        }

        private ObjectVector takeUtf8(int rows) {
            utf8.truncate(rows);
            ObjectVector text = new ObjectVector(utf8.take());
            utf8 = null;
            return text;
        }

        /** Charges for one more value, unless this column has had its share of a batch. */
        private boolean admit(int length) {
            if ((bytes - bytesBefore) * textColumns > Batch.TARGET_BYTES) {
                return false;
            }
            reservation.cover(bytes + (long) WORKING_BYTES * length);
            bytes += 2L * length;
            return true;
        }

        private int addPlaces(int[] picked, int count, int offset) {
            if (source == null) {
                strings = ArrayUtil.grow(strings, count);
                bytesBefore = bytes;
                int read = current.readText(field, picked, count, strings, 0, this::admit);
                for (int i = 0; i < read; i++) {
                    codes[offset + i] = list.placesOfStrings().get((String) strings[i]);
                }
                return read;
            }
            Places places = list.placesIn(source.dictionary());
            source.read(picked, count, codes, offset);
            places.replace(codes, offset, offset + count);
            return count;
        }

        private void addCodes(int[] picked, int count, int offset) {
            // Rows that another column had no room for may have left their marks.
            nulls.clear(offset, offset + count);
            source.read(picked, count, codes, offset);
            if (source.hasNulls()) {
                int[] absent = Arrays.copyOf(picked, count);
                for (int i = 0, next = 0, end = source.keepByNull(true, absent, count); next < end; i++) {
                    if (picked[i] == absent[next]) {
                        codes[offset + i] = 0;
                        nulls.set(offset + i);
                        next++;
                    }
                }
            }
        }

        private ObjectVector takeCoded(int rows) {
            int[] narrow = new int[rows];
            for (int row = 0; row < rows; row++) {
                narrow[row] = (int) codes[row];
            }
            for (int row = nulls.nextSetBit(0); row >= 0 && row < rows; row = nulls.nextSetBit(row + 1)) {
                narrow[row] = Dictionary.NONE;
            }
            nulls.clear();
            ObjectVector text = new ObjectVector(new CodedText(codedBy, narrow));
            codedBy = null;
            return text;
        }

        Vector build(int rows) {
            if (codedBy != null) {
                return takeCoded(rows);
            } else if (utf8 != null) {
                Arrays.fill(strings, null);
                return takeUtf8(rows);
            }
            if (type.storage() == Type.Storage.OBJECT) {
                Object[] values = Arrays.copyOf(strings, rows);
                if (bytes > 0) {
                    Arrays.fill(strings, null);
                }
                return new ObjectVector(type, values);
            }
            if (given != null && given.mayBeNull) {
                makeNegativesNull(rows);
            }
            if (type != Type.DOUBLE) {
                return new LongVector(type, Arrays.copyOf(codes, rows), takeNulls(rows));
            }
            double[] values = new double[rows];
            Arrays.setAll(values, row -> Coding.toDouble(codes[row]));
            return new DoubleVector(values, takeNulls(rows));
        }

        private void makeNegativesNull(int rows) {
            long all = 0;
            for (int row = 0; row < rows; row++) {
                all |= codes[row];
            }
            for (int row = 0; all < 0 && row < rows; row++) {
                nulls.set(row, codes[row] < 0);
                codes[row] = Math.max(0, codes[row]);
            }
        }

        private boolean[] takeNulls(int rows) {
            if (nulls.isEmpty()) {
                return null;
            }
            boolean[] flags = new boolean[rows];
            nulls.stream().takeWhile(row -> row < rows).forEach(row -> flags[row] = true);
            nulls.clear();
            return flags;
        }
    }
}

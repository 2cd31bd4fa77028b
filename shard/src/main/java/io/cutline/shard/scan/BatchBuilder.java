package io.cutline.shard.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.Places;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/** Gathers chosen rows of any number of slices into a batch. For one thread. */
final class BatchBuilder {
    private final List<Gatherer> columns = new ArrayList<>();
    private int rows;

    BatchBuilder(List<SharedField> fields) {
        fields.forEach(field -> columns.add(new Gatherer(field, null)));
    }

    /** For a scan's output, which has only rows that passed the filter. */
    BatchBuilder(List<SharedField> fields, Filter passed) {
        fields.forEach(field -> columns.add(new Gatherer(field, passed.placesOf(field))));
    }

    int rows() {
        return rows;
    }

    void add(RowValues slice, int[] picked, int count) {
        for (Gatherer column : columns) {
            column.add(slice, picked, count, rows);
        }
        rows += count;
    }

    /** The rows so far. The builder starts again. */
    Batch build() {
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (Gatherer column : columns) {
            vectors.add(column.build(rows));
        }
        Batch batch = new Batch(rows, vectors);
        rows = 0;
        return batch;
    }

    /** One column. Its arrays are kept from batch to batch, and copied at the exact size. */
    private static final class Gatherer {
        private final SharedField field;
        /** Null unless it gathers places in this list. */
        private final WantedCodes list;

        private final Type type;
        private long[] codes = {};
        private Object[] strings = {};
        private final BitSet nulls = new BitSet();
        /** The slice's codes are held, or a cache that is too small would build them again for every run of rows. */
        private RowValues current;

        private Codes source;

        Gatherer(SharedField field, WantedCodes list) {
            this.field = field;
            this.list = list;
            this.type = list == null ? field.column().type() : Type.INTEGER;
        }

        void add(RowValues slice, int[] picked, int count, int offset) {
            if (!slice.equals(current)) {
                current = slice;
                source = slice.codes(field);
            }
            if (type != Type.TEXT) {
                codes = ArrayUtil.grow(codes, offset + count);
                if (list == null) {
                    addCodes(picked, count, offset);
                } else {
                    addPlaces(picked, count, offset);
                }
                return;
            }
            strings = ArrayUtil.grow(strings, offset + count);
            if (source == null) {
                slice.readText(field, picked, count, strings, offset);
                return;
            }
            for (int i = 0; i < count; i++) {
                int row = picked[i];
                strings[offset + i] =
                        source.isNull(row) ? null : source.dictionary().value((int) source.get(row));
            }
        }

        private void addPlaces(int[] picked, int count, int offset) {
            if (source == null) {
                strings = ArrayUtil.grow(strings, count);
                current.readText(field, picked, count, strings, 0);
                for (int i = 0; i < count; i++) {
                    codes[offset + i] = list.placesOfStrings().get((String) strings[i]);
                }
                return;
            }
            Places places = list.placesIn(source.dictionary());
            for (int i = 0; i < count; i++) {
                codes[offset + i] = source.get(picked[i]);
            }
            for (int at = offset; at < offset + count; at++) {
                codes[at] = places.of(codes[at]);
            }
        }

        private void addCodes(int[] picked, int count, int offset) {
            for (int i = 0; i < count; i++) {
                codes[offset + i] = source.get(picked[i]);
            }
            for (int i = 0; source.hasNulls() && i < count; i++) {
                if (source.isNull(picked[i])) {
                    codes[offset + i] = 0;
                    nulls.set(offset + i);
                }
            }
        }

        Vector build(int rows) {
            if (type == Type.TEXT) {
                return new ObjectVector(type, Arrays.copyOf(strings, rows));
            }
            if (type != Type.DOUBLE) {
                return new LongVector(type, Arrays.copyOf(codes, rows), takeNulls(rows));
            }
            double[] values = new double[rows];
            Arrays.setAll(values, row -> Coding.toDouble(codes[row]));
            return new DoubleVector(values, takeNulls(rows));
        }

        private boolean[] takeNulls(int rows) {
            if (nulls.isEmpty()) {
                return null;
            }
            boolean[] flags = new boolean[rows];
            nulls.stream().forEach(row -> flags[row] = true);
            nulls.clear();
            return flags;
        }
    }
}

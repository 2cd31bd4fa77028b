package io.cutline.core.data;

import java.util.Arrays;

/** Grows one vector, for one thread. */
public final class VectorBuilder {
    private final Type type;
    private long[] longs;
    private double[] doubles;
    private Object[] objects;
    private boolean[] nulls;
    private int size;
    private int capacity;

    public VectorBuilder(Type type, int expectedRows) {
        this.type = type;
        this.capacity = Math.max(expectedRows, 1);
        switch (type.storage()) {
            case LONG -> longs = new long[capacity];
            case DOUBLE -> doubles = new double[capacity];
            case OBJECT -> objects = new Object[capacity];
        }
    }

    public int size() {
        return size;
    }

    public void addLong(long value) {
        makeRoom();
        longs[size++] = value;
    }

    public void addDouble(double value) {
        makeRoom();
        doubles[size++] = value;
    }

    public void addNull() {
        makeRoom();
        if (objects == null) {
            if (nulls == null) {
                nulls = new boolean[capacity];
            }
            nulls[size] = true;
        }
        size++;
    }

    /** Adds a value boxed as {@link Type} describes, or NULL for null. */
    public void add(Object value) {
        if (value == null) {
            addNull();
            return;
        }
        switch (type.storage()) {
            case LONG -> addLong(value instanceof Boolean flag ? (flag ? 1 : 0) : ((Number) value).longValue());
            case DOUBLE -> addDouble((Double) value);
            case OBJECT -> {
                makeRoom();
                objects[size++] = value;
            }
        }
    }

    public void addFrom(Vector source, int row) {
        switch (source) {
            case LongVector vector when !vector.isNull(row) -> addLong(vector.values()[row]);
            case DoubleVector vector when !vector.isNull(row) -> addDouble(vector.values()[row]);
            default -> add(source.get(row));
        }
    }

    public void addAll(Vector source) {
        if (source instanceof ObjectVector boxed && source.size() <= capacity - size) {
            System.arraycopy(boxed.values(), 0, objects, size, source.size());
            size += source.size();
            return;
        }
        if (source instanceof LongVector(var _, long[] values, boolean[] flags)
                && flags == null
                && values.length <= capacity - size) {
            System.arraycopy(values, 0, longs, size, values.length);
            size += values.length;
            return;
        }
        if (source instanceof DoubleVector(double[] values, boolean[] flags)
                && flags == null
                && values.length <= capacity - size) {
            System.arraycopy(values, 0, doubles, size, values.length);
            size += values.length;
            return;
        }
        for (int row = 0; row < source.size(); row++) {
            addFrom(source, row);
        }
    }

    /** The vector so far. It may share the builder's arrays, which later additions never change. */
    public Vector build() {
        if (size < capacity) {
            resize(size);
        }
        return switch (type.storage()) {
            case LONG -> new LongVector(type, longs, nulls);
            case DOUBLE -> new DoubleVector(doubles, nulls);
            case OBJECT -> new ObjectVector(type, objects);
        };
    }

    private void makeRoom() {
        if (size == capacity) {
            resize(Math.max(8, capacity * 2));
        }
    }

    private void resize(int rows) {
        capacity = rows;
        longs = longs == null ? null : Arrays.copyOf(longs, rows);
        doubles = doubles == null ? null : Arrays.copyOf(doubles, rows);
        objects = objects == null ? null : Arrays.copyOf(objects, rows);
        nulls = nulls == null ? null : Arrays.copyOf(nulls, rows);
    }
}

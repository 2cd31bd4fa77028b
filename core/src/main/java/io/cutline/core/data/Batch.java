package io.cutline.core.data;

import java.util.ArrayList;
import java.util.List;

/** Rows, held by column. The count is explicit because {@code count(*)} needs no column. */
public record Batch(int rows, List<Vector> columns) {
    /** The size that producers aim for: enough to hide the cost of a call, and few enough to stay in cache. */
    public static final int TARGET_ROWS = 4096;

    public Batch {
        columns = List.copyOf(columns);
        for (Vector column : columns) {
            if (column.size() != rows) {
                throw new IllegalArgumentException("column has %d rows, expected %d".formatted(column.size(), rows));
            }
        }
    }

    public Vector column(int index) {
        return columns.get(index);
    }

    /** As {@link Vector#gather}, for every column. */
    public Batch gather(int[] picked, int count) {
        List<Vector> gathered = new ArrayList<>(columns.size());
        for (Vector column : columns) {
            gathered.add(column.gather(picked, count));
        }
        return new Batch(count, gathered);
    }

    /** One row, boxed. For tests and small results. */
    public List<Object> row(int row) {
        return columns.stream().map(column -> column.get(row)).toList();
    }

    public long sizeInBytes() {
        return columns.stream().mapToLong(Vector::sizeInBytes).sum();
    }

    public static Batch concat(List<Type> types, List<Batch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int rows = batches.stream().mapToInt(Batch::rows).reduce(0, Math::addExact);
        List<Vector> columns = new ArrayList<>(types.size());
        for (Type type : types) {
            VectorBuilder builder = new VectorBuilder(type, rows);
            for (Batch batch : batches) {
                builder.addAll(batch.column(columns.size()));
            }
            columns.add(builder.build());
        }
        return new Batch(rows, columns);
    }
}

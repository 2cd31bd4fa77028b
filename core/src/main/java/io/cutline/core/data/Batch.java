package io.cutline.core.data;

import io.cutline.core.knob.Knob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Rows, held by column. The count is explicit because {@code count(*)} needs no column. */
public record Batch(int rows, List<Vector> columns) {
    /** The size that producers aim for: enough to hide the cost of a call, and few enough to stay in cache. */
    public static final int TARGET_ROWS = 4096;

    /** Whoever reads or makes values ends a batch at about this size, however few its rows. One row may be far larger. */
    public static final int TARGET_BYTES = 2 << 20;

    private static final Knob PRODUCED_ROWS = new Knob("batch.rows", TARGET_ROWS, 3);

    /** The rows to aim for in a batch of this many columns. */
    public static int targetRows(int columns) {
        return Math.clamp(TARGET_BYTES / Long.BYTES / Math.max(1, columns), 1, PRODUCED_ROWS.value());
    }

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

    public Batch slice(int from, int to) {
        if (to - from == rows) {
            return this;
        }
        List<Vector> sliced = new ArrayList<>(columns.size());
        for (Vector column : columns) {
            sliced.add(column.slice(from, to));
        }
        return new Batch(to - from, sliced);
    }

    /**
     * The rows in order, in batches that each have at most this size, or else one row. Many rows may share a wide value, which costs
     * nothing until they are written out or counted one by one. Whoever does that splits them first.
     */
    public List<Batch> split(long mostBytes) {
        long bytes = sizeInBytes();
        if (rows <= 1 || bytes <= mostBytes) {
            return List.of(this);
        }
        if (columns.stream().allMatch(column -> !(column instanceof ObjectVector objects) || objects.isNarrow())) {
            return splitEvenly(Math.clamp(mostBytes * rows / bytes, 1, rows));
        }
        long[] widths = new long[rows];
        for (Vector column : columns) {
            if (column instanceof ObjectVector objects && !objects.isNarrow()) {
                Object[] values = objects.values();
                for (int row = 0; row < rows; row++) {
                    widths[row] += ObjectVector.widthOf(values[row]);
                }
            }
        }
        long leastPerRow = (bytes - Arrays.stream(widths).sum()) / rows;
        List<Batch> pieces = new ArrayList<>();
        for (int from = 0, to; from < rows; from = to) {
            long taken = leastPerRow + widths[from];
            for (to = from + 1; to < rows && taken + leastPerRow + widths[to] <= mostBytes; to++) {
                taken += leastPerRow + widths[to];
            }
            pieces.add(slice(from, to));
        }
        return pieces;
    }

    private List<Batch> splitEvenly(int mostRows) {
        int step = Math.ceilDiv(rows, Math.ceilDiv(rows, mostRows));
        List<Batch> pieces = new ArrayList<>();
        for (int from = 0; from < rows; from += step) {
            pieces.add(slice(from, Math.min(rows, from + step)));
        }
        return pieces;
    }

    /** One row, boxed. For tests and small results. */
    public List<Object> row(int row) {
        return columns.stream().map(column -> column.get(row)).toList();
    }

    public long sizeInBytes() {
        long bytes = 0;
        for (Vector column : columns) {
            bytes += column.sizeInBytes();
        }
        return bytes;
    }

    /** See {@link Vector#heldBytes}. */
    public long heldBytes() {
        long bytes = 0;
        for (Vector column : columns) {
            bytes += column.heldBytes();
        }
        return bytes;
    }

    public static Batch concat(List<Type> types, List<Batch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int rows = 0;
        for (Batch batch : batches) {
            rows = Math.addExact(rows, batch.rows());
        }
        List<Vector> columns = new ArrayList<>(types.size());
        for (Type type : types) {
            List<Vector> parts = new ArrayList<>(batches.size());
            for (Batch batch : batches) {
                if (batch.rows() > 0) {
                    parts.add(batch.column(columns.size()));
                }
            }
            columns.add(concat(type, parts, rows));
        }
        return new Batch(rows, columns);
    }

    private static Vector concat(Type type, List<Vector> parts, int rows) {
        Optional<Vector> text = type == Type.TEXT && rows > 0 ? concatText(parts, rows) : Optional.empty();
        if (text.isPresent()) {
            return text.get();
        }

        VectorBuilder builder = new VectorBuilder(type, rows);
        parts.forEach(builder::addAll);
        return builder.build();
    }

    /** Empty if most of it is strings already, or some is wide. */
    private static Optional<Vector> concatText(List<Vector> parts, int rows) {
        List<CodedText> coded = new ArrayList<>(parts.size());
        long strings = 0;
        for (Vector part : parts) {
            coded.add(ObjectVector.codesOf(part));
            strings += coded.getLast() == null && ObjectVector.utf8Of(part) == null ? part.size() : 0;
        }
        Optional<CodedText> whole = coded.contains(null) ? Optional.empty() : CodedText.concat(coded, rows);
        if (whole.isPresent()) {
            return whole.map(ObjectVector::new);
        }

        if (2 * strings >= rows || rows > Utf8Text.MOST_ROWS) {
            return Optional.empty();
        }
        List<Utf8Text> texts = new ArrayList<>(parts.size());
        for (Vector part : parts) {
            texts.add(ObjectVector.encoded(part));
        }
        return texts.contains(null) ? Optional.empty() : Optional.of(new ObjectVector(Utf8Text.concat(texts, rows)));
    }

    /** The same rows, with another vector in the place of one. */
    public Batch with(int column, Vector other) {
        List<Vector> changed = new ArrayList<>(columns);
        changed.set(column, other);
        return new Batch(rows, changed);
    }

    /** As {@link ObjectVector#spelled}, for every column. */
    public Batch spelled() {
        List<Vector> spelled = new ArrayList<>(columns.size());
        for (Vector column : columns) {
            spelled.add(ObjectVector.spelled(column));
        }
        return new Batch(rows, spelled);
    }
}

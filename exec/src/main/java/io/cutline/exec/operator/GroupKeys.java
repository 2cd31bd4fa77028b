package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.knob.Knob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * As a {@link KeyIndex} that is only added to, but cheaper where it can be. Text is told apart by its codes for as long as they are
 * of one dictionary, one column of codes or of close numbers needs no hash, and nor do columns of few values, in a {@link GroupGrid}.
 */
final class GroupKeys {
    /** Fewer rows at once do not repay a grid. */
    private static final Knob GRID_ROWS = new Knob("group_keys.grid_rows", 512, 1);

    private final List<Type> types;
    private final boolean mayBeDense;

    /** For each column, the dictionary whose codes stand for it in the index, or null. */
    private final TextDictionary[] codedBy;

    /** The row that began each group, while any column is coded. */
    private final List<Batch> firstRows = new ArrayList<>();

    private long firstRowsBytes;

    /** Null, or else every column is coded, and their codes are packed into one number with so many bits each. */
    private int[] codeBits;

    // One of these two numbers the rows, once there are any.
    private DenseGroups dense;
    private KeyIndex hashed;

    /** Null until the first large batch, and once the keys have proved too many. */
    private GroupGrid grid;

    private boolean hasTriedGrid;

    GroupKeys(List<Type> types) {
        this(types, true);
    }

    GroupKeys(List<Type> types, boolean mayBeDense) {
        this.mayBeDense = mayBeDense;
        this.types = types;
        codedBy = new TextDictionary[types.size()];
    }

    int size() {
        return dense != null ? dense.size() : hashed != null ? hashed.size() : 0;
    }

    boolean isHashed() {
        return hashed != null;
    }

    /** The number of each row, which is the next unused one if the row is new. */
    int[] add(Batch keys) {
        if (keys.rows() < GRID_ROWS.value() || !mayBeDense || (hasTriedGrid && grid == null)) {
            return addEach(keys);
        }
        grid = hasTriedGrid ? grid : new GroupGrid(types.size());
        hasTriedGrid = true;
        int[] numbers = grid.numbers(keys, this::addEach);
        if (numbers == null) {
            grid = null;
            return addEach(keys);
        }
        return numbers;
    }

    private int[] addEach(Batch keys) {
        if (keys.rows() == 0) {
            return new int[0];
        }
        int known = size();
        if (known == 0) {
            Arrays.setAll(codedBy, column -> dictionaryOf(keys.column(column)));
            codeBits = bitsToPack();
        } else if (!isCodedAlike(keys)) {
            spellOut();
        }
        if (!isCoded()) {
            return number(keys);
        }
        List<Vector> columns = new ArrayList<>(keys.columns());
        for (int column = 0; column < codedBy.length; column++) {
            if (codedBy[column] != null) {
                columns.set(
                        column,
                        Batches.asNumbers(
                                ObjectVector.codesOf(keys.column(column)).codes()));
            }
        }
        int[] numbers = number(new Batch(keys.rows(), codeBits == null ? columns : List.of(packed(columns))));
        keepFirstRows(keys, numbers, known);
        return numbers;
    }

    /** Each dictionary may double before its codes no longer fit. */
    private int[] bitsToPack() {
        if (codedBy.length < 2 || Arrays.asList(codedBy).contains(null)) {
            return null;
        }
        int[] bits = Arrays.stream(codedBy)
                .mapToInt(dictionary -> Integer.SIZE + 1 - Integer.numberOfLeadingZeros(dictionary.size()))
                .toArray();
        return Arrays.stream(bits).sum() < Long.SIZE ? bits : null;
    }

    private Vector packed(List<Vector> codes) {
        long[] packed = new long[codes.getFirst().size()];
        for (int column = 0; column < codeBits.length; column++) {
            long[] added = ((LongVector) codes.get(column)).values();
            int bits = codeBits[column];
            for (int row = 0; row < packed.length; row++) {
                packed[row] = packed[row] << bits | (added[row] + 1);
            }
        }
        return new LongVector(Type.BIGINT, packed, null);
    }

    private int[] number(Batch keys) {
        if (mayBeDense && size() == 0 && keys.columns().size() == 1 && keys.column(0) instanceof LongVector column) {
            dense = new DenseGroups(column.type());
        }
        int[] numbers = dense == null ? null : dense.add((LongVector) keys.column(0));
        if (numbers != null) {
            return numbers;
        }
        if (hashed == null) {
            hashed = new KeyIndex(Batches.types(keys), size());
            if (dense != null) {
                hashed.add(dense.rows());
                dense = null;
            }
        }
        int before = hashed.size();
        numbers = Repeats.numbers(keys, hashed::add);
        if (mayBeDense
                && Integer.highestOneBit(hashed.size()) > before
                && keys.columns().size() == 1
                && keys.column(0) instanceof LongVector) {
            becomeDenseIfClose();
        }
        return numbers;
    }

    /** Values that were far apart while they were few may fill their range in the end. */
    private void becomeDenseIfClose() {
        LongVector known = (LongVector) hashed.rows().column(0);
        DenseGroups tried = new DenseGroups(known.type());
        if (tried.add(known) != null) {
            dense = tried;
            hashed = null;
        }
    }

    private void keepFirstRows(Batch keys, int[] numbers, int known) {
        int[] rows = new int[size() - known];
        for (int row = 0, found = 0; found < rows.length; row++) {
            if (numbers[row] == known + found) {
                rows[found++] = row;
            }
        }
        if (rows.length > 0) {
            firstRows.add(Batches.keep(keys, rows, rows.length));
            firstRowsBytes += firstRows.getLast().sizeInBytes();
        }
    }

    private void spellOut() {
        Batch known = rows();
        Arrays.fill(codedBy, null);
        codeBits = null;
        firstRows.clear();
        firstRowsBytes = 0;
        dense = null;
        hashed = new KeyIndex(types, known.rows());
        hashed.add(known);
    }

    private boolean isCoded() {
        for (TextDictionary dictionary : codedBy) {
            if (dictionary != null) {
                return true;
            }
        }
        return false;
    }

    private boolean isCodedAlike(Batch keys) {
        for (int column = 0; column < codedBy.length; column++) {
            if (codedBy[column] != null && !codedBy[column].equals(dictionaryOf(keys.column(column)))) {
                return false;
            }
            if (codeBits != null && codedBy[column].size() >= 1L << codeBits[column]) {
                return false;
            }
        }
        return true;
    }

    private static TextDictionary dictionaryOf(Vector column) {
        CodedText coded = ObjectVector.codesOf(column);
        return coded == null ? null : coded.dictionary();
    }

    /** The distinct rows, in the order of their numbers. */
    Batch rows() {
        if (size() == 0 || isCoded()) {
            return Batch.concat(types, firstRows);
        }
        return dense != null ? dense.rows() : hashed.rows();
    }

    long sizeInBytes() {
        return firstRowsBytes
                + (grid == null ? 0 : grid.sizeInBytes())
                + (dense != null ? dense.sizeInBytes() : hashed != null ? hashed.sizeInBytes() : 0);
    }
}

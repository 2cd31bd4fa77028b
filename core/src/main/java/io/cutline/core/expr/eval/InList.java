package io.cutline.core.expr.eval;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.SeededHash;
import io.cutline.core.expr.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** IN over constants, by a hash table with open addressing, so that a long list costs no more a row than a short one. */
final class InList implements Node {
    private final Node value;
    private final Vector items;
    private final boolean hasNull;
    /** The row of an item plus one, or 0 for a free slot. */
    private final int[] slots;

    private InList(Node value, Vector items) {
        this.value = value;
        this.items = items;
        this.slots = new int[Integer.highestOneBit(items.size()) * 4];
        for (int item = 0; item < items.size(); item++) {
            slots[slotOf(items, item)] = item + 1;
        }
        this.hasNull = IntStream.range(0, items.size()).anyMatch(items::isNull);
    }

    static Node of(Node value, List<Node> list) {
        if (list.stream().allMatch(Constant.class::isInstance)) {
            return anyEquals(value, list);
        }
        // The value is computed once. Once for each item would take exponential time where it is itself an IN.
        Node tests = anyEquals(Rows::lastColumn, list);
        return rows -> rows.count() == 0
                ? new LongVector(Type.BOOLEAN, new long[0], null)
                : tests.evaluate(rows.with(value.evaluate(rows)));
    }

    private static Node anyEquals(Node value, List<Node> list) {
        List<Node> tests = new ArrayList<>();
        VectorBuilder constants = null;
        for (Node item : list) {
            if (item instanceof Constant(Vector single)) {
                constants = constants == null ? new VectorBuilder(single.type(), list.size()) : constants;
                constants.addFrom(single, 0);
            } else {
                tests.add(new Comparison(Op.EQ, value, item));
            }
        }
        if (constants != null) {
            tests.addFirst(new InList(value, constants.build()));
        }
        return tests.size() == 1 ? tests.getFirst() : new Connective(true, tests);
    }

    @Override
    public Vector evaluate(Rows rows) {
        Vector values = value.evaluate(rows);
        long[] result = new long[rows.count()];
        boolean[] nulls = new boolean[rows.count()];
        for (int row = 0; row < result.length; row++) {
            boolean found = !values.isNull(row) && slots[slotOf(values, row)] != 0;
            result[row] = found ? 1 : 0;
            nulls[row] = !found && (hasNull || values.isNull(row));
        }
        return new LongVector(Type.BOOLEAN, result, nulls);
    }

    /** The slot that holds this value, or the free one where it belongs. */
    private int slotOf(Vector values, int row) {
        int mask = slots.length - 1;
        int slot = (int) SeededHash.of(values, row) & mask;
        while (slots[slot] != 0 && !Values.equal(items, slots[slot] - 1, values, row)) {
            Effort.step();
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}

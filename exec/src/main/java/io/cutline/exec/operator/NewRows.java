package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.memory.Memory;
import java.util.List;

/** Hands on the rows that it has not seen before, as they come. It remembers them all, in memory. */
public final class NewRows implements AutoCloseable {
    private final KeyIndex seen;
    private final Memory memory;

    public NewRows(List<Type> types, Context context) {
        seen = new KeyIndex(types, 0);
        memory = context.memory().part();
    }

    public Batch of(Batch rows) {
        int unused = seen.size();
        int[] numbers = seen.add(rows);
        // Twice, because the arrays double before they can be charged.
        memory.set(2 * seen.sizeInBytes());
        int[] kept = new int[rows.rows()];
        int count = 0;
        for (int row = 0; row < kept.length; row++) {
            if (numbers[row] == unused + count) {
                kept[count++] = row;
            }
        }
        return Batches.keep(rows, kept, count);
    }

    @Override
    public void close() {
        memory.close();
    }
}

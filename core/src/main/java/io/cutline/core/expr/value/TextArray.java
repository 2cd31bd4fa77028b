package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;

/** Grows an array of texts within a budget. */
public final class TextArray {
    /** A string, its bytes' header, and its place in an array that doubles. */
    public static final long BYTES_PER_ELEMENT = 96;

    private final ValueBudget budget;
    private final VectorBuilder texts = new VectorBuilder(Type.TEXT, 8);
    private long bytes;

    public TextArray(ValueBudget budget) {
        this.budget = budget;
    }

    /** @param text null for NULL */
    public void add(String text) {
        Effort.step();
        bytes += BYTES_PER_ELEMENT + ObjectVector.widthOf(text);
        budget.cover(bytes);
        texts.add(text);
    }

    public SqlArray build() {
        return new SqlArray(texts.build());
    }
}

package io.cutline.core.expr.eval;

import io.cutline.core.data.CodedText;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.util.Arrays;

/**
 * A condition that reads nothing but one column of text. Where that column is coded and its values repeat, the condition is evaluated
 * once for each code that occurs, and the verdict is kept in the thread's {@link Scratch}.
 *
 * @param condition reads the text as its only column
 */
record ByCode(int column, Node condition) implements Node {
    private static final byte UNKNOWN = 0;
    private static final byte FALSE = 1;
    private static final byte TRUE = 2;
    private static final byte NULL = 3;

    /** What one thread knows of a condition on one dictionary. */
    static final class Verdicts {
        private TextDictionary dictionary;
        private long rowsSeen;

        /** By code plus one. */
        private byte[] byCode = {};
    }

    @Override
    public Vector evaluate(Rows rows) {
        Vector text = rows.column(column);
        CodedText coded = ObjectVector.codesOf(text);
        byte[] verdicts = coded == null ? null : verdictsFor(coded, rows.scratch());
        if (verdicts == null) {
            return evaluate(text, rows.scratch());
        }
        int[] codes = coded.codes();
        learn(verdicts, text, codes, rows.scratch());
        long[] result = new long[codes.length];
        boolean[] nulls = new boolean[codes.length];
        for (int row = 0; row < codes.length; row++) {
            result[row] = verdicts[codes[row] + 1] == TRUE ? 1 : 0;
            nulls[row] = verdicts[codes[row] + 1] == NULL;
        }
        return new LongVector(Type.BOOLEAN, result, nulls);
    }

    private Vector evaluate(Vector text, Scratch scratch) {
        return condition.evaluate(Rows.of(text, scratch));
    }

    /** Null until there have been as many rows as there are codes, or if there is no room. */
    private byte[] verdictsFor(CodedText text, Scratch scratch) {
        Verdicts known = scratch.verdictsOf(this);
        if (!text.dictionary().equals(known.dictionary)) {
            known.dictionary = text.dictionary();
            known.rowsSeen = 0;
            Arrays.fill(known.byCode, UNKNOWN);
        }
        known.rowsSeen += text.codes().length;
        int needed = text.dictionary().size() + 1;
        if (needed > known.byCode.length && known.rowsSeen >= needed && scratch.mayKeep(needed - known.byCode.length)) {
            known.byCode = Arrays.copyOf(known.byCode, needed);
        }
        return needed <= known.byCode.length ? known.byCode : null;
    }

    private void learn(byte[] verdicts, Vector text, int[] codes, Scratch scratch) {
        int[] unknown = new int[codes.length];
        int count = 0;
        for (int row = 0; row < codes.length; row++) {
            unknown[count] = row;
            count += verdicts[codes[row] + 1] == UNKNOWN ? 1 : 0;
        }
        if (count > 0) {
            LongVector found = (LongVector) evaluate(text.gather(unknown, count), scratch);
            for (int i = 0; i < count; i++) {
                verdicts[codes[unknown[i]] + 1] = found.isNull(i) ? NULL : found.values()[i] != 0 ? TRUE : FALSE;
            }
        }
    }
}

package io.cutline.joinindex.classes;

import io.cutline.core.data.Column;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.shard.numbering.ClassTagger;
import io.cutline.shard.numbering.PassingClasses;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Some {@link PassingClasses}, by the ids of the classes that were known when it was made. No later class is among them.
 *
 * @param digits by axis and class
 */
record PassingIds(BitSet ids, ClassTagger tagger, int[][] digits) {
    /** @param columns those of the classes, which have that of each axis */
    static PassingIds of(PassingClasses passing, List<Column> columns, ClassIds classes) {
        int[] columnOfAxis =
                passing.columns().stream().mapToInt(columns::indexOf).toArray();
        ClassTagger tagger = new ClassTagger(
                passing,
                (axis, place) -> classes.digitOf(
                        columnOfAxis[axis], passing.axes().get(axis).codes().get(place)));
        int[][] digits = new int[columnOfAxis.length][];
        Arrays.setAll(digits, axis -> classes.digitsOfClasses(columnOfAxis[axis]));
        BitSet ids = new BitSet(classes.count());
        forEachCandidate(tagger, columnOfAxis, classes, id -> {
            if (tagger.tagOf(digits, id) != PassingClasses.NO_TAG) {
                ids.set(id);
            }
        });
        return new PassingIds(ids, tagger, digits);
    }

    /** Gives the classes that the narrowest axis admits. */
    private static void forEachCandidate(ClassTagger tagger, int[] columnOfAxis, ClassIds classes, IntConsumer action) {
        int narrowest = -1;
        int fewest = classes.count();
        for (int axis = 0; axis < columnOfAxis.length; axis++) {
            int count = 0;
            for (int digit = classes.digits(columnOfAxis[axis]) - 1; digit >= 0; digit--) {
                count += tagger.admits(axis, digit) ? classes.countWith(columnOfAxis[axis], digit) : 0;
            }
            if (count < fewest) {
                narrowest = axis;
                fewest = count;
            }
        }
        if (narrowest < 0) {
            for (int id = 0; id < fewest; id++) {
                action.accept(id);
            }
            return;
        }
        for (int digit = classes.digits(columnOfAxis[narrowest]) - 1; digit >= 0; digit--) {
            if (tagger.admits(narrowest, digit)) {
                classes.forEachWith(columnOfAxis[narrowest], digit, action);
            }
        }
    }

    /** {@link PassingClasses#NO_TAG} for any other class, and for {@link KeyClasses#NONE}. */
    int tagOf(int id) {
        return id != KeyClasses.NONE && ids.get(id) ? tagger.tagOfPassing(digits, id) : PassingClasses.NO_TAG;
    }
}

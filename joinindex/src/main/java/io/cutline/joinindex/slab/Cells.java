package io.cutline.joinindex.slab;

import io.cutline.core.knob.Knob;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;

/** The classes of one slab's slots. A <i>cell</i> is a stretch of slots of one class. Its {@link Listing} says who may change it. */
final class Cells {
    private static final int CELLS_AT_ONCE = 256;

    /** Fewer rows are as soon read. */
    private static final Knob LEAST_ROWS_OF_SECTION = new Knob("cells.least_rows_of_section", 96, 1);

    /** The slots that stand for a member. */
    final GrowingBits listed = new GrowingBits();

    /** Those of them that have no rows of their own, so that the rows must be sought at their key's home. */
    final GrowingBits pointers = new GrowingBits();

    /** By cell, and then where the last ends. */
    private int[] starts = {0};

    private int[] classes = {};
    private int count;

    // The classes that have a cell, and the words of that set which are not 0.
    private final GrowingBits present = new GrowingBits();
    private final IntArrayList presentWords = new IntArrayList();
    private int distinctClasses;

    Partners partners = Partners.NONE;

    /** How many slots a scan reads apart, or passes over, that it would not if the slab were sorted afresh. */
    int wear;

    /** Gives a slot, which is later than all so far, to a member of this class. Any slots between join the cell before. */
    void list(int slot, int ofClass, boolean isPointer) {
        assert slot >= starts[count] && ofClass != KeyClasses.NONE;
        if (count == 0 || classes[count - 1] != ofClass) {
            classes = ArrayUtil.grow(classes, count + 1);
            starts = ArrayUtil.grow(starts, count + 2);
            starts[count] = slot;

            classes[count++] = ofClass;
            notePresent(ofClass);
        }
        starts[count] = slot + 1;
        listed.add(slot);
        if (isPointer) {
            pointers.add(slot);
        }
    }

    private void notePresent(int ofClass) {
        if (present.word(ofClass >>> 6) == 0) {
            presentWords.add(ofClass >>> 6);
        }

        distinctClasses += present.has(ofClass) ? 0 : 1;
        present.add(ofClass);
    }

    void unlist(int slot) {
        listed.remove(slot);
        pointers.remove(slot);
    }

    int count() {
        return count;
    }

    int distinctClasses() {
        return distinctClasses;
    }

    boolean has(int ofClass) {
        return present.has(ofClass);
    }

    int start(int cell) {
        return starts[cell];
    }

    int classOfCell(int cell) {
        return classes[cell];
    }

    /** Of a slot that is listed. */
    int classOf(int slot) {
        int found = Arrays.binarySearch(starts, 0, count, slot);
        return classes[found >= 0 ? found : ~found - 1];
    }

    /** For each cell that has enough of a run's rows to repay {@link RunningSums}, its first slot and then the one after its last. */
    int[] sectionsOf(Run run) {
        IntArrayList sections = new IntArrayList();
        int least = LEAST_ROWS_OF_SECTION.value();
        for (int cell = 0, first = run.startOf(starts[0]); cell < count; cell++) {
            int end = run.startOf(starts[cell + 1]);
            if (end - first >= least) {
                sections.add(starts[cell], starts[cell + 1]);
            }
            first = end;
        }
        return sections.toArray();
    }

    /**
     * Adds the cells of the classes that pass in rising order, each as its first slot, the one after its last, and its tag. Neighbours with
     * one tag are one. To read every cell's class in turn costs less than a cache miss for each that passes.
     */
    void choose(long[] passing, IntUnaryOperator tagOfClass, IntArrayList into) {
        if (!hasAny(passing)) {
            return;
        }
        int[] ofCell = classes;
        int[] chosen = new int[CELLS_AT_ONCE];
        int end = -1;
        for (int first = 0; first < count; first += CELLS_AT_ONCE) {
            int found = 0;
            for (int cell = first, last = Math.min(count, first + CELLS_AT_ONCE); cell < last; cell++) {
                int word = ofCell[cell] >>> 6;
                chosen[found] = cell;
                found += word < passing.length ? (int) (passing[word] >>> ofCell[cell]) & 1 : 0;
            }
            for (int i = 0; i < found; i++) {
                int cell = chosen[i];
                int tag = tagOfClass.applyAsInt(ofCell[cell]);
                if (starts[cell] == end && into.get(into.size() - 1) == tag) {
                    into.set(into.size() - 2, starts[cell + 1]);
                } else {
                    into.add(starts[cell], starts[cell + 1]);
                    into.add(tag);
                }
                end = starts[cell + 1];
            }
        }
    }

    private boolean hasAny(long[] passing) {
        for (int i = 0; i < presentWords.size(); i++) {
            int word = presentWords.get(i);
            if (word < passing.length && passing[word] != 0 && (passing[word] & present.word(word)) != 0) {
                return true;
            }
        }
        return false;
    }

    long bytes() {
        return 4L * (starts.length + classes.length)
                + partners.bytes()
                + listed.bytes()
                + pointers.bytes()
                + present.bytes();
    }
}

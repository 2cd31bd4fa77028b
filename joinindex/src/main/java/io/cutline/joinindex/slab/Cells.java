package io.cutline.joinindex.slab;

import io.cutline.core.knob.Knob;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;

/** The classes of one slab's slots. A <i>cell</i> is a stretch of slots of one class. Its {@link Listing} says who may change it. */
final class Cells {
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
    private int distinct;

    /** How many slots a scan reads apart, or passes over, that it would not if the slab were sorted afresh. */
    int wear;

    /** Takes the stretches of slots that some classes have. */
    interface Stretches {
        void accept(int from, int to, int tag);
    }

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
        distinct += present.has(ofClass) ? 0 : 1;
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
        return distinct;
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

    boolean hasAnyOf(GrowingBits wanted) {
        for (int i = 0; i < presentWords.size(); i++) {
            int word = presentWords.get(i);
            if ((present.word(word) & wanted.word(word)) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Gives the cells of the classes that pass in rising order, and neighbours with one tag as one. */
    void forEach(GrowingBits passing, ClassChoice.Resolved choice, Stretches out) {
        int from = 0;
        int to = 0;
        int tag = 0;
        for (int cell = 0; cell < count; cell++) {
            if (passing.has(classes[cell])) {
                int own = choice.tagOfClass().applyAsInt(classes[cell]);
                if (starts[cell] != to || own != tag) {
                    out.accept(from, to, tag);
                    from = starts[cell];
                    tag = own;
                }
                to = starts[cell + 1];
            }
        }
        out.accept(from, to, tag);
    }

    long bytes() {
        return 4L * (starts.length + classes.length) + listed.bytes() + pointers.bytes() + present.bytes();
    }
}

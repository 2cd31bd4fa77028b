package io.cutline.joinindex.slab;

import io.cutline.core.knob.Knob;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.LongArrayList;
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
    private final IntIntHashMap lastCellOfClass = new IntIntHashMap();

    /** By cell, the one before of its class, or -1. */
    private int[] earlierOfClass = {};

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
            earlierOfClass = ArrayUtil.grow(earlierOfClass, count + 1);
            earlierOfClass[count] = lastCellOfClass.getOrDefault(ofClass, -1);
            lastCellOfClass.put(ofClass, count);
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
        return lastCellOfClass.size();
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

    /** Gives the cells of the classes that pass in rising order, and neighbours with one tag as one. */
    void forEach(GrowingBits passing, ClassChoice.Resolved choice, Stretches out) {
        LongArrayList chosen = new LongArrayList(0);
        for (int i = 0; i < presentWords.size(); i++) {
            int word = presentWords.get(i);
            for (long left = present.word(word) & passing.word(word); left != 0; left &= left - 1) {
                int ofClass = word << 6 | Long.numberOfTrailingZeros(left);
                int tag = choice.tagOfClass().applyAsInt(ofClass);
                // Each link leads back, even if a change is under way.
                for (int cell = lastCellOfClass.get(ofClass);
                        cell >= 0;
                        cell = Math.min(earlierOfClass[cell], cell - 1)) {
                    chosen.add((long) cell << Integer.SIZE | tag);
                }
            }
        }
        chosen.sort();
        for (int first = 0, next; first < chosen.size(); first = next) {
            next = first + 1;
            while (next < chosen.size() && chosen.get(next) == chosen.get(next - 1) + (1L << Integer.SIZE)) {
                next++;
            }
            int cell = (int) (chosen.get(first) >>> Integer.SIZE);
            out.accept(starts[cell], starts[cell + next - first], (int) chosen.get(first));
        }
    }

    long bytes() {
        return 4L * (starts.length + classes.length + earlierOfClass.length)
                + lastCellOfClass.ramBytesUsed()
                + listed.bytes()
                + pointers.bytes()
                + present.bytes();
    }
}

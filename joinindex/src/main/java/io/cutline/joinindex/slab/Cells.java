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

    /** The classes that have a cell. */
    private final GrowingBits present = new GrowingBits();

    /** Those that have got one since it was sealed. */
    private GrowingBits later = new GrowingBits();

    /** The cells that it had then, each below its class. Sorted. */
    private long[] byClass = {};

    /** For each 64 classes, where theirs begin there, and then where the last end. */
    private int[] firstOfWord = {0};

    private int distinctClasses;

    /** No class that has a cell is in a word below the one, or from the other on. */
    private int firstWord = Integer.MAX_VALUE;

    private int wordLimit;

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
        later.add(ofClass);
        firstWord = Math.min(firstWord, ofClass >>> 6);
        wordLimit = Math.max(wordLimit, (ofClass >>> 6) + 1);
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

    /**
     * For each cell that has enough of a run's rows to repay {@link RunningSums}, its first slot and then the one after its last. So too
     * for each slot after the cells, where a key stays that is too busy to follow its members to another slab.
     */
    int[] sectionsOf(Run run) {
        IntArrayList sections = new IntArrayList();
        int least = LEAST_ROWS_OF_SECTION.value();
        int slots = Long.SIZE * run.blocks();
        for (int cell = 0, from = starts[0], first = run.startOf(from); from < slots; cell++) {
            int to = cell < count ? starts[cell + 1] : from + 1;
            int end = run.startOf(to);
            if (end - first >= least) {
                sections.add(from, to);
            }
            from = to;
            first = end;
        }
        return sections.toArray();
    }

    /** Lists the cells so far by their classes. Those that come later are all read for any scan that wants one of their classes. */
    void seal() {
        byClass = new long[count];
        Arrays.setAll(byClass, cell -> (long) classes[cell] << Integer.SIZE | cell);
        Arrays.sort(byClass);
        firstOfWord = new int[count == 0 ? 1 : wordOf(byClass[count - 1]) + 2];
        for (long cell : byClass) {
            firstOfWord[wordOf(cell) + 1]++;
        }
        for (int word = 1; word < firstOfWord.length; word++) {
            firstOfWord[word] += firstOfWord[word - 1];
        }
        later = new GrowingBits();
    }

    private static int wordOf(long classAndCell) {
        return (int) (classAndCell >>> Integer.SIZE) >>> 6;
    }

    /**
     * Adds the cells whose classes pass, in rising order.
     *
     * @param passing a bit for each class that does
     * @param words those of its words that are not 0, rising
     */
    void choose(long[] passing, int[] words, IntArrayList into) {
        boolean anyLater = false;
        int found = Arrays.binarySearch(words, firstWord);
        for (int i = found < 0 ? ~found : found; i < words.length && words[i] < wordLimit; i++) {
            int word = words[i];
            if ((passing[word] & present.word(word)) != 0) {
                anyLater |= (passing[word] & later.word(word)) != 0;
                if (word + 1 < firstOfWord.length) {
                    chooseSealed(firstOfWord[word], firstOfWord[word + 1], passing[word], into);
                }
            }
        }
        into.sort();
        if (anyLater) {
            chooseLater(passing, into);
        }
    }

    private void chooseSealed(int from, int to, long passing, IntArrayList into) {
        into.ensureCapacity(into.size() + to - from);
        for (int i = from; i < to; i++) {
            into.buffer[into.elementsCount] = (int) byClass[i];
            into.elementsCount += (int) (passing >>> (byClass[i] >>> Integer.SIZE)) & 1;
        }
    }

    private void chooseLater(long[] passing, IntArrayList into) {
        int end = count;
        into.ensureCapacity(into.size() + end - byClass.length);
        int[] ofCell = classes;
        int[] chosen = into.buffer;
        int found = into.size();
        for (int cell = byClass.length; cell < end; cell++) {
            int word = ofCell[cell] >>> 6;
            chosen[found] = cell;
            found += (int) (passing[Math.min(word, passing.length - 1)] >>> ofCell[cell])
                    & (word - passing.length) >>> 31;
        }
        into.elementsCount = found;
    }

    long bytes() {
        return 4L * (starts.length + classes.length + firstOfWord.length)
                + 8L * byClass.length
                + later.bytes()
                + partners.bytes()
                + listed.bytes()
                + pointers.bytes()
                + present.bytes();
    }
}

package io.cutline.shard.numbering;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/** Finds the tags of {@link PassingClasses} for rows or classes whose codes its user knows by small numbers of its own. Thread-safe. */
public final class ClassTagger {
    /** By axis and the user's number: a bit for each box that admits it. */
    private final int[][] boxes;

    /** By axis and the user's number: what it adds to a tag. */
    private final int[][] digits;

    /** By axis: the boxes that admit a code which is listed nowhere. */
    private final int[] open;

    private final int allBoxes;
    private final int[] tagging;

    /** @param numberOf gives the user's number for the code at a place of an axis, or a negative one if it has none */
    public ClassTagger(PassingClasses classes, IntBinaryOperator numberOf) {
        List<PassingClasses.Axis> axes = classes.axes();
        if (classes.boxes().size() >= Integer.SIZE) {
            throw new IllegalArgumentException(classes.boxes().size() + " boxes are too many");
        }
        allBoxes = (1 << classes.boxes().size()) - 1;
        boxes = new int[axes.size()][];
        digits = new int[axes.size()][];
        open = new int[axes.size()];
        tagging = IntStream.range(0, axes.size())
                .filter(axis -> axes.get(axis).tags())
                .toArray();
        int weight = 1;
        for (int axis = axes.size() - 1; axis >= 0; axis--) {
            List<ClassCode> codes = axes.get(axis).codes();
            int[] numbers = new int[codes.size()];
            int end = 0;
            for (int place = 0; place < numbers.length; place++) {
                numbers[place] = numberOf.applyAsInt(axis, place);
                end = Math.max(end, numbers[place] + 1);
            }
            boolean tags = axes.get(axis).tags();
            int[] admitting = admitting(classes, axis);
            open[axis] = tags ? 0 : admitting[codes.size()];
            boxes[axis] = new int[end];
            digits[axis] = new int[end];
            Arrays.fill(boxes[axis], open[axis]);
            for (int place = 0; place < numbers.length; place++) {
                if (numbers[place] >= 0) {
                    boxes[axis][numbers[place]] = admitting[place];
                    digits[axis][numbers[place]] = tags ? place * weight : 0;
                }
            }
            weight *= tags ? codes.size() : 1;
        }
    }

    /** The boxes that admit each code of an axis, and last those that admit any. */
    private int[] admitting(PassingClasses classes, int axis) {
        int[] admitting = new int[classes.axes().get(axis).codes().size() + 1];
        int any = allBoxes;
        for (int box = 0; box < classes.boxes().size(); box++) {
            for (PassingClasses.Side side : classes.boxes().get(box).sides()) {
                if (side.axis() == axis) {
                    any &= ~(1 << box);
                    for (int place : side.codes()) {
                        admitting[place] |= 1 << box;
                    }
                }
            }
        }
        for (int place = 0; place < admitting.length; place++) {
            admitting[place] |= any;
        }
        return admitting;
    }

    /** As {@link #tagOf}, for a row that is known to pass. It reads only the axes that tag. */
    public int tagOfPassing(int[][] numbers, int row) {
        int tag = 0;
        for (int axis : tagging) {
            tag += digits[axis][numbers[axis][row]];
        }
        return tag;
    }

    /** Whether any class with this code may pass. */
    public boolean admits(int axis, int number) {
        return boxesOf(axis, number) != 0;
    }

    private int boxesOf(int axis, int number) {
        return number < boxes[axis].length ? boxes[axis][number] : open[axis];
    }

    /**
     * @param numbers by axis and row
     * @return {@link PassingClasses#NO_TAG} if the row does not pass
     */
    public int tagOf(int[][] numbers, int row) {
        int left = allBoxes;
        int tag = 0;
        for (int axis = 0; axis < numbers.length && left != 0; axis++) {
            int number = numbers[axis][row];
            left &= boxesOf(axis, number);
            tag += number < digits[axis].length ? digits[axis][number] : 0;
        }
        return left == 0 ? PassingClasses.NO_TAG : tag;
    }
}

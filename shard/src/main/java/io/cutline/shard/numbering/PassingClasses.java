package io.cutline.shard.numbering;

import com.google.common.math.LongMath;
import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.core.wire.Since;
import java.util.List;

/**
 * Some classes, each with a tag. A <i>class</i> is the rows of an origin that have the same {@link ClassCode} in each of some columns.
 * One is among these if it lies in any box, and each axis that tags lists its code.
 *
 * @param axes one for each column that tells these classes from others, or their tags apart
 */
@Since(9)
public record PassingClasses(List<Axis> axes, List<Box> boxes) {
    /** In place of the tag of a class that is not among them. */
    public static final int NO_TAG = -1;

    /** The coordinator makes a row for each tag, whether any member has it or not. With more, a set goes by numbers. */
    public static final Knob MOST_TAGS = new Knob("passing_classes.most_tags", 4096, 4);

    /**
     * @param codes distinct, and in no order
     * @param tags whether the place of a class's code here is a digit of its tag. The first such axis has the highest digit
     * @param values about how many codes the column has in all
     */
    @Since(9)
    public record Axis(Column column, List<ClassCode> codes, boolean tags, int values) {}

    /** The classes that lie within all its sides. With none it has every class. */
    @Since(9)
    public record Box(List<Side> sides) {}

    /** @param codes places among those of the axis */
    @Since(9)
    public record Side(int axis, int[] codes) {}

    public List<Column> columns() {
        return axes.stream().map(Axis::column).toList();
    }

    /** Whether no class can be among them. */
    public boolean isEmpty() {
        for (Box box : boxes) {
            if (box.sides.stream().allMatch(side -> side.codes.length > 0)) {
                return false;
            }
        }
        return true;
    }

    /** Every tag is below this. */
    public long tagCount() {
        long count = 1;
        for (Axis axis : axes) {
            count = axis.tags ? LongMath.saturatedMultiply(count, axis.codes.size()) : count;
        }
        return count;
    }

    /** For each axis that tags, the place of the code that the classes with this tag have. */
    public int[] placesOf(int tag) {
        int[] places = new int[axes.size()];
        for (int axis = places.length - 1, rest = tag; axis >= 0; axis--) {
            if (axes.get(axis).tags) {
                places[axis] = rest % axes.get(axis).codes.size();
                rest /= axes.get(axis).codes.size();
            }
        }
        return places;
    }

    /** The inverse of {@link #placesOf}. */
    public int tagAt(int[] places) {
        int tag = 0;
        for (int axis = 0; axis < places.length; axis++) {
            tag = axes.get(axis).tags ? tag * axes.get(axis).codes.size() + places[axis] : tag;
        }
        return tag;
    }

    long sizeInBytes() {
        long bytes = 0;
        for (Axis axis : axes) {
            for (ClassCode code : axis.codes) {
                bytes += 1 + code.bytes().length;
            }
        }
        for (Box box : boxes) {
            for (Side side : box.sides) {
                bytes += 2 + side.codes.length;
            }
        }
        return bytes;
    }
}

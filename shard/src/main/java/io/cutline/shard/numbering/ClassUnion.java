package io.cutline.shard.numbering;

import com.google.common.primitives.Ints;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.shard.numbering.PassingClasses.Axis;
import io.cutline.shard.numbering.PassingClasses.Box;
import io.cutline.shard.numbering.PassingClasses.Side;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts together what several nodes have selected by one filter. Whether a code passes depends only on its value, so the codes that one
 * node lists add nothing to another's shards.
 */
public final class ClassUnion {
    private final List<ClassSelection> parts;

    /** By part, axis and place there: the code's place here. */
    private final int[][][] places;

    private final PassingClasses classes;

    /** @param parts at least one, which have each shard once */
    public ClassUnion(List<ClassSelection> parts) {
        this.parts = parts;
        PassingClasses first = parts.getFirst().classes();
        places = new int[parts.size()][first.axes().size()][];
        List<Axis> axes = new ArrayList<>();
        first.axes().forEach(axis -> axes.add(uniteAxis(axes.size(), axis)));
        List<Box> boxes = new ArrayList<>();
        first.boxes().forEach(box -> boxes.add(uniteBox(boxes.size(), box)));
        classes = new PassingClasses(axes, boxes);
    }

    private Axis uniteAxis(int axis, Axis first) {
        int values = 0;
        Map<ClassCode, Integer> known = new LinkedHashMap<>();
        for (int part = 0; part < places.length; part++) {
            Axis own = parts.get(part).classes().axes().get(axis);
            List<ClassCode> codes = own.codes();
            values = Math.max(values, own.values());
            places[part][axis] = new int[codes.size()];
            for (int place = 0; place < codes.size(); place++) {
                places[part][axis][place] = known.computeIfAbsent(codes.get(place), _ -> known.size());
            }
        }
        return new Axis(first.column(), List.copyOf(known.keySet()), first.tags(), Math.max(values, known.size()));
    }

    private Box uniteBox(int box, Box first) {
        List<Side> sides = new ArrayList<>();
        for (Side side : first.sides()) {
            BitSet codes = new BitSet();
            for (int part = 0; part < places.length; part++) {
                Side own = parts.get(part).classes().boxes().get(box).sides().get(sides.size());
                assert own.axis() == side.axis() : "two nodes have different boxes for one filter";
                for (int place : own.codes()) {
                    codes.set(places[part][side.axis()][place]);
                }
            }
            sides.add(new Side(side.axis(), codes.stream().toArray()));
        }
        return new Box(sides);
    }

    public PassingClasses classes() {
        return classes;
    }

    /** The parameters are a {@link ClassSet}'s. Its tags must fit in an int. The size is for a set that some node did not count. */
    public ClassSet toSet(int history, long[] cutSeqNos, int expectedSize, int demand) {
        long[] baseSeqNos = new long[cutSeqNos.length];
        BitSet shards = new BitSet();
        for (ClassSelection part : parts) {
            for (int i = 0; i < part.shards().length; i++) {
                baseSeqNos[part.shards()[i]] = part.baseSeqNos()[i];
                shards.set(part.shards()[i]);
            }
        }
        int listed = parts.stream().mapToInt(part -> part.shards().length).sum();
        if (listed != cutSeqNos.length || shards.cardinality() != listed) {
            throw new IllegalStateException(
                    "%d answers for shards %s of %d".formatted(listed, shards, cutSeqNos.length));
        }
        boolean counted = true;
        long size = 0;
        for (ClassSelection part : parts) {
            counted &= part.size().isPresent();
            size += part.size().orElse(0L);
        }
        return new ClassSet(
                classes,
                history,
                baseSeqNos,
                cutSeqNos,
                uniteChanged(),
                counted ? Ints.saturatedCast(size) : expectedSize,
                counted,
                demand);
    }

    private ChangedKeys uniteChanged() {
        List<Batch> keys = new ArrayList<>();
        parts.forEach(part -> keys.add(
                new Batch(part.changed().tags().length, List.of(part.changed().keys()))));
        Type type = parts.getFirst().changed().keys().type();
        Batch all = Batch.concat(List.of(type), keys);
        int[] tags = new int[all.rows()];
        int next = 0;
        for (int part = 0; part < places.length; part++) {
            for (int tag : parts.get(part).changed().tags()) {
                tags[next++] = tag < 0 ? ~retag(part, ~tag) : retag(part, tag);
            }
        }
        return new ChangedKeys(all.column(0), tags);
    }

    private int retag(int part, int tag) {
        int[] digits = parts.get(part).classes().placesOf(tag);
        for (int axis = 0; axis < digits.length; axis++) {
            digits[axis] = classes.axes().get(axis).tags() ? places[part][axis][digits[axis]] : 0;
        }
        return classes.tagAt(digits);
    }
}

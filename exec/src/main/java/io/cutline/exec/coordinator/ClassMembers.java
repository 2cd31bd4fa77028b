package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.Exprs;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.physical.NumberedSide;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.numbering.ClassSelection;
import io.cutline.shard.numbering.ClassUnion;
import io.cutline.shard.numbering.PassingClasses;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Makes {@link Members} of the classes that origins have selected.
 *
 * @param expectedSize how many members the planner expects
 * @param demand as {@link ClassTries#demandOf} gave it
 */
record ClassMembers(Scans scans, Pipeline.Scan origin, double expectedSize, int demand) {
    /**
     * Whether a side needs no more of its members than their tags. Its table gets a row for each tag, even one that no member has, so its
     * steps must not fail on any.
     */
    static boolean suit(NumberedSide side) {
        return !side.spelled()
                && !side.byPlace()
                && isWhole(side.origin())
                && side.steps().stream().allMatch(ClassMembers::cannotFail);
    }

    static boolean isWhole(Pipeline.Scan origin) {
        return origin.extent().isEmpty() && origin.keys().isEmpty();
    }

    private static boolean cannotFail(Step step) {
        return switch (step) {
            case Step.Project project -> project.columns().stream().noneMatch(Exprs::canFail);
            case Step.Filter filter -> !Exprs.canFail(filter.condition());
            default -> false;
        };
    }

    /** Empty unless every node gave classes, and their tags are few together too. */
    Optional<Members> of(List<Selection> selections) {
        List<ClassSelection> parts = new ArrayList<>();
        selections.forEach(selection -> selection.classes().ifPresent(parts::add));
        if (parts.size() < selections.size()) {
            return Optional.empty();
        }
        ClassUnion union = new ClassUnion(parts);
        PassingClasses classes = union.classes();
        if (classes.tagCount() > PassingClasses.MOST_TAGS.value()) {
            return Optional.empty();
        }
        IndexInfo index = scans.indexOf(origin);
        int size = classes.isEmpty() ? 0 : Math.clamp(Math.round(expectedSize), 1, Integer.MAX_VALUE);
        return Optional.of(new Members(
                valuesOf(classes),
                union.toSet(index.epoch(), scans.query().cut().seqNos(index), size, demand)));
    }

    /** The origin's output, with a row for each tag. */
    private Batch valuesOf(PassingClasses classes) {
        int[][] places = new int[(int) classes.tagCount()][];
        for (int tag = 0; tag < places.length; tag++) {
            places[tag] = classes.placesOf(tag);
        }
        ScanSpec spec = origin.spec();
        List<Column> columns = classes.columns();
        List<Vector> vectors = new ArrayList<>();
        for (int output : spec.output()) {
            Column column = spec.columns().get(output);
            int axis = columns.indexOf(column);
            VectorBuilder values = new VectorBuilder(column.type(), places.length);
            for (int[] ofTag : places) {
                values.add(classes.axes().get(axis).codes().get(ofTag[axis]).value(column.type()));
            }
            vectors.add(values.build());
        }
        return new Batch(places.length, vectors);
    }
}

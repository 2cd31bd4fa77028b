package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.numbering.ChangedRows.Codes;
import io.cutline.shard.numbering.PassingClasses.Axis;
import io.cutline.shard.numbering.PassingClasses.Box;
import io.cutline.shard.numbering.PassingClasses.Side;
import io.cutline.shard.numbering.SlotFilter.OnColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/** Evaluates one scan's filter on the values of its columns, and gives the classes that pass. Thread-safe. */
final class ClassSelector {
    private static final int MOST_BOXES = 16;

    private final Column key;
    private final List<Column> output;

    /** The filter, as an OR of ANDs. */
    private final List<List<OnColumn>> alternatives;

    private final List<Column> columns;

    private ClassSelector(Column key, List<Column> output, List<List<OnColumn>> alternatives, List<Column> columns) {
        this.key = key;
        this.output = output;
        this.alternatives = alternatives;
        this.columns = columns;
    }

    /** Empty if the filter or the output has a column that tells single rows apart, or if the filter has too many alternatives. */
    static Optional<ClassSelector> of(SlotFilter filter, List<Column> output, Column key) {
        SequencedSet<Column> columns = new LinkedHashSet<>();
        filter.conditions().forEach(condition -> columns.add(condition.column()));
        columns.addAll(output);
        return alternativesOf(filter)
                .filter(_ -> columns.stream().allMatch(column -> OutputValues.mayHaveFewValues(column, key)))
                .map(alternatives -> new ClassSelector(key, output, alternatives, List.copyOf(columns)));
    }

    private static Optional<List<List<OnColumn>>> alternativesOf(SlotFilter filter) {
        List<List<OnColumn>> all = new ArrayList<>();
        switch (filter) {
            case OnColumn condition -> all.add(List.of(condition));
            case SlotFilter.AnyOf(var filters) -> {
                for (SlotFilter one : filters) {
                    Optional<List<List<OnColumn>>> own = alternativesOf(one);
                    if (own.isEmpty()) {
                        return own;
                    }
                    all.addAll(own.get());
                }
            }
            case SlotFilter.AllOf(var filters) -> {
                all.add(List.of());
                for (SlotFilter one : filters) {
                    Optional<List<List<OnColumn>>> own = alternativesOf(one);
                    if (own.isEmpty() || all.size() > MOST_BOXES) {
                        return Optional.empty();
                    }
                    all = eachWithEach(all, own.get());
                }
            }
        }
        return all.size() <= MOST_BOXES ? Optional.of(all) : Optional.empty();
    }

    private static List<List<OnColumn>> eachWithEach(List<List<OnColumn>> some, List<List<OnColumn>> others) {
        List<List<OnColumn>> both = new ArrayList<>();
        for (List<OnColumn> one : some) {
            for (List<OnColumn> other : others) {
                both.add(new ArrayList<>(one));
                both.getLast().addAll(other);
            }
        }
        return both;
    }

    /** The first of its {@link #columns}, which the filter has. */
    List<Column> filtered() {
        int count = 0;
        for (List<OnColumn> conditions : alternatives) {
            for (OnColumn condition : conditions) {
                count = Math.max(count, columns.indexOf(condition.column()) + 1);
            }
        }
        return columns.subList(0, count);
    }

    ClassShape shape() {
        return new ClassShape(columns, filtered());
    }

    /** Those of its axes, in their order. */
    List<Column> columns() {
        return columns;
    }

    /**
     * Empty if the tags would be too many, or if an epoch has been dropped.
     *
     * @param coded one for each of its columns
     * @param census by those that are {@link #filtered}
     */
    Optional<ClassSelection> select(
            ChangedRows changes, List<? extends Codes> coded, Optional<ClassCensus> census, MemoryAccount memory) {
        List<BitSet[]> passing = passingCodes(coded, memory);
        int[][] listed = new int[columns.size()][];
        List<Axis> axes = new ArrayList<>();
        for (int axis = 0; axis < listed.length; axis++) {
            boolean tags = output.contains(columns.get(axis));
            listed[axis] = codesToList(passing, axis, tags, coded.get(axis).size());
            ClassCode[] codes = new ClassCode[listed[axis].length];
            for (int place = 0; place < codes.length; place++) {
                codes[place] = coded.get(axis).values().classCode(listed[axis][place]);
            }
            axes.add(new Axis(
                    columns.get(axis), List.of(codes), tags, coded.get(axis).size()));
        }
        List<Box> boxes = new ArrayList<>();
        passing.forEach(sides -> boxes.add(boxOf(sides, listed)));
        PassingClasses classes = new PassingClasses(axes, boxes);
        if (classes.tagCount() > PassingClasses.MOST_TAGS.value()) {
            return Optional.empty();
        }
        return changes.changedKeys(new ClassTagger(classes, (axis, place) -> listed[axis][place]), coded, key)
                .map(changed -> new ClassSelection(
                        classes,
                        changes.shardNumbers(),
                        changes.baseSeqNos(),
                        changed,
                        census.map(rows -> rows.rowsIn(passing))));
    }

    /** By alternative and axis, and null where any code passes. */
    private List<BitSet[]> passingCodes(List<? extends Codes> coded, MemoryAccount memory) {
        IdentityHashMap<OnColumn, BitSet> tried = new IdentityHashMap<>();
        List<BitSet[]> passing = new ArrayList<>();
        for (List<OnColumn> conditions : alternatives) {
            BitSet[] sides = new BitSet[columns.size()];
            for (OnColumn condition : conditions) {
                int axis = columns.indexOf(condition.column());
                Codes column = coded.get(axis);
                BitSet codes = tried.computeIfAbsent(
                        condition,
                        _ -> condition.passing().apply(column.values().table(), memory));
                if (sides[axis] == null) {
                    sides[axis] = codes.get(0, column.size());
                } else {
                    sides[axis].and(codes);
                }
            }
            passing.add(sides);
        }
        return passing;
    }

    private static int[] codesToList(List<BitSet[]> passing, int axis, boolean tags, int size) {
        BitSet listed = new BitSet();
        for (BitSet[] sides : passing) {
            if (sides[axis] != null) {
                listed.or(sides[axis]);
            } else if (tags) {
                listed.set(0, size);
            }
        }
        int[] codes = new int[listed.cardinality()];
        for (int place = 0, code = listed.nextSetBit(0); code >= 0; code = listed.nextSetBit(code + 1)) {
            codes[place++] = code;
        }
        return codes;
    }

    private static Box boxOf(BitSet[] passing, int[][] listed) {
        List<Side> sides = new ArrayList<>();
        for (int axis = 0; axis < passing.length; axis++) {
            if (passing[axis] != null) {
                int[] places = new int[passing[axis].cardinality()];
                for (int place = 0, count = 0; count < places.length; place++) {
                    places[count] = place;
                    count += passing[axis].get(listed[axis][place]) ? 1 : 0;
                }
                sides.add(new Side(axis, places));
            }
        }
        return new Box(sides);
    }
}

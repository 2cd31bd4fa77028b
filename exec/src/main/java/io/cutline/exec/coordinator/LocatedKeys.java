package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.List;

/**
 * Some keys, and the numbers that a join index has for them. The origins need not read those keys, nor send them back.
 *
 * @param sets by shard. A number's code is the row of its key
 */
record LocatedKeys(Column key, Vector keys, List<NumberSet> sets) {
    /** Other keys cost little, and equal ones may be spelled apart, as the two zeros are. */
    boolean canSpell() {
        return key.type() == Type.TEXT;
    }

    /** Without their codes. */
    List<NumberSet> numbers() {
        return Lists.map(sets, set -> new NumberSet(set.extent(), set.size(), set.edgeBytes(), new byte[0]));
    }

    /** Puts the keys into the rows that one shard has fetched, which are in the order of their numbers. */
    Selection spell(Selection fetched, ScanSpec spec) {
        List<Vector> columns = new ArrayList<>(fetched.values().columns());
        for (int i = 0; i < columns.size(); i++) {
            if (spec.columns().get(spec.output().get(i)).equals(key)) {
                columns.set(i, spell(fetched.sets().getFirst(), columns.get(i)));
            }
        }
        return new Selection(new Batch(fetched.values().rows(), columns), fetched.sets(), fetched.declined());
    }

    /** @param given has the keys of the numbers that are newer than the join index */
    private Vector spell(NumberSet found, Vector given) {
        NumberSet sent = sets.get(found.extent().name().shard());
        int[] sentNumbers = sent.numbers();
        int[] rowsOfKeys = sent.codes();
        int[] numbers = found.numbers();
        Object[] spelled = new Object[numbers.length];
        for (int row = 0, place = 0; row < numbers.length; row++) {
            while (place < sentNumbers.length && sentNumbers[place] < numbers[row]) {
                place++;
            }
            spelled[row] = place < sentNumbers.length ? keys.get(rowsOfKeys[place]) : given.get(row);
        }
        return new ObjectVector(Type.TEXT, spelled);
    }
}

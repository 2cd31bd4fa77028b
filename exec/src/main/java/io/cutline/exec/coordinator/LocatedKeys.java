package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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

    /**
     * Puts the keys into the rows that one shard has fetched, which are in the order of their numbers. Keys that are coded stay so, for
     * the join that follows. It may drop the rows of other keys, so the set's codes no longer lead to its rows.
     */
    Selection spell(Selection fetched, ScanSpec spec) {
        List<Integer> positions = IntStream.range(0, spec.output().size())
                .filter(i -> spec.columns().get(spec.output().get(i)).equals(key))
                .boxed()
                .toList();
        if (positions.isEmpty() || fetched.sets().isEmpty()) {
            return fetched;
        }
        Batch all = fetched.values();
        Vector known = keysOf(fetched.sets().getFirst());
        List<Batch> parts = new ArrayList<>(List.of(with(all.slice(0, known.size()), positions, known)));
        if (known.size() < all.rows()) {
            parts.add(codedAlike(all.slice(known.size(), all.rows()), positions));
        }
        return new Selection(
                Batch.concat(Lists.map(all.columns(), Vector::type), parts), fetched.sets(), fetched.declined());
    }

    /** Those of the set's numbers that were sent. The rest are newer than the join index, and come last. */
    private Vector keysOf(NumberSet found) {
        NumberSet sent = sets.get(found.extent().name().shard());
        int[] sentNumbers = sent.numbers();
        int[] rowsOfKeys = sent.codes();
        int[] rows = found.numbers();
        int count = 0;
        for (int place = 0; place < sentNumbers.length && count < rows.length; place++) {
            if (sentNumbers[place] == rows[count]) {
                rows[count++] = rowsOfKeys[place];
            }
        }
        return keys.gather(rows, count);
    }

    /** Rows that came with their keys. One whose key has no code is not among those that were asked for. */
    private Batch codedAlike(Batch newer, List<Integer> positions) {
        CodedText coded = ObjectVector.codesOf(keys);
        if (coded == null) {
            return newer;
        }
        Vector given = newer.column(positions.getFirst());
        int[] codes = new int[given.size()];
        Arrays.setAll(
                codes,
                row -> given.isNull(row)
                        ? TextDictionary.NONE
                        : coded.dictionary().findEach(new Object[] {given.get(row)})[0]);
        int[] kept = IntStream.range(0, codes.length)
                .filter(row -> given.isNull(row) || codes[row] != TextDictionary.NONE)
                .toArray();
        return with(newer, positions, new ObjectVector(new CodedText(coded.dictionary(), codes)))
                .gather(kept, kept.length);
    }

    private static Batch with(Batch rows, List<Integer> positions, Vector values) {
        Batch changed = rows;
        for (int position : positions) {
            changed = changed.with(position, values);
        }
        return changed;
    }
}

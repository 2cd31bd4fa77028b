package io.cutline.exec.coordinator;

import com.google.common.primitives.Ints;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.NumberedSide;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The rows that the origins of a {@link NumberedSide} have selected. As a rule their sets go on to the workers unopened.
 *
 * @param values has a row for each code of each set
 * @param sets by rising shard
 * @param codeBases for each set, the row of its code 0
 * @param classes present in place of the sets, if the members are given so. The values then have a row for each tag
 */
record Members(Batch values, List<NumberSet> sets, int[] codeBases, Optional<ClassSet> classes) {
    Members(Batch values, List<NumberSet> sets, int[] codeBases) {
        this(values, sets, codeBases, Optional.empty());
    }

    Members(Batch values, ClassSet classes) {
        this(values, List.of(), new int[0], Optional.of(classes));
    }

    static Members of(List<Type> types, List<Selection> selections) {
        record Based(NumberSet set, int base) {}
        List<Based> all = new ArrayList<>();
        int base = 0;
        for (Selection selection : selections) {
            for (NumberSet set : selection.sets()) {
                all.add(new Based(set, base));
            }
            base += selection.values().rows();
        }
        all.sort(Comparator.comparingInt(each -> each.set.extent().name().shard()));
        return new Members(
                Batch.concat(
                        types, Lists.filter(Lists.map(selections, Selection::values), values -> values.rows() > 0)),
                Lists.map(all, Based::set),
                all.stream().mapToInt(Based::base).toArray());
    }

    /**
     * The same members, of which those with equal values have one code, whichever origins they came from. Otherwise what is done
     * for each tag would grow by the workers times the origins.
     */
    Members sharingCodes() {
        if (!values.columns().stream()
                .map(Vector::type)
                .allMatch(type -> type == Type.TEXT || type.storage() != Type.Storage.OBJECT)) {
            return this;
        }
        // As boxed values, of which the two zeros differ.
        Map<List<Object>, Integer> known = new HashMap<>();
        int[] shared = new int[values.rows()];
        int[] rows = new int[values.rows()];
        for (int row = 0; row < shared.length; row++) {
            shared[row] = known.computeIfAbsent(values.row(row), _ -> known.size());
            rows[shared[row]] = row;
        }
        if (known.size() == values.rows()) {
            return this;
        }
        TreeSet<Integer> bases = new TreeSet<>(Ints.asList(codeBases));
        List<NumberSet> recoded = new ArrayList<>();
        for (int set = 0; set < sets.size(); set++) {
            int end = Objects.requireNonNullElse(bases.higher(codeBases[set]), shared.length);
            recoded.add(sets.get(set).withCodes(Arrays.copyOfRange(shared, codeBases[set], end)));
        }
        return new Members(values.gather(rows, known.size()), recoded, new int[sets.size()]);
    }

    /** Whether its size is exact. */
    boolean isCounted() {
        return classes.isEmpty() || classes.get().counted();
    }

    /** An estimate is 0 only if there is no member. */
    int size() {
        return classes.isPresent()
                ? classes.get().expectedSize()
                : Math.toIntExact(sets.stream().mapToLong(NumberSet::size).sum());
    }

    /** About what is sent of them. */
    long bytesSent() {
        return classes.isPresent()
                ? classes.get().sizeInBytes()
                : sets.stream().mapToLong(NumberSet::sizeInBytes).sum();
    }

    /** For each place, its row of the values. */
    int[] codes() {
        int[] all = new int[size()];
        for (int set = 0, place = 0; set < sets.size(); set++) {
            for (int code : sets.get(set).codes()) {
                all[place++] = codeBases[set] + code;
            }
        }
        return all;
    }

    /** Hands on the values, each with its code after it. */
    void emitByCode(Context context, Sink sink) {
        context.emit(tagged(values, LongStream.range(0, values.rows()).toArray()), sink);
    }

    /**
     * Hands on some members' values, each with its place after it.
     *
     * @param wanted gives the words of a bitmap of their places
     */
    void emitByPlace(IntToLongFunction wanted, Context context, Sink sink) {
        long[] places = new long[Batch.TARGET_ROWS];
        int start = 0;
        for (int set = 0; set < sets.size(); set++) {
            int end = start + sets.get(set).size();
            int[] codes = values.columns().isEmpty() ? null : sets.get(set).codes();
            int count = 0;
            for (int place = start, next; place < end; place = next) {
                next = (int) Math.min(end, (place | (Long.SIZE - 1)) + 1L);
                long bits = wanted.applyAsLong(place / Long.SIZE) & (-1L << place) & (-1L >>> -next);
                for (long first = place & -Long.SIZE; bits != 0; bits &= bits - 1) {
                    places[count++] = first + Long.numberOfTrailingZeros(bits);
                }
                if (count > 0 && (next == end || count + Long.SIZE > places.length)) {
                    if (!context.emit(at(Arrays.copyOf(places, count), start, codes, codeBases[set]), sink)) {
                        return;
                    }
                    count = 0;
                }
            }
            start = end;
        }
    }

    /** Hands on so many members that have no values, for a sink that does not read their places. */
    static void emitAny(long count, Context context, Sink sink) {
        Batch some = tagged(new Batch(0, List.of()), new long[(int) Math.min(count, Batch.TARGET_ROWS)]);
        boolean wanted = true;
        for (long left = count; left > 0 && wanted; left -= some.rows()) {
            wanted = context.emit(left >= some.rows() ? some : some.slice(0, (int) left), sink);
        }
    }

    private Batch at(long[] places, int firstPlace, int[] codes, int base) {
        if (codes == null) {
            return tagged(new Batch(places.length, List.of()), places);
        }
        int[] rows = new int[places.length];
        Arrays.setAll(rows, row -> base + codes[(int) places[row] - firstPlace]);
        return tagged(values.gather(rows, rows.length), places);
    }

    private static Batch tagged(Batch rows, long[] tags) {
        return new Batch(tags.length, Lists.concat(rows.columns(), List.of(new LongVector(Type.INTEGER, tags, null))));
    }

    /** The members at some places, which rise, with the values that it has for them. */
    Members only(int[] places) {
        int[] codes = codes();
        int[] rows = Arrays.stream(places).map(place -> codes[place]).toArray();
        List<NumberSet> picked = Lists.map(
                numbersAt(places),
                set -> NumberSet.of(
                        set.extent(),
                        set.numbers(),
                        IntStream.range(0, set.size()).toArray()));
        int[] bases = new int[picked.size()];
        for (int set = 1; set < bases.length; set++) {
            bases[set] = bases[set - 1] + picked.get(set - 1).size();
        }
        return new Members(values.gather(rows, rows.length), picked, bases);
    }

    /** The numbers at some places, which rise. There is a set for every shard. */
    List<NumberSet> numbersAt(int[] places) {
        List<NumberSet> picked = new ArrayList<>();
        var walk = new NumberSet.Sink() {
            final int[] numbers = new int[places.length];
            int found;
            int place;

            @Override
            public void add(int block, long keys, int code) {
                int end = place + Long.bitCount(keys);
                for (; found < places.length && places[found] < end; found++) {
                    long bit = Long.expand(1L << (places[found] - place), keys);
                    numbers[found] = block * Long.SIZE + Long.numberOfTrailingZeros(bit);
                }
                place = end;
            }
        };
        for (NumberSet set : sets) {
            int before = walk.found;
            set.forEach(walk);
            picked.add(NumberSet.of(
                    set.extent(), Arrays.copyOfRange(walk.numbers, before, walk.found), new int[walk.found - before]));
        }
        return picked;
    }
}

package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.PlainOrigin.Drawn;
import io.cutline.shard.join.Totaller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A scan with joins, which it runs by a join index and compares with nested loops.
 *
 * @param spec gives every column
 * @param from the first of the driving join's places to open
 */
record JoinCheck(ScanSpec spec, List<Drawn> joins, int from, int to) {
    JoinCheck(ScanSpec spec, Drawn... joins) {
        this(spec, List.of(joins), 0, joins[0].members().size());
    }

    private IndexJoin driving() {
        return joins.getFirst().join();
    }

    private boolean givesMembers() {
        return driving().match() == IndexJoin.Match.MEMBER_ONCE;
    }

    Optional<Morsels> open(ShardStore store, UUID index, List<ShardReader> readers) {
        List<Integer> output = givesMembers() ? List.of(driving().column()) : spec.output();
        var asked = new ScanSpec(
                spec.columns(), spec.filter(), spec.terms(), spec.bloomPredicates(), output, Optional.empty());
        return store.joinIndices()
                .scanner(index, asked, joins.stream().map(Drawn::join).toList(), _ -> {})
                .open(readers, from, to, _ -> {});
    }

    /** @param passing the rows that the spec alone gives */
    void verify(Morsels morsels, List<List<Object>> passing) {
        List<List<Object>> rows = new ArrayList<>();
        Map<Object, Integer> morselOfKey = new HashMap<>();
        for (int morsel = 0; morsel < morsels.count(); morsel++) {
            int first = rows.size();
            morsels.scan(morsel, Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
            for (int row = first; driving().givesPlaces() && row < rows.size(); row++) {
                Object key = keyAt(
                        ((Long) rows.get(row).get(givesMembers() ? 0 : driving().column())).intValue());
                assertThat(morselOfKey.put(Values.key(key), morsel))
                        .as("the morsel of %s", key)
                        .isIn(null, morsel);
            }
        }
        assertThat(Scans.counts(rows))
                .as(
                        "%s, by %s",
                        spec, joins.stream().map(drawn -> drawn.join().match()).toList())
                .isEqualTo(Scans.counts(expected(passing)));
        if (!givesMembers()) {
            verifyTotals(morsels, rows);
        } else if (driving().givesPlaces()) {
            verifyMarks(morsels, rows);
        }
    }

    private void verifyMarks(Morsels morsels, List<List<Object>> members) {
        var places = new AtomicLongArray(Math.ceilDiv(driving().size(), Long.SIZE));
        IntStream.range(0, morsels.count()).forEach(morsel -> morsels.mark(morsel, places, _ -> {}));
        BitSet expected = new BitSet();
        members.forEach(row -> expected.set(((Long) row.getFirst()).intValue()));
        assertThat(BitSet.valueOf(IntStream.range(0, places.length())
                        .mapToLong(places::get)
                        .toArray()))
                .isEqualTo(expected);
    }

    /** By one join's tag or by none, and of any of the columns of integers. */
    private void verifyTotals(Morsels morsels, List<List<Object>> rows) {
        RandomGenerator random = new SplittableRandom(rows.size());
        int by = random.nextInt(-1, joins.size());
        OptionalInt groupBy = by < 0
                ? OptionalInt.empty()
                : OptionalInt.of(joins.get(by).join().column());
        List<Integer> integers = IntStream.range(0, spec.columns().size())
                .filter(column -> spec.columns().get(column).type().isInteger() && random.nextInt(3) > 0)
                .filter(column -> joins.stream().noneMatch(drawn -> drawn.join().column() == column))
                .boxed()
                .toList();
        new TotalsCheck(new Totaller.Request(groupBy, integers), rows)
                .verify(morsels, by == 0 && driving().givesPlaces());
    }

    /** The first rows by a column that no join has, whichever of those that tie. */
    void verifySorted(Morsels morsels, List<List<Object>> passing, SortKey key, int limit) {
        if (givesMembers()
                || joins.stream()
                        .anyMatch(drawn ->
                                drawn.join().column() == 0 || drawn.join().column() == key.column())) {
            return;
        }
        Scans.Top top = new Scans.Top(key, limit);
        IntStream.range(0, morsels.count()).forEach(morsel -> morsels.scan(morsel, Optional.of(key), top));
        assertThat(top.rows.stream().map(row -> row.subList(0, 2)).toList())
                .isEqualTo(expected(passing).stream()
                        .sorted(Scans.order(key))
                        .limit(limit)
                        .map(row -> row.subList(0, 2))
                        .toList());
    }

    void verifyKeys(Morsels morsels) {
        int[] places = IntStream.range(0, driving().size())
                .map(place -> driving().size() - 1 - place)
                .toArray();
        Vector keys = morsels.spell(places);
        for (int i = 0; i < places.length; i++) {
            assertThat(Values.key(keys.get(i))).isEqualTo(Values.key(keyAt(places[i])));
        }
        if (!driving().givesPlaces() || givesMembers()) {
            return;
        }
        Map<Object, Integer> firsts = new HashMap<>();
        int[] repeats = IntStream.range(from, to)
                .filter(place -> keyAt(place) != null && firsts.putIfAbsent(Values.key(keyAt(place)), place) != null)
                .toArray();
        assertThat(morsels.repeats().places()).isEqualTo(repeats);
        assertThat(morsels.repeats().firstPlaces())
                .isEqualTo(Arrays.stream(repeats)
                        .map(place -> firsts.get(Values.key(keyAt(place))))
                        .toArray());
    }

    private Object keyAt(int place) {
        return joins.getFirst().members().get(place).key();
    }

    private List<List<Object>> expected(List<List<Object>> passing) {
        List<List<Object>> rows = passing;
        for (Drawn drawn : joins) {
            rows = rows.stream().flatMap(row -> matches(row, drawn)).toList();
        }
        int column = driving().column();
        Stream<List<Object>> opened =
                rows.stream().filter(row -> (int) row.get(column) >= from && (int) row.get(column) < to);
        if (givesMembers()) {
            return opened.map(row -> (int) row.get(column))
                    .distinct()
                    .map(place -> List.<Object>of(joins.getFirst().tag(place)))
                    .toList();
        }
        return opened.map(this::withTags).toList();
    }

    /** The row once for each member that it matches, with that member's place for its key. */
    private static Stream<List<Object>> matches(List<Object> row, Drawn drawn) {
        List<Integer> places = drawn.placesOf(row.get(drawn.join().column()));
        Stream<Integer> given = switch (drawn.join().match()) {
            case PAIRS, MEMBER_ONCE -> places.stream();
            case ROW_ONCE -> places.stream().limit(1);
            case KEEP_UNMATCHED -> places.isEmpty() ? Stream.of((Integer) null) : places.stream();
        };
        return given.map(place -> {
            List<Object> copy = new ArrayList<>(row);
            copy.set(drawn.join().column(), place);
            return copy;
        });
    }

    private List<Object> withTags(List<Object> row) {
        for (Drawn drawn : joins) {
            int column = drawn.join().column();
            row.set(column, row.get(column) instanceof Integer place ? (Object) drawn.tag(place) : null);
        }
        return row;
    }
}

package io.cutline.exec.coordinator;

import com.google.common.collect.Iterables;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a join index must give, by plain loops over an ordinary scan. It keeps nothing, so it asks for every number each time. */
final class PlainJoinIndices implements JoinIndices {
    private static final int MORSELS = 3;

    private final ShardStore store;
    private final BooleanSupplier declines;
    private final Map<Origin, List<NumberSet>> lastSeen = new ConcurrentHashMap<>();
    private NumberSource source;

    private record Member(Object key, int place, Object tag) {}

    PlainJoinIndices(ShardStore store, BooleanSupplier declines) {
        this.store = store;
        this.declines = declines;
    }

    @Override
    public void learnFrom(NumberSource given) {
        source = given;
    }

    @Override
    public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
        return (readers, from, to, _) -> {
            List<List<Member>> members =
                    joins.stream().flatMap(join -> membersOf(join).stream()).toList();
            if (members.size() < joins.size() || declines.getAsBoolean()) {
                return Optional.empty();
            }
            joins.stream()
                    .filter(join -> join.classes().isEmpty())
                    .forEach(join -> lastSeen.put(join.origin(), join.sets()));
            return Optional.of(new Plain(index, spec, joins, members, readers, from, to));
        };
    }

    @Override
    public Optional<List<NumberSet>> locate(Origin origin, Vector keys) {
        Map<Object, Integer> firstRows = IntStream.range(0, keys.size())
                .boxed()
                .collect(Collectors.toMap(row -> canonical(keys.get(row)), row -> row, Math::min));
        List<NumberSet> found = lastSeen.getOrDefault(origin, List.of()).stream()
                .flatMap(set -> spell(origin, set.extent()).stream().map(spelled -> {
                    int[] numbers = IntStream.range(0, spelled.size())
                            .filter(number -> firstRows.containsKey(spelled.get(number)))
                            .toArray();
                    int[] rows = IntStream.of(numbers)
                            .map(number -> firstRows.get(spelled.get(number)))
                            .toArray();
                    return NumberSet.of(set.extent(), numbers, rows);
                }))
                .toList();
        return Optional.of(found).filter(_ -> found.size() == origin.shards());
    }

    @Override
    public boolean takesClasses() {
        return true;
    }

    private Optional<List<Member>> membersOf(IndexJoin join) {
        if (join.classes().isPresent()) {
            return new PlainClasses(source, join.origin(), join.classes().get())
                    .members()
                    .map(members -> Lists.map(
                            members,
                            member -> new Member(
                                    canonical(member.key()),
                                    0,
                                    join.givesPlaces() ? member.key() : (Object) (long) member.tag())));
        }
        List<Member> members = new ArrayList<>();
        for (int at = 0; at < join.sets().size(); at++) {
            NumberSet set = join.sets().get(at);
            Optional<List<Object>> keys = spell(join.origin(), set.extent());
            if (keys.isEmpty()) {
                return Optional.empty();
            }
            int[] numbers = set.numbers();
            int[] codes = set.codes();
            for (int i = 0; i < numbers.length; i++) {
                int place = members.size();
                members.add(new Member(keys.get().get(numbers[i]), place, (long)
                        (join.givesPlaces() ? place : join.codeBases()[at] + codes[i])));
            }
        }
        return Optional.of(members);
    }

    private Optional<List<Object>> spell(Origin origin, Extent extent) {
        var range = new NumberSource.Range(extent.name(), 0, extent.count());
        return CpuScheduler.await(source.spell(List.of(range)))
                .getFirst()
                .filter(spelling -> spelling.to() == extent.count())
                .map(spelling -> spelling.toVector(origin.key().type()))
                .map(keys -> IntStream.range(0, keys.size())
                        .mapToObj(row -> canonical(keys.get(row)))
                        .toList());
    }

    private static Object canonical(Object key) {
        return key instanceof Double number ? (Object) (number + 0.0) : key;
    }

    private final class Plain implements Morsels {
        private final ScanSpec spec;
        private final List<IndexJoin> joins;
        private final List<Member> driving;
        private final List<Member> opened;
        private final List<List<List<Object>>> morsels = Stream.<List<List<Object>>>generate(ArrayList::new)
                .limit(MORSELS)
                .toList();

        Plain(
                UUID index,
                ScanSpec spec,
                List<IndexJoin> joins,
                List<List<Member>> members,
                List<ShardReader> readers,
                int from,
                int to) {
            this.spec = spec;
            this.joins = joins;
            driving = members.getFirst();
            opened = joins.getFirst().classes().isPresent() ? driving : driving.subList(from, to);
            var byKey = Lists.map(
                    members,
                    some -> some.stream()
                            .filter(member -> member.key != null)
                            .collect(Collectors.groupingBy(Member::key)));
            List<Integer> all =
                    IntStream.range(0, spec.columns().size()).boxed().toList();
            var whole = new ScanSpec(spec.columns(), spec.filter(), spec.terms(), spec.bloomPredicates(), all);
            store.scanner(index, whole).scanAll(readers, Optional.empty(), batch -> {
                for (int at = 0; at < batch.rows(); at++) {
                    List<List<Object>> rows = List.of(batch.row(at));
                    Object key = canonical(rows.getFirst().get(joins.getFirst().column()));
                    for (int j = 0; j < joins.size(); j++) {
                        rows = tagged(
                                rows, joins.get(j), byKey.get(j), j == 0 ? from : 0, j == 0 ? to : Integer.MAX_VALUE);
                    }
                    morsels.get(Math.floorMod(Objects.hashCode(key), MORSELS)).addAll(rows);
                }
                return true;
            });
        }

        private static List<List<Object>> tagged(
                List<List<Object>> rows, IndexJoin join, Map<Object, List<Member>> byKey, int from, int to) {
            List<List<Object>> tagged = new ArrayList<>();
            for (List<Object> row : rows) {
                List<Object> tags = byKey.getOrDefault(canonical(row.get(join.column())), List.of()).stream()
                        .limit(join.match() == IndexJoin.Match.ROW_ONCE ? 1 : Long.MAX_VALUE)
                        .filter(member -> member.place >= from && member.place < to)
                        .map(Member::tag)
                        .toList();
                boolean alone = tags.isEmpty() && join.match() == IndexJoin.Match.KEEP_UNMATCHED;
                for (Object tag : alone ? Collections.singletonList(null) : tags) {
                    tagged.add(new ArrayList<>(row));
                    tagged.getLast().set(join.column(), tag);
                }
            }
            return tagged;
        }

        @Override
        public int count() {
            return MORSELS;
        }

        @Override
        public long scan(int morsel, Optional<SortKey> first, Scanner.Rows sink) {
            for (List<List<Object>> rows : Iterables.partition(morsels.get(morsel), 100)) {
                if (!sink.accept(new Batch(
                        rows.size(),
                        Lists.map(
                                spec.output(),
                                column -> Vector.of(typeOf(column), Lists.map(rows, row -> row.get(column))))))) {
                    break;
                }
            }
            return morsels.get(morsel).size();
        }

        @Override
        public long mark(int morsel, AtomicLongArray places, MemoryAccount memory) {
            for (List<Object> row : morsels.get(morsel)) {
                long place = (Long) row.get(joins.getFirst().column());
                places.getAndUpdate((int) (place / Long.SIZE), word -> word | 1L << place);
            }
            return morsels.get(morsel).size();
        }

        /** It gives up on the last morsel, so that totals and rows must be merged. */
        @Override
        public Optional<Totaller> totaller(Totaller.Request request, MemoryAccount memory) {
            boolean byTag = request.groupBy().stream()
                    .allMatch(at -> joins.stream()
                            .anyMatch(join -> join.column() == spec.output().get(at)));
            return Optional.<Totaller>of(new Totaller() {
                        @Override
                        public Optional<Batch> total(int morsel, double above) {
                            try {
                                return morsel == MORSELS - 1
                                        ? Optional.empty()
                                        : Optional.of(totals(morsels.get(morsel), request, above));
                            } catch (ArithmeticException _) {
                                return Optional.empty();
                            }
                        }

                        @Override
                        public long visited() {
                            return 0;
                        }
                    })
                    .filter(_ -> byTag);
        }

        private Batch totals(List<List<Object>> rows, Totaller.Request request, double above) {
            int width = 1 + 2 * request.summed().size();
            Map<Object, long[]> groups = new HashMap<>();
            for (List<Object> row : rows) {
                List<Object> output = Lists.map(spec.output(), row::get);
                Object tag = request.groupBy().isPresent()
                        ? output.get(request.groupBy().getAsInt())
                        : null;
                long[] totals = groups.computeIfAbsent(tag, _ -> new long[width]);
                totals[0]++;
                for (int i = 0; i < request.summed().size(); i++) {
                    if (output.get(request.summed().get(i)) instanceof Long value) {
                        totals[1 + 2 * i]++;
                        totals[2 + 2 * i] = Math.addExact(totals[2 + 2 * i], value);
                    }
                }
            }
            groups.values()
                    .removeIf(totals ->
                            width == 1 ? (double) totals[0] <= above : totals[1] > 0 && (double) totals[2] <= above);
            List<Vector> columns = new ArrayList<>();
            request.groupBy()
                    .ifPresent(at ->
                            columns.add(Vector.of(typeOf(spec.output().get(at)), new ArrayList<>(groups.keySet()))));
            IntStream.range(0, width)
                    .forEach(i -> columns.add(Vector.of(
                            Type.BIGINT,
                            groups.values().stream().map(totals -> totals[i]).toList())));
            return new Batch(groups.size(), columns);
        }

        private Type typeOf(int column) {
            return joins.stream()
                            .anyMatch(join -> join.column() == column
                                    && !(join.givesPlaces() && join.classes().isPresent()))
                    ? Type.INTEGER
                    : spec.columns().get(column).type();
        }

        @Override
        public Vector spell(int[] places) {
            return Vector.of(
                    spec.columns().get(joins.getFirst().column()).type(),
                    Arrays.stream(places)
                            .mapToObj(place -> driving.get(place).key)
                            .toList());
        }

        @Override
        public Repeats repeats() {
            Map<Object, Integer> firsts = new HashMap<>();
            List<Member> later = opened.stream()
                    .filter(_ -> joins.getFirst().classes().isEmpty())
                    .filter(member -> member.key != null && firsts.putIfAbsent(member.key, member.place) != null)
                    .toList();
            return new Repeats(
                    later.stream().mapToInt(Member::place).toArray(),
                    later.stream().mapToInt(member -> firsts.get(member.key)).toArray());
        }

        @Override
        public void close() {}
    }
}

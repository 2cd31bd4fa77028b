package io.cutline.joinindex.scan;

import io.cutline.core.data.Column;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.joinindex.build.Need;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.build.Projections;
import io.cutline.joinindex.slab.Homes;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.joinindex.slab.Link;
import io.cutline.joinindex.slab.RowName;
import io.cutline.joinindex.slab.SectionTotals;
import io.cutline.joinindex.slab.Sought;
import io.cutline.joinindex.slab.Stored;
import io.cutline.joinindex.slab.TagTable;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.scan.CodeCondition;
import io.cutline.shard.scan.Condition;
import io.cutline.shard.scan.ElementScanner;
import io.cutline.shard.scan.Filter;
import io.cutline.shard.scan.Scan;
import io.cutline.shard.scan.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A scan and its joins, by a join index. */
final class IndexedJoin implements JoinScanner {
    /** The shards' parts list the rows that pass a condition on text, if those are no more than this and one in {@link #ROWS_PER_LISTED}. */
    private static final Knob FEW_ROWS = new Knob("indexed_join.few_rows", 1 << 16, 2);

    /** Whether fewer have rows is soon found from their homes. */
    private static final Knob MANY_MEMBERS = new Knob("indexed_join.many_members", 1 << 16, 1);

    private static final int ROWS_PER_LISTED = 32;
    private static final int BYTES_PER_LISTED = 32;

    private final List<IndexJoin> joins;
    private final List<SharedField> keys;
    private final Projections projections;
    private final MemoryAccount kept;
    private final SlabQuery query;
    private final Need need;

    /** The conditions on text that has no codes. */
    private final List<Condition> byParts = new ArrayList<>();

    /** For each further join, the table that was made last. */
    private final AtomicReferenceArray<TagTable> tables;

    IndexedJoin(
            ScanSpec spec,
            List<IndexJoin> joins,
            Function<Column, SharedField> sharedFields,
            Projections projections,
            MemoryAccount kept) {
        IntFunction<SharedField> fields =
                position -> sharedFields.apply(spec.columns().get(position));
        List<Integer> keyColumns = joins.stream().map(IndexJoin::column).toList();
        this.joins = joins;
        this.keys = keyColumns.stream().map(fields::apply).toList();
        this.projections = projections;
        this.kept = kept;
        tables = new AtomicReferenceArray<>(joins.size());
        Filter filter = Filter.of(spec, fields);
        List<CodeCondition> coded = new ArrayList<>();
        for (Condition condition : filter.conditions()) {
            if (SlabQuery.isImplied(condition, keys.getFirst())) {
                continue;
            }
            if (condition instanceof CodeCondition onCodes
                    && Stored.hasCodes(onCodes.field().column())) {
                coded.add(onCodes);
            } else {
                byParts.add(condition);
            }
        }
        IndexJoin driving = joins.getFirst();
        boolean givesKeys = driving.givesPlaces() && driving.classes().isPresent();
        query = new SlabQuery(
                coded,
                filter.residue(),
                fields,
                spec.output().stream().map(fields::apply).toList(),
                spec.output().stream()
                        .map(column -> keyColumns.contains(column) && !(givesKeys && column == driving.column())
                                ? keyColumns.indexOf(column)
                                : SlabQuery.sourceOf(fields.apply(column), keys.getFirst()))
                        .toList(),
                driving.givesPlaces() && !givesKeys,
                driving.match() == IndexJoin.Match.MEMBER_ONCE ? SlabQuery.Amount.MEMBERS : SlabQuery.Amount.ALL_ROWS);
        need = query.need(keys.getFirst(), keys.subList(1, keys.size()), List.of(), 0, 0);
    }

    @Override
    public Optional<Morsels> open(List<ShardReader> documents, int fromPlace, int toPlace, MemoryAccount memory) {
        List<ShardReader> readers =
                ElementScanner.readersOf(keys.getFirst().column().nesting(), documents);
        Reservation reservation = new Reservation(memory);
        Optional<Morsels> opened = Optional.empty();
        try {
            opened = projections
                    .prepare(readers, need, joins, keys)
                    .flatMap(learnt -> open(readers, learnt, fromPlace, toPlace, memory, reservation));
            return opened;
        } catch (NoRoomException _) {
            return opened;
        } finally {
            if (opened.isEmpty()) {
                reservation.close();
            }
        }
    }

    private Optional<Morsels> open(
            List<ShardReader> readers,
            List<Projections.Learnt> learnt,
            int from,
            int to,
            MemoryAccount memory,
            Reservation reservation) {
        AtomicLong bytes = new AtomicLong();
        LongConsumer charge = more -> reservation.cover(bytes.addAndGet(more));
        IndexJoin driving = joins.getFirst();
        List<LearntNumbers> numbers = learnt.getFirst().numbers();
        ProjectedRows.Search search = new ProjectedRows.Search() {
            @Override
            public Optional<Sought> in(Homes homes, KeyIds ids) {
                return seek(driving, learnt.getFirst(), homes, from, to, charge);
            }

            @Override
            public Optional<Sought> in(ProjectedRows.Scope scope) {
                return query.amount() == SlabQuery.Amount.MEMBERS
                        ? seekHomes(learnt.getFirst(), scope, from, to, charge)
                        : in(scope.slabs().homes(), scope.ids());
            }
        };
        ProjectedRows projected = projections
                .read(learnt.getFirst().learner(), readers, need, search)
                .orElse(null);
        if (projected == null) {
            return Optional.empty();
        }
        Optional<Morsels> opened = Optional.empty();
        try {
            List<Condition> untestable = new ArrayList<>(byParts);
            untestable.addAll(query.untestable(projected));
            List<FurtherJoins.Further> further =
                    projected.others().isEmpty() ? further(projected, learnt, charge) : null;
            CodeSet names = further == null || untestable.isEmpty()
                    ? null
                    : passing(untestable, readers, projected, memory, charge);
            if (further != null && (untestable.isEmpty() || names != null)) {
                BiFunction<Optional<SortKey>, MemoryAccount, SlabScan> scans = (sort, reading) -> {
                    sort.ifPresent(key -> projections.noteSort(
                            learnt.getFirst().learner(), query.fields().apply(key.column())));
                    return new SlabScan(query, projected, names, further, reading);
                };
                var open = new OpenJoin(projected, driving, numbers, from, reservation, new AtomicBoolean());
                opened = Optional.of(
                        query.amount() == SlabQuery.Amount.MEMBERS
                                ? new MemberMorsels(
                                        open, query.output().size(), reading -> scans.apply(Optional.empty(), reading))
                                : new SlabMorsels(open, query, scans));
            }
            return opened;
        } finally {
            if (opened.isEmpty()) {
                projected.close();
            }
        }
    }

    /** The members of a driving join that gives each once. Empty if they are classes, which cannot tell members apart. */
    private Optional<Sought> seekHomes(
            Projections.Learnt learnt, ProjectedRows.Scope scope, int from, int to, LongConsumer charge) {
        boolean byOneCondition = joins.size() == 1
                && byParts.isEmpty()
                && query.residue().isEmpty()
                && query.conditions().size() == 1;
        Optional<SectionTotals.Range> range = query.range(scope.columns()).filter(_ -> byOneCondition);
        range.filter(within -> within.high() == Long.MAX_VALUE && to - from >= MANY_MEMBERS.value())
                .ifPresent(within -> scope.wishes().askHighest(within.column().field()));
        var verdicts = range.flatMap(within -> scope.slabs().verdicts(within, scope.sight()));
        return learnt.choice().isPresent()
                ? Optional.empty()
                : Optional.of(new Sought(scope.slabs().homes(), Sought.Care.NONE, false, charge)
                        .addHomesOf(joins.getFirst(), learnt.numbers(), from, to, verdicts, scope.numbers()));
    }

    /** The members of one of the joins, from one place up to another. Empty if they are classes that these homes cannot serve. */
    private Optional<Sought> seek(
            IndexJoin join, Projections.Learnt learnt, Homes homes, int from, int to, LongConsumer charge) {
        boolean once = join.match() == IndexJoin.Match.ROW_ONCE;
        boolean drives = join.column() == joins.getFirst().column();
        boolean places = learnt.choice().isEmpty() && (join.givesPlaces() || (once && from > 0));
        Sought.Care care =
                places ? Sought.Care.PLACES : once || join.givesPlaces() ? Sought.Care.KEYS : Sought.Care.NONE;
        Sought sought = new Sought(homes, care, !drives, charge);
        if (learnt.choice().isEmpty()) {
            sought.addNumbers(join, learnt.numbers(), once ? 0 : from, to);
        } else if (from > 0
                || to == 0
                || (join.givesPlaces() && !drives)
                || !sought.addClasses(learnt.choice().get())) {
            return Optional.empty();
        }
        return Optional.of(once ? sought.firstsFrom(from) : drives ? sought.sorted() : sought);
    }

    /** Null if the projection does not hold some join's key by the ids that were learnt. */
    private List<FurtherJoins.Further> further(
            ProjectedRows projected, List<Projections.Learnt> learnt, LongConsumer charge) {
        List<FurtherJoins.Further> further = new ArrayList<>();
        for (int i = 1; i < joins.size(); i++) {
            IndexJoin join = joins.get(i);
            Link link = learnt.get(i).learner().link();
            if (!link.column().equals(projected.columns().get(keys.get(i)))) {
                return null;
            }
            TagTable table = tables.get(i);
            // A table by an earlier link is still right.
            if (table == null || !table.link().column().equals(link.column())) {
                Projections.Learnt members = learnt.get(i);
                table = link.homes()
                        .consistently(() -> seek(join, members, link.homes(), 0, join.size(), charge), _ -> {})
                        .map(sought -> new TagTable(link, sought, join.givesPlaces(), this::chargeKept))
                        .orElse(null);
                if (table == null) {
                    return null;
                }
                tables.set(i, table);
            }
            further.add(new FurtherJoins.Further(table, join.match() == IndexJoin.Match.KEEP_UNMATCHED));
        }
        return further;
    }

    private synchronized void chargeKept(long bytes) {
        kept.add(bytes);
    }

    /** The names of the rows that pass some conditions, from the shards' own parts. Null if they are too many. */
    private CodeSet passing(
            List<Condition> conditions,
            List<ShardReader> readers,
            ProjectedRows projected,
            MemoryAccount memory,
            LongConsumer charge) {
        long all = readers.stream()
                .mapToLong(reader -> ((PartsReader) reader).source().count())
                .sum();
        Scan scan = new Scan(new Filter(conditions, List.of(), List.of()), query.fields(), memory);
        LongStream.Builder names = LongStream.builder();
        long[] listed = {0};
        for (int i = 0; i < readers.size(); i++) {
            int member = projected.members().get(i);
            for (Slice slice : Slice.of(List.of(readers.get(i)))) {
                boolean few = scan.all(slice, (_, rows, count) -> {
                    listed[0] += count;
                    charge.accept((long) BYTES_PER_LISTED * count);
                    Arrays.stream(rows, 0, count)
                            .forEach(row ->
                                    names.add(RowName.of(member, slice.part().seqNo(row))));
                    return listed[0] <= FEW_ROWS.value() + all / ROWS_PER_LISTED;
                });
                if (!few) {
                    return null;
                }
            }
        }
        return new CodeSet(names.build().toArray());
    }
}

package io.cutline.joinindex.scan;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.slab.Stored;
import io.cutline.joinindex.slab.Wanted;
import io.cutline.shard.Scanner;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.scan.Ranking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** A join's work on some slabs. Small slabs share a morsel, and a large one is divided by its slots. */
final class SlabMorsels implements Morsels {
    /** Fewer rows do not repay another thread, nor another set of operators. */
    private static final Knob LEAST_ROWS = new Knob("slab_morsels.least_rows", 1 << 16, 64);

    /** Fewer are totalled in no time without running sums. */
    private static final Knob MANY_ROWS = new Knob("slab_morsels.many_rows", 1 << 15, 1);

    /** A few times as many as a search for the largest keeps. */
    private static final Knob HEAVIEST_KEYS = new Knob("slab_morsels.heaviest_keys", 384, 1);

    private static final int MOST_MORSELS = 16;

    private final ProjectedRows projected;
    private final SlabQuery query;
    private final BiFunction<Optional<SortKey>, MemoryAccount, SlabScan> scans;
    private final OpenJoin open;
    private final List<List<SlabScan.Work>> morsels = new ArrayList<>();

    private final List<SlabScan.Work> wholeSlabs = new ArrayList<>();

    private final AtomicBoolean askedForSums = new AtomicBoolean();

    /** About how many rows its members have. */
    private long allRows;

    SlabMorsels(OpenJoin open, SlabQuery query, BiFunction<Optional<SortKey>, MemoryAccount, SlabScan> scans) {
        this.open = open;
        this.query = query;
        this.scans = scans;
        projected = open.projected();
        // The largest slabs have the keys with most rows, which cannot be divided, so those begin first.
        List<SlabScan.Work> all = SlabScan.Work.of(projected);
        all.sort(Comparator.comparingInt(work -> -work.slab().runRows().size()));
        if (open.join().givesPlaces() && open.join().classes().isPresent()) {
            takeHeaviest(all);
        }
        wholeSlabs.addAll(all);
        divide(all);
    }

    /** Keys are given so that the largest can be found. With those in a first morsel, their sums rule out most of the others. */
    private void takeHeaviest(List<SlabScan.Work> all) {
        int[] blocksByLevel = new int[Wanted.LEVELS];
        all.forEach(work -> work.wanted().countByLevel(work.slab(), blocksByLevel));
        int level = Wanted.LEVELS - 1;
        for (int blocks = blocksByLevel[level]; blocks < HEAVIEST_KEYS.value() && level > 0; ) {
            blocks += blocksByLevel[--level];
        }
        List<SlabScan.Work> heaviest = new ArrayList<>();
        for (SlabScan.Work work : level > 0 ? all : List.<SlabScan.Work>of()) {
            heaviest.add(new SlabScan.Work(work.slab(), work.wanted().takeFromLevel(work.slab(), level)));
        }
        heaviest.removeIf(work -> work.wanted().isEmpty());
        if (!heaviest.isEmpty()) {
            morsels.add(heaviest);
            wholeSlabs.addAll(heaviest);
        }
    }

    private void divide(List<SlabScan.Work> all) {
        long[] rows = all.stream()
                .mapToLong(work -> work.wanted().rowsIn(work.slab()))
                .toArray();
        allRows = Arrays.stream(rows).sum();
        long target = Math.max(LEAST_ROWS.value(), allRows / MOST_MORSELS);
        long filled = target;
        for (int i = 0; i < rows.length; i++) {
            SlabScan.Work work = all.get(i);
            List<Wanted> shares = work.wanted().shares((int) Math.max(1, rows[i] / target));
            for (Wanted share : shares) {
                if (filled >= target) {
                    morsels.add(new ArrayList<>());
                    filled = 0;
                }
                morsels.getLast().add(new SlabScan.Work(work.slab(), share));
                filled += rows[i] / shares.size();
            }
        }
    }

    @Override
    public int count() {
        return morsels.size();
    }

    @Override
    public long scan(int morsel, Optional<SortKey> first, Scanner.Rows sink) {
        Optional<SortKey> sort = first.filter(this::isRanked);
        if (sort.isPresent()) {
            return scanBest(morsel, sort.get(), sink);
        }
        SlabScan scan = scans.apply(sort, sink.memory());
        scan.run(morsels.get(morsel), sort, sink);
        return scan.visited();
    }

    /** The first morsel takes the tails of all. Their newest rows often give a bound that leaves the others nothing to do. */
    private long scanBest(int morsel, SortKey sort, Scanner.Rows sink) {
        Stored column = projected.columns().get(query.fields().apply(sort.column()));
        long lowest = Ranking.of(sort).ofBound(sink.bound());
        List<SlabScan.Work> runs = morsels.get(morsel).stream()
                .filter(work -> Ranking.of(sort).ofColumn(work.slab().runRows().codes(column)) >= lowest)
                .toList();
        if (morsel > 0 && runs.isEmpty()) {
            return 0;
        }
        SlabScan scan = scans.apply(Optional.of(sort), sink.memory());
        scan.best(morsel == 0 ? wholeSlabs : List.of(), runs, sort, sink);
        return scan.visited();
    }

    @Override
    public Optional<Totaller> totaller(Totaller.Request request, MemoryAccount memory) {
        boolean byClasses = open.join().classes().isPresent();
        int by = request.groupBy().isPresent()
                ? query.tags().get(request.groupBy().getAsInt())
                : SlabQuery.KEY;
        SlabTotaller.Grouping grouping = request.groupBy().isEmpty()
                ? SlabTotaller.Grouping.NONE
                : by == SlabQuery.KEY
                        ? SlabTotaller.Grouping.KEY
                        : by == 0 && query.givesPlaces() ? SlabTotaller.Grouping.PLACE : SlabTotaller.Grouping.TAG;
        if (query.oneRowEach()
                || by == SlabQuery.STORED
                || (grouping == SlabTotaller.Grouping.KEY && !(open.join().givesPlaces() && byClasses))
                || request.summed().stream().anyMatch(column -> query.tags().get(column) != SlabQuery.STORED)) {
            return Optional.empty();
        }
        List<Stored> summed = request.summed().stream()
                .map(column -> projected.columns().get(query.output().get(column)))
                .toList();
        var totaller = new SlabTotaller(
                scans.apply(Optional.empty(), memory), morsels, projected, summed, grouping, by, allRows, memory);
        if (byClasses && allRows >= MANY_ROWS.value() && !askedForSums.getAndSet(true)) {
            totaller.askForSums();
        }
        return Optional.of(totaller);
    }

    @Override
    public long mark(int morsel, AtomicLongArray places, MemoryAccount memory) {
        throw new IllegalStateException("the join does not give each member once");
    }

    /** Whether the output has the sort's column as it is stored, and its codes are in its order. */
    private boolean isRanked(SortKey key) {
        SharedField field = query.fields().apply(key.column());
        int[] tags = IntStream.range(0, query.output().size())
                .filter(column -> query.output().get(column).equals(field))
                .map(query.tags()::get)
                .distinct()
                .toArray();
        return Arrays.equals(tags, new int[] {SlabQuery.STORED})
                && field.column().type().storage() != Type.Storage.OBJECT;
    }

    @Override
    public Vector spell(int[] places) {
        return open.spell(places);
    }

    @Override
    public Repeats repeats() {
        return projected.slabs().sought().repeats(open.from());
    }

    @Override
    public void close() {
        open.close();
    }
}

package io.cutline.joinindex.scan;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.Scanner;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.numbering.NumberSet;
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

    private static final int MOST_MORSELS = 32;

    private final ProjectedRows projected;
    private final SlabQuery query;
    private final BiFunction<Optional<SortKey>, MemoryAccount, SlabScan> scans;
    private final IndexJoin join;
    private final List<LearntNumbers> numbers;
    private final int fromPlace;
    private final Reservation reservation;
    private final List<List<SlabScan.Work>> morsels = new ArrayList<>();
    private final AtomicBoolean closed = new AtomicBoolean();

    SlabMorsels(
            ProjectedRows projected,
            SlabQuery query,
            BiFunction<Optional<SortKey>, MemoryAccount, SlabScan> scans,
            IndexJoin join,
            List<LearntNumbers> numbers,
            int fromPlace,
            Reservation reservation) {
        this.projected = projected;
        this.query = query;
        this.scans = scans;
        this.join = join;
        this.numbers = numbers;
        this.fromPlace = fromPlace;
        this.reservation = reservation;
        // The largest slabs have the keys with most rows, which cannot be divided, so those begin first.
        divide(SlabScan.Work.of(projected).stream()
                .sorted(Comparator.comparingInt(work -> -work.slab().runRows().size()))
                .toList());
    }

    private void divide(List<SlabScan.Work> all) {
        long[] rows = all.stream()
                .mapToLong(work -> work.wanted().rowsIn(work.slab()))
                .toArray();
        long target = Math.max(LEAST_ROWS.value(), Arrays.stream(rows).sum() / MOST_MORSELS);
        long filled = target;
        for (int i = 0; i < rows.length; i++) {
            SlabScan.Work work = all.get(i);
            int shares = (int) Math.max(1, rows[i] / target);
            for (int share = 0; share < shares; share++) {
                if (filled >= target) {
                    morsels.add(new ArrayList<>());
                    filled = 0;
                }
                morsels.getLast()
                        .add(
                                shares == 1
                                        ? work
                                        : new SlabScan.Work(
                                                work.slab(), work.wanted().share(share, shares)));
                filled += rows[i] / shares;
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
        SlabScan scan = scans.apply(sort, sink.memory());
        scan.run(morsels.get(morsel), sort, sink);
        return scan.visited();
    }

    @Override
    public Optional<Totaller> totaller(Totaller.Request request, MemoryAccount memory) {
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
                || (grouping == SlabTotaller.Grouping.KEY
                        && !(join.givesPlaces() && join.classes().isPresent()))
                || request.summed().stream().anyMatch(column -> query.tags().get(column) != SlabQuery.STORED)) {
            return Optional.empty();
        }
        List<Stored> summed = request.summed().stream()
                .map(column -> projected.columns().get(query.output().get(column)))
                .toList();
        return Optional.of(new SlabTotaller(
                scans.apply(Optional.empty(), memory), morsels, projected, summed, grouping, by, memory));
    }

    @Override
    public long mark(int morsel, AtomicLongArray places, MemoryAccount memory) {
        SlabScan scan = scans.apply(Optional.empty(), memory);
        morsels.get(morsel).forEach(work -> scan.leaveOutMatched(work).markLeftOut(places));
        return scan.visited();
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
        long[] sorted = IntStream.range(0, places.length)
                .mapToLong(i -> (long) places[i] << Integer.SIZE | i)
                .sorted()
                .toArray();
        int[] ids = new int[places.length];
        Speller speller = new Speller(sorted, ids);
        for (int set = 0; set < numbers.size(); set++) {
            speller.read(join.sets().get(set), numbers.get(set));
        }
        return projected.ids().values(ids);
    }

    /** Passes through the sets in turn, and opens those that have one of the places. */
    private static final class Speller {
        /** Each place, and then where its id goes. */
        private final long[] wanted;

        private final int[] ids;
        private int next;
        private int place;

        Speller(long[] wanted, int[] ids) {
            this.wanted = wanted;
            this.ids = ids;
        }

        private boolean wantsBelow(int end) {
            return next < wanted.length && wanted[next] >>> Integer.SIZE < end;
        }

        void read(NumberSet set, LearntNumbers learnt) {
            int end = place + set.size();
            if (wantsBelow(end)) {
                set.forEach((block, keys, _) -> {
                    for (; wantsBelow(place + Long.bitCount(keys)); next++) {
                        long key = Long.expand(1L << ((wanted[next] >>> Integer.SIZE) - place), keys);
                        ids[(int) wanted[next]] = learnt.id(block << 6 | Long.numberOfTrailingZeros(key));
                    }
                    place += Long.bitCount(keys);
                });
            }
            place = end;
        }
    }

    @Override
    public Repeats repeats() {
        return projected.slabs().sought().repeats(fromPlace);
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            projected.close();
            reservation.close();
        }
    }
}

package io.cutline.joinindex.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.slab.MemberHomes;
import io.cutline.joinindex.slab.SlabView;
import io.cutline.shard.Scanner;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.numbering.NumberSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;

/** A join that gives each member {@linkplain IndexJoin.Match#MEMBER_ONCE once}. It reads little of each slab, so it is one morsel. */
final class MemberMorsels implements Morsels {
    private final OpenJoin open;
    private final int columns;
    private final Function<MemoryAccount, SlabScan> scans;
    private final MemberHomes members;

    /** @param columns of the output, which all have the tag */
    MemberMorsels(OpenJoin open, int columns, Function<MemoryAccount, SlabScan> scans) {
        this.open = open;
        this.columns = columns;
        this.scans = scans;
        members = open.projected().slabs().sought().memberHomes();
    }

    @Override
    public int count() {
        return 1;
    }

    /** Gives how many rows it has looked at. */
    private long match(MemoryAccount memory) {
        ProjectedRows projected = open.projected();
        SlabScan scan = scans.apply(memory);
        SlabView[] views = projected.slabs().views();
        for (int slab = 0; slab < views.length; slab++) {
            if (views[slab] != null) {
                var work = new SlabScan.Work(
                        views[slab], projected.slabs().sought().of(slab));
                members.noteMatched(slab, scan.leaveOutMatched(work));
            }
        }
        return scan.visited();
    }

    @Override
    public long mark(int morsel, AtomicLongArray places, MemoryAccount memory) {
        long visited = match(memory);
        members.forEachMatched((first, bits) -> {
            int place = open.from() + first;
            mark(places, place >>> 6, bits << place);
            mark(places, (place >>> 6) + 1, bits >>> 1 >>> ~place);
        });
        return visited;
    }

    private static void mark(AtomicLongArray places, int word, long bits) {
        if (bits != 0) {
            places.accumulateAndGet(word, bits, (some, more) -> some | more);
        }
    }

    @Override
    public long scan(int morsel, Optional<SortKey> first, Scanner.Rows sink) {
        IndexJoin join = open.join();
        var places = new AtomicLongArray(Math.ceilDiv(join.size(), Long.SIZE));
        sink.memory().add((long) Long.BYTES * places.length());
        long visited = mark(morsel, places, sink.memory());
        var tags = new Tags(places, sink);
        for (int set = 0; set < join.sets().size(); set++) {
            tags.codeBase = join.codeBases()[set];
            join.sets().get(set).forEach(tags);
        }
        tags.flush();
        return visited;
    }

    /** Passes through all the members, and gives the tags of those at some places. */
    private final class Tags implements NumberSet.Sink {
        private final AtomicLongArray places;
        private final Scanner.Rows sink;
        private final long[] held = new long[Batch.TARGET_ROWS];
        private int count;
        private int place;
        private boolean wanted = true;
        int codeBase;

        Tags(AtomicLongArray places, Scanner.Rows sink) {
            this.places = places;
            this.sink = sink;
        }

        @Override
        public void add(int block, long keys, int code) {
            if (count + Long.SIZE > held.length) {
                flush();
            }
            for (int end = place + Long.bitCount(keys); place < end; place++) {
                held[count] = open.join().givesPlaces() ? place : codeBase + (long) code;
                count += (int) (places.getPlain(place >>> 6) >>> place) & 1;
            }
        }

        void flush() {
            Vector tags = new LongVector(Type.INTEGER, Arrays.copyOf(held, count), null);
            wanted = wanted && (count == 0 || sink.accept(new Batch(count, Collections.nCopies(columns, tags))));
            count = 0;
        }
    }

    @Override
    public Vector spell(int[] places) {
        return open.spell(places);
    }

    /** None, since it gives no rows to sum. */
    @Override
    public Repeats repeats() {
        return new Repeats(new int[0], new int[0]);
    }

    @Override
    public void close() {
        open.close();
    }
}

package io.cutline.shard.store;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.core.memory.Turns;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.KeptDeletes;
import io.cutline.shard.feed.PageRequest;
import io.cutline.shard.feed.ShardFeed;
import io.cutline.shard.feed.ShardStanding;
import io.cutline.shard.part.Newest;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.scan.ColumnScanner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Makes pages of changes by merging a scan of a shard's live rows with its tombstones. */
record StoredFeed(LuceneShard shard, ShardState state, ColumnCache cache, Turns reads) implements ShardFeed {
    /** The sources are read beside it, as bytes. As text, a wide one would take four times its size. */
    private static final ScanSpec ROWS =
            new ScanSpec(List.of(Column.ID, Column.SEQ_NO, Column.VERSION), Expr.TRUE, List.of(), List.of(0, 1, 2));

    @Override
    public ShardStanding standing() {
        Progress now = state.progress();
        return new ShardStanding(now.maxSeqNo(), now.clock().millis(), now.documents(), now.seal());
    }

    @Override
    public KeptDeletes kept() {
        return state.progress().keptDeletes();
    }

    @Override
    public boolean isLate(Mapping.Field dates) {
        return state.progress().maxSeqNo() >= 0 && !shard.history().allowsGuesses(dates);
    }

    @Override
    public ChangePage read(PageRequest request, long mostBytes, MemoryAccount memory) throws IOException {
        FeedPosition from = request.from();
        Page page = new Page(request, mostBytes, memory);
        if (request.mostChanges() == 0) {
            page.throughSeqNo = from.afterSeqNo();
        } else if (from.afterSeqNo() < request.cutSeqNo()) {
            if (!(shard.openReader(request.cutSeqNo()) instanceof Shard.Opened.Ready(ShardReader opened))) {
                return new ChangePage.Unreadable();
            }
            try (ShardReader reader = opened) {
                // One more than fits, so that a page which has taken them all has missed none.
                page.deletes.addAll(state.keptTombstones(firstDeleteFor(from), request.mostChanges() + 1)
                        .found());
                new ColumnScanner(ROWS, column -> cache.field(shard.settings().index(), column))
                        .scan(reader, from.afterSeqNo(), new Rows((PartsReader) reader, reads, page, memory));
                page.takeDeletesThrough(request.cutSeqNo());
            }
        }
        // This comes last: what is kept now was kept while the page was read.
        ShardState.Tombstones next = state.keptTombstones(Math.max(page.throughSeqNo, from.firstSeqNo()) + 1, 1);
        if (from.sinceMillis() <= next.then().keptDeletes().droppedThroughMillis()) {
            return new ChangePage.Forgotten();
        }
        long since = next.found().isEmpty()
                ? next.then().clock().millis()
                : next.found().getFirst().deletedAtMillis();
        return new ChangePage.Read(
                page.changes, new FeedPosition(page.throughSeqNo, from.firstSeqNo(), since), page.unfitBytes);
    }

    /**
     * Of the deletes from before a follower began, it gets only those that writers still see. It needs none of them, and a reshape's copy
     * would show the others to writers again.
     */
    private long firstDeleteFor(FeedPosition from) throws IOException {
        long needed = from.needsDeletesAfter() + 1;
        return from.afterSeqNo() >= from.firstSeqNo()
                ? needed
                : state.tombstones(from.afterSeqNo() + 1, 1).stream()
                        .mapToLong(seen -> seen.version().seqNo())
                        .reduce(needed, Math::min);
    }

    /** Gives a page each row of a scan, with its source. */
    private record Rows(PartsReader reader, Turns reads, Page page, MemoryAccount memory) implements Scanner.Pages {
        @Override
        public boolean accept(Batch rows, long lastSeqNo) {
            long[] seqNos = new long[rows.rows()];
            Arrays.setAll(seqNos, row -> (Long) rows.row(row).get(1));
            try {
                return reader.readSources(seqNos, reads, (row, source) -> {
                    List<Object> values = rows.row(row);
                    page.takeDeletesThrough(seqNos[row]);
                    return page.take(
                            new Change((String) values.get(0), seqNos[row], (Long) values.get(2), Optional.of(source)));
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** It reaches the cut, unless a change finds no room. Then it ends just before that one. */
    private static final class Page {
        private final PageRequest request;
        private final Reservation held;
        private final Deque<Newest.Tombstone> deletes = new ArrayDeque<>();
        private final List<Change> changes = new ArrayList<>();
        private final long mostBytes;
        private long bytes;
        private long throughSeqNo;
        private int unfitBytes;

        Page(PageRequest request, long mostBytes, MemoryAccount memory) {
            this.request = request;
            this.mostBytes = mostBytes;
            this.held = new Reservation(memory);
            this.throughSeqNo = request.cutSeqNo();
        }

        void takeDeletesThrough(long seqNo) {
            while (!deletes.isEmpty() && deletes.getFirst().version().seqNo() <= seqNo) {
                Newest.Tombstone delete = deletes.removeFirst();
                take(new Change(
                        delete.id(), delete.version().seqNo(), delete.version().number(), Optional.empty()));
            }
        }

        boolean take(Change change) {
            if (change.seqNo() > throughSeqNo) {
                return false;
            }
            boolean fits = bytes + change.bytes() <= mostBytes;
            if (changes.size() == request.mostChanges() || !fits) {
                throughSeqNo = change.seqNo() - 1;
                unfitBytes = fits ? 0 : change.bytes();
                return false;
            }
            bytes += change.bytes();
            held.cover(bytes);
            return changes.add(change);
        }
    }
}

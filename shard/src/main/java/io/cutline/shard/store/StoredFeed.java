package io.cutline.shard.store;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryAccount;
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
import io.cutline.shard.scan.ColumnScanner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Makes pages of changes by merging a scan of a shard's live rows with its tombstones. */
record StoredFeed(LuceneShard shard, ShardState state, ColumnCache cache) implements ShardFeed {
    private static final ScanSpec ROWS = new ScanSpec(
            List.of(Column.ID, Column.SEQ_NO, Column.VERSION, Column.SOURCE),
            Expr.TRUE,
            List.of(),
            List.of(0, 1, 2, 3));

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
                page.deletes.addAll(state.keptTombstones(from.afterSeqNo() + 1, request.mostChanges() + 1)
                        .found());
                new ColumnScanner(ROWS, column -> cache.field(shard.settings().index(), column))
                        .scan(reader, from.afterSeqNo(), page);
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

    /** It reaches the cut, unless a change finds no room. Then it ends just before that one. */
    private static final class Page implements Scanner.Pages {
        private final PageRequest request;
        private final MemoryAccount memory;
        private final Deque<Newest.Tombstone> deletes = new ArrayDeque<>();
        private final List<Change> changes = new ArrayList<>();
        private long roomBytes;
        private long throughSeqNo;
        private int unfitBytes;

        Page(PageRequest request, long roomBytes, MemoryAccount memory) {
            this.request = request;
            this.roomBytes = roomBytes;
            this.memory = memory;
            this.throughSeqNo = request.cutSeqNo();
        }

        @Override
        public MemoryAccount memory() {
            return memory;
        }

        @Override
        public boolean accept(Batch rows, long lastSeqNo) {
            for (int row = 0; row < rows.rows(); row++) {
                List<Object> values = rows.row(row);
                long seqNo = (Long) values.get(1);
                byte[] source = ((String) values.get(3)).getBytes(StandardCharsets.UTF_8);
                takeDeletesThrough(seqNo);
                if (!take(new Change((String) values.get(0), seqNo, (Long) values.get(2), Optional.of(source)))) {
                    return false;
                }
            }
            return true;
        }

        void takeDeletesThrough(long seqNo) {
            while (!deletes.isEmpty() && deletes.getFirst().version().seqNo() <= seqNo) {
                Newest.Tombstone delete = deletes.removeFirst();
                take(new Change(
                        delete.id(), delete.version().seqNo(), delete.version().number(), Optional.empty()));
            }
        }

        private boolean take(Change change) {
            if (change.seqNo() > throughSeqNo) {
                return false;
            }
            if (changes.size() == request.mostChanges() || change.bytes() > roomBytes) {
                throughSeqNo = change.seqNo() - 1;
                unfitBytes = change.bytes() > roomBytes ? change.bytes() : 0;
                return false;
            }
            roomBytes -= change.bytes();
            return changes.add(change);
        }
    }
}

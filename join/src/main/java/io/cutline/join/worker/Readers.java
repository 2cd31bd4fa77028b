package io.cutline.join.worker;

import io.cutline.cluster.data.LocalShards;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The readers of one request, and the shards for which this node has none. */
final class Readers implements AutoCloseable {
    private static final int WAITS_FOR_LAGGING_COPY = 4;
    private static final Duration WAIT = Duration.ofMillis(1);

    /** A shard that is open, and how far its scan has come. */
    record Position(Cursor cursor, ShardReader reader, long documents) {
        Position at(Cursor moved) {
            return new Position(moved, reader, documents);
        }
    }

    private final List<Position> opened = new ArrayList<>();
    private final List<Cursor> unopened = new ArrayList<>();
    private final List<ScanReply.Refusal> refusals = new ArrayList<>();
    private int waits;

    void open(LocalShards shards, Fragment.Target target, List<Cursor> cursors) {
        for (Cursor cursor : cursors) {
            shards.shard(target.index(), target.epoch(), cursor.shard())
                    .ifPresentOrElse(
                            shard -> open(shard, cursor), () -> refuse(cursor, ScanReply.Reason.NO_TRUSTED_COPY));
        }
    }

    private void open(Shard shard, Cursor cursor) {
        // A follower is usually behind by less than it would take to ask another node.
        while (waits < WAITS_FOR_LAGGING_COPY && shard.maxSeqNo() < cursor.cutSeqNo()) {
            waits++;
            LockSupport.parkNanos(WAIT.toNanos());
        }
        switch (shard.openReader(cursor.rewindTo())) {
            case Shard.Opened.Ready(var reader) -> opened.add(new Position(cursor, reader, shard.count()));
            case Shard.Opened.Behind _ -> refuse(cursor, ScanReply.Reason.BEHIND);
            case Shard.Opened.Expired _ -> refuse(cursor, ScanReply.Reason.EXPIRED);
        }
    }

    private void refuse(Cursor cursor, ScanReply.Reason reason) {
        unopened.add(cursor);
        refusals.add(new ScanReply.Refusal(cursor.shard(), reason));
    }

    List<Position> opened() {
        return opened;
    }

    List<Cursor> unopened() {
        return unopened;
    }

    List<ScanReply.Refusal> refusals() {
        return refusals;
    }

    @Override
    public void close() {
        opened.forEach(position -> position.reader().close());
    }
}

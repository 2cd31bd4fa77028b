package io.cutline.joinindex.build;

import io.cutline.joinindex.slab.LooseRows;
import io.cutline.joinindex.slab.RowName;
import io.cutline.joinindex.slab.Slabs;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.Shard;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One copy of a shard's rows in a projection. To hold a column in another way a shard joins again, as another member, and the first then leaves.
 * Thread-safe.
 */
final class Member {
    /** Long enough for the slowest step of a build. */
    private static final Duration LEASE = Duration.ofMinutes(5);

    private static final int ROWS_AT_ONCE = 4096;

    final int number;
    final LiveShard shard;
    private final String holder = "projection " + UUID.randomUUID();

    /** Those that all its rows have. */
    private volatile List<Stored> columns;

    /** Those that its new rows get. They are more while it is being widened. */
    private volatile List<Stored> copied;

    /** Its rows are exact at the numbers from the one to the other. */
    private volatile long floor;

    private volatile long followed;
    private volatile boolean gone;
    private volatile long lowestRead;
    private volatile long lowestReadBefore;

    Member(int number, LiveShard shard, List<Stored> columns, long seqNo) {
        this.number = number;
        this.shard = shard;
        this.columns = columns;
        copied = columns;
        floor = seqNo;
        followed = seqNo;
        lowestRead = seqNo;
        lowestReadBefore = seqNo;
        holdWrites();
    }

    List<Stored> columns() {
        return columns;
    }

    long floor() {
        return floor;
    }

    long followed() {
        return followed;
    }

    boolean isGone() {
        return gone;
    }

    /** Has the shard keep the writes that are yet to be followed. */
    void holdWrites() {
        shard.lease(holder, followed, gone ? Duration.ZERO : LEASE);
    }

    synchronized void keepColumns(Predicate<Stored> wanted) {
        if (!columns.stream().allMatch(wanted)) {
            columns = columns.stream().filter(wanted).toList();
        }
        if (!copied.stream().allMatch(wanted)) {
            copied = copied.stream().filter(wanted).toList();
        }
    }

    boolean copies(Stored column) {
        return copied.contains(column);
    }

    /** Has its new rows get more columns, and gives a reader of all the others that any scan may still see. Null if it had to leave. */
    synchronized PartsReader startWidening(List<Stored> added) {
        if (gone || !(shard.openReader(followed) instanceof Shard.Opened.Ready(PartsReader reader))) {
            leave();
            return null;
        }
        // The floor is read after the reader was opened, so it covers every merge that the reader sees.
        raiseFloor(shard.floorSeqNo());
        copied = Stream.concat(columns.stream(), added.stream()).toList();
        return reader;
    }

    /** @param shared gives one list for all that are equal */
    synchronized void endWidening(boolean done, UnaryOperator<List<Stored>> shared) {
        columns = shared.apply(done ? copied : columns);
        copied = columns;
    }

    /** The nearest number to this that it is exact at. */
    long nearest(long seqNo) {
        long lowest = floor;
        return Math.clamp(seqNo, lowest, followed);
    }

    /** Turns away readers below this number, or as near to it as it has followed. */
    synchronized void raiseFloor(long seqNo) {
        floor = nearest(seqNo);
    }

    void noteRead(long seqNo) {
        if (seqNo < lowestRead) {
            lowestRead = seqNo;
        }
    }

    void startPeriod() {
        lowestReadBefore = lowestRead;
        lowestRead = followed;
    }

    /** About the lowest number that it has had, or has been read at, in this period and the last. */
    long lowestInUse() {
        return Math.min(lowestRead, lowestReadBefore);
    }

    /** It adds and ends no rows after this. */
    synchronized void leave() {
        gone = true;
        holdWrites();
    }

    /** Takes in every write so far. If that fails it leaves, since half a write cannot be undone. */
    synchronized void follow(PartRows source, Slabs slabs, Runnable afterMany) throws IOException {
        long now = shard.maxSeqNo();
        if (gone || now == followed) {
            return;
        }
        try {
            if (shard.openReader(now) instanceof Shard.Opened.Ready(PartsReader reader)) {
                try (reader) {
                    // The floor is read after the reader was opened, so it covers every merge that the reader sees.
                    if (followed >= shard.floorSeqNo()) {
                        LooseRows latest = addNew(reader, followed, source, slabs, afterMany);
                        endOld(reader, followed, source, slabs, latest);
                        followed = now;
                    }
                }
            }
        } finally {
            if (followed != now) {
                leave();
            }
        }
    }

    /** Adds the rows that slabs which were saved at this number lack, and gives all that the shard has. Null if it had to leave. */
    synchronized LiveRows resume(long savedAt, PartRows source, Slabs slabs, Runnable afterMany) throws IOException {
        if (!(shard.openReader(followed) instanceof Shard.Opened.Ready(PartsReader reader))) {
            leave();
            return null;
        }
        try (reader) {
            addNew(reader, savedAt, source, slabs, afterMany);
            return new LiveRows(reader);
        }
    }

    /** Those after a number, unless they had ended by the one that it has followed to. Gives the last few thousand at most. */
    private LooseRows addNew(PartsReader reader, long after, PartRows source, Slabs slabs, Runnable afterMany)
            throws IOException {
        LooseRows rows = new LooseRows(copied);
        for (Part part : reader.parts()) {
            int from = part.rowsThrough(after);
            int to = from == part.rows() ? from : part.rowsThrough(reader.seqNo());
            if (from < to) {
                source.copy(this, part, from, to, row -> part.endVersions().isVisible(row, followed), rows, () -> {
                    if (rows.size() >= ROWS_AT_ONCE) {
                        slabs.add(rows);
                        rows.clear();
                        afterMany.run();
                    }
                });
            }
        }
        if (rows.size() > 0) {
            slabs.add(rows);
        }
        return rows;
    }

    private void endOld(PartsReader reader, long after, PartRows source, Slabs slabs, LooseRows latest)
            throws IOException {
        for (Part part : reader.parts()) {
            int[] rows = part.endings().between(after, reader.seqNo());
            int[] ids = rows.length == 0 ? rows : source.keysOf(part, rows, row -> keptKey(part, row, slabs, latest));
            for (int i = 0; i < rows.length; i++) {
                if (ids[i] != KeyIds.NONE) {
                    slabs.end(
                            ids[i],
                            RowName.of(number, part.seqNo(rows[i])),
                            part.endVersions().endOf(rows[i]));
                }
            }
        }
    }

    /** The key of a row that has ended, if the one that replaced it has the same, as after most updates. Else {@link KeyIds#NONE}. */
    private int keptKey(Part part, int row, Slabs slabs, LooseRows latest) {
        int id = latest.keyOf(RowName.of(number, part.endVersions().endOf(row)));
        return id != KeyIds.NONE && slabs.has(id, RowName.of(number, part.seqNo(row))) ? id : KeyIds.NONE;
    }
}

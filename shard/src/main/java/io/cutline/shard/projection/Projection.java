package io.cutline.shard.projection;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Change;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Some columns of a node's shards of an index, sorted by key at one moment and kept current from then on. Thread-safe. */
final class Projection {
    /** It is worn once it has followed one write for this many sorted rows. */
    private static final int ROWS_PER_WRITE = 8;

    private static final int FEW_WRITES = 256;

    /** Writes are kept on the heap, so beyond this many a large projection allows only one for {@link #ROWS_PER_FURTHER_WRITE}. */
    private static final int MANY_WRITES = 2_000_000;

    private static final int ROWS_PER_FURTHER_WRITE = 128;
    private static final int HEAP_BYTES_PER_ENDED_ROW = 24;
    private static final int ROWS_PER_HEAP_BYTE = 2;

    interface Progress {
        /** May let other work run, or give the build up. */
        void made(WaitingWrites waiting) throws NoRoomException;
    }

    /** What the shards had been written through when {@code added} was taken. */
    private record Followed(long[] seqNos, Run added, long writes, long heapBytes) {}

    /** What is so for every reader at or past some numbers. */
    private record Past(long[] seqNos, int epoch, int addedRows) {}

    private final NativeMemory memory;
    private final Sorter.Sorted sorted;
    private final long sortedHeapBytes;
    private final Past asSorted;
    private final Change[] applied;
    private final Additions additions;
    /** Its keeper, until it is dropped, and each scan. The last of them frees the memory. */
    private final AtomicInteger users = new AtomicInteger(1);
    /** Null once it could not follow a write. */
    private volatile Followed followed;
    /** A second or two ago, which nearly every cut has passed. */
    private volatile Past recent;

    private Past newest;
    /** It stops at its highest value, which is never settled. */
    private char epoch = 1;

    private Projection(Change[] at, SharedField key, Sorter.Sorted sorted, NativeMemory memory, ColumnCache cache) {
        this.sorted = sorted;
        this.memory = memory;
        applied = at;
        asSorted = new Past(appliedSeqNos(), 0, 0);
        sortedHeapBytes =
                sorted.size() / ROWS_PER_HEAP_BYTE + sorted.positions().heapBytes();
        recent = asSorted;
        newest = asSorted;
        additions = new Additions(members(), sorted.run(), key, cache);
        publish(0);
    }

    /**
     * Empty if a shard cannot be read, or if the key has no codes.
     *
     * @param progress is asked often, since the writes that arrive meanwhile wait on the heap
     */
    static Optional<Projection> build(
            ProjectionMode mode,
            Members members,
            SharedField key,
            Supplier<Set<SharedField>> fields,
            ChildPool pool,
            ColumnCache cache,
            Progress progress)
            throws IOException, NoRoomException {
        List<PartsReader> readers = new ArrayList<>();
        Change[] at = new Change[members.size()];
        NativeMemory memory = new NativeMemory(pool);
        Optional<Projection> built = Optional.empty();
        try {
            for (int member = 0; member < at.length; member++) {
                at[member] = members.get(member).lastChange();
                if (!(members.get(member).openReader(at[member].seqNo()) instanceof Shard.Opened.Ready(var reader))) {
                    return built;
                }
                readers.add((PartsReader) reader);
            }
            WaitingWrites waiting = new WaitingWrites(members, at);
            Optional<Projection> sorted = new Sorter(mode, members, readers, pool, memory, () -> progress.made(waiting))
                    .sort(key, fields)
                    .map(run -> new Projection(at, key, run, memory, cache));
            sorted.ifPresent(projection -> projection.takeIn(waiting));
            built = sorted;
            return built;
        } finally {
            readers.forEach(PartsReader::close);
            if (built.isEmpty()) {
                memory.close();
            }
        }
    }

    /** Before anyone else has the projection. */
    private synchronized void takeIn(WaitingWrites waiting) {
        long writes = 0;
        for (int member = 0; member < applied.length; member++) {
            for (Change change : waiting.of(member)) {
                if (!apply(member, change)) {
                    stopFollowing();
                    return;
                }
                applied[member] = change;
                writes++;
            }
        }
        publish(writes);
    }

    boolean has(Collection<SharedField> needed) {
        return sorted.fields().containsAll(needed);
    }

    /** False once a field's dictionary has been started afresh. It is then still right, but must be given keys as text. */
    boolean sharesDictionaries() {
        return sorted.run().codes().entrySet().stream()
                .allMatch(column -> Objects.equals(
                        column.getKey().dictionary(), column.getValue().dictionary()));
    }

    /** Whether lists of keys would read its rows in a much better order if they were sorted afresh. */
    boolean isOutOfOrder(SharedField key, ProjectionMode mode) {
        return KeyPlaces.repaysOrdering(key.dictionary(), sorted.translated(), mode);
    }

    int sortedRows() {
        return sorted.size();
    }

    Members members() {
        return sorted.index().members();
    }

    /** Whether a scan of some of its groups visits only their rows. */
    boolean separatesGroups() {
        return sorted.index().separatesGroups();
    }

    /** Empty if it has none of the readers' shards, if one of those readers is older than it is, or if it has been dropped. */
    Optional<ProjectedRows> read(List<ShardReader> readers) {
        Selection selection = Selection.of(readers, members());
        long[] seqNos = selection.seqNos();
        if (selection.read() == 0 || !reaches(seqNos, asSorted.seqNos())) {
            return Optional.empty();
        }
        Followed known = followed;
        if (known != null && !reaches(known.seqNos(), seqNos)) {
            follow();
            known = followed;
        }
        if (known == null || users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            return Optional.empty();
        }
        Past lately = recent;
        Past past = reaches(seqNos, lately.seqNos()) ? lately : asSorted;
        // Only its origin tells that an added row is of a shard that is not read.
        int addedRows = selection.readsEveryMember() ? past.addedRows() : 0;
        List<RunReader> runs = List.of(
                new RunReader(known.added(), selection, past.epoch(), addedRows),
                new RunReader(sorted.run(), selection, past.epoch(), sorted.size()));
        return Optional.of(new ProjectedRows(runs, selection.others(), this::release));
    }

    /** Its keeper calls this once, to drop it. */
    void release() {
        int left = users.decrementAndGet();
        assert left >= 0;
        if (left == 0) {
            free();
        }
    }

    private synchronized void free() {
        stopFollowing();
        additions.free();
        memory.close();
    }

    private static boolean reaches(long[] seqNos, long[] least) {
        for (int member = 0; member < seqNos.length; member++) {
            if (seqNos[member] != Selection.UNREAD && seqNos[member] < least[member]) {
                return false;
            }
        }
        return true;
    }

    /** Follows, and notes what is settled. Call it about once a second. */
    synchronized void advance() {
        follow();
        if (followed != null && !Arrays.equals(newest.seqNos(), followed.seqNos())) {
            recent = newest;
            if (epoch < Character.MAX_VALUE) {
                epoch++;
            }
            newest = new Past(followed.seqNos(), epoch - 1, additions.size());
        }
    }

    /** Takes in every write so far. */
    synchronized void follow() {
        Followed before = followed;
        if (before == null) {
            return;
        }
        boolean whole = false;
        try {
            whole = applyAll(before.writes());
        } finally {
            // Half a write cannot be undone.
            if (!whole) {
                stopFollowing();
            }
        }
    }

    /** The changes are let go of too, or they would pile up. */
    private void stopFollowing() {
        followed = null;
        Arrays.fill(applied, null);
    }

    private boolean applyAll(long writesBefore) {
        long writes = writesBefore;
        for (int member = 0; member < applied.length; member++) {
            for (Change change = applied[member].next(); change != null; change = change.next()) {
                if (change.isLost() || !apply(member, change)) {
                    return false;
                }
                applied[member] = change;
                writes++;
            }
        }
        if (writes > writesBefore) {
            publish(writes);
        }
        return true;
    }

    private boolean apply(int member, Change change) {
        assert Thread.holdsLock(this);
        if (change.superseded() > asSorted.seqNos()[member]) {
            additions.end(member, change.superseded(), change.seqNo(), epoch);
        } else if (change.superseded() != Change.NO_ROW) {
            int row = sorted.positions().find(member, change.superseded());
            if (row != Positions.LEFT_OUT) {
                sorted.run().endVersions().mark(row, change.seqNo());
                sorted.table().setStamp(row, epoch);
            }
        }
        return !change.addsRow() || additions.add(member, change);
    }

    private void publish(long writes) {
        Run added = additions.snapshot();
        long endsBytes = sortedHeapBytes
                + (long) HEAP_BYTES_PER_ENDED_ROW * sorted.run().endVersions().count();
        followed = new Followed(appliedSeqNos(), added, writes, endsBytes + additions.bytes());
    }

    private long[] appliedSeqNos() {
        return Arrays.stream(applied).mapToLong(Change::seqNo).toArray();
    }

    /** Rises with each write, and reaches 1 when it is time to sort afresh. */
    double wear() {
        Followed known = followed;
        int rows = sorted.size();
        double writesAllowed =
                FEW_WRITES + Math.min(rows / ROWS_PER_WRITE, MANY_WRITES + rows / ROWS_PER_FURTHER_WRITE);
        return known == null ? Double.POSITIVE_INFINITY : known.writes() / writesAllowed;
    }

    long heapBytes() {
        Followed known = followed;
        return known == null ? 0 : known.heapBytes();
    }

    long offHeapBytes() {
        return memory.bytes();
    }
}

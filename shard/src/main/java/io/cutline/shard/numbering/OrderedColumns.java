package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The columns that scans use, in the order of one epoch's slots. Any thread may ask, and the first to ask lays one out. A column may also
 * be {@linkplain #want wanted}, and is then laid out in the background.
 */
final class OrderedColumns {
    private static final int TICKS_UNTIL_IDLE = 3600;

    /** While numberings are short of room. */
    private static final int TICKS_UNTIL_SPARE = 30;

    private static final int WORKING_BYTES_PER_SLOT = 32;

    private final Room room;
    private final Map<Column, Holder> byColumn = new ConcurrentHashMap<>();

    /** @param floorSeqNo a reader below this may see a row that had been merged away when its slot was filled */
    record Ordered(ValueTable values, BitPlanes planes, long floorSeqNo, long throughSeqNo) {}

    OrderedColumns(Room room) {
        this.room = room;
    }

    /** A code for every slot that the reader sees. Empty if the column has too many texts, or there is no room, or the reader is too old. */
    Optional<Ordered> get(Column column, NumberedReader reader) {
        Holder holder = byColumn.computeIfAbsent(column, Holder::new);
        if (holder.askedAtTick != room.tick()) {
            holder.askedAtTick = room.tick();
            holder.usedAtTick = room.tick();
        }
        long seqNo = reader.reader().seqNo();
        Ordered known = holder.ordered;
        if (known == null || known.throughSeqNo() < seqNo) {
            known = holder.extend(reader);
        }
        return Optional.ofNullable(known).filter(ordered -> ordered.floorSeqNo() <= seqNo);
    }

    /** Whether {@link #get} would have to read the whole column. */
    boolean wouldLayOut(Column column) {
        Holder holder = byColumn.get(column);
        return holder == null || holder.isMissing();
    }

    /** Keeps a column, or leaves it for {@link #layOutWanted}. Says whether it is missing. */
    boolean want(Column column) {
        Holder holder = byColumn.computeIfAbsent(column, Holder::new);
        holder.usedAtTick = room.tick();
        boolean missing = holder.isMissing();
        if (missing) {
            holder.coming = true;
        }
        return missing;
    }

    /** Whether the column is missing, and is being laid out or about to be. */
    boolean isComing(Column column) {
        Holder holder = byColumn.get(column);
        return holder != null && holder.coming && holder.isMissing();
    }

    void layOutWanted(NumberedReader reader) {
        byColumn.values().stream().filter(holder -> holder.coming).forEach(holder -> holder.extend(reader));
    }

    /** Those that it has, and that {@link #get} has given at or after a tick. */
    Stream<Column> askedSince(long tick) {
        return byColumn.values().stream()
                .filter(holder -> holder.ordered != null && holder.askedAtTick >= tick)
                .map(holder -> holder.column);
    }

    /** How many codes the column had when it was last laid out, or 1. */
    int knownCodes(Column column) {
        Holder holder = byColumn.get(column);
        return holder == null ? 1 : holder.codes;
    }

    /** Lays out what scans have been using of another epoch, so that none of them has to. */
    void takeAfter(OrderedColumns older, NumberedReader reader) {
        for (Holder old : List.copyOf(older.byColumn.values())) {
            Holder holder = byColumn.computeIfAbsent(old.column, Holder::new);
            holder.usedAtTick = old.usedAtTick;
            holder.codes = old.codes;
            if (old.ordered != null) {
                holder.extend(reader);
            }
        }
    }

    /** Extends those that are laid out, so that a replica which gets no scans is ready for them. */
    void catchUp(NumberedReader reader) {
        for (Holder holder : byColumn.values()) {
            if (holder.ordered != null) {
                holder.extend(reader);
            }
        }
    }

    void dropUnused() {
        boolean crowded = room.isCrowded();
        for (Holder holder : byColumn.values()) {
            if (room.isOverdrawn()
                    || room.tick() - holder.usedAtTick > (crowded ? TICKS_UNTIL_SPARE : TICKS_UNTIL_IDLE)) {
                holder.drop();
            }
        }
    }

    void dropAll() {
        byColumn.values().forEach(Holder::drop);
    }

    private final class Holder {
        private final Column column;
        private final Lock lock = new ReentrantLock();
        private volatile Ordered ordered;
        private volatile long usedAtTick;
        private volatile long askedAtTick = Long.MIN_VALUE;

        /** From when it is wanted, or a layout begins, until that has ended. */
        private volatile boolean coming;

        /** The highest of all once it is known to have too many texts. */
        private volatile int codes = 1;

        private long chargedBytes;

        Holder(Column column) {
            this.column = column;
        }

        boolean isMissing() {
            return ordered == null && codes != Integer.MAX_VALUE;
        }

        /** Those who wait for another's layout hold no core, or a few would stop all the node's queries. */
        @SuppressWarnings("LockNotBeforeTry")
        Ordered extend(NumberedReader reader) {
            if (isMissing()) {
                CpuScheduler.lock(lock);
            } else {
                lock.lock();
            }
            try {
                coming = isMissing();
                return CpuScheduler.keepingCore(() -> extendUnderLock(reader));
            } finally {
                coming = false;
                lock.unlock();
            }
        }

        private Ordered extendUnderLock(NumberedReader reader) {
            if (codes == Integer.MAX_VALUE
                    || (ordered != null
                            && ordered.throughSeqNo() >= reader.reader().seqNo())) {
                return ordered;
            }
            long workingBytes = ordered == null
                    ? (long) WORKING_BYTES_PER_SLOT * reader.seen().slots()
                    : 0;
            if (workingBytes > 0 && !room.tryCharge(workingBytes)) {
                return null;
            }
            chargedBytes += workingBytes;
            try {
                ordered = withRowsOf(reader);
                codes = ordered.values().size();
            } catch (ValueTable.TooManyTexts _) {
                ordered = null;
                codes = Integer.MAX_VALUE;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                charge();
            }
            return ordered;
        }

        private Ordered withRowsOf(NumberedReader numbered) throws IOException {
            Ordered old = ordered;
            PartsReader reader = numbered.reader();
            StoredRows rows = StoredRows.after(old == null ? -1 : old.throughSeqNo(), room.cache(), reader);
            int[] byRow = new int[rows.size()];
            ValueTable values = old == null ? ValueTable.of(rows, column, byRow) : old.values();
            if (old != null) {
                values.addAll(rows, column, byRow);
            }
            int slots = numbered.seen().slots();
            int first = old == null ? 0 : slots - (int) (reader.seqNo() - old.throughSeqNo());
            BitPlanes planes = old == null
                    ? new BitPlanes(slots, values.size())
                    : old.planes().withRoomFor(slots, values.size());
            int[] bySlot = bySlot(byRow, rows, numbered, first);
            for (int i = 0; i < bySlot.length; i++) {
                if (bySlot[i] != Tail.NONE) {
                    planes.set(first + i, bySlot[i]);
                }
            }
            // The floor is read after the reader was opened, so it covers every merge that the reader sees.
            long floor = Math.min(reader.seqNo(), reader.source().floorSeqNo());
            boolean missedNone = old != null && old.throughSeqNo() >= floor;
            return new Ordered(values, planes, missedNone ? old.floorSeqNo() : floor, reader.seqNo());
        }

        private static int[] bySlot(int[] byRow, StoredRows rows, NumberedReader reader, int firstSlot) {
            int[] bySlot = new int[reader.seen().slots() - firstSlot];
            Arrays.fill(bySlot, Tail.NONE);
            int row = 0;
            for (StoredRows.OfPart some : rows.parts()) {
                for (int slot : reader.numbering().slotsOf(some.part(), some.rows())) {
                    if (slot != Tail.NONE) {
                        bySlot[slot - firstSlot] = byRow[row];
                    }
                    row++;
                }
            }
            return bySlot;
        }

        void drop() {
            lock.lock();
            try {
                ordered = null;
                charge();
            } finally {
                lock.unlock();
            }
        }

        private void charge() {
            long bytes = ordered == null
                    ? 0
                    : ordered.values().bytes() + ordered.planes().bytes();
            room.record(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }
}

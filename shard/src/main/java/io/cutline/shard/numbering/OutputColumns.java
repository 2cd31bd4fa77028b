package io.cutline.shard.numbering;

import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.scan.BatchBuilder;
import io.cutline.shard.scan.Scan;
import io.cutline.shard.scan.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.FixedBitSet;

/**
 * The columns that joins fetch by number, as plain values in the order of one epoch's slots. A value there costs one or two cache
 * misses, where a stored row costs two searches, four checked blocks and a decoding.
 *
 * <p>A slot's row never changes, so a layout serves readers at any cut. It lacks the slots that were not visible when it was made, which
 * are read from their rows. A column is laid out in the background, at first and again, once such reads have cost what that will. Any
 * thread may ask. See {@code journal/rows-as-bytes.md}.
 */
final class OutputColumns {
    /** To read one slot from its row costs about as much as to lay out so many. */
    private static final int SLOTS_PER_READ = 32;

    private static final int TICKS_UNTIL_IDLE = 3600;

    /** For the rows' numbers, and each slot's row. */
    private static final int WORKING_BYTES_PER_SLOT = 12;

    private final Room room;
    private final Map<Column, Holder> byColumn = new ConcurrentHashMap<>();

    /** @param values has a row for each of the first slots, which means nothing unless the slot is {@code present} */
    record Layout(Vector values, FixedBitSet present) {
        boolean has(int slot) {
            return slot < present.length() && present.get(slot);
        }
    }

    OutputColumns(Room room) {
        this.room = room;
    }

    Optional<Layout> get(Column column) {
        Holder holder = byColumn.computeIfAbsent(column, Holder::new);
        if (holder.usedAtTick != room.tick()) {
            holder.usedAtTick = room.tick();
        }
        return Optional.ofNullable(holder.layout);
    }

    /** Says that so many values of a column were read from their rows. */
    void noteReads(Column column, int count) {
        byColumn.computeIfAbsent(column, Holder::new).reads.addAndGet(count);
    }

    /** Has what is laid out in another epoch laid out here soon. */
    void takeAfter(OutputColumns older) {
        for (Holder old : older.byColumn.values()) {
            Holder holder = byColumn.computeIfAbsent(old.column, Holder::new);
            holder.usedAtTick = old.usedAtTick;
            holder.reads.addAndGet(old.layout != null ? Integer.MAX_VALUE : old.reads.get());
        }
    }

    /** Lays out one column that has paid for it. For the thread that keeps the numberings up. */
    void catchUp(NumberedReader reader) {
        byColumn.values().stream()
                .filter(holder ->
                        holder.reads.get() * SLOTS_PER_READ > reader.seen().slots())
                .filter(_ -> !room.isCrowded() && room.mayLayOut(reader.seen().slots()))
                .findAny()
                .ifPresent(holder -> holder.layOut(reader));
    }

    /** These go first when numberings are short of room, since they only save time. */
    void dropUnused() {
        for (Holder holder : byColumn.values()) {
            if (room.isCrowded() || room.tick() - holder.usedAtTick > TICKS_UNTIL_IDLE) {
                holder.replace(null);
            }
        }
    }

    void dropAll() {
        byColumn.values().forEach(holder -> holder.replace(null));
    }

    /** Gives up a layout, since a value is wide or there is no room. */
    private static final class Unfit extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unfit() {
            super(null, null, false, false);
        }
    }

    private final class Holder implements MemoryAccount {
        private final Column column;
        private final AtomicLong reads = new AtomicLong();
        private volatile Layout layout;
        private volatile long usedAtTick = room.tick();
        private long chargedBytes;
        private long workingBytes;

        Holder(Column column) {
            this.column = column;
        }

        /** A try that fails is paid for like any other, so it is not repeated soon. */
        synchronized void layOut(NumberedReader reader) {
            reads.set(0);
            Layout made;
            try {
                made = read(reader);
            } catch (Unfit _) {
                made = layout;
            } finally {
                add(-workingBytes);
                room.noteLaidOut(reader.seen().slots());
            }
            replace(made);
            if (room.isCrowded()) {
                replace(null);
            }
        }

        private Layout read(NumberedReader reader) {
            int slots = reader.seen().slots();
            add((long) WORKING_BYTES_PER_SLOT * slots);
            int[] rowOfSlot = new int[slots];
            Arrays.fill(rowOfSlot, -1);
            FixedBitSet present = new FixedBitSet(slots);
            List<Batch> batches = new ArrayList<>();
            var field = room.cache().field(reader.numbering().name().index(), column);
            BatchBuilder page = new BatchBuilder(List.of(field), this);
            int next = 0;
            for (StoredRows.OfPart some :
                    StoredRows.visible(room.cache(), reader.reader()).parts()) {
                int[] rows = some.rows();
                for (int slot : reader.numbering().slotsOf(some.part(), rows)) {
                    rowOfSlot[reader.numbering().required(slot)] = next++;
                    present.set(slot);
                }
                Slice slice = new Slice(
                        some.part(),
                        0,
                        rows[rows.length - 1] + 1,
                        reader.reader().seqNo());
                for (int from = 0; from < rows.length; from += Scan.RUN_ROWS) {
                    int[] run = Arrays.copyOfRange(rows, from, Math.min(rows.length, from + Scan.RUN_ROWS));
                    page.addAll(slice, run, run.length, full -> batches.add(compact(full)));
                }
            }
            batches.add(compact(page.build()));
            Vector byRow = Batch.concat(List.of(column.type()), batches).column(0);
            batches.clear();
            Vector bySlot = byRow.gather(rowOfSlot, slots);
            return new Layout(compact(bySlot), present);
        }

        private Batch compact(Batch rows) {
            Vector values = compact(rows.column(0));
            // They are then joined into one, and that is put in order.
            add(2 * heapBytesOf(values));
            return new Batch(rows.rows(), List.of(values));
        }

        /** A large dictionary is not held, since the cache may come to replace it. */
        private static Vector compact(Vector values) {
            CodedText coded = ObjectVector.codesOf(values);
            if (values.type().storage() != Type.Storage.OBJECT || (coded != null && coded.hasFewValues())) {
                return values;
            }
            Utf8Text text = values.type() == Type.TEXT ? ObjectVector.encoded(values) : null;
            if (text == null) {
                throw new Unfit();
            }
            return new ObjectVector(text);
        }

        private static long heapBytesOf(Vector values) {
            Utf8Text text = ObjectVector.utf8Of(values);
            return text != null ? text.heapBytes() : values.sizeInBytes();
        }

        /** For what a layout takes while it is made. */
        @Override
        public void add(long bytes) {
            if (bytes <= 0) {
                room.record(bytes);
            } else if (!room.tryCharge(bytes)) {
                throw new Unfit();
            }
            workingBytes += bytes;
        }

        synchronized void replace(Layout other) {
            long bytes = other == null
                    ? 0
                    : heapBytesOf(other.values()) + other.present().ramBytesUsed();
            room.record(bytes - chargedBytes);
            chargedBytes = bytes;
            layout = other;
        }
    }
}

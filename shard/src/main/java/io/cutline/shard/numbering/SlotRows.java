package io.cutline.shard.numbering;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.scan.PartScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;

/** Tests and reads the stored rows of some visible slots, which may come in any order and be repeated. */
record SlotRows(NumberedReader reader, int[] slots, PartScan scan, MemoryAccount memory) {
    /** For the arrays by which rows are put in the order of their sequence numbers, and back. */
    private static final int WORKING_BYTES_PER_ROW = 32;

    private static final int BYTES_PER_KEY = 52;

    /** The places among the slots of those that pass the scan's filter, rising. */
    int[] passing() {
        int[] places = new int[slots.length];
        long[] seqNos = reader.numbering().seqNosOf(slots, places);
        BitSet passed = new BitSet();
        scan.keep(reader.reader(), seqNos, memory, seqNo -> passed.set(Arrays.binarySearch(seqNos, seqNo)));
        return IntStream.range(0, places.length)
                .filter(place -> passed.get(places[place]))
                .toArray();
    }

    /** A row for each slot. It is not left charged. The key of a number below {@code spelledFrom} is given as NULL. */
    Batch read(List<Column> columns, int spelledFrom) {
        Column key = reader.numbering().epoch().key();
        List<Column> others = new ArrayList<>(columns);
        others.removeIf(key::equals);
        AtomicLong held = new AtomicLong();
        try (Reservation forRows = new Reservation(memory);
                Reservation forKeys = new Reservation(memory)) {
            List<Vector> vectors = new ArrayList<>(readValues(others, more -> forRows.cover(held.addAndGet(more))));
            Vector keys = others.size() < columns.size() ? spell(key, spelledFrom, forKeys) : null;
            for (int position = 0; position < columns.size(); position++) {
                if (columns.get(position).equals(key)) {
                    vectors.add(position, keys);
                }
            }
            return new Batch(slots.length, vectors);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Takes what it can from the columns' layouts, and reads the stored rows once for all the rest. */
    private List<Vector> readValues(List<Column> columns, LongConsumer working) {
        OutputColumns outputs = reader.numbering().outputs();
        List<Optional<OutputColumns.Layout>> layouts = new ArrayList<>(columns.size());
        List<Column> lacking = new ArrayList<>();
        for (Column column : columns) {
            layouts.add(outputs.get(column));
            if (layouts.getLast().isEmpty()) {
                lacking.add(column);
            }
        }
        lacking.forEach(column -> outputs.noteReads(column, slots.length));
        Iterator<Vector> stored = lacking.isEmpty()
                ? Collections.emptyIterator()
                : readStored(slots, lacking, working).columns().iterator();
        List<Vector> values = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Optional<OutputColumns.Layout> layout = layouts.get(i);
            values.add(layout.isPresent() ? readLaidOut(columns.get(i), layout.get(), working) : stored.next());
        }
        return values;
    }

    private Vector readLaidOut(Column column, OutputColumns.Layout layout, LongConsumer working) {
        long perRow =
                layout.values().sizeInBytes() / Math.max(1, layout.values().size());
        working.accept((WORKING_BYTES_PER_ROW + perRow) * slots.length);
        int[] present = new int[slots.length];
        int[] missing = new int[slots.length];
        int found = 0;
        int missed = 0;
        for (int slot : slots) {
            if (layout.has(slot)) {
                present[found++] = slot;
            } else {
                missing[missed++] = slot;
            }
        }
        Vector laidOut = layout.values().gather(present, found);
        if (missed == 0) {
            return laidOut;
        }
        reader.numbering().outputs().noteReads(column, missed);
        Batch rest = readStored(Arrays.copyOf(missing, missed), List.of(column), working);
        int[] order = present;
        for (int place = 0, first = 0, second = found; place < slots.length; place++) {
            order[place] = layout.has(slots[place]) ? first++ : second++;
        }
        return Batch.concat(List.of(column.type()), List.of(new Batch(found, List.of(laidOut)), rest))
                .column(0)
                .gather(order, order.length);
    }

    private Batch readStored(int[] some, List<Column> columns, LongConsumer working) {
        working.accept((long) WORKING_BYTES_PER_ROW * some.length);
        int[] places = new int[some.length];
        List<Batch> batches = new ArrayList<>();
        scan.read(reader.reader(), reader.numbering().seqNosOf(some, places), columns, memory, batch -> {
            working.accept(batch.sizeInBytes());
            batches.add(batch);
        });
        return Batch.concat(columns.stream().map(Column::type).toList(), batches)
                .gather(places, places.length);
    }

    /** From the numbering, since the parts would enter every key of theirs in a dictionary. */
    private Vector spell(Column key, int from, Reservation working) throws IOException {
        KeyList.Keys keys = reader.numbering().keys(reader.seen());
        long bytes = (long) BYTES_PER_KEY * slots.length;
        working.cover(bytes);
        Utf8Text.Builder text = key.type() == Type.TEXT ? new Utf8Text.Builder(slots.length) : null;
        VectorBuilder spelt = new VectorBuilder(key.type(), text == null ? slots.length : 0);
        for (int slot : slots) {
            int number = reader.seen().numberOf(slot);
            BytesRef one = number < from ? null : keys.at(number);
            if (one != null) {
                bytes += 2L * one.length;
                working.cover(bytes);
            }
            if (text != null && !add(one, text)) {
                spelt.addAll(new ObjectVector(text.finish()));
                text = null;
            }
            if (text == null) {
                add(one, key.type(), spelt);
            }
        }

        return text == null ? spelt.build() : new ObjectVector(text.finish());
    }

    /** False if the key is too long for that. */
    private static boolean add(BytesRef key, Utf8Text.Builder into) {
        if (key == null) {
            into.addNull();
            return true;
        }
        return into.add(key.bytes, key.offset, key.length);
    }

    private static void add(BytesRef key, Type type, VectorBuilder into) {
        if (key == null) {
            into.addNull();
        } else {
            KeysByNumber.add(type, key.bytes, key.offset, key.length, into);
        }
    }
}

package io.cutline.shard.numbering;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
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
import java.util.List;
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
        List<Column> others =
                columns.stream().filter(column -> !column.equals(key)).toList();
        try (Reservation forRows = new Reservation(memory);
                Reservation forKeys = new Reservation(memory)) {
            List<Vector> vectors = new ArrayList<>(
                    others.isEmpty() ? List.of() : readStored(others, forRows).columns());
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

    private Batch readStored(List<Column> columns, Reservation working) {
        long[] bytes = {(long) WORKING_BYTES_PER_ROW * slots.length};
        working.cover(bytes[0]);
        int[] places = new int[slots.length];
        List<Batch> batches = new ArrayList<>();
        scan.read(reader.reader(), reader.numbering().seqNosOf(slots, places), columns, memory, batch -> {
            bytes[0] += batch.sizeInBytes();
            working.cover(bytes[0]);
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
        VectorBuilder spelt = new VectorBuilder(key.type(), slots.length);
        for (int slot : slots) {
            int number = reader.seen().numberOf(slot);
            BytesRef one = number < from ? null : keys.at(number);
            if (one == null) {
                spelt.addNull();
            } else {
                bytes += 2L * one.length;
                working.cover(bytes);
                KeysByNumber.add(key.type(), one.bytes, one.offset, one.length, spelt);
            }
        }
        return spelt.build();
    }
}

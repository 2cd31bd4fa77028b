package io.cutline.shard.numbering;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.scan.PartScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The stored rows of some visible slots, which may come in any order and be repeated. Parts are read only in the order of sequence numbers. */
final class SlotRows {
    private final NumberedReader reader;

    /** Rising. */
    private final long[] seqNos;

    /** For each slot, its place among those. */
    private final int[] places;

    SlotRows(NumberedReader reader, int[] slots) {
        this.reader = reader;
        places = new int[slots.length];
        seqNos = reader.numbering().seqNosOf(slots, places);
    }

    /** The places among the slots of those that pass the scan's filter, rising. */
    int[] passing(PartScan scan, MemoryAccount memory) {
        BitSet passed = new BitSet();
        scan.keep(reader.reader(), seqNos, memory, seqNo -> passed.set(Arrays.binarySearch(seqNos, seqNo)));
        return IntStream.range(0, places.length)
                .filter(place -> passed.get(places[place]))
                .toArray();
    }

    /** The scan's output, with a row for each slot. It is not left charged. */
    Batch read(PartScan scan, List<Type> types, MemoryAccount memory) {
        try (Reservation working = new Reservation(memory)) {
            List<Batch> batches = new ArrayList<>();
            long[] bytes = {0};
            scan.read(reader.reader(), seqNos, memory, batch -> {
                bytes[0] += batch.sizeInBytes();
                working.cover(bytes[0]);
                batches.add(batch);
            });
            return Batch.concat(types, batches).gather(places, places.length);
        }
    }
}

package io.cutline.shard.numbering;

import com.google.common.collect.MapMaker;
import io.cutline.core.knob.Knob;
import io.cutline.shard.column.Codes;
import io.cutline.shard.numbering.Epochs.Epoch;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.IOUtils;

/** One epoch as a replica has it: its file, the writes since, and which of the shard's rows is in which slot. Thread-safe. */
final class Numbering {
    private static final int PAGE_BYTES = 2 << 20;
    private static final int PAGE_NUMBERS = PAGE_BYTES / Integer.BYTES;

    /** An epoch that nobody renews is given up after this many writes, and one more for every few sorted rows. */
    private static final int FEW_WRITES = 16_384;

    private static final int ROWS_PER_WRITE = 3;
    private static final int KEY_BYTES_PER_WRITE = 64;
    private static final int TICKS_OF_HASHES = 60;
    private static final Knob MOST_COPIED_BYTES = new Knob("numbering.most_copied_bytes", 128 << 10, 32);

    private final Epoch epoch;
    private final NumberingName name;
    private final EpochFile file;
    private final Room room;
    private final Tail tail;
    private final OrderedColumns columns;
    private final NewestKeys newestKeys;
    private final OutputColumns outputs;

    /** By row, for the rows that were written before the epoch. Made only for scans that find their rows in the parts. */
    private final Map<Part, int[]> slotsByPart = new MapMaker().weakKeys().makeMap();

    /** Its keeper, until it is dropped, and each reader. The last of them closes the file. */
    private final AtomicInteger users = new AtomicInteger(1);

    /** Of the sorted numbers' keys. They are made for a search by key, and kept only until such searches cease. */
    private volatile int[] hashes = {};

    /** The sorted numbers' keys, if they are few and scans have spelled some. Null otherwise. */
    private volatile KeyList.Copy copiedKeys;

    /** Not its own lock, which every scan takes. */
    private final Object hashing = new Object();

    private volatile long searchedAtTick;
    private volatile long followedSeqNo;

    /** The start of a tail, as a commit has it. */
    record Saved(long epoch, int writes, byte[] bytes) {}

    Numbering(UUID index, int shard, Epoch epoch, EpochFile file, Saved saved, Room room) throws IOException {
        this.epoch = epoch;
        this.file = file;
        this.room = room;
        name = new NumberingName(index, shard, epoch.key().name(), epoch.number(), file.size(), file.digest());
        columns = new OrderedColumns(room);
        newestKeys = new NewestKeys(name);
        outputs = new OutputColumns(room);
        tail = new Tail(file.size(), file.digest());
        tail.restore(saved.writes(), new ByteArrayDataInput(saved.bytes()));
        followedSeqNo = epoch.seqNo() + saved.writes();
    }

    static long mostWrites(long rows) {
        return FEW_WRITES + rows / ROWS_PER_WRITE;
    }

    Epoch epoch() {
        return epoch;
    }

    NumberingName name() {
        return name;
    }

    OrderedColumns columns() {
        return columns;
    }

    OutputColumns outputs() {
        return outputs;
    }

    long followedSeqNo() {
        return followedSeqNo;
    }

    /** False once it has been dropped. Otherwise the caller must release it. */
    boolean acquire() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (users.decrementAndGet() == 0) {
            IOUtils.closeWhileHandlingException(file);
            columns.dropAll();
            outputs.dropAll();
        }
    }

    /** Empty if the reader is older than the epoch, or past where it could be followed. */
    synchronized Optional<Tail.Seen> seenBy(PartsReader reader) throws IOException {
        return reader.seqNo() >= epoch.seqNo() && follow(reader)
                ? Optional.of(tail.after((int) (reader.seqNo() - epoch.seqNo())))
                : Optional.empty();
    }

    /** Takes in the writes up to the reader's. False if they are too many, or are no longer all stored. */
    synchronized boolean follow(PartsReader reader) throws IOException {
        long from = followedSeqNo;
        if (reader.seqNo() <= from) {
            return true;
        }
        long most = mostWrites(name.sorted());
        // The floor is read after the reader was opened, so it covers every merge that the reader sees.
        if (from < reader.source().floorSeqNo()
                || reader.seqNo() - epoch.seqNo() > most
                || tail.keyBytes() > most * KEY_BYTES_PER_WRITE) {
            return false;
        }
        try {
            addWrites(reader, from);
        } finally {
            followedSeqNo = epoch.seqNo() + tail.writes();
        }
        return true;
    }

    private void addWrites(PartsReader reader, long afterSeqNo) throws IOException {
        int before = tail.writes();
        int[] ended = endedSlots(reader, afterSeqNo);
        StoredRows rows = StoredRows.after(afterSeqNo, room.cache(), reader);
        var seqNos = Arrays.stream(rows.seqNos()).iterator();
        KeyList.Keys sortedKeys = file.keyOfNumber();
        KeyList.Keys keys = number -> number < name.sorted() ? sortedKeys.at(number) : tail.keyOf(number);
        rows.forEachKey(epoch.key(), key -> {
            int write = (int) (seqNos.nextLong() - afterSeqNo - 1);
            while (tail.writes() - before < write) {
                tail.addDelete(ended[tail.writes() - before]);
            }
            if (ended[write] != Tail.NONE && Objects.equals(key, keys.at(tail.numberOf(ended[write])))) {
                tail.addWithSameKey(ended[write]);
            } else {
                tail.addWithKey(ended[write], key);
            }
        });
        while (tail.writes() - before < ended.length) {
            tail.addDelete(ended[tail.writes() - before]);
        }
    }

    /** For each write after a number, the slot of the row that it ended, if any. */
    private int[] endedSlots(PartsReader reader, long afterSeqNo) {
        int[] ended = new int[(int) (reader.seqNo() - afterSeqNo)];
        Arrays.fill(ended, Tail.NONE);
        for (Part part : reader.parts()) {
            int[] rows = part.endings().between(afterSeqNo, reader.seqNo());
            int[] slots = slotsOf(part, rows);
            for (int i = 0; i < rows.length; i++) {
                ended[(int) (part.endVersions().endOf(rows[i]) - afterSeqNo - 1)] = required(slots[i]);
            }
        }
        return ended;
    }

    /** For the slot of a row that some reader in this epoch sees. */
    int required(int slot) {
        if (slot == Tail.NONE) {
            throw new IllegalStateException(name + " lacks a row that was live when it began");
        }
        return slot;
    }

    /** The slots of some rows, which rise. One that had ended before the epoch has none. */
    int[] slotsOf(Part part, int[] rows) {
        int[] slots = new int[rows.length];
        if (rows.length == 0) {
            return slots;
        }
        IntToLongFunction seqNoOfRank = file.seqNoOfRank();
        IntUnaryOperator numberOfRank = file.numberOfRank();
        int rank = 0;
        for (int i = 0; i < rows.length; i++) {
            long seqNo = part.seqNo(rows[i]);
            if (seqNo > epoch.seqNo()) {
                slots[i] = slotOfWrite(seqNo);
            } else {
                rank = firstRankFrom(rank, seqNo, seqNoOfRank);
                boolean sorted = rank < name.sorted() && seqNoOfRank.applyAsLong(rank) == seqNo;
                slots[i] = sorted ? numberOfRank.applyAsInt(rank++) : Tail.NONE;
            }
        }
        return slots;
    }

    private int slotOfWrite(long seqNo) {
        return name.sorted() + (int) (seqNo - epoch.seqNo() - 1);
    }

    /** The first whose sequence number is at least this. Those rise by one or more, which bounds how far off it is. */
    private int firstRankFrom(int from, long seqNo, IntToLongFunction seqNoOfRank) {
        long gap = from < name.sorted() ? seqNo - seqNoOfRank.applyAsLong(from) : 0;
        if (gap <= 0) {
            return from;
        }
        int ranks = (int) Math.min(gap, name.sorted() - from);
        return from + Codes.countThrough(step -> seqNoOfRank.applyAsLong(from + step), ranks, seqNo - 1);
    }

    /** Sets the bits of the slots of some rows, which a reader in this epoch sees. It may change the array. */
    void markSlots(Part part, int[] rows, int count, SparseBits slots) {
        int[] known = slotsByPart.get(part);
        if (known == null && room.isCrowded()) {
            for (int slot : slotsOf(part, Arrays.copyOf(rows, count))) {
                slots.add(required(slot));
            }
            return;
        }
        known = known == null ? listSlots(part) : known;
        // In a loop of its own, where the cache misses overlap.
        for (int i = 0; i < count; i++) {
            rows[i] = rows[i] < known.length ? known[rows[i]] : slotOfWrite(part.seqNo(rows[i]));
        }
        for (int i = 0; i < count; i++) {
            slots.add(required(rows[i]));
        }
    }

    private int[] listSlots(Part part) {
        int[] slots = slotsOf(
                part, IntStream.range(0, part.rowsThrough(epoch.seqNo())).toArray());
        slotsByPart.put(part, slots);
        return slots;
    }

    /** Makes what scans have been using of another epoch, so that none of them has to. */
    void takeAfter(Numbering older, NumberedReader reader) {
        outputs.takeAfter(older.outputs);
        columns.takeAfter(older.columns, reader);
        if (!room.isCrowded()) {
            reader.reader().parts().stream()
                    .filter(older.slotsByPart::containsKey)
                    .forEach(this::listSlots);
        }
    }

    /** The sequence numbers of some slots' rows, rising and each once. It writes each slot's place among them. */
    long[] seqNosOf(int[] slots, int[] places) {
        IntUnaryOperator rankOfNumber = file.rankOfNumber();
        long[] byRank = new long[slots.length];
        for (int i = 0; i < slots.length; i++) {
            // The slots of the tail are in order already, and above every rank.
            byRank[i] = (long) (slots[i] < name.sorted() ? rankOfNumber.applyAsInt(slots[i]) : slots[i]) << 32 | i;
        }
        Arrays.sort(byRank);
        IntToLongFunction seqNoOfRank = file.seqNoOfRank();
        long[] seqNos = new long[slots.length];
        int count = 0;
        for (long entry : byRank) {
            int rank = (int) (entry >>> 32);
            long seqNo =
                    rank < name.sorted() ? seqNoOfRank.applyAsLong(rank) : epoch.seqNo() + 1 + rank - name.sorted();
            if (count == 0 || seqNos[count - 1] != seqNo) {
                seqNos[count++] = seqNo;
            }
            places[(int) entry] = count - 1;
        }
        return Arrays.copyOf(seqNos, count);
    }

    /** The slot of each number's row, if the reader sees one. */
    synchronized int[] slotsOfNumbers(int[] numbers, Tail.Seen seen) {
        int[] slots = new int[numbers.length];
        Arrays.setAll(slots, place -> tail.slotOf(numbers[place], seen));
        return slots;
    }

    /** By number, for one thread. */
    KeyList.Keys keys(Tail.Seen seen) throws IOException {
        KeyList.Keys sorted = sortedKeys();
        return number -> number < name.sorted() ? sorted.at(number) : seen.keys()[number - name.sorted()];
    }

    /** A scan of many small shards spells a few keys of each, and would copy and check two blocks of the file for every one. */
    private KeyList.Keys sortedKeys() throws IOException {
        KeyList.Copy copy = copiedKeys;
        if (copy == null && file.keys().bytes() <= MOST_COPIED_BYTES.value() && !room.isCrowded()) {
            copy = KeyList.Copy.of(file.keys(), file.keyOfNumber());
            copiedKeys = copy;
        }
        return copy == null ? file.keyOfNumber() : copy.reader();
    }

    int[] hashesOfSorted() {
        synchronized (hashing) {
            searchedAtTick = room.tick();
            int[] all = hashes;
            if (all.length < name.sorted()) {
                all = new int[name.sorted()];
                try {
                    KeyList.Keys keys = file.keyOfNumber();
                    for (int number = 0; number < all.length; number++) {
                        all[number] = Objects.hashCode(keys.at(number));
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                hashes = room.isCrowded() ? hashes : all;
            }
            return all;
        }
    }

    private synchronized Tail.Seen newest() {
        return tail.after(tail.writes());
    }

    /** Whether it has all these numbers of its epoch, and they spell the same keys. */
    synchronized boolean confirms(Extent extent) {
        return tail.hasDigest(extent.count(), extent.digest());
    }

    KeysByNumber spell(int from, int to) throws IOException {
        Tail.Seen seen = newest();
        int count = Math.clamp((long) Math.min(to, seen.count()) - from, 0, PAGE_NUMBERS);
        return KeysByNumber.of(name, from, count, keys(seen), PAGE_BYTES);
    }

    Optional<KeysByNumber> newestKeys(Tail.Seen seen) {
        return newestKeys.of(seen);
    }

    Optional<Renumbering> renumbering(int from, int to) {
        int count = Math.clamp((long) Math.min(to, name.sorted()) - from, 0, PAGE_NUMBERS);
        return file.before()
                .map(before -> new Renumbering(
                        name,
                        before.beside(name),
                        from,
                        IntStream.range(from, from + count)
                                .map(file.previousOfNumber())
                                .toArray()));
    }

    /** For a commit that holds the writes through this number. */
    synchronized Saved save(long maxSeqNo) throws IOException {
        int writes = (int) Math.min(tail.writes(), maxSeqNo - epoch.seqNo());
        ByteBuffersDataOutput out = new ByteBuffersDataOutput();
        tail.save(writes, out);
        return new Saved(epoch.number(), writes, out.toArrayCopy());
    }

    /** Drops what is kept only for speed, if it is not in use or there is no room. */
    void dropUnused() {
        outputs.dropUnused();
        columns.dropUnused();
        if (room.tick() - searchedAtTick > TICKS_OF_HASHES || room.isCrowded()) {
            hashes = new int[0];
        }
        if (room.isCrowded()) {
            copiedKeys = null;
        }
        if (room.isOverdrawn()) {
            slotsByPart.clear();
        }
    }

    /** What it takes of the heap, without its columns. */
    synchronized long bytes() {
        KeyList.Copy copy = copiedKeys;
        return tail.bytes()
                + (copy == null ? 0 : copy.heapBytes())
                + (long) Integer.BYTES * hashes.length
                + slotsByPart.values().stream()
                        .mapToLong(slots -> (long) Integer.BYTES * slots.length)
                        .sum();
    }
}

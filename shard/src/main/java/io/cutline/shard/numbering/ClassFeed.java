package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.knob.Knob;
import io.cutline.shard.Shard;
import io.cutline.shard.join.ClassSource.ChangesWanted;
import io.cutline.shard.join.ClassSource.PageWanted;
import io.cutline.shard.numbering.OrderedColumns.Ordered;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.BytesRef;

/** Tells workers the classes of one replica's rows, by some columns, and how writes have changed them. */
record ClassFeed(ShardNumberings shard, Column key, List<Column> columns) {
    private static final Knob PAGE_NUMBERS = new Knob("class_feed.page_numbers", 1 << 18, 7);

    /** Scans wait while it looks up so many. */
    private static final int NUMBERS_AT_ONCE = 4096;

    private interface Reading<T> {
        /** @param floorSeqNo the columns are whole from this write on */
        Optional<T> read(NumberedReader newest, List<Ordered> columns, long floorSeqNo) throws IOException;
    }

    Optional<ClassPage> page(PageWanted wanted) {
        return read(wanted.seqNo(), wanted.name(), (newest, ordered, floorSeqNo) -> {
            long seqNo = wanted.name().isEmpty() ? Math.max(wanted.seqNo(), floorSeqNo) : wanted.seqNo();
            return seqNo < floorSeqNo ? Optional.empty() : Optional.of(page(newest, ordered, seqNo, wanted.from()));
        });
    }

    private static ClassPage page(NumberedReader newest, List<Ordered> columns, long seqNo, int from) {
        Numbering numbering = newest.numbering();
        Tail.Seen seen =
                newest.seen().after(Math.toIntExact(seqNo - numbering.epoch().seqNo()));
        int to = (int) Math.min(seen.count(), (long) from + PAGE_NUMBERS.value());
        IntArrayList runs = new IntArrayList();
        IntArrayList firstSlots = new IntArrayList();
        int last = Tail.NONE;
        // Of the slots in the last one's word, those that have its class. Neighbours mostly do.
        long alike = 0;
        for (int start = from; start < to; start += NUMBERS_AT_ONCE) {
            int[] numbers = IntStream.range(start, Math.min(to, start + NUMBERS_AT_ONCE))
                    .toArray();
            for (int slot : numbering.slotsOfNumbers(numbers, seen)) {
                boolean isAlike = slot >>> 6 == last >>> 6 && (alike >>> slot & 1) != 0;
                alike = isAlike ? alike : alikeIn(slot, columns);
                if (!isAlike && (runs.isEmpty() || !haveOneClass(last, slot, columns))) {
                    runs.add(slot == Tail.NONE ? ~0 : 0);
                    if (slot != Tail.NONE) {
                        firstSlots.add(slot);
                    }
                }
                runs.buffer[runs.size() - 1] += slot == Tail.NONE ? -1 : 1;
                last = slot;
            }
        }
        Extent extent = new Extent(
                numbering.name(), seen.count(), seen.digests()[seen.count() - seen.sorted()], Optional.empty());
        return new ClassPage(extent, seqNo, from, runs.toArray(), ClassRows.of(columns, firstSlots.toArray()));
    }

    /** The slots of its word that have the class of this one. None if it is {@link Tail#NONE}. */
    private static long alikeIn(int slot, List<Ordered> columns) {
        long alike = slot == Tail.NONE ? 0 : -1;
        for (int at = 0; alike != 0 && at < columns.size(); at++) {
            alike &= columns.get(at).planes().sameAs(slot);
        }
        return alike;
    }

    private static boolean haveOneClass(int slot, int other, List<Ordered> columns) {
        if (slot == Tail.NONE || other == Tail.NONE) {
            return slot == other;
        }
        for (Ordered column : columns) {
            if (column.planes().get(slot) != column.planes().get(other)) {
                return false;
            }
        }
        return true;
    }

    /** It goes at least as far as the shard's floor, which every cut in use has passed. So a worker that gets no joins keeps up. */
    Optional<ClassChanges> changes(ChangesWanted wanted, int mostWrites) {
        long after = wanted.afterSeqNo();
        return read(after, Optional.empty(), (newest, ordered, floorSeqNo) -> {
            long reached = Math.max(wanted.throughSeqNo(), shard.shard().floorSeqNo());
            long through = Math.clamp(reached, after, Math.min(newest.reader().seqNo(), after + mostWrites));
            return after < floorSeqNo ? Optional.empty() : Optional.of(changes(newest, ordered, after, through));
        });
    }

    private ClassChanges changes(NumberedReader newest, List<Ordered> ordered, long afterSeqNo, long throughSeqNo)
            throws IOException {
        Tail.Seen seen = newest.seen();
        KeyList.Keys keys = newest.numbering().keys(seen);
        LongArrayList seqNos = new LongArrayList();
        IntArrayList slots = new IntArrayList();
        byte[] joins = new byte[2 * (int) (throughSeqNo - afterSeqNo)];
        VectorBuilder spelled = new VectorBuilder(key.type(), joins.length);
        for (long seqNo = afterSeqNo + 1; seqNo <= throughSeqNo; seqNo++) {
            int write = (int) (seqNo - newest.numbering().epoch().seqNo() - 1);
            int ended = seen.endedSlots()[write];
            int added = seen.numbers()[write] == Tail.NONE ? Tail.NONE : seen.sorted() + write;
            if (haveOneClass(ended, added, ordered)
                    && (ended == Tail.NONE || seen.numberOf(ended) == seen.numberOf(added))) {
                continue;
            }
            for (int slot : new int[] {ended, added}) {
                BytesRef one = slot == Tail.NONE ? null : keys.at(seen.numberOf(slot));
                if (one != null) {
                    joins[slots.size()] = (byte) (slot == added ? 1 : 0);
                    seqNos.add(seqNo);
                    slots.add(slot);
                    KeysByNumber.add(key.type(), one.bytes, one.offset, one.length, spelled);
                }
            }
        }
        return new ClassChanges(
                throughSeqNo,
                seqNos.toArray(),
                Arrays.copyOf(joins, slots.size()),
                spelled.build(),
                ClassRows.of(ordered, slots.toArray()));
    }

    /** Tries each epoch that had begun by a sequence number, the newest first. Empty if this replica has not reached that. */
    private <T> Optional<T> read(long seqNo, Optional<NumberingName> name, Reading<T> reading) {
        LiveShard live = shard.shard();
        if (live.maxSeqNo() < seqNo || !(live.openReader(live.maxSeqNo()) instanceof Shard.Opened.Ready(var reader))) {
            return Optional.empty();
        }
        try (reader) {
            shard.prepare(LocalEpoch::isStored);
            return shard.of(key).reversed().stream()
                    .filter(copy -> copy.epoch().seqNo() <= seqNo)
                    .flatMap(copy -> copy.numbering().stream())
                    .filter(numbering -> name.stream().allMatch(numbering.name()::equals))
                    .map(numbering -> NumberedReader.open((PartsReader) reader, numbering, Optional.empty())
                            .flatMap(opened -> read(opened, reading)))
                    .filter(Optional::isPresent)
                    .findFirst()
                    .flatMap(answer -> answer);
        }
    }

    private <T> Optional<T> read(NumberedReader newest, Reading<T> reading) {
        try (newest) {
            List<Ordered> ordered = new ArrayList<>();
            columns.forEach(column -> OriginClasses.columnOf(column, newest).ifPresent(ordered::add));
            long floorSeqNo =
                    ordered.stream().mapToLong(Ordered::floorSeqNo).max().orElse(-1);
            return ordered.size() < columns.size() ? Optional.empty() : reading.read(newest, ordered, floorSeqNo);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package io.cutline.shard.projection;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.UnicodeUtil;

/**
 * Copies the rows that some readers see into a run that is sorted by key. A row whose key is NULL is left out.
 *
 * <p>The heap holds a bit for each row, and one column of one part at a time. So a column that is not cached is read twice: once
 * for its range, which decides how rows are laid out, and once for its values.
 */
final class Sorter {
    /** Text that takes more than this for the average row is left out. */
    private static final int MOST_TEXT_BYTES = 128;

    /** The rows of one part that are copied. In the order of copying, the first of them has the number {@code first}. */
    private record Share(int member, Part part, FixedBitSet chosen, int first, int count) {
        int[] rows() {
            int[] rows = new int[count];
            for (int i = 0, row = -1; i < count; i++) {
                row = chosen.nextSetBit(row + 1);
                rows[i] = row;
            }
            return rows;
        }

        Codes codes(SharedField field, Dictionary dictionary) throws IOException {
            return part.columns().get(field).borrow(chosen.length(), dictionary);
        }

        /** False if these rows have too much text to hold at once. */
        boolean readText(SharedField field, int[] rows, Object[] into) throws IOException {
            long[] bytesRead = {0};
            IntPredicate narrow = more -> {
                bytesRead[0] += more;
                return bytesRead[0] <= 2L * Batch.TARGET_BYTES;
            };
            return part.readText(field.column(), rows, rows.length, into, 0, narrow) == rows.length;
        }
    }

    private final Members members;
    private final List<PartsReader> readers;
    private final ChildPool pool;
    private final NativeMemory memory;
    private final List<Share> shares = new ArrayList<>();
    private final PackedRows table = new PackedRows(true);
    private final Map<SharedField, PackedColumn> codes = new HashMap<>();
    private final Map<SharedField, PackedTexts> texts = new HashMap<>();
    private int size;
    private KeyRanges ranges;
    private SortedRun.Positions positions;

    /** @param memory for the run */
    Sorter(Members members, List<PartsReader> readers, ChildPool pool, NativeMemory memory) {
        this.members = members;
        this.readers = readers;
        this.pool = pool;
        this.memory = memory;
    }

    /** Empty if the key has no codes. */
    Optional<SortedRun> sort(SharedField key, Set<SharedField> fields) throws IOException, NoRoomException {
        try (NativeMemory scratch = new NativeMemory(pool)) {
            if (!sortKeys(key, scratch)) {
                return Optional.empty();
            }
        }
        for (SharedField field : fields) {
            if (!field.equals(key) && !addCodes(field)) {
                addText(field);
            }
        }
        PackedRows.Field owners = table.add(0, members.size() - 1);
        table.allocate(size, memory);
        ranges.writeKeys(codes.get(key).codes());
        for (Share share : shares) {
            if (!copy(share, key, owners)) {
                return Optional.empty();
            }
        }
        return Optional.of(new SortedRun(members, ranges, table, owners, codes, texts, positions, new EndVersions()));
    }

    /** Chooses the rows, and finds where each goes. */
    private boolean sortKeys(SharedField key, NativeMemory scratch) throws IOException, NoRoomException {
        Dictionary dictionary = key.dictionary();
        List<MemorySegment> keysByShare = new ArrayList<>();
        int[] firsts = new int[members.size() + 1];
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int member = 0; member < members.size(); member++) {
            long seqNo = readers.get(member).seqNo();
            for (Part part : readers.get(member).parts()) {
                int end = part.rowsThrough(seqNo);
                if (end == 0) {
                    continue;
                }
                Codes keys = part.columns().get(key).borrow(end, dictionary);
                if (keys == null) {
                    return false;
                }
                Share share = choose(member, part, keys, end, seqNo);
                if (share.count() > 0) {
                    shares.add(share);
                    keysByShare.add(keysOf(share, keys, scratch));
                    size = Math.addExact(size, share.count());
                    min = Math.min(min, keys.min());
                    max = Math.max(max, keys.max());
                }
            }
            firsts[member + 1] = size;
        }
        codes.put(key, PackedColumn.addTo(table, min, max, false, dictionary));
        KeyPlaces places = KeyPlaces.of(keysByShare, size, min, max, memory, scratch);
        ranges = new KeyRanges(places, members.groups(), size, memory);
        position(keysByShare, firsts);
        return true;
    }

    private Share choose(int member, Part part, Codes keys, int end, long seqNo) {
        FixedBitSet chosen = new FixedBitSet(end);
        for (int row = 0; row < end; row++) {
            if (!keys.isNull(row) && part.endVersions().isVisible(row, seqNo)) {
                chosen.set(row);
            }
        }
        return new Share(member, part, chosen, size, chosen.cardinality());
    }

    private static MemorySegment keysOf(Share share, Codes keys, NativeMemory scratch) throws NoRoomException {
        MemorySegment copy = scratch.allocate((long) Long.BYTES * share.count());
        int[] rows = share.rows();
        for (int i = 0; i < rows.length; i++) {
            copy.setAtIndex(JAVA_LONG, i, keys.get(rows[i]));
        }
        return copy;
    }

    private void position(List<MemorySegment> keysByShare, int[] firsts) throws NoRoomException {
        for (int s = 0; s < shares.size(); s++) {
            MemorySegment keys = keysByShare.get(s);
            int group = members.groupOf(shares.get(s).member());
            for (int i = 0, count = shares.get(s).count(); i < count; i++) {
                ranges.count(keys.getAtIndex(JAVA_LONG, i), group);
            }
        }
        ranges.endCounting();
        PackedRows copied = new PackedRows(false);
        long lastSeqNo = readers.stream().mapToLong(PartsReader::seqNo).max().orElseThrow();
        positions = new SortedRun.Positions(firsts, copied.add(0, lastSeqNo), copied.add(0, size - 1));
        copied.allocate(size, memory);
        for (int s = 0; s < shares.size(); s++) {
            position(shares.get(s), keysByShare.get(s));
        }
    }

    private void position(Share share, MemorySegment keys) {
        int group = members.groupOf(share.member());
        int[] targets = new int[share.count()];
        for (int i = 0; i < targets.length; i++) {
            targets[i] = ranges.position(keys.getAtIndex(JAVA_LONG, i), group);
        }
        for (int i = 0; i < targets.length; i++) {
            positions.rows().set(share.first() + i, targets[i]);
        }
        int[] rows = share.rows();
        for (int i = 0; i < rows.length; i++) {
            positions.seqNos().set(share.first() + i, share.part().seqNo(rows[i]));
        }
    }

    /** Makes room in each row for the field's codes. False unless every part has them. */
    private boolean addCodes(SharedField field) throws IOException {
        Dictionary dictionary = field.dictionary();
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        boolean hasNulls = false;
        for (Share share : shares) {
            Codes source = share.codes(field, dictionary);
            if (source == null) {
                return false;
            }
            min = Math.min(min, source.min());
            max = Math.max(max, source.max());
            hasNulls |= source.hasNulls();
        }
        codes.put(field, PackedColumn.addTo(table, min, max, hasNulls, dictionary));
        return true;
    }

    /** Makes room for the field as text, unless it is too wide. */
    private void addText(SharedField field) throws IOException, NoRoomException {
        long allBytes = 0;
        int longest = 0;
        Object[] read = new Object[Batch.TARGET_ROWS];
        for (Share share : shares) {
            int[] rows = share.rows();
            for (int from = 0; from < rows.length; from += read.length) {
                int[] some = Arrays.copyOfRange(rows, from, Math.min(rows.length, from + read.length));
                if (!share.readText(field, some, read)) {
                    return;
                }
                for (int i = 0; i < some.length; i++) {
                    int length = read[i] instanceof String text
                            ? UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length())
                            : 0;
                    allBytes += length;
                    longest = Math.max(longest, length);
                }
                if (allBytes > (long) MOST_TEXT_BYTES * size) {
                    return;
                }
            }
        }
        texts.put(field, new PackedTexts(table, allBytes, longest, memory));
    }

    private boolean copyTexts(Share share, int[] rows, int[] targets) throws IOException {
        Object[] read = new Object[Math.min(rows.length, Batch.TARGET_ROWS)];
        for (var column : texts.entrySet()) {
            for (int from = 0; from < rows.length; from += read.length) {
                int to = Math.min(rows.length, from + read.length);
                if (!share.readText(column.getKey(), Arrays.copyOfRange(rows, from, to), read)) {
                    return false;
                }
                column.getValue().set(Arrays.copyOfRange(targets, from, to), read, to - from);
            }
        }
        return true;
    }

    private boolean copy(Share share, SharedField key, PackedRows.Field owners) throws IOException {
        int[] rows = share.rows();
        int[] targets = new int[rows.length];
        for (int i = 0; i < rows.length; i++) {
            targets[i] = (int) positions.rows().get(share.first() + i);
        }
        for (int i = 0; i < rows.length; i++) {
            owners.set(targets[i], share.member());
        }
        for (var column : codes.entrySet()) {
            if (!column.getKey().equals(key)) {
                Codes source = share.codes(column.getKey(), column.getValue().dictionary());
                if (source == null) {
                    return false;
                }
                scatter(source, rows, column.getValue(), targets);
            }
        }
        return copyTexts(share, rows, targets);
    }

    private static void scatter(Codes source, int[] rows, PackedColumn column, int[] targets) {
        for (int i = 0; i < rows.length; i++) {
            if (source.isNull(rows[i])) {
                column.nulls().set(targets[i], 1);
            } else {
                column.codes().set(targets[i], source.get(rows[i]));
            }
        }
    }
}

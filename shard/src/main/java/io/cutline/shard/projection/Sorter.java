package io.cutline.shard.projection;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.ChildPool;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Packing;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.lucene.util.UnicodeUtil;

/**
 * Copies the rows that some readers see into a run that is sorted by key. A row whose key is NULL is left out.
 *
 * <p>The heap holds a few columns of one part at a time. So a column that is not cached is read twice: once for its range, which
 * decides how rows are laid out, and once for its values. The keys' scratch copy is freed before the rows are allocated.
 */
final class Sorter {
    /** Text that takes more than this for the average row is left out. */
    private static final int MOST_TEXT_BYTES = 128;
    /** So few that the places where they go stay in the CPU's cache from one column to the next. */
    private static final int ROWS_AT_ONCE = 1024;

    private static final int COLUMNS_AT_ONCE = 6;

    /** Is called between short steps, and may let other work run or give the sort up. */
    interface Checkpoint {
        void pass() throws NoRoomException;
    }

    /** @param translated how many of the keys' dictionary had come as numbers when the rows were put in order */
    record Sorted(
            Run run,
            SortedIndex index,
            PackedRows table,
            Positions positions,
            int size,
            Set<SharedField> fields,
            int translated) {}

    /** The rows that one part had. Until they are given their positions, those that are copied have the position 0. */
    private record Share(int member, Part part, Positions.OfPart positions) {
        Codes codes(SharedField field, Dictionary dictionary) throws IOException {
            return part.columns().get(field).borrow(positions.rows(), dictionary);
        }

        /** False if these rows have too much text to hold at once. */
        boolean readText(SharedField field, int[] rows, int count, Object[] into) throws IOException {
            long[] bytesRead = {0};
            IntPredicate narrow = more -> {
                bytesRead[0] += more;
                return bytesRead[0] <= 2L * Batch.TARGET_BYTES;
            };
            return part.readText(field.column(), rows, count, into, 0, narrow) == count;
        }
    }

    /** Takes the first {@code count} of {@link #rows} and {@link #targets}, and says whether to go on. */
    private interface Step {
        boolean take(int count) throws IOException;
    }

    private final ProjectionMode mode;
    private final Members members;
    private final List<PartsReader> readers;
    private final ChildPool pool;
    private final NativeMemory memory;
    private final Checkpoint checkpoint;
    private final List<Share> shares = new ArrayList<>();
    private final PackedRows table = new PackedRows();
    private final Map<SharedField, PackedColumn> codes = new HashMap<>();
    private final Map<SharedField, PackedTexts> texts = new HashMap<>();
    private final int[] rows = new int[ROWS_AT_ONCE];
    private final int[] targets = new int[ROWS_AT_ONCE];
    private final long[] values = new long[ROWS_AT_ONCE];
    private final Object[] strings = new Object[ROWS_AT_ONCE];
    private int size;
    private int translated;
    private KeyRanges ranges;

    /** @param memory for the run */
    Sorter(
            ProjectionMode mode,
            Members members,
            List<PartsReader> readers,
            ChildPool pool,
            NativeMemory memory,
            Checkpoint checkpoint) {
        this.mode = mode;
        this.members = members;
        this.readers = readers;
        this.pool = pool;
        this.memory = memory;
        this.checkpoint = checkpoint;
    }

    /**
     * Empty if the key has no codes.
     *
     * @param wanted is asked until the rows are laid out, so a field that a scan first reads during a long sort needs no second one
     */
    Optional<Sorted> sort(SharedField key, Supplier<Set<SharedField>> wanted) throws IOException, NoRoomException {
        Positions positions = share();
        try (NativeMemory scratch = new NativeMemory(pool)) {
            if (!sortKeys(key, scratch)) {
                return Optional.empty();
            }
        }
        List<SharedField> coded = new ArrayList<>();
        Set<SharedField> fields = new HashSet<>(Set.of(key));
        for (int known = 0; known < fields.size(); ) {
            known = fields.size();
            for (SharedField field : wanted.get()) {
                if (!fields.add(field)) {
                    continue;
                }
                if (addCodes(field)) {
                    coded.add(field);
                } else {
                    addText(field);
                }
            }
        }
        PackedRows.Field owners = table.add(Packing.between(0, members.size() - 1));
        table.allocate(size, memory);
        ranges.writeKeys(codes.get(key).codes(), checkpoint);
        for (Share share : shares) {
            if (!copyCodes(share, coded, owners) || !copyTexts(share)) {
                return Optional.empty();
            }
        }
        SortedIndex index = new SortedIndex(members, ranges, owners);
        Run run =
                new Run(index, table::readStamps, row -> (int) owners.get(row), null, new EndVersions(), codes, texts);
        return Optional.of(new Sorted(run, index, table, positions, size, fields, translated));
    }

    private Positions share() throws NoRoomException {
        long all = 0;
        for (PartsReader reader : readers) {
            all += reader.parts().stream()
                    .mapToLong(part -> part.rowsThrough(reader.seqNo()))
                    .sum();
        }
        MemorySegment free = memory.allocate(Integer.BYTES * all);
        List<List<Positions.OfPart>> byMember = new ArrayList<>();
        for (PartsReader reader : readers) {
            List<Positions.OfPart> own = new ArrayList<>();
            for (Part part : reader.parts()) {
                int end = part.rowsThrough(reader.seqNo());
                if (end > 0) {
                    own.add(new Positions.OfPart(part.seqNos(), free.asSlice(0, (long) Integer.BYTES * end)));
                    free = free.asSlice((long) Integer.BYTES * end);
                    shares.add(new Share(byMember.size(), part, own.getLast()));
                }
            }
            byMember.add(own);
        }
        return new Positions(byMember);
    }

    /** Takes a share's copied rows through a step, a few at a time. False once that has given false. */
    private boolean forEach(Share share, Step step) throws IOException, NoRoomException {
        for (int from = 0, end = share.positions.rows(); from < end; from += ROWS_AT_ONCE) {
            checkpoint.pass();
            int count = 0;
            for (int row = from; row < Math.min(end, from + ROWS_AT_ONCE); row++) {
                rows[count] = row;
                targets[count] = share.positions.get(row);
                count += targets[count] == Positions.LEFT_OUT ? 0 : 1;
            }
            if (!step.take(count)) {
                return false;
            }
        }
        return true;
    }

    /** Chooses the rows, and finds where each goes. */
    private boolean sortKeys(SharedField key, NativeMemory scratch) throws IOException, NoRoomException {
        Dictionary dictionary = key.dictionary();
        List<MemorySegment> keysByShare = new ArrayList<>();
        Range range = new Range();
        for (Share share : shares) {
            Codes keys = share.codes(key, dictionary);
            if (keys == null) {
                return false;
            }
            keysByShare.add(choose(share, keys, scratch));
            range.add(keys);
        }
        codes.put(key, range.addTo(table, false, dictionary));
        translated = dictionary == null ? 0 : dictionary.translated();
        Dictionary ordering = KeyPlaces.repaysOrdering(dictionary, 0, mode) ? dictionary : null;
        KeyPlaces places = KeyPlaces.of(keysByShare, size, range.min, range.max, ordering, memory, scratch, checkpoint);
        ranges = new KeyRanges(places, members.groups(), size, memory);
        for (int s = 0; s < shares.size(); s++) {
            position(shares.get(s), keysByShare.get(s), false);
        }
        ranges.endCounting();
        for (int s = 0; s < shares.size(); s++) {
            position(shares.get(s), keysByShare.get(s), true);
        }
        return true;
    }

    /** Leaves out the rows that have ended or have no key, and gives the keys of the rest. */
    private MemorySegment choose(Share share, Codes keys, NativeMemory scratch) throws IOException, NoRoomException {
        long seqNo = readers.get(share.member).seqNo();
        MemorySegment copy = scratch.allocate((long) Long.BYTES * share.positions.rows());
        int first = size;
        forEach(share, count -> {
            keys.read(rows, count, values, 0);
            for (int i = 0; i < count; i++) {
                if (keys.isNull(rows[i]) || !share.part.endVersions().isVisible(rows[i], seqNo)) {
                    share.positions.set(rows[i], Positions.LEFT_OUT);
                } else {
                    copy.setAtIndex(Layouts.LONG, size - first, values[i]);
                    size = Math.incrementExact(size);
                }
            }
            return true;
        });
        return copy.asSlice(0, (long) Long.BYTES * (size - first));
    }

    /** @param counted false for the pass that only counts each key's rows */
    private void position(Share share, MemorySegment keys, boolean counted) throws IOException, NoRoomException {
        int group = members.groupOf(share.member);
        long[] done = {0};
        forEach(share, count -> {
            MemorySegment.copy(keys, Layouts.LONG, Long.BYTES * done[0], values, 0, count);
            done[0] += count;
            ranges.position(values, count, group, targets);
            for (int i = 0; counted && i < count; i++) {
                share.positions.set(rows[i], targets[i]);
            }
            return true;
        });
    }

    /** Makes room in each row for the field's codes. False unless every part has them. */
    private boolean addCodes(SharedField field) throws IOException, NoRoomException {
        Dictionary dictionary = field.dictionary();
        Range range = new Range();
        boolean hasNulls = false;
        for (Share share : shares) {
            checkpoint.pass();
            Codes source = share.codes(field, dictionary);
            if (source == null) {
                return false;
            }
            range.add(source);
            hasNulls |= source.hasNulls();
        }
        codes.put(field, range.addTo(table, hasNulls, dictionary));
        return true;
    }

    /** Makes room for the field as text, unless it is too wide. */
    private void addText(SharedField field) throws IOException, NoRoomException {
        var lengths = new LongSummaryStatistics();
        for (Share share : shares) {
            boolean narrow = forEach(share, count -> {
                boolean read = share.readText(field, rows, count, strings);
                for (int i = 0; read && i < count; i++) {
                    if (strings[i] instanceof String text) {
                        lengths.accept(UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length()));
                    }
                }
                return read && lengths.getSum() <= (long) MOST_TEXT_BYTES * size;
            });
            if (!narrow) {
                return;
            }
        }
        texts.put(field, new PackedTexts(table, lengths.getSum(), (int) Math.max(0, lengths.getMax()), memory));
    }

    private boolean copyTexts(Share share) throws IOException, NoRoomException {
        return texts.isEmpty()
                || forEach(share, count -> {
                    table.fetch(targets, count, values);
                    for (var column : texts.entrySet()) {
                        if (!share.readText(column.getKey(), rows, count, strings)) {
                            return false;
                        }
                        column.getValue().set(targets, strings, count);
                    }
                    return true;
                });
    }

    private boolean copyCodes(Share share, List<SharedField> fields, PackedRows.Field owners)
            throws IOException, NoRoomException {
        for (int from = 0; from == 0 || from < fields.size(); from += COLUMNS_AT_ONCE) {
            List<SharedField> some = fields.subList(from, Math.min(fields.size(), from + COLUMNS_AT_ONCE));
            List<Codes> sources = new ArrayList<>();
            for (SharedField field : some) {
                checkpoint.pass();
                sources.add(share.codes(field, codes.get(field).dictionary()));
            }
            if (sources.contains(null)) {
                return false;
            }
            forEach(share, count -> {
                table.fetch(targets, count, values);
                for (int i = 0; i < count; i++) {
                    owners.set(targets[i], share.member);
                }
                for (int column = 0; column < some.size(); column++) {
                    scatter(sources.get(column), codes.get(some.get(column)), count);
                }
                return true;
            });
        }
        return true;
    }

    private void scatter(Codes source, PackedColumn column, int count) {
        source.read(rows, count, values, 0);
        for (int i = 0; i < count; i++) {
            if (source.isNull(rows[i])) {
                column.nulls().set(targets[i], 1);
            } else {
                column.codes().set(targets[i], values[i]);
            }
        }
    }

    /** What the codes of one column have been in the parts so far. */
    private static final class Range {
        private final Packing.Builder packing = new Packing.Builder();
        private long min = Long.MAX_VALUE;
        private long max = Long.MIN_VALUE;

        void add(Codes codes) {
            codes.showTo(packing);
            min = Math.min(min, codes.min());
            max = Math.max(max, codes.max());
        }

        PackedColumn addTo(PackedRows table, boolean hasNulls, Dictionary dictionary) {
            PackedRows.Field nulls = hasNulls ? table.add(Packing.between(0, 1)) : null;
            return new PackedColumn(table.add(packing.build()), nulls, min, max, dictionary);
        }
    }
}

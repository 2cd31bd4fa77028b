package io.cutline.joinindex.slab;

import com.google.common.collect.Iterables;
import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.Codes;
import io.cutline.shard.join.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Rows in the order of their slots, and then of their names. There is no entry for a key: a block of 64 slots says which have rows
 * and where those lie, and a bit marks each slot's first row. It never changes, but for the columns and {@link Aids} that one thread may add.
 */
final class Run {
    /** Stands for it and its columns, without holding it. */
    volatile Object identity = new Object();

    /** Whoever needs a later column has learnt of that after it was set here. */
    private Table table;

    final MemorySegment directory;
    final MemorySegment firsts;
    private final int blocks;

    /** The words of {@link #firsts} that are not 0, by which the rows of a long slot are passed over. */
    private final BitSet wordsWithFirsts = new BitSet();

    private final NativeMemory memory;
    private final Map<Stored, Planes> planes = new ConcurrentHashMap<>();
    private final Map<Optional<Stored>, Ceilings> ceilings = new ConcurrentHashMap<>();
    private final Map<Aids.Summed, RunningSums> sums = new ConcurrentHashMap<>();
    private final Map<Link, LinkedHomes> links = new ConcurrentHashMap<>();

    /** What each of the sums that have been planned takes, whether or not it had room. */
    private final Map<Aids.Summed, Long> neededBytes = new ConcurrentHashMap<>();

    Run(Table table, MemorySegment directory, MemorySegment firsts, NativeMemory memory) {

        this.table = table;
        this.directory = directory;
        this.firsts = firsts;
        this.memory = memory;
        blocks = (int) (directory.byteSize() / (2 * Long.BYTES));

        for (int word = table.size() / Long.SIZE; word >= 0; word--) {
            wordsWithFirsts.set(word, firsts(word) != 0);
        }
    }

    Table table() {
        return table;
    }

    /** The caller has retained its memory. */
    void widen(Supplement supplement, Runnable checkpoint) {
        table = TableWriter.of(supplement.along(table, checkpoint), new long[table.size()], memory, checkpoint)
                .addTo(table, supplement.columns());
        identity = new Object();
    }

    NativeMemory memory() {
        return memory;
    }

    int blocks() {
        return blocks;
    }

    /** Which of the block's slots have rows. */
    long withRows(int block) {
        return directory.get(Layouts.LONG, 16L * block);
    }

    /** Where the block's rows start in the low half, and where they end in the high. */
    long bounds(int block) {
        return directory.get(Layouts.LONG, 16L * block + 8);
    }

    /** Which of 64 rows are the first of their slot. The word after the last may be read too. */
    long firsts(int word) {
        return firsts.get(Layouts.LONG, 8L * word);
    }

    /** The next word after this in which a slot starts, or -1. */
    int nextWithFirsts(int word) {
        return wordsWithFirsts.nextSetBit(word + 1);
    }

    boolean hasRows(int slot) {
        return slot >>> 6 < blocks && (withRows(slot >>> 6) >>> slot & 1) != 0;
    }

    /** The first row of this slot or of a later one. */
    int startOf(int slot) {
        if (slot >>> 6 >= blocks) {
            return table.size();
        }
        long bounds = bounds(slot >>> 6);
        long withRows = withRows(slot >>> 6);
        if (withRows >>> slot == 0) {
            return (int) (bounds >>> Integer.SIZE);
        }
        int word = (int) bounds >>> 6;
        int skip = Long.bitCount(withRows & ~(-1L << slot)) + Long.bitCount(firsts(word) & ~(-1L << bounds));
        while (skip >= Long.bitCount(firsts(word))) {
            skip -= Long.bitCount(firsts(word));
            word = nextWithFirsts(word);
        }
        return word << 6 | Long.numberOfTrailingZeros(Long.expand(1L << skip, firsts(word)));
    }

    /** The row of a slot that has this name, or -1. */
    int find(int slot, long rowName) {
        int start = startOf(slot);
        int row = start + Codes.countThrough(i -> table.name(start + i), startOf(slot + 1) - start, rowName) - 1;
        return row >= start && table.name(row) == rowName ? row : -1;
    }

    /** Each row's slot. */
    int[] slots() {
        int[] slots = new int[table.size()];
        for (int block = 0; block < blocks; block++) {
            long left = withRows(block);
            int slot = 0;
            for (int row = (int) bounds(block), end = (int) (bounds(block) >>> Integer.SIZE); row < end; row++) {
                long first = firsts(row >>> 6) >>> row & 1;
                slot = first == 0 ? slot : block << 6 | Long.numberOfTrailingZeros(left);
                left &= left - first;
                slots[row] = slot;
            }
        }
        return slots;
    }

    /** Null if it has none. */
    Planes planes(Stored column) {
        return planes.get(column);
    }

    /** Null if it has none. */
    Ceilings ceilings(Optional<Stored> column) {
        return ceilings.get(column);
    }

    /** Of some column, or null. */
    Ceilings anyCeilings() {
        return Iterables.getFirst(ceilings.values(), null);
    }

    /** What its aids take of the heap for the rows of its tail. */
    long tailBytes() {
        return ceilings.values().stream().mapToLong(Ceilings::tailBytes).sum();
    }

    private boolean lacksCeilings(Optional<Stored> column) {
        return !ceilings.containsKey(column) && (column.isEmpty() || table.codes(column.get()) != null);
    }

    /** Null if it has none. Otherwise the caller closes their memory. */
    LinkedHomes retain(Link link) {
        LinkedHomes homes = links.get(link);
        return homes != null && homes.memory().tryRetain() ? homes : null;
    }

    /** Null unless it has them for all these columns. Otherwise the caller closes their memory. */
    RunningSums retainSums(Optional<Stored> by, List<Stored> columns) {
        for (Map.Entry<Aids.Summed, RunningSums> own : sums.entrySet()) {
            if (own.getKey().by().equals(by)
                    && own.getKey().columns().containsAll(columns)
                    && own.getValue().memory.tryRetain()) {
                return own.getValue();
            }
        }
        return null;
    }

    private boolean lacks(Aids.Summed summed, long roomForSums) {
        return !sums.containsKey(summed)
                && neededBytes.getOrDefault(summed, 0L) <= roomForSums
                && Stream.concat(summed.by().stream(), summed.columns().stream())
                        .allMatch(column -> table.codes(column) != null);
    }

    boolean hasLinks(Set<Link> wanted) {
        return wanted.stream().allMatch(link -> table.codes(link.column()) == null || links.containsKey(link));
    }

    /** @param roomForSums sums that are known to need more bytes are not missed */
    boolean has(Aids aids, long roomForSums) {
        return aids.filtered().stream().allMatch(column -> table.codes(column) == null || planes.containsKey(column))
                && hasLinks(aids.links())
                && aids.ranked().stream().noneMatch(this::lacksCeilings)
                && aids.summed().stream().noneMatch(summed -> lacks(summed, roomForSums))
                && aids.summed().containsAll(sums.keySet())
                && aids.links().containsAll(links.keySet());
    }

    /**
     * Makes the aids that it lacks, and frees the links and sums that are not among them. The caller has retained its memory.
     *
     * @param cells of its slots. Null if it is to have no sums
     * @param roomForSums how many bytes they may take
     */
    void add(Aids aids, Cells cells, long roomForSums, ChildPool pool, Runnable checkpoint) {
        for (Stored column : aids.filtered()) {
            if (table.codes(column) != null && !planes.containsKey(column)) {
                planes.put(column, Planes.of(table.codes(column), this, checkpoint));
            }
        }
        for (Optional<Stored> column : aids.ranked()) {
            if (lacksCeilings(column)) {
                ceilings.put(column, Ceilings.of(column.orElse(null), this, checkpoint));
            }
        }
        for (Link link : aids.links()) {
            if (table.codes(link.column()) != null && !links.containsKey(link)) {
                links.put(link, follow(link, pool, checkpoint));
            }
        }
        links.keySet().stream().filter(link -> !aids.links().contains(link)).forEach(this::drop);
        long room = roomForSums;
        for (Aids.Summed summed : aids.summed()) {
            if (lacks(summed, room)) {
                RunningSums made = RunningSums.plan(this, summed, cells.sectionsOf(this), checkpoint);
                neededBytes.put(summed, made.plannedBytes());
                if (made.plannedBytes() <= room) {
                    made.fill(pool, checkpoint);
                    sums.put(summed, made);
                    room -= made.plannedBytes();
                }
            }
        }
        sums.keySet().stream().filter(summed -> !aids.summed().contains(summed)).forEach(this::drop);
    }

    private void drop(Aids.Summed summed) {
        RunningSums dropped = sums.remove(summed);
        if (dropped != null) {
            dropped.memory.close();
        }
    }

    private LinkedHomes follow(Link link, ChildPool pool, Runnable checkpoint) {
        LinkedHomes earlier = links.keySet().stream()
                .filter(link::succeeds)
                .findAny()
                .map(this::retain)
                .orElse(null);
        try (NativeMemory _ = earlier == null ? null : earlier.memory()) {
            LinkedHomes.Source source = earlier == null
                    ? (rows, count, into) -> link.readHomes(table, rows, count, into)
                    : earlier.inheritedBy(link);
            return LinkedHomes.of(link, table.size(), source, pool, checkpoint);
        }
    }

    /**
     * Takes over the homes that the run before it has by some links, as far as there is room. Nothing reads it yet.
     *
     * @param oldRows by row, which of the other's it is, or -1
     */
    void carryLinks(Run old, int[] oldRows, Set<Link> wanted, ChildPool pool, Runnable checkpoint) {
        for (Link link : wanted) {
            LinkedHomes earlier = table.codes(link.column()) == null ? null : old.retain(link);
            if (earlier != null) {
                try (NativeMemory _ = earlier.memory()) {
                    links.put(
                            link,
                            LinkedHomes.of(
                                    link, table.size(), earlier.carriedTo(link, table, oldRows), pool, checkpoint));
                } catch (NoRoomException _) {
                    return;
                }
            }
        }
    }

    private void drop(Link link) {
        LinkedHomes homes = links.remove(link);
        if (homes != null) {
            homes.memory().close();
        }
    }

    void dropSums() {
        sums.keySet().forEach(this::drop);
    }

    /** Frees the aids that have memory of their own. */
    void dropAids() {
        dropSums();
        links.keySet().forEach(this::drop);
    }

    long bytes() {
        return memory.bytes()
                + sums.values().stream().mapToLong(own -> own.memory.bytes()).sum()
                + links.values().stream()
                        .mapToLong(homes -> homes.memory().bytes())
                        .sum();
    }

    /** Its slab calls this once. Scans that have retained its memory read on. */
    void release() {
        dropAids();
        memory.close();
    }
}

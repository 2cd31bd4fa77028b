package io.cutline.shard.column;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** The cached columns of one memtable or segment. A scan comes here for every part, so they are found by position. */
public final class PartColumns {
    /** A segment with so many rows builds ahead of need only the columns that were in use for such rows, and not all that scans ask for. */
    private static final int LARGE_ROWS = 1 << 18;

    static final int TICKS_IN_USE = 600;

    private final ColumnCache cache;
    private final ColumnSource source;
    private volatile CachedColumn[] bySlot = {};
    private final List<PartColumns> adopted = new ArrayList<>();
    private boolean released;

    /** Those in the {@linkplain ColumnCache#aside second cache}. Null until that is first asked. */
    private PartColumns aside;

    public PartColumns(ColumnCache cache, ColumnSource source) {
        this.cache = cache;
        this.source = source;
    }

    public CachedColumn get(SharedField field) {
        CachedColumn[] known = bySlot;
        CachedColumn column = field.slot() < known.length ? known[field.slot()] : null;
        if (column != null && column.field().equals(field)) {
            return column;
        }
        return field.cache().equals(cache) ? add(field) : asideIn(field.cache()).get(field);
    }

    /** Whether a scan might have to wait for another thread's build. */
    public boolean areBeingBuilt() {
        return !cache.builds.beingBuilt.isEmpty() && cache.builds.beingBuilt.contains(source);
    }

    /** Builds what scans of the index have asked for, so that none of them has to. */
    public void warm(UUID index) {
        for (SharedField field : cache.askedFields(index)) {
            if (field.column().isNested()) {
                List<PartColumns> pieces = source.columnsOf(field.column().nesting());
                pieces.stream()
                        .takeWhile(_ -> pieces.size() == 1 || cache.hasRoomToWarm())
                        .forEach(piece -> piece.get(field).warm(field.wantsPostings()));
            } else if (!isLarge(source)) {
                get(field).warm(field.wantsPostings());
            }
        }
    }

    /** Whether scans that read a few rows at a time have paid for arrays that are yet to be built. */
    public boolean hasPaidBuilds() {
        return Arrays.stream(bySlot).anyMatch(column -> column != null && column.hasPaidBuild());
    }

    /** For the background, while it holds the part open. */
    public void runPaidBuilds() {
        Arrays.stream(bySlot).filter(Objects::nonNull).forEach(CachedColumn::runPaidBuild);
    }

    static boolean isLarge(ColumnSource source) {
        return source.isSealed() && source.rows() >= LARGE_ROWS;
    }

    /** 0 unless it is of a large segment. */
    int largeRows() {
        return isLarge(source) ? source.rows() : 0;
    }

    /** Has a large segment build what is cached of one that was merged into it. */
    public void takeAfter(PartColumns merged) {
        merged.cached()
                .filter(old -> isLarge(source)
                        && (old.scannedAtTick() > cache.tick() - TICKS_IN_USE
                                || !source.hasManyKeywords(old.field().column())))
                .forEach(old -> get(old.field()).warm(old.hasPostings()));
    }

    Stream<CachedColumn> cached() {
        return Arrays.stream(bySlot).filter(column -> column != null && column.cachedRows() > 0);
    }

    /** Takes the columns of its rows' elements, which leave the cache with its own. */
    public synchronized void adopt(PartColumns elements) {
        adopted.add(elements);
        if (released) {
            elements.release();
        }
    }

    /** The part has left the shard, so its columns leave the cache. */
    public synchronized void release() {
        released = true;
        dropAside();
        adopted.forEach(PartColumns::release);
        Arrays.stream(bySlot).filter(Objects::nonNull).forEach(CachedColumn::release);
    }

    private synchronized PartColumns asideIn(ColumnCache other) {
        if (aside == null) {
            aside = new PartColumns(other, source);
            if (released) {
                aside.release();
            } else {
                other.hosts.add(this);
            }
        }
        return aside;
    }

    /** Even a column that has been evicted keeps its field's dictionary alive. */
    synchronized void dropAside() {
        if (aside != null) {
            aside.release();
            aside.cache.hosts.remove(this);
            aside = null;
        }
    }

    private synchronized CachedColumn add(SharedField field) {
        CachedColumn[] next = Arrays.copyOf(bySlot, Math.max(bySlot.length, field.slot() + 1));
        CachedColumn old = next[field.slot()];
        if (old != null && old.field().equals(field)) {
            return old;
        }
        // A slot passes to another field once its own has been forgotten.
        if (old != null) {
            old.release();
        }
        next[field.slot()] = new CachedColumn(cache, field, source);
        if (released) {
            next[field.slot()].release();
        }
        bySlot = next;
        return next[field.slot()];
    }
}

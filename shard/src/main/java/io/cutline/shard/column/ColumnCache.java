package io.cutline.shard.column;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Turns;
import io.cutline.shard.document.RereadDates;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A node's fields, and the heap that their columns, dictionaries and projections share. Its time is counted in ticks of about a second. */
public final class ColumnCache {
    static final int TICKS_BETWEEN_SWEEPS = 60;
    private static final int TICKS_UNTIL_IDLE = 3600;
    private static final int SMALL_DICTIONARY = 1024;

    /** Until columns take more than one part in this many of the budget, even those that small projections replace are kept, to fall back on. */
    static final int SPARE_SHARE = 4;

    /** What is lent cannot be taken back, so it has only one part in this many of the budget. */
    private static final int LENT_SHARE = 4;

    private static final int LEAST_LENT_BYTES = 4 << 20;

    /** Columns are built ahead of need only while the cache takes less than one part in this many of the budget. */
    private static final int SPECULATIVE_SHARE = 16;

    /** What an empty dictionary and the cache's own objects take. */
    private static final int BYTES_PER_FIELD = 2048;

    final ResidentColumns resident;
    final BuildQueue builds;

    private final ChildPool heap;
    private final OffHeapColumns offHeap;
    private final DictionaryRoom dictionaries;
    private final Turns parsing;
    private final boolean isAside;
    private final long budgetBytes;
    private final AtomicLong projectionBytes = new AtomicLong();
    private final AtomicLong joinIndexExpectedUntil = new AtomicLong();
    private final AtomicLong lentBytes = new AtomicLong();
    private final FieldsByIndex fields = new FieldsByIndex();
    private final Map<FieldName, Long> numberedAtTicks = new ConcurrentHashMap<>();
    /** Of the {@linkplain #aside second cache}: the first one's parts that have columns in it. */
    final Set<PartColumns> hosts = ConcurrentHashMap.newKeySet();

    private final AtomicLong tick = new AtomicLong();

    /** Whether columns have ever outgrown {@link #SPARE_SHARE}. For the thread that sweeps. */
    private boolean crowded;

    private record FieldName(UUID index, Column column) {}

    public ColumnCache(MemoryPool pool) {
        this(pool.child(MemoryUse.COLUMNS), pool.child(MemoryUse.OFF_HEAP_COLUMNS), new Turns(pool), Optional.empty());
    }

    private ColumnCache(ChildPool heap, ChildPool offHeapPool, Turns parsing, Optional<ColumnCache> first) {
        this.isAside = first.isPresent();
        this.heap = heap;
        this.parsing = parsing;
        budgetBytes = heap.limitBytes();
        dictionaries = new DictionaryRoom(budgetBytes / 5 * 3, fields, this::tick);
        builds = new BuildQueue(heap);
        Set<CachedColumn> columns = ConcurrentHashMap.newKeySet();
        offHeap = new OffHeapColumns(new OffHeapCache(offHeapPool), columns, this::tick);
        resident = new ResidentColumns(
                this, heap, columns, first.map(cache -> cache.budgetBytes).orElse(budgetBytes));
        heap.addRevoker(resident::revoke);
    }

    public OffHeapColumns offHeap() {
        return offHeap;
    }

    /** A second cache for the same parts, with fields and dictionaries of its own, and nothing outside the heap. A node has one at most. */
    public ColumnCache aside(ChildPool itsHeap) {
        return new ColumnCache(itsHeap, MemoryPool.alone(MemoryUse.OFF_HEAP_COLUMNS, 0), parsing, Optional.of(this));
    }

    boolean isAside() {
        return isAside;
    }

    /** Leaves nothing of the second cache on the heap. */
    public void empty() {
        dropUnusedSince(tick());
        hosts.forEach(PartColumns::dropAside);
    }

    /** For reading a column from a source, on any core. Its holder waits for nothing. */
    public Turns parsing() {
        return parsing;
    }

    /** Asks for a column. From now on new segments of the index build it before they are served. */
    public SharedField field(UUID index, Column column) {
        SharedField field = fields.find(index, column);
        if (field == null) {
            field = addField(index, column);
        }
        field.askedAt(tick());
        return field;
    }

    /**
     * Has new segments build every column of an index that no scan has read yet, so that its first queries do not all wait for that.
     * The columns that no scan asks for are dropped soon after the first that is, or as soon as they are no longer few bytes.
     */
    public void speculate(UUID index, Mapping mapping, long firstRowsBytes) {
        if (askedFields(index).isEmpty()
                && hasRoomToSpeculate(firstRowsBytes
                        + (long) BYTES_PER_FIELD * mapping.documentFields().size())) {
            mapping.documentFields().stream()
                    .map(Mapping.Field::column)
                    .filter(column -> !column.fullText() && !column.type().isArray())
                    .forEach(column -> fields.add(index, column, slot -> {
                        SharedField field = newField(index, column, slot);
                        field.speculateAt(tick());
                        return field;
                    }));
        }
    }

    private boolean hasRoomToSpeculate(long moreBytes) {
        return moreBytes + BYTES_PER_FIELD * fields.count() + bytes() + offHeapBytes()
                < budgetBytes / SPECULATIVE_SHARE;
    }

    private SharedField addField(UUID index, Column column) {
        return fields.add(index, column, slot -> newField(index, column, slot));
    }

    private SharedField newField(UUID index, Column column, int slot) {
        Dictionary dictionary = column.type() == Type.TEXT ? dictionaries.newDictionary() : null;
        SharedField field = new SharedField(this, column, slot, dictionary, other -> field(index, other));
        field.askedAt(tick());
        return field;
    }

    /** Starts a keyword field afresh, with an empty dictionary. */
    public void replaceDictionary(SharedField field) {
        replaceDictionary(
                field,
                resident.stream().filter(column -> column.field().equals(field)).toList());
    }

    private void replaceDictionary(SharedField field, List<CachedColumn> cached) {
        field.replaceDictionary(dictionaries.newDictionary());
        cached.forEach(CachedColumn::evict);
    }

    /** Gives a field a dictionary of so many values that was saved, in place of its own. */
    public Dictionary restoreDictionary(SharedField field, int size, Consumer<Dictionary.Filler> source) {
        Dictionary restored = dictionaries.newDictionary();
        try {
            restored.restore(size, source);
        } catch (RuntimeException | Error e) {
            restored.retire();
            throw e;
        }
        field.learntAt(tick(), size);
        field.replaceDictionary(restored);
        resident.stream()
                .filter(column -> column.field().equals(field))
                .toList()
                .forEach(CachedColumn::evict);
        return restored;
    }

    public List<SharedField> askedFields(UUID index) {
        return fields.of(index).stream()
                .filter(field -> !RereadDates.isReread(field.column()))
                .toList();
    }

    public long offHeapBytes() {
        return offHeap.bytes();
    }

    /** The most that it may ever take of the heap. */
    public long budgetBytes() {
        return budgetBytes;
    }

    /** What it takes of the heap. */
    public long bytes() {
        return resident.bytes() + projectionBytes.get() + dictionaryBytes();
    }

    /** With their translations. */
    public long dictionaryBytes() {
        return dictionaries.usedBytes();
    }

    /**
     * Without a large one, dictionaries share their room with all else that no query can take back. For one thread.
     *
     * @return whether they then take too much
     */
    public boolean noteJoinIndices(boolean anyLarge) {
        resident.noteJoinIndices(anyLarge);
        dictionaries.withhold(anyLarge ? 0 : projectionBytes.get() - lentBytes.get());
        return !anyLarge
                ? dictionaries.isOverdrawn()
                : tick() % TICKS_BETWEEN_SWEEPS == 0
                        && bytes() - resident.bytes() > budgetBytes - budgetBytes / SPARE_SHARE;
    }

    /** For what they keep on the heap. Columns leave it in their favour. */
    public void chargeProjections(long moreBytes) {
        projectionBytes.addAndGet(moreBytes);
        heap.record(moreBytes);
        trim();
    }

    /** Whether it could keep so many more bytes that cannot be taken back, if its columns left the heap. */
    public boolean hasRoomFor(long bytes) {
        return projectionBytes.get() - lentBytes.get() + dictionaryBytes() + bytes <= budgetBytes - budgetBytes / 8;
    }

    /** The most that it lends at once. */
    public long lendableBytes() {
        return Math.max(budgetBytes / LENT_SHARE, LEAST_LENT_BYTES);
    }

    /** Asks before a projection takes more of the heap for a while. */
    public boolean tryLend(long bytes) {
        if (lentBytes.addAndGet(bytes) > lendableBytes()) {
            lentBytes.addAndGet(-bytes);
            return false;
        }
        chargeProjections(bytes);
        return true;
    }

    public void takeBack(long bytes) {
        lentBytes.addAndGet(-bytes);
        chargeProjections(-bytes);
    }

    /** Whether scans have lately needed more columns than it has room for. */
    public boolean isShort() {
        return resident.isShort();
    }

    /** Whether dictionaries have all but run out of room. It first gives those of join indices' keys their precedence. */
    public boolean areDictionariesShort() {
        dictionaries.entitle();
        return dictionaries.isShort();
    }

    /** Starts afresh the one of some fields whose dictionary is largest, and gives it. Empty if all theirs are small. */
    public Optional<SharedField> replaceLargestDictionary(Predicate<SharedField> mayGo) {
        Optional<SharedField> largest = dictionaries.largest(mayGo);
        largest.ifPresent(this::replaceDictionary);
        return largest;
    }

    /** Gives up the largest dictionary of the {@linkplain #aside second cache} for {@link KeywordHashes}. False if all are small. */
    boolean hashLargestDictionary() {
        Optional<SharedField> largest = replaceLargestDictionary(field -> !field.isHashed());
        largest.ifPresent(SharedField::goByHashes);
        return largest.isPresent();
    }

    /** Drops the arrays that no scan has used since a tick, and forgets the fields that none has asked for. */
    public void dropUnusedSince(long since) {
        forgetIf((_, field) -> field.askedAtTick() < since);
        resident.stream().toList().forEach(column -> column.shedUnusedSince(since));
    }

    /** Whether columns take too much for any to be kept, or built, only in case they are needed. */
    public boolean isCrowded() {
        return resident.bytes() + offHeapBytes() > budgetBytes / SPARE_SHARE;
    }

    /** Whether there is room for more of the columns that scans are known to need. */
    boolean hasRoomToWarm() {
        long allowance = heap.allowanceBytes();
        return bytes() < allowance - allowance / 4 || offHeap.hasRoomFor(budgetBytes / SPECULATIVE_SHARE);
    }

    /** Says that joins will soon go by numbers, in so many ticks at most. What they ask for until then is not worth a large build. */
    public void expectJoinIndex(int ticks) {
        joinIndexExpectedUntil.accumulateAndGet(tick() + ticks, Math::max);
    }

    /** Says that joins ask for the numbers of this key. About once a second. */
    public void noteNumbered(UUID index, Column key) {
        numberedAtTicks.put(new FieldName(index, key), tick());
    }

    public boolean isNumbered(UUID index, Column key) {
        return numberedAtTicks.containsKey(new FieldName(index, key));
    }

    public boolean expectsJoinIndex() {
        return tick() < joinIndexExpectedUntil.get();
    }

    /** Lets a second pass. */
    public void advance() {
        long now = tick.incrementAndGet();
        offHeap.advance();

        boolean sweeps = now % TICKS_BETWEEN_SWEEPS == 0;
        dictionaries.entitle();
        boolean hasRoom = hasRoomToSpeculate(0);
        Set<UUID> scanned =
                sweeps ? fields.indices().stream().filter(this::isScanned).collect(Collectors.toSet()) : Set.of();
        forgetIf((index, field) -> field.isSpeculative() && (!hasRoom || scanned.contains(index)));
        resident.relieveShortage();
        if (sweeps) {
            sweep();
        }
    }

    /** The indices whose columns are all built ahead of need. */
    public Set<UUID> speculatedIndices() {
        return fields.indices().stream()
                .filter(index -> fields.of(index).stream().anyMatch(SharedField::isSpeculative))
                .filter(index -> !isScanned(index))
                .collect(Collectors.toSet());
    }

    private boolean isScanned(UUID index) {
        return askedFields(index).stream().anyMatch(field -> !field.isSpeculative());
    }

    /** A scan that has just been given one of these fields can still read it. */
    private void forgetIf(BiPredicate<UUID, SharedField> isUnwanted) {
        Set<SharedField> forgotten = new HashSet<>();
        fields.forEach((index, field) -> {
            if (isUnwanted.test(index, field)) {
                fields.remove(index, field);
                Optional.ofNullable(field.dictionary()).ifPresent(Dictionary::retire);
                forgotten.add(field);
            }
        });
        if (!forgotten.isEmpty()) {
            resident.stream()
                    .filter(column -> forgotten.contains(column.field()))
                    .toList()
                    .forEach(CachedColumn::evict);
        }
    }

    public long tick() {
        return tick.get();
    }

    /** Makes room ahead of need, so that no scan has to. For the background. */
    public void tidy() {
        long allowance = heap.allowanceBytes();
        resident.trimFrom(allowance - allowance / 6, allowance);
    }

    void trim() {
        long allowance = heap.allowanceBytes();
        resident.trimFrom(allowance, allowance);
    }

    /** Forgets idle fields, sheds what projections replace, and starts a dictionary afresh when most of it can no longer be in any cached row. */
    private void sweep() {
        Map<SharedField, List<CachedColumn>> byField =
                resident.stream().collect(Collectors.groupingBy(CachedColumn::field));
        crowded |= isCrowded();
        long lastSweep = tick() - TICKS_BETWEEN_SWEEPS;
        numberedAtTicks.values().removeIf(at -> at < lastSweep);
        forgetIf((_, field) -> tick() - field.askedAtTick() > TICKS_UNTIL_IDLE);
        fields.all().forEach(field -> {
            List<CachedColumn> cached = byField.getOrDefault(field, List.of());
            long projectedRows = field.rowsProjectedSince(lastSweep);
            long rows = Math.max(
                    projectedRows,
                    cached.stream().mapToLong(CachedColumn::cachedRows).sum());
            Dictionary dictionary = field.dictionary();
            if (dictionary != null
                    && 2 * (rows + field.keysLearntSince(lastSweep)) + SMALL_DICTIONARY < dictionary.size()) {
                replaceDictionary(field, cached);
            } else if (field.wasEverServed()) {
                // Only what lies unused while queries come is not needed. In a pause, all of it does.
                field.takeServedStretch(TICKS_BETWEEN_SWEEPS / 2)
                        .ifPresent(
                                since -> cached.forEach(column -> column.shedUnusedSince(Math.min(since, lastSweep))));
            } else if (crowded && projectedRows > 0) {
                cached.forEach(column -> column.shedUnusedSince(lastSweep));
            }
        });
    }
}

package io.cutline.shard.column;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Turns;
import io.cutline.shard.document.RereadDates;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Keeps a node's column arrays, postings and dictionaries within what the memory pool allows. Its time is counted in ticks of about a second. */
public final class ColumnCache {
    private static final int TICKS_BETWEEN_SWEEPS = 60;
    private static final int TICKS_UNTIL_IDLE = 3600;
    private static final int TICKS_VACATED = 60;

    /** A column that a scan has used within so many ticks is in use. */
    private static final int TICKS_IN_USE = 60;

    /** A shortage lasts for so long after a large segment that scans were reading has lost arrays for lack of room. */
    private static final int TICKS_OF_SHORTAGE = 15;

    /** Less than one part in this many of the dictionaries' room is next to nothing. */
    private static final int SHORT_SHARE = 256;

    private static final int SMALL_DICTIONARY = 1024;

    /** Until columns take more than one part in this many of the budget, even those that small projections replace are kept, to fall back on. */
    private static final int SPARE_SHARE = 4;

    /** What is lent cannot be taken back, so it has only one part in this many of the budget. */
    private static final int LENT_SHARE = 4;

    private static final int LEAST_LENT_BYTES = 4 << 20;

    /** Columns are built ahead of need only while the cache takes less than one part in this many of the budget. */
    private static final int SPECULATIVE_SHARE = 16;

    /** What an empty dictionary and the cache's own objects take. */
    private static final int BYTES_PER_FIELD = 2048;

    private static final int KEPT_SHARE = 8;

    /** Beside one, the builds of large columns work in one part in this many of the budget. */
    private static final int BUILDS_SHARE = 8;

    /** A few columns of the largest segments. */
    private static final long USUAL_IN_USE_BYTES = 64 << 20;

    private final ChildPool heap;
    private final OffHeapCache offHeapCache;
    private final Turns parsing;
    private final boolean isAside;
    final ReentrantLock buildWithoutRoom = new ReentrantLock();
    private final AtomicLong announcedBuildBytes = new AtomicLong();

    /** Columns that scans are in the middle of stay up to this size, or each page would build them again. */
    private final long inUseBytes;

    private final long budgetBytes;
    private final long dictionaryBudgetBytes;
    private final AtomicLong dictionaryRoomBytes;
    private final AtomicLong columnBytes = new AtomicLong();
    private final AtomicLong projectionBytes = new AtomicLong();
    private final AtomicLong joinIndexExpectedUntil = new AtomicLong();
    private final AtomicLong lentBytes = new AtomicLong();
    private final Set<CachedColumn> columns = ConcurrentHashMap.newKeySet();
    private final FieldsByIndex fields = new FieldsByIndex();
    private final Map<FieldName, Long> numberedAtTicks = new ConcurrentHashMap<>();
    /** The segments of which some array is being built. It is only a hint, and may lack one that has two builds. */
    final Set<ColumnSource> beingBuilt = ConcurrentHashMap.newKeySet();

    private final ReentrantLock trimming = new ReentrantLock();

    /** Of the {@linkplain #aside second cache}: the first one's parts that have columns in it. */
    final Set<PartColumns> hosts = ConcurrentHashMap.newKeySet();

    private final AtomicLong tick = new AtomicLong();

    /** Dictionaries grow a word at a time, and the pool is told in {@link #trimFrom}, under {@link #trimming}. */
    private long recordedDictionaryBytes;

    /** Under {@link #trimming}. */
    private Stuck stuckMoving = Stuck.NEVER;

    private volatile Stuck stuckRevoking = Stuck.NEVER;

    /** Whether columns have ever outgrown {@link #SPARE_SHARE}. For the thread that sweeps. */
    private boolean crowded;

    private volatile boolean hasLargeJoinIndex;
    private volatile long withheldBytes;
    private volatile long vacatedAtTick = -TICKS_VACATED;
    private volatile long shortAtTick = -TICKS_OF_SHORTAGE;

    private record FieldName(UUID index, Column column) {}

    /** When a pass over all columns last fell short of its goal, and at what size. */
    private record Stuck(long tick, long bytes) {
        static final Stuck NEVER = new Stuck(-1, 0);
    }

    public ColumnCache(MemoryPool pool) {
        this(pool.child(MemoryUse.COLUMNS), pool.child(MemoryUse.OFF_HEAP_COLUMNS), new Turns(pool), Optional.empty());
    }

    private ColumnCache(ChildPool heap, ChildPool offHeap, Turns parsing, Optional<ColumnCache> first) {
        this.isAside = first.isPresent();
        this.heap = heap;
        this.offHeapCache = new OffHeapCache(offHeap);
        this.parsing = parsing;
        this.budgetBytes = heap.limitBytes();
        this.inUseBytes = first.map(cache -> cache.inUseBytes)
                .orElse(Math.clamp(USUAL_IN_USE_BYTES, budgetBytes / KEPT_SHARE, budgetBytes / SPARE_SHARE));
        this.dictionaryBudgetBytes = budgetBytes / 5 * 3;
        this.dictionaryRoomBytes = new AtomicLong(dictionaryBudgetBytes);
        heap.addRevoker(this::revoke);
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
        Dictionary dictionary = column.type() == Type.TEXT ? new Dictionary(dictionaryRoomBytes) : null;
        SharedField field = new SharedField(this, column, slot, dictionary, other -> field(index, other));
        field.askedAt(tick());
        return field;
    }

    /** Starts a keyword field afresh, with an empty dictionary. */
    public void replaceDictionary(SharedField field) {
        replaceDictionary(
                field,
                columns.stream().filter(column -> column.field().equals(field)).toList());
    }

    private void replaceDictionary(SharedField field, List<CachedColumn> cached) {
        field.replaceDictionary(new Dictionary(dictionaryRoomBytes));
        cached.forEach(CachedColumn::evict);
    }

    /** Gives a field a dictionary of so many values that was saved, in place of its own. */
    public Dictionary restoreDictionary(SharedField field, int size, Consumer<Dictionary.Filler> source) {
        Dictionary restored = new Dictionary(dictionaryRoomBytes);
        try {
            restored.restore(size, source);
        } catch (RuntimeException | Error e) {
            restored.retire();
            throw e;
        }
        field.learntAt(tick(), size);
        field.replaceDictionary(restored);
        columns.stream().filter(column -> column.field().equals(field)).toList().forEach(CachedColumn::evict);
        return restored;
    }

    public List<SharedField> askedFields(UUID index) {
        return fields.of(index).stream()
                .filter(field -> !RereadDates.isReread(field.column()))
                .toList();
    }

    public long offHeapBytes() {
        return offHeapCache.bytes();
    }

    /** The most that it may ever take of the heap. */
    public long budgetBytes() {
        return budgetBytes;
    }

    /** What it takes of the heap. */
    public long bytes() {
        return columnBytes.get() + projectionBytes.get() + dictionaryBytes();
    }

    /** With their translations. */
    public long dictionaryBytes() {
        return Math.max(0, dictionaryBudgetBytes - withheldBytes - dictionaryRoomBytes.get());
    }

    /**
     * Without a large one, dictionaries share their room with all else that no query can take back. For one thread.
     *
     * @return whether they then take too much
     */
    public boolean noteJoinIndices(boolean anyLarge) {
        hasLargeJoinIndex = anyLarge;
        boolean shares = !anyLarge;
        long bytes = shares ? Math.clamp(projectionBytes.get() - lentBytes.get(), 0, dictionaryBudgetBytes / 2) : 0;
        dictionaryRoomBytes.addAndGet(withheldBytes - bytes);
        withheldBytes = bytes;
        return shares
                ? dictionaryRoomBytes.get() < 0
                : tick() % TICKS_BETWEEN_SWEEPS == 0
                        && bytes() - columnBytes.get() > budgetBytes - budgetBytes / SPARE_SHARE;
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

    /**
     * Drops about so many bytes of the columns that are off the heap, the least wanted first, if they take more than their guarantee. It
     * moves none there for a while. A join index needs the room more, and has it once the collector has run. False if it dropped none.
     */
    public boolean vacateOffHeap(long bytes) {
        List<CachedColumn> outside =
                leastWantedFirst().stream().filter(CachedColumn::isOffHeap).toList();
        if (outside.isEmpty() || !offHeapCache.exceedsGuarantee()) {
            return false;
        }
        vacatedAtTick = tick();
        offHeapCache.giveWay(true);
        long freed = 0;
        for (var next = outside.iterator(); freed < bytes && next.hasNext(); ) {
            CachedColumn column = next.next();
            freed += column.offHeapBytes();
            column.evict();
        }
        return true;
    }

    /** Whether columns, with those that wait for the collector, take native memory that a join index could have. */
    public boolean exceedsOffHeapGuarantee() {
        return offHeapCache.exceedsGuarantee();
    }

    /** Says that the build for which it {@linkplain #vacateOffHeap vacated} native memory has ended. */
    public void endVacancy() {
        vacatedAtTick = -TICKS_VACATED;
    }

    /** Drops the columns outside the heap that are not in use. Their room is free once the collector has run. False if there were none. */
    public boolean dropIdleOffHeap() {
        List<CachedColumn> idle = columns.stream()
                .filter(column -> column.isOffHeap() && !isInUse(column))
                .toList();
        idle.forEach(CachedColumn::evict);
        return !idle.isEmpty();
    }

    private boolean isInUse(CachedColumn column) {
        return tick() - column.usedAtTick() <= TICKS_IN_USE;
    }

    /** What the columns in use would take of native memory beyond their guarantee, if a join index drove them all from the heap. */
    public long offHeapBytesInUse() {
        long bytes = columns.stream()
                .filter(this::isInUse)
                .mapToLong(column -> column.offHeapBytes() + column.bytes())
                .sum();
        return Math.max(0, bytes - offHeapCache.guaranteedBytes());
    }

    /** Whether scans have lately needed more columns than it has room for. */
    public boolean isShort() {
        return tick() - shortAtTick < TICKS_OF_SHORTAGE;
    }

    /** False if a large segment's postings would most likely be evicted before they had repaid their sort. */
    boolean hasRoomToSort() {
        return !isShort() || hasRoomToWarm();
    }

    /** Whether dictionaries have all but run out of room. It first gives those of join indices' keys their precedence. */
    public boolean areDictionariesShort() {
        entitleDictionaries();
        return dictionaryRoomBytes.get() < dictionaryBudgetBytes / SHORT_SHARE;
    }

    /** They share all but an eighth of the room, whatever other dictionaries hold. */
    private void entitleDictionaries() {
        Map<Boolean, List<Dictionary>> learnt = fields.all()
                .filter(field -> field.dictionary() != null)
                .collect(Collectors.partitioningBy(
                        field -> field.keysLearntSince(tick() - TICKS_BETWEEN_SWEEPS) > 0,
                        Collectors.mapping(SharedField::dictionary, Collectors.toList())));
        long left = dictionaryBudgetBytes / 8 * 7
                - learnt.get(true).stream().mapToLong(Dictionary::bytes).sum();
        learnt.get(true).forEach(dictionary -> dictionary.entitleTo(dictionary.bytes() + left));
        learnt.get(false).forEach(dictionary -> dictionary.entitleTo(0));
    }

    /** Starts afresh the one of some fields whose dictionary is largest, and gives it. Empty if all theirs are small. */
    public Optional<SharedField> replaceLargestDictionary(Predicate<SharedField> mayGo) {
        Optional<SharedField> largest = fields.all()
                .filter(field ->
                        field.dictionary() != null && field.dictionary().bytes() > dictionaryBudgetBytes / SHORT_SHARE)
                .filter(mayGo)
                .max(Comparator.comparingLong(field -> field.dictionary().bytes()));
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
        List.copyOf(columns).forEach(column -> column.shedUnusedSince(since));
    }

    /** Whether columns take too much for any to be kept, or built, only in case they are needed. */
    public boolean isCrowded() {
        return columnBytes.get() + offHeapBytes() > budgetBytes / SPARE_SHARE;
    }

    /** Whether there is room for more of the columns that scans are known to need. */
    boolean hasRoomToWarm() {
        long allowance = heap.allowanceBytes();
        return bytes() < allowance - allowance / 4 || offHeapCache.hasRoomFor(budgetBytes / SPECULATIVE_SHARE);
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
        offHeapCache.giveWay(now - vacatedAtTick < TICKS_VACATED);

        boolean sweeps = now % TICKS_BETWEEN_SWEEPS == 0;
        entitleDictionaries();
        boolean hasRoom = hasRoomToSpeculate(0);
        Set<UUID> scanned =
                sweeps ? fields.indices().stream().filter(this::isScanned).collect(Collectors.toSet()) : Set.of();
        forgetIf((index, field) -> field.isSpeculative() && (!hasRoom || scanned.contains(index)));
        if (isShort()) {
            dropIdleOffHeap();
        }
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
            columns.stream()
                    .filter(column -> forgotten.contains(column.field()))
                    .toList()
                    .forEach(CachedColumn::evict);
        }
    }

    public long tick() {
        return tick.get();
    }

    void recharge(CachedColumn column, long oldBytes, long newBytes) {
        columnBytes.addAndGet(newBytes - oldBytes);
        heap.record(newBytes - oldBytes);
        if (newBytes == 0) {
            columns.remove(column);
        } else if (oldBytes == 0) {
            columns.add(column);
        }
    }

    /** The arrays of a large segment leave the heap at once, if a large join index needs that. */
    void place(CachedColumn column) {
        if (hasLargeJoinIndex) {
            column.moveOffHeap(offHeapCache);
        }
    }

    /** Columns leave so much native memory free. */
    public void leaveOffHeap(long bytes) {
        offHeapCache.leave(bytes);
    }

    /** Whether a build that works in so many bytes has room beside the others. Either way {@link #endBuild} must follow. */
    boolean announceBuild(long bytes) {
        return announcedBuildBytes.addAndGet(bytes) <= budgetBytes / BUILDS_SHARE;
    }

    void endBuild(long bytes) {
        announcedBuildBytes.addAndGet(-bytes);
    }

    /** For what a build holds while it runs. */
    void recordWork(long moreBytes) {
        heap.record(moreBytes);
    }

    /** Makes room ahead of need, so that no scan has to. For the background. */
    public void tidy() {
        long allowance = heap.allowanceBytes();
        trimFrom(allowance - allowance / 6, allowance);
    }

    void trim() {
        long allowance = heap.allowanceBytes();
        trimFrom(allowance, allowance);
    }

    /** Columns go to the off-heap cache, and are dropped only if that is not enough, since to build one again takes far longer. */
    private void trimFrom(long mostBytes, long allowance) {
        if (!trimming.tryLock()) {
            return;
        }
        try {
            if (isAside && bytes() > allowance) {
                spareColumns(allowance);
            }
            long dictionaryBytes = dictionaryBytes();
            heap.record(dictionaryBytes - recordedDictionaryBytes);
            recordedDictionaryBytes = dictionaryBytes;
            if (bytes() > mostBytes && columnBytes.get() > keptBytes() / 2 && !isStill(stuckMoving)) {
                shrinkTo(mostBytes - allowance / 16, column -> column.moveOffHeap(offHeapCache));
                stuckMoving = stuckIfAbove(allowance);
            }
            if (bytes() > allowance && !areColumnsFew()) {
                evictTo(allowance - allowance / 16);
            }
        } finally {
            trimming.unlock();
        }
        heap.makeRoom(0);
    }

    /** A large join index can hold it there for good. To sort all columns for each small build or charge would then free nothing. */
    private Stuck stuckIfAbove(long goalBytes) {
        return hasLargeJoinIndex && bytes() > goalBytes ? new Stuck(tick(), bytes()) : Stuck.NEVER;
    }

    private boolean isStill(Stuck stuck) {
        return stuck.tick() == tick() && bytes() < stuck.bytes() + budgetBytes / 64;
    }

    private void evictTo(long goalBytes) {
        if (isAside) {
            shrinkTo(goalBytes, column -> {
                if (column.isInUse()) {
                    column.shedSpellings();
                } else {
                    column.evict();
                }
            });
        }
        shrinkTo(goalBytes, column -> {
            if (mayEvict(column) && !(column.isLarge() && isInUse(column))) {
                column.evict();
            }
        });
        // Scans do without postings at a tenth of what it costs to build codes again.
        shrinkTo(goalBytes, column -> {
            if (mayEvict(column) && column.hasPostings()) {
                noteLoss(column);
                column.dropPostings();
            }
        });
        long before = bytes();
        shrinkTo(goalBytes, this::evictIfAllowed);
        if (isShort() && bytes() < before) {
            makeRoomOffHeap(before - bytes());
        }
    }

    private void evictIfAllowed(CachedColumn column) {
        if (mayEvict(column)) {
            noteLoss(column);
            column.evict();
        }
    }

    private void noteLoss(CachedColumn column) {
        if (!isAside && column.isMidScan()) {
            shortAtTick = tick();
        }
    }

    /** For codes that scans will build again. Postings give way to them. What waits for the collector counts as free. */
    private void makeRoomOffHeap(long bytes) {
        long lacking = bytes
                - offHeapCache.bytes()
                + columns.stream().mapToLong(CachedColumn::offHeapBytes).sum();
        for (var next = leastWantedFirst().iterator(); lacking > 0 && next.hasNext(); ) {
            CachedColumn column = next.next();
            long before = column.offHeapBytes();
            if (column.isOffHeap() && column.hasPostings()) {
                column.unlessBuilding(column::dropPostings);
            }
            lacking -= before - column.offHeapBytes();
        }
    }

    private boolean mayEvict(CachedColumn column) {
        // Beside a large join index the heap is often short, and a column that has left it would free next to none.
        return !areColumnsFew()
                && !(column.isMidScan() && columnBytes.get() <= inUseBytes)
                && !(hasLargeJoinIndex && column.offHeapBytes() / KEPT_SHARE > column.bytes());
    }

    /** Frees what does a small cache least good for its size. */
    private void spareColumns(long allowance) {
        columns.stream().filter(column -> !column.isInUse()).forEach(CachedColumn::shedSpellings);
        if (bytes() > allowance && dictionaryBytes() > allowance / KEPT_SHARE) {
            hashLargestDictionary();
        }
    }

    /** Dictionaries stay, and so do the small columns of memtables: every scan needs them, and a query can spill instead. */
    private void revoke(long bytes) {
        if (!isStill(stuckRevoking)) {
            long goalBytes = bytes() - bytes;
            shrinkTo(goalBytes - budgetBytes / 64, column -> column.unlessBuilding(() -> takeOffHeap(column)));
            stuckRevoking = stuckIfAbove(goalBytes);
        }
    }

    private void takeOffHeap(CachedColumn column) {
        if (offHeapCache.hasRoomFor(column.bytes())) {
            column.moveOffHeap(offHeapCache);
        } else {
            evictIfAllowed(column);
        }
    }

    /** Where a large join index fills the heap, dropping the last columns would free little, and every scan would build them again. */
    private boolean areColumnsFew() {
        return columnBytes.get() < keptBytes();
    }

    private long keptBytes() {
        return hasLargeJoinIndex ? budgetBytes / KEPT_SHARE : 0;
    }

    private void shrinkTo(long goalBytes, Consumer<CachedColumn> shrink) {
        for (var next = leastWantedFirst().iterator(); bytes() > goalBytes && next.hasNext(); ) {
            shrink.accept(next.next());
        }
    }

    /** The second cache may hold less than one query needs. It spares what that asks for, and of this what is dearest to build. */
    private long idlenessOf(CachedColumn column, long now) {
        if (!isAside) {
            return column.isMidScan() ? -1 : (now - column.usedAtTick()) / TICKS_BETWEEN_SWEEPS;
        }
        long sinceAsked = now - column.field().askedAtTick();
        return column.isInUse() ? -1 : 2 * sinceAsked + (column.hasHashes() ? 0 : 1);
    }

    /** Those unused for longest, and of those the largest. */
    private List<CachedColumn> leastWantedFirst() {
        record Use(CachedColumn column, long idle, long bytes) {}
        long now = tick();
        return columns.stream()
                .map(column -> new Use(column, idlenessOf(column, now), column.bytes()))
                .sorted(Comparator.comparingLong(Use::idle)
                        .thenComparingLong(Use::bytes)
                        .reversed())
                .map(Use::column)
                .toList();
    }

    /** Forgets idle fields, sheds what projections replace, and starts a dictionary afresh when most of it can no longer be in any cached row. */
    private void sweep() {
        Map<SharedField, List<CachedColumn>> byField =
                columns.stream().collect(Collectors.groupingBy(CachedColumn::field));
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

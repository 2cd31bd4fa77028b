package io.cutline.shard.column;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IOSupplier;

/** The codes and postings of one field in one memtable or segment. Any thread may ask, and the first to ask builds. */
public final class CachedColumn {
    /** Reading one row's keyword from a segment costs about as much as reading the codes of this many in turn. */
    public static final int ROWS_PER_KEYWORD = 8;

    private static final int WORKING_BYTES_PER_ROW = 32;

    static final int BYTES_TO_BUILD_CODES = 14;
    // Guesses at what is kept.
    private static final int BYTES_PER_CODE = 4;
    private static final int BYTES_PER_POSTING = 5;

    private static final int STEPS_PER_BLOCK = 16 * Codes.BLOCK_ROWS;

    final ColumnUse use;

    private final SideArrays side;
    private final ColumnCache cache;
    private final SharedField field;
    private final ColumnSource source;
    /** Taken before the monitor, which cannot be tried. */
    private final ReentrantLock building = new ReentrantLock();

    private volatile Codes codes;
    private volatile Postings postings;
    /** What was last built on the heap for a large segment. A scan has no pin between two pages, and takes this back if it still lives. */
    private Reference<Codes> builtCodes = new WeakReference<>(null);

    /** Of a segment's numbers. They outlast an eviction. */
    private volatile FileCodes.Bounds bounds = FileCodes.Bounds.UNKNOWN;

    /** Whether it has been evicted for lack of room, and then whether its postings have. */
    private volatile boolean wasLost;

    private volatile boolean lostPostings;

    /** Null unless reads of scattered rows have paid for a build. It takes a second or more, which no scan should wait for. */
    private volatile Runnable paidBuild;
    /** The identity of the dictionary with which the source last declined to give codes. */
    private volatile Object declined;

    private boolean codesWereShed;
    private boolean postingsWereShed;
    private Codes.Builder codesBuilder;
    private ChainedPostings.Builder postingsBuilder;
    private volatile long chargedBytes;
    private boolean released;
    private volatile boolean isOffHeap;

    /** What it has moved off the heap since it was last evicted. */
    private volatile long offHeapBytes;

    /** Of that, for its postings. */
    private long offHeapPostingsBytes;

    CachedColumn(ColumnCache cache, SharedField field, ColumnSource source) {
        this.cache = cache;
        this.field = field;
        this.source = source;
        use = new ColumnUse(cache);
        side = new SideArrays(this, cache, source);
    }

    public SideArrays side() {
        return side;
    }

    /** Codes for at least the first {@code rows} rows, or null if this text has none. */
    public Codes codes(int rows) {
        use.noteNeed();
        use.noteScan();
        return load(rows);
    }

    /** As {@link #codes}, for a column that is not text and a scan that expects to read few of its rows. Without room it reads the file. */
    public CodeReader codesOrFile(int rows) {
        if (!canReadFile()) {
            return codes(rows);
        }
        return goesWithoutCodes() ? file() : codesUnneeded(rows);
    }

    /** Says that a scan has read much of what {@link #codesOrFile} gave. */
    public void noteNeeded() {
        use.noteNeed();
    }

    /** Its lowest and highest code, and whether it has NULLs. It builds no codes that it has had before. */
    public CodeReader outline(int rows) {
        return codes == null && !bounds.equals(FileCodes.Bounds.UNKNOWN) && canReadFile() ? file() : codes(rows);
    }

    private boolean canReadFile() {
        return isLarge() && !cache.isAside() && source.hasFileOf(field.column());
    }

    private CodeReader file() {
        return new FileCodes(() -> source.numbers(field.column()), bounds, use);
    }

    /** As {@link #codes}, for a scan that could have done without them. */
    private Codes codesUnneeded(int rows) {
        use.noteScan();
        return load(rows);
    }

    /** Whether a scan that can read the file should. Reads that cost more than a build each second have the codes built all the same. */
    private boolean goesWithoutCodes() {
        if (codes != null || hasRoomForSpareCodes()) {
            return false;
        }
        boolean isCostly = use.takeCostlyFileReads(source.rows());
        if (isCostly) {
            use.noteNeed();
        }
        return !isCostly;
    }

    boolean hasRoomForSpareCodes() {
        return !cache.isShort() && (!wasLost || cache.resident.hasSpareRoom((long) BYTES_PER_CODE * source.rows()));
    }

    /** False if its postings would most likely be evicted before they had repaid their sort. */
    private boolean hasRoomToSort() {
        return !isLarge()
                || !(lostPostings || cache.isShort())
                || cache.resident.hasSpareRoom((long) BYTES_PER_POSTING * source.rows());
    }

    /** As {@link #codes}, for a scan that gives only so many scattered rows. Null for keywords that are better read one by one. */
    public CodeReader codesForFew(int rows, int reads) {
        if (!isLarge()) {
            return codes(rows);
        } else if (field.dictionary() == null) {
            return codesOrFile(rows);
        } else if (!source.hasManyKeywords(field.column())) {
            return codesOfFewKeywords(rows, reads);
        } else if (peek(rows, field.dictionary()) != null) {
            return codesUnneeded(rows);
        } else if (!use.hasPaid(reads, source.rows())) {
            return null;
        } else if (cache.isAside()) {
            return codes(rows);
        } else if (hasRoomForSpareCodes()) {
            paidBuild = () -> codesUnneeded(rows);
        }
        return null;
    }

    private Codes codesOfFewKeywords(int rows, int reads) {
        if (!canReadFile()) {
            return codes(rows);
        } else if (goesWithoutCodes()) {
            use.noteFileReads(reads);
            return null;
        }
        return codesUnneeded(rows);
    }

    /** Leaves a build to the background. */
    void buildLater(Runnable build) {
        paidBuild = build;
    }

    /** As {@link #keep}, once no build is under way. */
    void keepBetweenBuilds(Runnable assignment) {
        CpuScheduler.lock(building);
        try {
            keep(assignment);
        } finally {
            building.unlock();
        }
    }

    boolean hasPaidBuild() {
        return paidBuild != null;
    }

    void runPaidBuild() {
        Runnable build = paidBuild;
        try {
            if (build != null) {
                build.run();
            }
        } finally {
            paidBuild = null;
        }
    }

    /** Builds it ahead of need. */
    void warm(boolean withPostings) {
        if (hasTooManyElements()) {
            return;
        }
        if (withPostings && hasRoomToSort()) {
            postings(source.rows());
        } else if (!field.column().type().isArray()) {
            use.noteNeed();
            load(source.rows());
        }
    }

    /** On a small heap, so many are scanned, and never sorted or built ahead of need. */
    private boolean hasTooManyElements() {
        return field.column().isNested()
                && PartColumns.isLarge(source)
                && (long) WORKING_BYTES_PER_ROW * source.rows() > cache.budgetBytes() / 2;
    }

    public boolean hasPostings() {
        return postings != null;
    }

    long scannedAtTick() {
        return use.scannedAtTick();
    }

    private Codes load(int rows) {
        hold();
        Codes known = codes;
        if (known == null || known.size() < rows) {
            known = isDeclined()
                    ? null
                    : build(BYTES_TO_BUILD_CODES, isSegmentAside() ? this::buildCodesAside : this::buildCodes);
            cache.trim();
        }
        return known;
    }

    private void hold() {
        use.noteUse();
        if (isLarge()) {
            ColumnPins.pin(use);
        }
    }

    private boolean isSegmentAside() {
        return cache.isAside() && source.isSealed();
    }

    /** A scan that has just read it is likely to be back for its next page. */
    boolean isInUse() {
        return use.usedAtTick() >= cache.tick() - 1;
    }

    boolean isLarge() {
        return PartColumns.isLarge(source);
    }

    /** Only a large segment takes a scan many pages. */
    boolean isMidScan() {
        return PartColumns.isLarge(source) && isInUse();
    }

    /** Whether scans would hardly miss it. */
    boolean isDispensable() {
        return !use.isNeeded();
    }

    /** The highest goes first. The second cache may hold less than one query needs. It spares what that asks for, and of this what is dearest to build. */
    long idleness() {
        if (!cache.isAside()) {
            return isMidScan() ? -1 : (cache.tick() - use.usedAtTick()) / ColumnCache.TICKS_BETWEEN_SWEEPS;
        }
        return isInUse() ? -1 : 2 * (cache.tick() - field.askedAtTick()) + (side.hasHashes() ? 0 : 1);
    }

    /** The codes that it has now, if they cover so many rows and are from this dictionary. Otherwise null. It is no use of the cache. */
    public Codes peek(int rows, Dictionary dictionary) {
        Codes known = codes;
        return known != null && known.size() >= rows && Objects.equals(known.dictionary(), dictionary) ? known : null;
    }

    /** As {@link #codes}, from a given dictionary, for a copy that is kept elsewhere. It is no use of the cache, and adds nothing to it. */
    public Codes borrow(int rows, Dictionary dictionary) throws IOException {
        Codes known = peek(rows, dictionary);
        if (known != null) {
            return known;
        }
        if (dictionary != null && dictionary.identity.equals(declined)) {
            return null;
        }
        Codes.Builder builder = new Codes.Builder(source.rows(), dictionary);
        return source.load(field.column(), source.rows(), builder) ? builder.build() : null;
    }

    /** Postings for at least the first {@code rows} rows, or null if this text has no codes, or the cache is too small to keep them. */
    public Postings postings(int rows) {
        if ((cache.isAside() && PartColumns.isLarge(source)) || hasTooManyElements()) {
            return null;
        }
        hold();
        use.noteLookUp();
        Postings known = postings;
        if (known == null && !hasRoomToSort()) {
            cache.resident.noteShortage();
            return null;
        }
        if (known == null || known.rows() < rows) {
            field.wantPostings();
            known = isDeclined() ? null : build(WORKING_BYTES_PER_ROW, this::buildPostings);
            cache.trim();
        }
        return known;
    }

    /** Says that a scan for a range visited so many rows, most of which postings would have spared it. */
    public void noteAvoidable(long rows) {
        use.noteAvoidable(rows);
    }

    /** A segment's postings, if it has them, or once the scans without them have cost as much as they will. */
    public Optional<SortedPostings> postingsForRanges() {
        boolean pays = use.wouldRepaySort(source.rows());
        return source.isSealed()
                        && (postings != null || pays)
                        && postings(source.rows()) instanceof SortedPostings sorted
                ? Optional.of(sorted)
                : Optional.empty();
    }

    /** The source has left the shard. Readers that still hold it keep the arrays, outside the budget. */
    synchronized void release() {
        released = true;
        charge();
    }

    private boolean isDeclined() {
        return declined != null && field.dictionary().identity.equals(declined);
    }

    /** For a thread that takes memory back. A build may be waiting for that thread's {@linkplain ColumnCache#parsing turn}. */
    void unlessBuilding(Runnable change) {
        if (building.tryLock()) {
            try {
                change.run();
            } finally {
                building.unlock();
            }
        }
    }

    <T> T build(int bytesPerRow, IOSupplier<T> arrays) {
        if (!isLarge()) {
            return buildNow(0, arrays);
        }
        long workingBytes = (long) bytesPerRow * source.rows();
        return cache.builds.run(workingBytes, hasTooManyElements(), this::lock, () -> buildNow(workingBytes, arrays));
    }

    /** A first build ends the wait of all who come for it. To build again what had no room is a queue, which grows with each query. */
    private void lock(Lock lock) {
        if (wasLost && isLarge()) {
            CpuScheduler.queueFor(lock);
        } else {
            CpuScheduler.lock(lock);
        }
    }

    private <T> T buildNow(long workingBytes, IOSupplier<T> arrays) {
        lock(building);
        cache.builds.recordWork(workingBytes);
        boolean slow = source.isSealed() && cache.builds.beingBuilt.add(source);
        try {
            return arrays.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            cache.builds.recordWork(-workingBytes);
            use.noteUse();
            if (slow) {
                cache.builds.beingBuilt.remove(source);
            }
            Codes built = codes;
            if (built != null && !Objects.equals(built.dictionary(), field.dictionary())) {
                evict();
            }
            building.unlock();
        }
    }

    private synchronized Codes buildCodes() throws IOException {
        boolean sealed = source.isSealed();
        int rows = source.rows();
        if (codes != null && codes.size() == rows) {
            return codes;
        }
        Codes held = builtCodes.get();
        if (held != null && Objects.equals(held.dictionary(), field.dictionary())) {
            codes = held;
            settle();
            return codes;
        }
        Codes.Builder builder = codesBuilder != null ? codesBuilder : new Codes.Builder(rows, field.dictionary());
        if (!source.load(field.column(), rows, builder)) {
            decline(builder);
            return null;
        }
        codesBuilder = sealed ? null : builder;
        codes = sealed ? builder.pack() : builder.build();
        if (sealed && PartColumns.isLarge(source)) {
            builtCodes = new WeakReference<>(codes);
            bounds = new FileCodes.Bounds(codes.min(), codes.max(), codes.hasNulls());
        }
        settle();
        return codes;
    }

    private void decline(Codes.Builder builder) {
        declined = builder.dictionary() == null ? null : builder.dictionary().identity;
        evict();
    }

    /** It lets other queries run meanwhile, and so keeps out of the monitor. Nobody waits for such a column with a core. */
    private Codes buildCodesAside() throws IOException {
        Codes known = codes;
        if (known != null && known.size() == source.rows()) {
            return known;
        }
        boolean hasHashes = field.dictionary() != null
                && !field.column().fullText()
                && source.keywords(field.column()).isPresent();
        if (hasHashes && field.isHashed()) {
            return null;
        }
        Codes.Builder builder = new Codes.Builder(source.rows(), field.dictionary());
        builder.betweenBlocks(() -> Effort.spend(STEPS_PER_BLOCK));
        if (source.load(field.column(), source.rows(), builder)) {
            Codes packed = builder.pack();
            evict();
            keep(() -> codes = packed);
            return packed;
        }
        // The largest dictionary makes room for the small ones, unless another build has just seen to that.
        if (hasHashes && (!builder.dictionary().equals(field.dictionary()) || cache.hashLargestDictionary())) {
            return buildCodesAside();
        }
        decline(builder);
        return null;
    }

    synchronized void keep(Runnable assignment) {
        assignment.run();
        charge();
    }

    private synchronized Postings buildPostings() throws IOException {
        Codes column = buildCodes();
        if (column != null && (postings == null || postings.rows() < column.size())) {
            if (codesBuilder != null && postingsBuilder == null) {
                postingsBuilder = new ChainedPostings.Builder(column.dictionary());
            }
            postings = codesBuilder == null ? SortedPostings.of(column) : postingsBuilder.catchUp(column);
            settle();
        }
        return postings;
    }

    /** Moves a segment's arrays off the heap. A memtable's go on changing, and stay. */
    synchronized void moveOffHeap(OffHeapCache offHeapCache) {
        if (codes != null && source.isSealed() && !released && offHeapCache.hasRoomFor(chargedBytes)) {
            long before = chargedBytes;
            codes = codes.offHeap(offHeapCache);
            isOffHeap = true;
            if (postings instanceof SortedPostings sorted) {
                postings = sorted.offHeap(offHeapCache);
                offHeapPostingsBytes += sorted.bytes() - postings.bytes();
            }
            charge();
            offHeapBytes += before - chargedBytes;
        }
    }

    /**
     * Drops what no scan has used since a tick, because a projection now serves in its place. It does so only once: what is built
     * again is needed by some other scan, however seldom. A memtable's arrays are small, and stay.
     */
    synchronized void shedUnusedSince(long tick) {
        if (!source.isSealed()) {
            return;
        }
        if (postings != null && use.postingsUsedAtTick() < tick && !postingsWereShed) {
            postingsWereShed = true;
            dropPostings();
        }
        if (use.usedAtTick() < tick && !codesWereShed) {
            codesWereShed = true;
            evict();
        }
    }

    /** Drops its postings for lack of room. */
    void losePostings() {
        lostPostings = true;
        dropPostings();
    }

    /** Drops everything for lack of room. */
    void lose() {
        wasLost = true;
        lostPostings |= hasPostings();
        evict();
    }

    synchronized void dropPostings() {
        use.forgetAvoidable();
        offHeapBytes -= offHeapPostingsBytes;
        offHeapPostingsBytes = 0;
        postings = null;
        postingsBuilder = null;
        charge();
    }

    synchronized void evict() {
        offHeapPostingsBytes = 0;
        use.forgetAvoidable();
        isOffHeap = false;
        offHeapBytes = 0;
        codes = null;
        side.clear();
        postings = null;
        codesBuilder = null;
        postingsBuilder = null;
        charge();
    }

    private void settle() {
        charge();
        if (PartColumns.isLarge(source)) {
            cache.resident.place(this);
        }
    }

    private void charge() {
        long ofCodes = codes == null ? 0 : codes.bytes() + (postings == null ? 0 : postings.bytes());
        long bytes = released ? 0 : ofCodes + side.bytes();
        cache.resident.recharge(this, chargedBytes, bytes);
        chargedBytes = bytes;
    }

    boolean isOffHeap() {
        return isOffHeap;
    }

    long offHeapBytes() {
        return offHeapBytes;
    }

    SharedField field() {
        return field;
    }

    long bytes() {
        return chargedBytes;
    }

    long usedAtTick() {
        return use.usedAtTick();
    }

    int cachedRows() {
        Codes known = codes;
        return known == null ? 0 : known.size();
    }
}

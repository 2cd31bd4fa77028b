package io.cutline.shard.column;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;

/** The codes and postings of one field in one memtable or segment. Any thread may ask, and the first to ask builds. */
public final class CachedColumn {
    /** Sorting a column costs about as much as scanning it so many times. */
    private static final int SCANS_PER_SORT = 8;

    /** Reading one row's keyword from a segment costs about as much as reading the codes of this many in turn. */
    public static final int ROWS_PER_KEYWORD = 8;

    /** And about as much as building the codes of this many, since a scattered row's keyword is in a block that must be decoded. */
    private static final int ROWS_BUILT_PER_READ = 32;

    /** Keywords that are read one by one get their codes once that would have paid within so many ticks. */
    private static final int TICKS_TO_REPAY = 3600;

    private static final int WORKING_BYTES_PER_ROW = 32;

    private static final int BYTES_TO_BUILD_CODES = 14;
    private static final int BYTES_TO_BUILD_HASHES = 8;

    private static final int MOST_TOTALS = 8;

    private static final int STEPS_PER_BLOCK = 16 * Codes.BLOCK_ROWS;

    private final ColumnCache cache;
    private final SharedField field;
    private final ColumnSource source;
    /** Taken before the monitor, which cannot be tried. */
    private final ReentrantLock building = new ReentrantLock();

    private volatile Codes codes;
    private volatile Postings postings;
    private volatile KeywordHashes hashes;
    private volatile Spellings spellings;

    // What was last built on the heap for a large segment. Scans hold it after it has been evicted, beyond any budget,
    // and a sort holds
    // that of every segment. So it is taken back while it lives, or each further scan would come to hold a copy of its
    // own.
    private Reference<Codes> builtCodes = new WeakReference<>(null);
    private Reference<Postings> builtPostings = new WeakReference<>(null);

    /** The numbers of ids that are a prefix and a number. */
    private volatile Codes serials;

    /** Zeros, and NULL where the keyword is. */
    private volatile Codes presence;

    private volatile List<StretchTotals> totals = List.of();

    /** Null unless reads of scattered rows have paid for a build. It takes a second or more, which no scan should wait for. */
    private volatile Runnable paidBuild;
    /** The identity of the dictionary with which the source last declined to give codes. */
    private volatile Object declined;

    private volatile long usedAtTick;
    private volatile long postingsUsedAtTick;

    /** Unlike a use, building it ahead of need does not count. */
    private volatile long scannedAtTick = Long.MIN_VALUE;

    private final AtomicLong singleReads = new AtomicLong();
    private volatile long countedSinceTick;
    private final AtomicLong avoidableRows = new AtomicLong();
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
    }

    /** Codes for at least the first {@code rows} rows, or null if this text has none. */
    public Codes codes(int rows) {
        if (scannedAtTick != cache.tick()) {
            scannedAtTick = cache.tick();
        }
        return load(rows);
    }

    /** As {@link #codes}, for a scan that gives only so many scattered rows' keywords. Null if those are sooner read one by one. */
    public Codes codesForFew(int rows, int reads) {
        if (!PartColumns.isLarge(source) || field.dictionary() == null || !source.hasManyKeywords(field.column())) {
            return codes(rows);
        }
        if (peek(rows, field.dictionary()) != null) {
            return codes(rows);
        }
        if (!hasPaid(reads)) {
            return null;
        } else if (cache.isAside()) {
            return codes(rows);
        }
        paidBuild = () -> codes(rows);
        return null;
    }

    /** As {@link #codes}, for a scan that asks only which rows are NULL. Many keywords then need no dictionary, and no second to fill it. */
    public Codes nulls(int rows) {
        Codes known = presence;
        if (known != null) {
            touch();
            return known;
        }
        if (PartColumns.isLarge(source)
                && field.dictionary() != null
                && !field.column().fullText()
                && source.hasManyKeywords(field.column())
                && peek(rows, field.dictionary()) == null) {
            known = build(Integer.BYTES, this::buildPresence);
            cache.trim();
        }
        return known != null ? known : codes(rows);
    }

    /**
     * For a segment. Empty if it has as many other kinds as it may, which then stay until the column leaves the cache.
     *
     * @param width as for a new one
     */
    public Optional<StretchTotals> totals(StretchTotals.Kind kind, int width) {
        Optional<StretchTotals> known = findTotals(kind);
        if (known.isEmpty() && totals.size() < MOST_TOTALS) {
            CpuScheduler.lock(building);
            try {
                keep(() -> addTotals(kind, width));
            } finally {
                building.unlock();
            }
            cache.trim();
            return findTotals(kind);
        }
        return known;
    }

    private Optional<StretchTotals> findTotals(StretchTotals.Kind kind) {
        return totals.stream().filter(each -> each.kind().equals(kind)).findAny();
    }

    private void addTotals(StretchTotals.Kind kind, int width) {
        if (findTotals(kind).isEmpty() && totals.size() < MOST_TOTALS) {
            totals = Stream.concat(totals.stream(), Stream.of(new StretchTotals(kind, source.rows(), width)))
                    .toList();
        }
    }

    private Codes buildPresence() throws IOException {
        Optional<SortedDocValues> values = source.keywords(field.column());
        if (presence != null || values.isEmpty()) {
            return presence;
        }
        Codes.Builder builder = new Codes.Builder(source.rows(), null);
        long[] zeros = new long[Codes.BLOCK_ROWS];
        for (int first = 0; first < source.rows(); first += zeros.length) {
            int count = Math.min(zeros.length, source.rows() - first);
            long nulls = 0;
            for (int i = 0; i < count; i++) {
                nulls |= values.get().advanceExact(first + i) ? 0 : 1L << i;
            }
            builder.addAll(zeros, nulls, count);
        }
        Codes packed = builder.pack();
        keep(() -> presence = packed);
        return packed;
    }

    /**
     * For a segment's ids. Null until reading them one by one has cost what it does to keep their numbers.
     *
     * @param reads of the file, that it will take to do without
     * @param load appends the number of every row
     */
    public Codes serials(int reads, IOConsumer<Codes.Builder> load) {
        Codes known = serials;
        if (known != null) {
            touch();
        } else if (PartColumns.isLarge(source) && !cache.isAside() && hasPaid(reads)) {
            paidBuild = () -> {
                build(BYTES_TO_BUILD_CODES, () -> buildSerials(load));
                cache.trim();
            };
        }
        return known;
    }

    private Codes buildSerials(IOConsumer<Codes.Builder> load) throws IOException {
        Codes.Builder builder = new Codes.Builder(source.rows(), null);
        load.accept(builder);
        Codes packed = builder.pack();
        keep(() -> serials = packed);
        return packed;
    }

    /** Counts reads of scattered rows, and says whether they have come to what a build costs. The count then starts again. */
    private boolean hasPaid(int reads) {
        if (cache.tick() - countedSinceTick > TICKS_TO_REPAY) {
            countedSinceTick = cache.tick();
            singleReads.set(0);
        }
        long paid = singleReads.addAndGet(reads);
        return ROWS_BUILT_PER_READ * paid >= source.rows() && singleReads.compareAndSet(paid, 0);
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
        if (withPostings && (!isLarge() || cache.hasRoomToSort())) {
            postings(source.rows());
        } else if (!field.column().type().isArray()) {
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
        return scannedAtTick;
    }

    private Codes load(int rows) {
        touch();
        Codes known = codes;
        if (known == null || known.size() < rows) {
            known = isDeclined()
                    ? null
                    : build(BYTES_TO_BUILD_CODES, isSegmentAside() ? this::buildCodesAside : this::buildCodes);
            cache.trim();
        }
        return known;
    }

    private boolean isSegmentAside() {
        return cache.isAside() && source.isSealed();
    }

    /** For text without codes. Empty unless its field's dictionary has outgrown the {@linkplain ColumnCache#aside second cache}. */
    public Optional<KeywordHashes> hashes() {
        KeywordHashes known = hashes;
        if (known == null && field.isHashed()) {
            known = build(BYTES_TO_BUILD_HASHES, this::buildHashes);
            cache.trim();
        }
        return Optional.ofNullable(known);
    }

    /** As {@link RowValues#readText}, where it has no codes but the source has its {@linkplain ColumnSource#keywords keywords}. */
    public int readKeywords(
            SortedDocValues values, int[] rows, int count, Object[] into, int offset, IntPredicate admits)
            throws IOException {
        touch();
        Spellings known = spellings;
        long before = known == null ? 0 : known.bytes();
        Spellings used = known != null ? known : new Spellings(values.getValueCount(), cache.lendableBytes());
        int read = used.read(values, rows, count, into, offset, admits);
        if (used.bytes() > before) {
            keep(() -> spellings = used);
            cache.trim();
        }
        return read;
    }

    /** They serve one pass over the rows, and are not worth their room until the next. */
    void shedSpellings() {
        if (spellings != null) {
            keep(() -> spellings = null);
        }
    }

    /** A scan that has just read it is likely to be back for its next page. */
    boolean isInUse() {
        return usedAtTick >= cache.tick() - 1;
    }

    boolean isLarge() {
        return PartColumns.isLarge(source);
    }

    /** Only a large segment takes a scan many pages. */
    boolean isMidScan() {
        return PartColumns.isLarge(source) && isInUse();
    }

    boolean hasHashes() {
        return hashes != null;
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
        touch();
        if (postingsUsedAtTick != cache.tick()) {
            postingsUsedAtTick = cache.tick();
        }
        Postings known = postings;
        if (known == null && isLarge() && !cache.hasRoomToSort()) {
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
        avoidableRows.addAndGet(rows);
    }

    /** A segment's postings, if it has them, or once the scans without them have cost as much as they will. */
    public Optional<SortedPostings> postingsForRanges() {
        boolean pays = avoidableRows.get() >= (long) SCANS_PER_SORT * source.rows();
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

    private void touch() {
        if (usedAtTick != cache.tick()) {
            usedAtTick = cache.tick();
        }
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

    /** Builds for which the cache has no room take turns. One that holds a lock cannot wait, unless it might fill the heap. */
    private <T> T build(int bytesPerRow, IOSupplier<T> arrays) {
        if (!PartColumns.isLarge(source)) {
            return buildNow(0, arrays);
        }
        long workingBytes = (long) bytesPerRow * source.rows();
        boolean hasRoom = cache.announceBuild(workingBytes);
        try {
            if (!hasTooManyElements() && (hasRoom || CpuScheduler.isKeepingCore())) {
                return buildNow(workingBytes, arrays);
            }
            CpuScheduler.lock(cache.buildWithoutRoom);
            try {
                return buildNow(workingBytes, arrays);
            } finally {
                cache.buildWithoutRoom.unlock();
            }
        } finally {
            cache.endBuild(workingBytes);
        }
    }

    private <T> T buildNow(long workingBytes, IOSupplier<T> arrays) {
        CpuScheduler.lock(building);
        cache.recordWork(workingBytes);
        boolean slow = source.isSealed() && cache.beingBuilt.add(source);
        try {
            return arrays.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            cache.recordWork(-workingBytes);
            touch();
            if (slow) {
                cache.beingBuilt.remove(source);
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

    private KeywordHashes buildHashes() throws IOException {
        KeywordHashes known = hashes;
        Optional<SortedDocValues> values = source.keywords(field.column());
        if (known != null || values.isEmpty()) {
            return known;
        }
        var built = new KeywordHashes(values.get(), source.rows());
        keep(() -> hashes = built);
        return built;
    }

    private synchronized void keep(Runnable assignment) {
        assignment.run();
        charge();
    }

    private synchronized Postings buildPostings() throws IOException {
        Codes column = buildCodes();
        if (column != null && (postings == null || postings.rows() < column.size())) {
            if (codesBuilder != null && postingsBuilder == null) {
                postingsBuilder = new ChainedPostings.Builder(column.dictionary());
            }
            postings = codesBuilder == null ? sorted(column) : postingsBuilder.catchUp(column);
            settle();
        }
        return postings;
    }

    private Postings sorted(Codes column) {
        Postings held = builtPostings.get();
        if (held != null && Objects.equals(held.dictionary(), column.dictionary())) {
            return held;
        }
        Postings sorted = SortedPostings.of(column);
        if (PartColumns.isLarge(source)) {
            builtPostings = new WeakReference<>(sorted);
        }
        return sorted;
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
        if (postings != null && postingsUsedAtTick < tick && !postingsWereShed) {
            postingsWereShed = true;
            dropPostings();
        }
        if (usedAtTick < tick && !codesWereShed) {
            codesWereShed = true;
            evict();
        }
    }

    synchronized void dropPostings() {
        avoidableRows.set(0);
        offHeapBytes -= offHeapPostingsBytes;
        offHeapPostingsBytes = 0;
        postings = null;
        postingsBuilder = null;
        charge();
    }

    synchronized void evict() {
        offHeapPostingsBytes = 0;
        avoidableRows.set(0);
        isOffHeap = false;
        offHeapBytes = 0;
        codes = null;
        hashes = null;
        serials = null;
        presence = null;
        totals = List.of();
        postings = null;
        codesBuilder = null;
        postingsBuilder = null;
        charge();
    }

    private void settle() {
        charge();
        if (PartColumns.isLarge(source)) {
            cache.place(this);
        }
    }

    private void charge() {
        long ofCodes = codes == null ? 0 : codes.bytes() + (postings == null ? 0 : postings.bytes());
        long bytes = released
                ? 0
                : ofCodes
                        + (hashes == null ? 0 : hashes.bytes())
                        + (spellings == null ? 0 : spellings.bytes())
                        + totals.stream().mapToLong(StretchTotals::bytes).sum()
                        + (presence == null ? 0 : presence.bytes())
                        + (serials == null ? 0 : serials.bytes());
        cache.recharge(this, chargedBytes, bytes);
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
        return usedAtTick;
    }

    int cachedRows() {
        Codes known = codes;
        return known == null ? 0 : known.size();
    }
}

package io.cutline.shard.column;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.IOConsumer;

/** What a {@link CachedColumn} keeps in place of its codes, or beside them, for scans that need less. It is charged and evicted with them. */
public final class SideArrays {
    private static final int BYTES_TO_BUILD_HASHES = 8;

    private static final int MOST_TOTALS = 8;

    private final CachedColumn column;
    private final ColumnCache cache;
    private final SharedField field;
    private final ColumnSource source;

    private volatile KeywordHashes hashes;

    private volatile Spellings spellings;

    /** The numbers of ids that are a prefix and a number. */
    private volatile Codes serials;

    /** Zeros, and NULL where the keyword is. */
    private volatile Codes presence;

    private volatile List<StretchTotals> totals = List.of();

    SideArrays(CachedColumn column, ColumnCache cache, ColumnSource source) {
        this.column = column;
        this.cache = cache;
        this.source = source;
        field = column.field();
    }

    /** As {@link CachedColumn#codes}, for a scan that asks only which rows are NULL. Many keywords then need no dictionary, and no second to fill it. */
    public Codes nulls(int rows) {
        column.use.noteNeed();
        Codes known = presence;
        if (known != null) {
            return known;
        }
        if (PartColumns.isLarge(source)
                && field.dictionary() != null
                && !field.column().fullText()
                && source.hasManyKeywords(field.column())
                && column.peek(rows, field.dictionary()) == null) {
            known = column.build(Integer.BYTES, this::buildPresence);
            cache.trim();
        }
        return known != null ? known : column.codes(rows);
    }

    /**
     * For a segment. Empty if it has as many other kinds as it may, which then stay until the column leaves the cache.
     *
     * @param width as for a new one
     */
    public Optional<StretchTotals> totals(StretchTotals.Kind kind, int width) {
        column.use.noteNeed();
        Optional<StretchTotals> known = findTotals(kind);
        if (known.isEmpty() && totals.size() < MOST_TOTALS) {
            column.keepBetweenBuilds(() -> addTotals(kind, width));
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
        column.keep(() -> presence = packed);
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
            column.use.noteUse();
        } else if (column.isLarge()
                && !cache.isAside()
                && column.use.hasPaid(reads, source.rows())
                && column.hasRoomForSpareCodes()) {
            column.buildLater(() -> {
                column.build(CachedColumn.BYTES_TO_BUILD_CODES, () -> buildSerials(load));
                cache.trim();
            });
        }
        return known;
    }

    private Codes buildSerials(IOConsumer<Codes.Builder> load) throws IOException {
        Codes.Builder builder = new Codes.Builder(source.rows(), null);
        load.accept(builder);
        Codes packed = builder.pack();
        column.keep(() -> serials = packed);
        return packed;
    }

    /** For text without codes. Empty unless its field's dictionary has outgrown the {@linkplain ColumnCache#aside second cache}. */
    public Optional<KeywordHashes> hashes() {
        KeywordHashes known = hashes;
        if (known == null && field.isHashed()) {
            known = column.build(BYTES_TO_BUILD_HASHES, this::buildHashes);
            cache.trim();
        }
        return Optional.ofNullable(known);
    }

    private KeywordHashes buildHashes() throws IOException {
        KeywordHashes known = hashes;
        Optional<SortedDocValues> values = source.keywords(field.column());
        if (known != null || values.isEmpty()) {
            return known;
        }
        var built = new KeywordHashes(values.get(), source.rows());
        column.keep(() -> hashes = built);
        return built;
    }

    /** As {@link RowValues#readText}, where it has no codes but the source has its {@linkplain ColumnSource#keywords keywords}. */
    public int readKeywords(
            SortedDocValues values, int[] rows, int count, Object[] into, int offset, IntPredicate admits)
            throws IOException {
        column.use.noteNeed();
        Spellings known = spellings;
        long before = known == null ? 0 : known.bytes();
        Spellings used = known != null ? known : new Spellings(values.getValueCount(), cache.lendableBytes());
        int read = used.read(values, rows, count, into, offset, admits);
        if (used.bytes() > before) {
            column.keep(() -> spellings = used);
            cache.trim();
        }
        return read;
    }

    /** They serve one pass over the rows, and are not worth their room until the next. */
    void shedSpellings() {
        if (spellings != null) {
            column.keep(() -> spellings = null);
        }
    }

    boolean hasHashes() {
        return hashes != null;
    }

    /** Under the column's monitor, as is {@link #clear}. */
    long bytes() {
        return (hashes == null ? 0 : hashes.bytes())
                + (spellings == null ? 0 : spellings.bytes())
                + totals.stream().mapToLong(StretchTotals::bytes).sum()
                + (presence == null ? 0 : presence.bytes())
                + (serials == null ? 0 : serials.bytes());
    }

    void clear() {
        hashes = null;
        serials = null;
        presence = null;
        totals = List.of();
    }
}

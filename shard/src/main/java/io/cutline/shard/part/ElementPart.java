package io.cutline.shard.part;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.core.knob.Knob;
import io.cutline.core.settings.NodeSetting;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.RowSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;

/**
 * A view of a part whose rows are the elements of one nested field, in the order of the rows that hold them. So scans, cached columns and
 * postings serve a nested table as they do any other. Its sequence numbers are those of an {@link ElementShard}.
 *
 * <p>It stores nothing but where each holder's elements end, and which elements have been superseded. Both follow the part when it is read.
 */
public final class ElementPart extends Part {
    private static final long BYTES_PER_UNPACKED_CODE = 5;
    private static final long LEAST_ROOM_BYTES = 32 << 20;

    /** As many as merges put in a segment. Earlier builds put any number there, and so does a nested field that is mapped late. */
    private static final Knob MOST_ROWS = new Knob("element_part.most_rows", 4_000_000, 16);

    /** Of documents, or of the elements of the nested field around this one. */
    private final Part holders;

    private final List<String> nesting;
    private final Column counts;

    /** The columns so far of holders that are not sealed, which are loaded a few rows at a time. */
    private final Map<Column, Codes.Builder> growing = new ConcurrentHashMap<>();

    /** By holder, how many elements it and those before it have. */
    private volatile Codes ends;

    private Codes.Builder endsSoFar = new Codes.Builder(0, null);
    private volatile long endedThrough = -1;

    /** The document of the last element whose number was asked for. The next is usually near. */
    private volatile int lastNumbered;

    // Of a piece, the elements that it has of all that the holders do.
    private final int firstElement;
    private final int endElement;

    /** Null until a sealed one is first asked. */
    private volatile List<ElementPart> pieces;

    ElementPart(Part holders, List<String> nesting) {
        this(holders, nesting, 0, Integer.MAX_VALUE);
    }

    private ElementPart(Part holders, List<String> nesting, int firstElement, int endElement) {
        super(holders);
        this.firstElement = firstElement;
        this.endElement = endElement;
        this.holders = holders;
        this.nesting = nesting;
        counts = new Mapping.Field(nesting.getLast(), FieldType.NESTED)
                .within(around())
                .column();
        ends = endsSoFar.build();
        holders.columns().adopt(columns());
    }

    /** Itself, or else views of whole documents' elements, in order, each so short that its columns fit the heap. None is empty then. */
    List<ElementPart> pieces() {
        if (!(documents() instanceof Segment)) {
            return List.of(this);
        }
        if (pieces == null) {
            divide();
        }
        return pieces;
    }

    private synchronized void divide() {
        if (pieces != null) {
            return;
        }
        int most = MOST_ROWS.value();
        List<ElementPart> made = new ArrayList<>();
        for (int first = 0; rows() > most && first < rows(); first = made.getLast().endElement) {
            int last = first + Math.min(rows() - first, most / 2) - 1;
            made.add(new ElementPart(holders, nesting, first, firstOfDocument(documentOf(last, 0) + 1)));
            made.getLast().ends = ends;
        }
        pieces = made.isEmpty() ? List.of(this) : List.copyOf(made);
    }

    private List<String> around() {
        return nesting.subList(0, nesting.size() - 1);
    }

    /** Takes in the rows that the part has now, and their ends through this number of the documents, which it must have reached. */
    void follow(long seqNo) throws IOException {
        if (ends.size() < holders.rows() || endedThrough < seqNo) {
            synchronized (this) {
                addRows(holders.rows());
                endRows(seqNo);
            }
        }
    }

    private void addRows(int size) throws IOException {
        if (ends.size() >= size) {
            return;
        }
        Codes each = loadHolders(counts, size, null);
        long total = rows();
        for (int holder = ends.size(); holder < size; holder++) {
            total += each.isNull(holder) ? 0 : each.get(holder);
            if (total > Integer.MAX_VALUE) {
                throw ErrorCode.TOO_LARGE.error("a segment has too many elements of [", nesting.getLast(), "]");
            }
            if (holder == endsSoFar.size()) {
                endsSoFar.add(total);
            }
        }
        ends = isSealed() ? endsSoFar.pack() : endsSoFar.build();
        endsSoFar = isSealed() ? null : endsSoFar;
    }

    private void endRows(long seqNo) {
        if (endedThrough >= seqNo) {
            return;
        }
        EndVersions theirs = documents().endVersions();
        if (endedThrough < 0) {
            theirs.forEachThrough(
                    seqNo,
                    (document, at) ->
                            rowsOfDocument(document).forEach(row -> endings().inherit(row, ElementShard.firstOf(at))));
        } else {
            Arrays.stream(documents().endings().between(endedThrough, seqNo))
                    .boxed()
                    .sorted(Comparator.comparingLong(theirs::endOf))
                    .forEach(document -> rowsOfDocument(document)
                            .forEach(row -> endings().add(row, ElementShard.firstOf(theirs.endOf(document)))));
        }
        endedThrough = seqNo;
    }

    /**
     * For a scan, which holds its columns whatever the cache drops. A memtable's size does not bound those of its elements, since
     * an empty element has a row in every one.
     */
    public void requireRoomFor(int columns) {
        long mostBytes = Math.max(cache.budgetBytes() / 2, LEAST_ROOM_BYTES);
        if (!isSealed() && BYTES_PER_UNPACKED_CODE * rows() * columns > mostBytes) {
            throw ErrorCode.OUT_OF_MEMORY.error(
                    columns,
                    " columns of the ",
                    rows(),
                    " newest elements of [",
                    nesting.getLast(),
                    "] take more than ",
                    NodeSetting.MEMORY.key(),
                    " allows; read fewer columns");
        }
    }

    private IntStream rowsOfDocument(int document) {
        return IntStream.range(firstOfDocument(document), firstOfDocument(document + 1));
    }

    private IntStream rowsOf(int holder) {
        return IntStream.range(firstOf(holder), firstOf(holder + 1));
    }

    /** How many elements the holders before this one have. */
    public int firstOf(int holder) {
        return holder == 0 ? 0 : Math.clamp(ends.get(holder - 1), firstElement, endElement) - firstElement;
    }

    /** @param least no later than the answer, and usually near it */
    public int holderOf(int row, int least) {
        Codes known = ends;
        int element = firstElement + row;
        int low = least;
        int high = least;
        for (int step = 1; known.get(high) <= element; step *= 2) {
            low = high + 1;
            high = (int) Math.min(known.size() - 1, (long) high + step);
        }
        int first = low;
        return first + Codes.countThrough(holder -> known.get(first + holder), high - first, element);
    }

    @Override
    public int rows() {
        return firstOf(ends.size());
    }

    @Override
    public boolean isSealed() {
        return holders.isSealed();
    }

    @Override
    public long seqNo(int row) {
        int guess = lastNumbered;
        int document = documentOf(row, firstOfDocument(guess) <= row ? guess : 0);
        lastNumbered = document;
        return ElementShard.firstOf(documents().seqNo(document)) + row - firstOfDocument(document);
    }

    @Override
    public Codes seqNos() {
        int size = rows();
        Codes.Builder numbers = new Codes.Builder(size, null);
        IntStream.range(0, size).forEach(row -> numbers.add(seqNo(row)));
        return numbers.pack();
    }

    @Override
    public int rowsThrough(long number) {
        long seqNo = ElementShard.documentOf(number);
        int end = rowsThroughDocument(seqNo);
        return number == ElementShard.through(seqNo)
                ? end
                : (int) Math.min(end, rowsThroughDocument(seqNo - 1) + number - ElementShard.firstOf(seqNo) + 1);
    }

    private int rowsThroughDocument(long seqNo) {
        int through =
                holders instanceof ElementPart outer ? outer.rowsThroughDocument(seqNo) : holders.rowsThrough(seqNo);
        return firstOf(Math.min(through, ends.size()));
    }

    private boolean isOwn(Column column) {
        return column.depth() == nesting.size();
    }

    @Override
    public int rowsBefore(Column column) {
        return isOwn(column) ? rows() : firstOf(Math.min(holders.rowsBefore(column.in(around())), ends.size()));
    }

    @Override
    public boolean hasTerms(String column) {
        return !column.startsWith(nesting.getLast() + ".") && holders.hasTerms(column);
    }

    @Override
    public void collectTerms(String column, Set<String> terms, int from, int to, RowSet into) throws IOException {
        RowSet found = new RowSet();
        holders.collectTerms(column, terms, holderOf(from, 0), holderOf(to - 1, 0) + 1, found);
        Arrays.stream(found.takeAll())
                .flatMap(this::rowsOf)
                .filter(row -> from <= row && row < to)
                .forEach(into::add);
    }

    @Override
    public boolean load(Column column, int rows, Codes.Builder into) throws IOException {
        return !column.fullText() && !column.type().isArray() && loadField(column, rows, into);
    }

    @Override
    boolean loadField(Column column, int rows, Codes.Builder into) throws IOException {
        if (!isOwn(column)) {
            return loadRepeated(column.in(around()), rows, into);
        }
        Mapping.Field field = Mapping.Field.of(column);
        if (Table.isPosition(field)) {
            for (int row = into.size(), holder = 0; row < rows; row++) {
                holder = holderOf(row, holder);
                into.add(row - firstOf(holder) + 1L);
            }
            return true;
        }
        return new ElementReader(this, field).load(rows, into);
    }

    private boolean loadRepeated(Column theirs, int rows, Codes.Builder into) throws IOException {
        Codes each = loadHolders(theirs, holders.rows(), into.dictionary());
        for (int row = into.size(), holder = 0; each != null && row < rows; row++) {
            holder = holderOf(row, holder);
            if (each.isNull(holder)) {
                into.addNull();
            } else {
                into.add(each.get(holder));
            }
        }
        return each != null;
    }

    /** Null if the column gets no codes. */
    private Codes loadHolders(Column column, int size, Dictionary dictionary) throws IOException {
        // It is taken out while it is used, since two threads may load one column.
        Codes.Builder codes = growing.remove(column);
        if (codes == null || !Objects.equals(codes.dictionary(), dictionary)) {
            codes = new Codes.Builder(size, dictionary);
        }
        if (!holders.load(column, size, codes)) {
            return null;
        }
        Codes loaded = codes.build();
        if (!isSealed()) {
            growing.put(column, codes);
        }
        return loaded;
    }

    @Override
    public int readText(Column column, int[] rows, int count, Object[] into, int offset, IntPredicate admits)
            throws IOException {
        if (isOwn(column)) {
            return new ElementReader(this, Mapping.Field.of(column)).read(rows, count, into, offset, admits);
        }
        int[] places = new int[count];
        int[] distinct = new int[count];
        int size = 0;
        for (int i = 0, holder = 0; i < count; i++) {
            holder = holderOf(rows[i], holder);
            if (size == 0 || distinct[size - 1] != holder) {
                distinct[size++] = holder;
            }
            places[i] = size - 1;
        }
        Object[] values = new Object[size];
        int read = holders.readText(column.in(around()), distinct, size, values, 0, admits);
        for (int i = 0; i < count; i++) {
            // A value that is repeated is shared here, but not once it is sent.
            boolean repeats = i > 0 && places[i] == places[i - 1];
            if (places[i] >= read || (repeats && !admits.test(ElementReader.sizeOf(values[places[i]])))) {
                return i;
            }
            into[offset + i] = values[places[i]];
        }
        return count;
    }

    /** The part that has the documents. */
    Part documents() {
        return holders instanceof ElementPart outer ? outer.documents() : holders;
    }

    /** The row in {@link #documents} that an element is of. */
    int documentOf(int row, int least) {
        return holders instanceof ElementPart outer
                ? outer.documentOf(holderOf(row, outer.firstOfDocument(least)), least)
                : holderOf(row, least);
    }

    int firstOfDocument(int document) {
        return firstOf(holders instanceof ElementPart outer ? outer.firstOfDocument(document) : document);
    }

    @Override
    public int readBufferBytes() {
        return holders.readBufferBytes();
    }

    @Override
    public Newest newest(BytesRef id) {
        throw notDocuments();
    }

    @Override
    Sources sources() {
        throw notDocuments();
    }

    @Override
    int rowsThroughLastSourceOnly() {
        throw notDocuments();
    }

    @Override
    int readStoredText(String column, int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
        throw notDocuments();
    }

    @Override
    void loadVersions(int rows, Codes.Builder into) {
        throw notDocuments();
    }

    private UnsupportedOperationException notDocuments() {
        return new UnsupportedOperationException("the elements of " + nesting.getLast() + " are no documents");
    }
}

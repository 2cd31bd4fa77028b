package io.cutline.shard.part;

import io.cutline.core.data.Mapping;
import io.cutline.core.data.ObjectVector;
import io.cutline.shard.column.Codes;
import io.cutline.shard.document.ElementValues;
import io.cutline.shard.shape.Cell;
import io.cutline.shard.shape.ValueList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.util.BytesRef;

/**
 * Reads one field of a part's elements, for rows that rise: from a segment's {@link ElementLists}, and from the sources where there
 * are none, as in a memtable or before the field was mapped. For one thread.
 */
final class ElementReader {
    private static final int KEYWORDS_AT_ONCE = 128;

    private final ElementPart elements;
    private final Mapping.Field field;
    private final int firstListed;
    private final BinaryDocValues lists;
    private final Cell.Value listed = new Cell.Value();

    // Null until a source is read.
    private Part.Sources sources;
    private Function<byte[], List<Object>> parser;

    private int document;

    // The rows of that document that are still to come.
    private int next;
    private int end;

    // One of these has their values, or neither if all are null.
    private Iterator<Object> parsed;
    private ValueList list;

    ElementReader(ElementPart elements, Mapping.Field field) throws IOException {
        this.elements = elements;
        this.field = field;
        lists = elements.documents() instanceof Segment segment ? segment.listsOf(field) : null;
        firstListed = lists == null ? Integer.MAX_VALUE : elements.documents().rowsBefore(field.column());
    }

    /** As {@link Part#load}. */
    boolean load(int rows, Codes.Builder into) throws IOException {
        if (into.dictionary() != null) {
            return loadKeywords(rows, into);
        }
        for (int row = into.size(); row < rows; row++) {
            if (!into.addValue(valueOf(row))) {
                return false;
            }
        }
        return true;
    }

    /** A look-up waits for memory, and those of a batch wait together. */
    private boolean loadKeywords(int rows, Codes.Builder into) throws IOException {
        Queue<BytesRef> keywords = new ArrayDeque<>();
        boolean[] isNull = new boolean[KEYWORDS_AT_ONCE];
        while (into.size() < rows) {
            int count = Math.min(rows - into.size(), isNull.length);
            for (int i = 0; i < count; i++) {
                Object value = valueOf(into.size() + i);
                isNull[i] = value == null;
                if (value != null) {
                    keywords.add(
                            value instanceof BytesRef utf8 ? BytesRef.deepCopyOf(utf8) : new BytesRef((String) value));
                }
            }
            int[] codes = new int[keywords.size()];
            if (!into.dictionary().internAll(keywords::poll, codes)) {
                return false;
            }
            for (int i = 0, taken = 0; i < count; i++) {
                if (isNull[i]) {
                    into.addNull();
                } else {
                    into.add(codes[taken++]);
                }
            }
        }
        return true;
    }

    /** As {@link Part#readText}. */
    int read(int[] rows, int count, Object[] into, int offset, IntPredicate admits) throws IOException {
        for (int i = 0; i < count; i++) {
            Object found = valueOf(rows[i]);
            Object value = found instanceof BytesRef utf8 ? utf8.utf8ToString() : found;
            if (!admits.test(sizeOf(value))) {
                return i;
            }
            into[offset + i] = value;
        }
        return count;
    }

    /** In characters, or half the bytes of an array. */
    static int sizeOf(Object value) {
        return (int) Math.min(Integer.MAX_VALUE, ObjectVector.widthOf(value) / 2);
    }

    /** What is neither text nor an array may be given as its code, and text as UTF-8 that lasts until the next call. */
    private Object valueOf(int row) throws IOException {
        if (row >= end) {
            open(elements.documentOf(row, document));
        }
        Object value = null;
        for (; next <= row; next++) {
            if (parsed != null) {
                value = parsed.next();
            } else if (list != null && list.hasNext() && list.next(listed) && next == row) {
                value = listed.text() == null ? (Object) listed.code() : listed.text();
            }
        }
        return value;
    }

    private void open(int row) throws IOException {
        document = row;
        next = elements.firstOfDocument(row);
        end = elements.firstOfDocument(row + 1);
        if (row >= firstListed) {
            parsed = null;
            list = lists.advanceExact(row) ? new ValueList(lists.binaryValue()) : null;
            return;
        }
        if (sources == null) {
            sources = elements.documents().sources();
            parser = ElementValues.readerOf(field);
        }
        parsed = elements.documents().parse(row, sources.of(row), parser).iterator();
    }
}

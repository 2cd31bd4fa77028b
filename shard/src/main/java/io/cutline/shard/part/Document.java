package io.cutline.shard.part;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Version;
import io.cutline.shard.column.Coding;
import io.cutline.shard.document.Cells;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * One version of a document before it is flushed, as a passing view of its bytes in a memtable's {@link DocumentPages}:
 *
 * <pre>
 * header   where the values, the id, the source and the version begin
 * bits     one for each field that has a value, or an empty document of a wide mapping would take thousands of times its size
 * values   a kind, and then a number's code or a text's place and length. Most texts lie in the source
 * id, source, term and version, and the texts that the source spells otherwise
 * </pre>
 */
public final class Document {
    static final int ID = 0;
    static final int SOURCE = 1;

    private static final int FIRST_VALUE = 2;

    private static final int VALUES_AT = 0;
    private static final int ID_AT = Integer.BYTES;
    private static final int SOURCE_AT = 2 * Integer.BYTES;
    private static final int VERSION_AT = 3 * Integer.BYTES;
    private static final int HEADER_BYTES = 4 * Integer.BYTES;
    private static final int VALUE_BYTES = 1 + Long.BYTES;

    private final byte[] page;
    private final int start;
    private final long seqNo;

    Document(byte[] page, int start, long seqNo) {
        this.page = page;
        this.start = start;
        this.seqNo = seqNo;
    }

    static int sizeOf(BytesRef id, Version version, Cells cells) {
        int size = idPlaceOf(cells)
                + id.length
                + cells.source().length
                + sizeOf(version.term())
                + sizeOf(version.number());
        for (int position = 0; position < cells.size(); position++) {
            size += cells.isApart(position) ? cells.text(position).length : 0;
        }
        return size;
    }

    private static int sizeOf(long number) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number | 1), 7);
    }

    private static int valuesPlaceOf(Cells cells) {
        return HEADER_BYTES + Long.BYTES * Math.ceilDiv(cells.size(), Long.SIZE);
    }

    private static int idPlaceOf(Cells cells) {
        int place = valuesPlaceOf(cells);
        for (int position = 0; position < cells.size(); position++) {
            place += cells.kind(position) == Cells.NONE ? 0 : VALUE_BYTES;
        }
        return place;
    }

    /** Fills in {@link #sizeOf} bytes, which must be zero. */
    void write(BytesRef id, Version version, Cells cells) {
        int idPlace = idPlaceOf(cells);
        int sourcePlace = idPlace + id.length;
        setInt(VALUES_AT, valuesPlaceOf(cells));
        setInt(ID_AT, idPlace);
        setInt(SOURCE_AT, sourcePlace);
        setInt(VERSION_AT, sourcePlace + cells.source().length);
        ByteArrayDataOutput rest = new ByteArrayDataOutput(page, start + idPlace, page.length - start - idPlace);
        rest.writeBytes(id.bytes, id.offset, id.length);
        rest.writeBytes(cells.source(), 0, cells.source().length);
        try {
            rest.writeVLong(version.term());
            rest.writeVLong(version.number());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int at = start + valuesPlaceOf(cells);
        for (int position = 0; position < cells.size(); position++) {
            byte kind = cells.kind(position);
            if (kind == Cells.NONE) {
                continue;
            }
            long content = cells.code(position);
            if (kind == Cells.TEXT) {
                BytesRef text = cells.text(position);
                int place = sourcePlace + text.offset;
                if (cells.isApart(position)) {
                    place = rest.getPosition() - start;
                    rest.writeBytes(text.bytes, text.offset, text.length);
                }
                content = (long) place << Integer.SIZE | text.length;
            }
            page[start + HEADER_BYTES + position / Byte.SIZE] |= (byte) (1 << position % Byte.SIZE);
            page[at] = kind;
            BitUtil.VH_LE_LONG.set(page, at + 1, content);
            at += VALUE_BYTES;
        }
    }

    long seqNo() {
        return seqNo;
    }

    Version version() {
        int at = start + intAt(VERSION_AT);
        ByteArrayDataInput in = new ByteArrayDataInput(page, at, page.length - at);
        return new Version(seqNo, in.readVLong(), in.readVLong());
    }

    String id() {
        return text(idBytes());
    }

    /** Shares the page's memory, as does {@link #source}. */
    BytesRef idBytes() {
        return new BytesRef(page, start + intAt(ID_AT), intAt(SOURCE_AT) - intAt(ID_AT));
    }

    BytesRef source() {
        return new BytesRef(page, start + intAt(SOURCE_AT), intAt(VERSION_AT) - intAt(SOURCE_AT));
    }

    String sourceText() {
        return text(source());
    }

    /** -1 if the mapping lacks the column. */
    static int position(Mapping mapping, String column) {
        int position = mapping.fields().size() - 1;
        while (position >= 0 && !mapping.fields().get(position).name().equals(column)) {
            position--;
        }
        return position;
    }

    /** Null if the document lacks it, as it does any position outside its mapping. */
    Object value(int position) {
        return switch (kind(position)) {
            case Cells.NONE -> null;
            case Cells.TEXT -> text(utf8(position));
            case Cells.DOUBLE -> Coding.toDouble(code(position));
            case Cells.BOOLEAN -> code(position) != 0;
            default -> code(position);
        };
    }

    boolean hasValue(int position) {
        return position >= 0
                && wordAt(position) < intAt(VALUES_AT)
                && (longAt(wordAt(position)) & (1L << position)) != 0;
    }

    boolean isText(int position) {
        return kind(position) == Cells.TEXT;
    }

    /** Of a value that is there and is no text, as {@link Coding} gives it. */
    long code(int position) {
        return longAt(placeOf(position) + 1);
    }

    /** Of a value that is text. It shares the page's memory. */
    BytesRef utf8(int position) {
        long content = longAt(placeOf(position) + 1);
        return new BytesRef(page, start + (int) (content >>> Integer.SIZE), (int) content);
    }

    /** -1 for a position of -1. */
    static int cellOf(int position) {
        return position < 0 ? -1 : FIRST_VALUE + position;
    }

    /** Of a text. 0 for anything else. */
    int sizeOfCell(int cell) {
        return switch (cell) {
            case ID -> idBytes().length;
            case SOURCE -> source().length;
            default -> isText(cell - FIRST_VALUE) ? utf8(cell - FIRST_VALUE).length : 0;
        };
    }

    /** What it takes when each text has a copy of its own, as in Lucene's buffers. */
    int sizeInBytes() {
        int size = intAt(VERSION_AT);
        for (int place = intAt(VALUES_AT); place < intAt(ID_AT); place += VALUE_BYTES) {
            size += page[start + place] == Cells.TEXT ? (int) longAt(place + 1) : 0;
        }
        return size;
    }

    private byte kind(int position) {
        return hasValue(position) ? page[start + placeOf(position)] : Cells.NONE;
    }

    /** Of a value that is there. */
    private int placeOf(int position) {
        int before = Long.bitCount(longAt(wordAt(position)) & ((1L << position) - 1));
        for (int at = HEADER_BYTES; at < wordAt(position); at += Long.BYTES) {
            before += Long.bitCount(longAt(at));
        }
        return intAt(VALUES_AT) + VALUE_BYTES * before;
    }

    private static int wordAt(int position) {
        return HEADER_BYTES + position / Long.SIZE * Long.BYTES;
    }

    private static String text(BytesRef utf8) {
        return new String(utf8.bytes, utf8.offset, utf8.length, StandardCharsets.UTF_8);
    }

    private void setInt(int place, int value) {
        BitUtil.VH_LE_INT.set(page, start + place, value);
    }

    private int intAt(int place) {
        return (int) BitUtil.VH_LE_INT.get(page, start + place);
    }

    private long longAt(int place) {
        return (long) BitUtil.VH_LE_LONG.get(page, start + place);
    }
}

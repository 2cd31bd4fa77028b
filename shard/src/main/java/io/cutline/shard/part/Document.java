package io.cutline.shard.part;

import io.cutline.core.data.Mapping;
import io.cutline.core.data.SqlArray;
import io.cutline.shard.Version;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/**
 * One version of a document, before it is flushed. It outlives several collections, whose pauses go by the number of
 * objects that they copy, so it is packed into one array: the version, where the offsets are, a bit for each cell that is there,
 * those cells' offsets, and the cells. Those are the id, the source and the values. A value is a tag and its bytes. Null takes only
 * its bit, or an empty document of a wide mapping would take thousands of times its size.
 */
public final class Document {
    private static final int OFFSETS_PLACE_AT = 3 * Long.BYTES;
    private static final int BITS_AT = OFFSETS_PLACE_AT + Integer.BYTES;
    static final int ID = 0;
    static final int SOURCE = 1;
    private static final int FIRST_VALUE = 2;

    private static final byte TEXT = 0;
    private static final byte LONG = 1;
    private static final byte DOUBLE = 2;
    private static final byte BOOLEAN = 3;

    private final byte[] packed;

    /** @param values by position in the mapping that it was written under, which may be shorter than today's */
    public Document(String id, Version version, byte[] source, Object[] values) {
        byte[] idBytes = id.getBytes(StandardCharsets.UTF_8);
        byte[][] texts = new byte[values.length][];
        long[] bits = new long[Math.ceilDiv(FIRST_VALUE + values.length, Long.SIZE)];
        bits[0] = (1 << ID) | (1 << SOURCE);
        int cells = FIRST_VALUE;
        int size = idBytes.length + source.length;
        for (int i = 0; i < values.length; i++) {
            if (isStored(values[i])) {
                texts[i] = values[i] instanceof String text ? utf8Of(text) : null;
                size += 1 + (texts[i] == null ? Long.BYTES : texts[i].length);
                bits[cellOf(i) / Long.SIZE] |= 1L << cellOf(i);
                cells++;
            }
        }
        int offsetsAt = BITS_AT + Long.BYTES * bits.length;
        int cellsAt = offsetsAt + Integer.BYTES * (cells + 1);
        packed = new byte[cellsAt + size];
        ByteBuffer head = ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
        ByteBuffer out = ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN).position(cellsAt);
        head.putLong(version.seqNo())
                .putLong(version.term())
                .putLong(version.number())
                .putInt(offsetsAt);
        for (long word : bits) {
            head.putLong(word);
        }
        head.putInt(cellsAt)
                .putInt(out.put(idBytes).position())
                .putInt(out.put(source).position());
        for (int i = 0; i < values.length; i++) {
            if (isStored(values[i])) {
                switch (values[i]) {
                    case String _ -> out.put(TEXT).put(texts[i]);
                    case Double number -> out.put(DOUBLE).putDouble(number);
                    case Boolean flag -> out.put(BOOLEAN).putLong(flag ? 1 : 0);
                    default -> out.put(LONG).putLong((Long) values[i]);
                }
                head.putInt(out.position());
            }
        }
    }

    /** An array is read from the source. */
    private static boolean isStored(Object value) {
        return value != null && !(value instanceof SqlArray);
    }

    /** The library's own way first allocates three bytes for each character. */
    private static byte[] utf8Of(String text) {
        if (text.length() <= IndexWriter.MAX_TERM_LENGTH) {
            return text.getBytes(StandardCharsets.UTF_8);
        }
        byte[] bytes = new byte[UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length())];
        UnicodeUtil.UTF16toUTF8(text, 0, text.length(), bytes);
        return bytes;
    }

    long seqNo() {
        return longAt(0);
    }

    Version version() {
        return new Version(seqNo(), longAt(Long.BYTES), longAt(2 * Long.BYTES));
    }

    String id() {
        return text(start(ID), end(ID));
    }

    /** Shares the document's memory, as does {@link #source}. */
    BytesRef idBytes() {
        return cell(ID);
    }

    BytesRef source() {
        return cell(SOURCE);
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
        int cell = FIRST_VALUE + position;
        if (position < 0 || !has(cell)) {
            return null;
        }
        int tagAt = start(cell);
        return switch (packed[tagAt]) {
            case TEXT -> text(tagAt + 1, end(cell));
            case DOUBLE -> Double.longBitsToDouble(longAt(tagAt + 1));
            case BOOLEAN -> longAt(tagAt + 1) != 0;
            default -> longAt(tagAt + 1);
        };
    }

    boolean hasValue(int position) {
        return has(cellOf(position));
    }

    boolean isText(int position) {
        return hasValue(position) && packed[start(cellOf(position))] == TEXT;
    }

    /** Of a value that is text. It shares the document's memory. */
    BytesRef utf8(int position) {
        BytesRef tagged = cell(cellOf(position));
        return new BytesRef(packed, tagged.offset + 1, tagged.length - 1);
    }

    String sourceText() {
        return text(start(SOURCE), end(SOURCE));
    }

    /** -1 for a position of -1. */
    static int cellOf(int position) {
        return position < 0 ? -1 : FIRST_VALUE + position;
    }

    /** 0 if the document lacks it. */
    int sizeOfCell(int cell) {
        return cell < 0 || !has(cell) ? 0 : end(cell) - start(cell);
    }

    int sizeInBytes() {
        return packed.length;
    }

    private BytesRef cell(int cell) {
        return new BytesRef(packed, start(cell), end(cell) - start(cell));
    }

    private boolean has(int cell) {
        return wordAt(cell) < intAt(OFFSETS_PLACE_AT) && (longAt(wordAt(cell)) & (1L << cell)) != 0;
    }

    private int start(int cell) {
        return intAt(offsetAt(cell));
    }

    private int end(int cell) {
        return intAt(offsetAt(cell) + Integer.BYTES);
    }

    /** Of a cell that is there. */
    private int offsetAt(int cell) {
        int before = Long.bitCount(longAt(wordAt(cell)) & ((1L << cell) - 1));
        for (int at = BITS_AT; at < wordAt(cell); at += Long.BYTES) {
            before += Long.bitCount(longAt(at));
        }
        return intAt(OFFSETS_PLACE_AT) + Integer.BYTES * before;
    }

    private static int wordAt(int cell) {
        return BITS_AT + cell / Long.SIZE * Long.BYTES;
    }

    private String text(int from, int to) {
        return new String(packed, from, to - from, StandardCharsets.UTF_8);
    }

    private int intAt(int offset) {
        return (int) BitUtil.VH_LE_INT.get(packed, offset);
    }

    private long longAt(int offset) {
        return (long) BitUtil.VH_LE_LONG.get(packed, offset);
    }
}

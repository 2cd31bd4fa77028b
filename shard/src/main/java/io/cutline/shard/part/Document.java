package io.cutline.shard.part;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Version;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * One version of a document, before it is flushed. It outlives several collections, whose pauses go by the number of
 * objects that they copy, so it is packed into one array: the version, the number of cells, where each cell ends, and the
 * cells. Those are the id, the source and the values. A value is a tag and its bytes, or nothing for null.
 */
public final class Document {
    private static final int CELL_COUNT_AT = 3 * Long.BYTES;
    private static final int ENDS_AT = CELL_COUNT_AT + Integer.BYTES;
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
        int cells = FIRST_VALUE + values.length;
        byte[] idBytes = id.getBytes(StandardCharsets.UTF_8);
        byte[][] texts = new byte[values.length][];
        int size = endAt(cells) + idBytes.length + source.length;
        for (int i = 0; i < values.length; i++) {
            if (values[i] instanceof String text) {
                texts[i] = text.getBytes(StandardCharsets.UTF_8);
                size += 1 + texts[i].length;
            } else if (values[i] != null) {
                size += 1 + Long.BYTES;
            }
        }
        ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        out.putLong(version.seqNo())
                .putLong(version.term())
                .putLong(version.number())
                .putInt(cells);
        out.position(endAt(cells));
        endCell(out.put(idBytes), ID);
        endCell(out.put(source), SOURCE);
        for (int i = 0; i < values.length; i++) {
            switch (values[i]) {
                case null -> {}
                case String _ -> out.put(TEXT).put(texts[i]);
                case Double number -> out.put(DOUBLE).putDouble(number);
                case Boolean flag -> out.put(BOOLEAN).putLong(flag ? 1 : 0);
                default -> out.put(LONG).putLong((Long) values[i]);
            }
            endCell(out, FIRST_VALUE + i);
        }
        packed = out.array();
    }

    private static void endCell(ByteBuffer out, int cell) {
        out.putInt(endAt(cell), out.position());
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
        if (position < 0 || cell >= intAt(CELL_COUNT_AT) || start(cell) == end(cell)) {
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
        return cell < 0 || cell >= intAt(CELL_COUNT_AT) ? 0 : end(cell) - start(cell);
    }

    int sizeInBytes() {
        return packed.length;
    }

    private BytesRef cell(int cell) {
        return new BytesRef(packed, start(cell), end(cell) - start(cell));
    }

    private int start(int cell) {
        return cell == 0 ? endAt(intAt(CELL_COUNT_AT)) : end(cell - 1);
    }

    private int end(int cell) {
        return intAt(endAt(cell));
    }

    private static int endAt(int cell) {
        return ENDS_AT + Integer.BYTES * cell;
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

package io.cutline.shard.document;

import io.cutline.core.data.SqlArray;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.UnicodeUtil;

/** A source, and the values that a row stores of it, by position in the mapping and unboxed. An array is left in the source. */
public final class Cells {
    public static final byte NONE = 0;
    public static final byte LONG = 1;
    public static final byte DOUBLE = 2;
    public static final byte BOOLEAN = 3;
    public static final byte TEXT = 4;

    private final byte[] source;
    private final byte[] kinds;

    /** A number's code, or where a text lies in the source. */
    private final long[] contents;

    /** The texts that do not lie in the source as they are. Null if there is none. */
    private byte[][] spelled;

    Cells(byte[] source, int size) {
        this.source = source;
        kinds = new byte[size];
        contents = new long[size];
    }

    /** @param values boxed as their columns are */
    public static Cells of(byte[] source, Object[] values) {
        Cells cells = new Cells(source, values.length);
        for (int position = 0; position < values.length; position++) {
            cells.setBoxed(position, values[position]);
        }
        return cells;
    }

    void setBoxed(int position, Object value) {
        switch (value) {
            case null -> {}
            case SqlArray _ -> {}
            case Double number -> setDouble(position, number);
            case Boolean flag -> set(position, BOOLEAN, flag ? 1 : 0);
            case String text -> {
                spelled = spelled == null ? new byte[kinds.length][] : spelled;
                spelled[position] = utf8Of(text);
                kinds[position] = TEXT;
            }
            default -> set(position, LONG, (Long) value);
        }
    }

    void setDouble(int position, double number) {
        set(position, DOUBLE, NumericUtils.doubleToSortableLong(number));
    }

    void setText(int position, int from, int to) {
        set(position, TEXT, (long) from << Integer.SIZE | (to - from));
    }

    void set(int position, byte kind, long content) {
        kinds[position] = kind;
        contents[position] = content;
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

    public byte[] source() {
        return source;
    }

    public int size() {
        return kinds.length;
    }

    public byte kind(int position) {
        return kinds[position];
    }

    /** Of anything but a text, as a column codes it. */
    public long code(int position) {
        return contents[position];
    }

    /** Whether a text has bytes of its own. Otherwise it shares the source's. */
    public boolean isApart(int position) {
        return spelled != null && spelled[position] != null;
    }

    public BytesRef text(int position) {
        return isApart(position)
                ? new BytesRef(spelled[position])
                : new BytesRef(source, (int) (contents[position] >>> Integer.SIZE), (int) contents[position]);
    }

    boolean hasSameValues(Cells other) {
        for (int position = 0; position < size(); position++) {
            if (kind(position) != other.kind(position)
                    || (kind(position) == TEXT
                            ? !text(position).bytesEquals(other.text(position))
                            : code(position) != other.code(position))) {
                return false;
            }
        }
        return true;
    }
}

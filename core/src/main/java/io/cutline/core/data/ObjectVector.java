package io.cutline.core.data;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collection;

/**
 * Text, numerics, intervals, reals, JSON and arrays. A NULL row holds null.
 *
 * <p>Keywords may be held as {@link CodedText}, short text as {@link Utf8Text}, and numerics as {@link Decimals}. Whoever has no use for those asks for the {@link #values}, which are then spelled out.
 */
public final class ObjectVector implements Vector {
    private final Type type;
    private final CodedText coded;
    private final Decimals decimals;
    private final Utf8Text utf8;

    /** Taken once, since the dictionary may grow between a charge and its release. */
    private final long codedBytes;

    /** Null while what is held in another form has not been spelled out. */
    private volatile Object[] values;

    /** 0 until they have been measured, which fetches each of them. */
    private volatile long boxedBytes;

    public ObjectVector(Type type, Object[] values) {
        this.type = type;
        this.coded = null;
        decimals = null;
        utf8 = null;
        codedBytes = 0;
        this.values = values;
    }

    public ObjectVector(Decimals decimals) {
        type = Type.NUMERIC;
        coded = null;
        this.decimals = decimals;
        utf8 = null;
        codedBytes = 0;
    }

    public ObjectVector(CodedText coded) {
        this.type = Type.TEXT;
        this.coded = coded;
        decimals = null;
        utf8 = null;
        codedBytes = coded.sizeInBytes();
    }

    public ObjectVector(Utf8Text utf8) {
        type = Type.TEXT;
        coded = null;
        decimals = null;
        this.utf8 = utf8;
        codedBytes = 0;
    }

    /** Distinct texts, coded by a dictionary of their own. */
    public static ObjectVector ofFew(Collection<String> texts) {
        Vocabulary own = new Vocabulary();
        return new ObjectVector(
                new CodedText(own, texts.stream().mapToInt(own::add).toArray()));
    }

    /** Null unless the vector is coded text. */
    public static CodedText codesOf(Vector vector) {
        return vector instanceof ObjectVector objects ? objects.coded : null;
    }

    /** Null unless the vector is held so, and nobody has needed its strings. Once made, those are cheaper to go on with. */
    public static Utf8Text utf8Of(Vector vector) {
        return vector instanceof ObjectVector objects && objects.values == null ? objects.utf8 : null;
    }

    /** The vector as UTF-8, or null unless it is text that is held so or coded. It makes no string. */
    public static Utf8Text toUtf8(Vector vector) {
        CodedText text = codesOf(vector);
        return text != null ? text.toUtf8() : vector instanceof ObjectVector objects ? objects.utf8 : null;
    }

    /** As {@link #toUtf8} for any vector of text, whose strings it encodes. Null if one is too long. */
    public static Utf8Text encoded(Vector text) {
        Utf8Text known = toUtf8(text);
        if (known != null || text.size() > Utf8Text.MOST_ROWS) {
            return known;
        }
        Utf8Text.Builder all = new Utf8Text.Builder(text.size());
        for (int row = 0; row < text.size(); row++) {
            if (!all.add((String) text.get(row))) {
                return null;
            }
        }
        return all.finish();
    }

    /** Whether it is held in a form that has no wide values. */
    public boolean isNarrow() {
        return coded != null || utf8 != null || decimals != null;
    }

    /** Null unless the vector is held so. */
    public static Decimals decimalsOf(Vector vector) {
        return vector instanceof ObjectVector objects ? objects.decimals : null;
    }

    /** The same values, held as objects, and counted so. For whoever keeps many rows and reads them often. */
    public static Vector spelled(Vector vector) {
        return codesOf(vector) == null ? vector : new ObjectVector(Type.TEXT, ((ObjectVector) vector).values());
    }

    @Override
    public Type type() {
        return type;
    }

    public Object[] values() {
        Object[] known = values;
        if (known == null) {
            known = coded != null ? coded.spell() : utf8 != null ? utf8.spell() : decimals.boxed();
            values = known;
        }
        return known;
    }

    @Override
    public int size() {
        if (utf8 != null) {
            return utf8.rows();
        }
        return coded != null
                ? coded.codes().length
                : decimals != null ? decimals.units().size() : values.length;
    }

    @Override
    public boolean isNull(int row) {
        if (decimals != null) {
            return decimals.units().isNull(row);
        } else if (utf8 != null) {
            return utf8.isNull(row);
        }
        return coded != null ? coded.codes()[row] == TextDictionary.NONE : values[row] == null;
    }

    @Override
    public Object get(int row) {
        Object[] known = values;
        if (known != null) {
            return known[row];
        }
        return coded != null ? coded.get(row) : utf8 != null ? utf8.get(row) : decimals.get(row);
    }

    @Override
    public ObjectVector gather(int[] rows, int count) {
        if (coded != null) {
            return new ObjectVector(coded.gather(rows, count));
        } else if (decimals != null) {
            return new ObjectVector(new Decimals(decimals.units().gather(rows, count), decimals.scale()));
        } else if (values == null && count <= Utf8Text.MOST_ROWS) {
            return new ObjectVector(utf8.gather(rows, count));
        }
        Object[] all = values();
        Object[] picked = new Object[count];
        for (int i = 0; i < count; i++) {
            picked[i] = rows[i] < 0 ? null : all[rows[i]];
        }
        return new ObjectVector(type, picked);
    }

    @Override
    public Vector slice(int from, int to) {
        if (utf8 != null && values == null) {
            return new ObjectVector(utf8.slice(from, to));
        }
        return coded != null
                ? new ObjectVector(new CodedText(coded.dictionary(), Arrays.copyOfRange(coded.codes(), from, to)))
                : Vector.super.slice(from, to);
    }

    @Override
    public long sizeInBytes() {
        if (coded != null) {
            return codedBytes;
        } else if (decimals != null) {
            // They may yet be boxed.
            return 64 + (52L + Decimals.MAX_SCALE) * size();
        } else if (utf8 != null) {
            // It may yet be spelled out.
            return 64 + 52L * size() + 2L * utf8.start(size());
        }
        if (boxedBytes == 0) {
            boxedBytes = measure(values);
        }
        return boxedBytes;
    }

    @Override
    public long heldBytes() {
        return utf8 != null && values == null ? utf8.heapBytes() : sizeInBytes();
    }

    private static long measure(Object[] all) {
        long bytes = 64 + 52L * all.length;
        for (Object value : all) {
            bytes += widthOf(value);
        }
        return bytes;
    }

    /** What a boxed value takes beyond the least that any takes, in memory or written out. It errs high. */
    public static long widthOf(Object value) {
        if (value instanceof String text) {
            return 2L * text.length();
        }
        if (value instanceof SqlArray array) {
            return array.width();
        }
        return value instanceof BigDecimal number ? Math.max(number.precision(), number.scale()) : 0;
    }
}

package io.cutline.shard.numbering;

import com.google.common.hash.Hashing;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.column.Coding;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The keys of consecutive numbers.
 *
 * @param lengths one for each number from {@code from} on, or {@link #NULL}
 * @param bytes the keys side by side: text as UTF-8, and anything else as its {@linkplain #codeAt code}
 */
public record KeysByNumber(NumberingName name, int from, int[] lengths, byte[] bytes) {
    /** In place of a length, for a row that has no key. */
    public static final int NULL = -1;

    /** Of so many numbers, or of fewer if their keys reach so many bytes. */
    static KeysByNumber of(NumberingName name, int from, int most, KeyList.Keys keys, int enoughBytes)
            throws IOException {
        int[] lengths = new int[most];
        BytesRefBuilder bytes = new BytesRefBuilder();
        int count = 0;
        for (; count < lengths.length && bytes.length() < enoughBytes; count++) {
            BytesRef key = keys.at(from + count);
            lengths[count] = key == null ? NULL : key.length;
            if (key != null) {
                bytes.append(key);
            }
        }
        return new KeysByNumber(
                name, from, Arrays.copyOf(lengths, count), Arrays.copyOf(bytes.bytes(), bytes.length()));
    }

    /** Without the numbers below this one, which may be all of them. */
    public KeysByNumber startingAt(int number) {
        if (number <= from) {
            return this;
        }
        int skipped = Math.min(number - from, lengths.length);
        int offset = Arrays.stream(lengths, 0, skipped)
                .map(length -> Math.max(0, length))
                .sum();
        return new KeysByNumber(
                name,
                number,
                Arrays.copyOfRange(lengths, skipped, lengths.length),
                Arrays.copyOfRange(bytes, offset, bytes.length));
    }

    /** The first number that it does not spell. */
    public int to() {
        return from + lengths.length;
    }

    /** The {@link Coding} of a key that is not text. */
    public static long codeAt(byte[] bytes, int offset) {
        return (long) BitUtil.VH_LE_LONG.get(bytes, offset);
    }

    /** The digest of the same keys and one more. It is stored, and the same on every node. */
    public static long digestAfter(long digest, byte[] bytes, int offset, int length) {
        long hash = length == NULL
                ? 1
                : Hashing.farmHashFingerprint64()
                        .hashBytes(bytes, offset, length)
                        .asLong();
        return Values.mix(digest) + hash;
    }

    public Vector toVector(Type type) {
        VectorBuilder keys = new VectorBuilder(type, lengths.length);
        int offset = 0;
        for (int length : lengths) {
            if (length == NULL) {
                keys.addNull();
                continue;
            }
            add(type, bytes, offset, length, keys);
            offset += length;
        }
        return keys.build();
    }

    /** Every spelling of the values that are not NULL. A double's zero has two. */
    static Set<BytesRef> keysOf(Vector values) {
        Set<BytesRef> keys = new HashSet<>();
        for (int row = 0; row < values.size(); row++) {
            switch (values.get(row)) {
                case null -> {}
                case String text -> keys.add(new BytesRef(text));
                case Double number
                when number == 0 -> keys.addAll(List.of(ofCode(Coding.of(0.0)), ofCode(Coding.of(-0.0))));
                case Object other -> keys.add(ofCode(Coding.of(other)));
            }
        }
        return keys;
    }

    /** How a key that is not text is spelled. */
    public static BytesRef ofCode(long code) {
        BytesRef key = new BytesRef(new byte[Long.BYTES]);
        BitUtil.VH_LE_LONG.set(key.bytes, 0, code);
        return key;
    }

    /** For a key that is not NULL. */
    static void add(Type type, byte[] bytes, int offset, int length, VectorBuilder into) {
        switch (type.storage()) {
            case LONG -> into.addLong(codeAt(bytes, offset));
            case DOUBLE -> into.addDouble(Coding.toDouble(codeAt(bytes, offset)));
            case OBJECT -> into.add(new String(bytes, offset, length, StandardCharsets.UTF_8));
        }
    }
}

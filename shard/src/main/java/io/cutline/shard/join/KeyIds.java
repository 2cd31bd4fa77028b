package io.cutline.shard.join;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.numbering.KeysByNumber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;

/**
 * Gives each distinct key of a column a small number on this node, its id, for good. A keyword's is its code in the field's
 * dictionary. Thread-safe, and readers take no lock.
 */
public final class KeyIds {
    /** The id of NULL, and of a key that has none. */
    public static final int NONE = TextDictionary.NONE;

    private static final int KEYS_AT_ONCE = 1 << 19;
    private static final int KEYS_PER_THREAD = 1 << 15;
    private static final int MOST_THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());
    private static final long MINUS_ZERO = Coding.of(-0.0);
    private static final long ZERO = Coding.of(0.0);

    private final Type type;

    // One of these is null.
    private final Dictionary dictionary;
    private final CodeDictionary numbers;

    public KeyIds(SharedField field, ColumnCache cache) {
        this(
                field.column().type(),
                field.dictionary(),
                field.dictionary() == null ? new CodeDictionary(List.of(), cache::hasRoomFor) : null);
    }

    public KeyIds(Type type, Dictionary dictionary, CodeDictionary numbers) {
        this.type = type;
        this.dictionary = dictionary;
        this.numbers = numbers;
    }

    /** Null if the keys are text. */
    public CodeDictionary numbers() {
        return numbers;
    }

    /** Null unless the keys are text. */
    public Dictionary dictionary() {
        return dictionary;
    }

    /** Whether each key has the same id in both. */
    public boolean agreesWith(KeyIds other) {
        return dictionary != null ? dictionary.equals(other.dictionary) : numbers.equals(other.numbers);
    }

    /** Equal values must have one id. */
    private long canonical(long code) {
        return type == Type.DOUBLE && code == MINUS_ZERO ? ZERO : code;
    }

    /** The id of a code of the column, which is given one if need be. */
    public int intern(long code) {
        return require(dictionary != null ? (int) code : numbers.intern(canonical(code)));
    }

    /** As {@link #intern(long)}, in place, for each code but those at the positions that are NULL. */
    public void internEach(long[] codes, int count, IntPredicate isNull) {
        long[] given = numbers == null ? codes : Arrays.copyOf(codes, count);
        findEach(codes, count);
        for (int i = 0; i < count; i++) {
            codes[i] = isNull.test(i) ? NONE : codes[i] == NONE ? intern(given[i]) : codes[i];
        }
    }

    public int intern(String text) {
        return require(dictionary.intern(text));
    }

    /** The id of each of some keys, none of which is NULL. */
    public int[] intern(Vector keys) {
        int[] ids = find(keys).clone();
        for (int row = 0; row < ids.length; row++) {
            if (ids[row] == NONE) {
                ids[row] = dictionary != null ? intern((String) keys.get(row)) : intern(Coding.of(keys.get(row)));
            }
        }
        return ids;
    }

    /** The id of each key of another node. */
    public int[] intern(KeysByNumber spelling) {
        int[] lengths = spelling.lengths();
        int[] present = new int
                [(int) Arrays.stream(lengths)
                        .filter(length -> length != KeysByNumber.NULL)
                        .count()];
        if (dictionary != null) {
            internTexts(spelling, present);
        } else {
            Arrays.setAll(present, i -> intern(KeysByNumber.codeAt(spelling.bytes(), Long.BYTES * i)));
        }
        int[] ids = new int[lengths.length];
        for (int i = 0, next = 0; i < ids.length; i++) {
            ids[i] = lengths[i] == KeysByNumber.NULL ? NONE : present[next++];
        }
        return ids;
    }

    /** Many are shared among threads, since nearly every step of a look-up misses the CPU's cache. */
    private void internTexts(KeysByNumber spelling, int[] into) {
        int[] starts = new int[into.length + 1];
        int count = 0;
        for (int length : spelling.lengths()) {
            if (length != KeysByNumber.NULL) {
                starts[count + 1] = starts[count++] + length;
            }
        }
        int pieces = Math.ceilDiv(count, KEYS_PER_THREAD);
        CpuScheduler.forEach(
                pieces, piece -> internTexts(spelling.bytes(), starts, piece * KEYS_PER_THREAD, into), share -> {
                    for (int helper = 1; helper < Math.min(pieces, MOST_THREADS); helper++) {
                        Thread.ofPlatform().name("numbers").daemon().start(share);
                    }
                });
    }

    private void internTexts(byte[] bytes, int[] starts, int from, int[] into) {
        int[] ids = new int[Math.min(KEYS_PER_THREAD, into.length - from)];
        int[] next = {from};
        BytesRef text = new BytesRef(bytes, 0, 0);
        BytesRefIterator texts = () -> {
            text.offset = starts[next[0]++];
            text.length = starts[next[0]] - text.offset;
            return text;
        };
        try {
            if (!dictionary.internAll(texts, ids)) {
                throw new NoRoomException();
            }
            System.arraycopy(ids, 0, into, from, ids.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int require(int id) {
        if (id == NONE) {
            throw new NoRoomException();
        }
        return id;
    }

    /** Replaces each of some codes of the column by its id, or by {@link #NONE}. */
    public void findEach(long[] codes, int count) {
        if (numbers != null) {
            for (int i = 0; i < count; i++) {
                codes[i] = canonical(codes[i]);
            }
            numbers.findEach(codes, count);
        }
    }

    /** Each value's id, or {@link #NONE}. */
    public int[] find(Vector keys) {
        CodedText coded = ObjectVector.codesOf(keys);
        if (coded != null && coded.dictionary().equals(dictionary)) {
            return coded.codes();
        }
        int[] rows =
                IntStream.range(0, keys.size()).filter(row -> !keys.isNull(row)).toArray();
        int[] ids = new int[keys.size()];
        Arrays.fill(ids, NONE);
        long[] found;
        if (dictionary != null) {
            found = Arrays.stream(dictionary.findEach(
                            Arrays.stream(rows).mapToObj(keys::get).toArray()))
                    .asLongStream()
                    .toArray();
        } else {
            found = Arrays.stream(rows)
                    .mapToLong(row -> Coding.of(keys.get(row)))
                    .toArray();
            findEach(found, found.length);
        }
        for (int i = 0; i < rows.length; i++) {
            ids[rows[i]] = (int) found[i];
        }
        return ids;
    }

    /** Every id so far is below this. */
    public int size() {
        return numbers == null ? dictionary.size() : numbers.size();
    }

    /** The column's code for a key. */
    public long code(int id) {
        return numbers == null ? id : numbers.code(id);
    }

    public Vector values(int[] ids) {
        VectorBuilder values = new VectorBuilder(type, ids.length);
        for (int id : ids) {
            if (id == NONE) {
                values.addNull();
            } else if (dictionary != null) {
                values.add(dictionary.value(id));
            } else if (type == Type.DOUBLE) {
                values.addDouble(Coding.toDouble(code(id)));
            } else {
                values.addLong(code(id));
            }
        }
        return values.build();
    }

    /** False if keys that are not text will soon need more of the heap than there is. */
    public boolean hasRoomToGrow() {
        return numbers == null || numbers.hasRoomFor(KEYS_AT_ONCE);
    }

    /** Beside the field's dictionary, which is charged as such. */
    public long heapBytes() {
        return numbers == null ? 0 : numbers.bytes();
    }
}

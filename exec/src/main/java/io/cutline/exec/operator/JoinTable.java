package io.cutline.exec.operator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import io.cutline.plan.physical.BuildKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The rows of a join's build side, chained by key. Thread-safe.
 *
 * <p>The chains travel with the rows, so a worker has the distinct keys without hashing, and in the same order as
 * every other node. That order is what gives a key batch the same meaning on each replica of a shard.
 */
public final class JoinTable implements BuildSide {
    public static final Codec<JoinTable> CODEC = new Codec<>() {
        private final Codec<Chains> chains = Codec.of(Chains.class);

        @Override
        public void write(WireOut out, JoinTable table) {
            chains.write(out, table.chains);
        }

        @Override
        public JoinTable read(WireIn in) {
            return new JoinTable(chains.read(in));
        }
    };

    /**
     * @param first for each distinct key, a row that has it. A key that can match nothing is left out
     * @param next for each row, another with the same key, or -1
     */
    record Chains(Batch rows, List<Integer> keys, int[] first, int[] next) {}

    private static final int WIDE_BYTES = 4096;

    /** For the chains, and an index of one key. */
    private static final long BYTES_PER_ROW = 48;

    /** The index copies each key, and may have room for twice as many rows as there are. */
    private static final long BYTES_PER_FURTHER_KEY = 18;

    private final Chains chains;
    private final long bytes;
    private KeyIndex index;
    private Function<Batch, int[]> finder;

    private JoinTable(Chains chains) {
        this(chains, sizeInBytes(chains.rows(), chains.keys().size()), null);
    }

    private JoinTable(Chains chains, long bytes, KeyIndex index) {
        this.chains = chains;
        this.bytes = bytes;
        this.index = index;
    }

    /** Chains the rows, and leaves the context's memory charged for the result. */
    public static JoinTable of(Batch rows, List<BuildKey> keys, Context context) {
        List<Integer> keyColumns = keys.stream().map(BuildKey::column).toList();
        Batch keyRows = Batches.columns(rows, keyColumns);
        long bytes = sizeInBytes(rows, keys.size());
        context.memory().set(bytes);
        KeyIndex index = new KeyIndex(Batches.types(keyRows), rows.rows());
        int[] first = new int[rows.rows()];
        int[] next = new int[rows.rows()];
        Arrays.fill(first, -1);
        Arrays.fill(next, -1);
        for (int from = 0; from < rows.rows(); from += Batch.TARGET_ROWS) {
            context.checkpoint().run();
            int[] picked = matchable(rows, keys, from, Math.min(rows.rows(), from + Batch.TARGET_ROWS));
            int[] numbers = index.add(keyRows.gather(picked, picked.length));
            for (int i = 0; i < picked.length; i++) {
                next[picked[i]] = first[numbers[i]];
                first[numbers[i]] = picked[i];
            }
        }
        return new JoinTable(new Chains(rows, keyColumns, Arrays.copyOf(first, index.size()), next), bytes, index);
    }

    private static int[] matchable(Batch rows, List<BuildKey> keys, int from, int to) {
        int[] picked = Batches.range(from, to);
        int count = picked.length;
        for (BuildKey key : keys) {
            Vector column = rows.column(key.column());
            int kept = 0;
            for (int i = 0; i < count; i++) {
                if (key.nullsMatch() || !column.isNull(picked[i])) {
                    picked[kept++] = picked[i];
                }
            }
            count = kept;
        }
        return Arrays.copyOf(picked, count);
    }

    @Override
    public boolean mayMatch() {
        return keyCount() > 0;
    }

    @Override
    public void replay(Context context, Sink sink) {
        context.emit(rows(), sink);
    }

    public Batch rows() {
        return chains.rows();
    }

    /** The number of distinct keys that can match. */
    public int keyCount() {
        return chains.first().length;
    }

    /** For each distinct key, how many rows have it. */
    public IntStream rowsOfEachKey() {
        return Arrays.stream(chains.first()).map(first -> {
            int length = 0;
            for (int row = first; row >= 0; row = nextMatch(row)) {
                length++;
            }
            return length;
        });
    }

    /** Whether a value is so wide that a batch of rows which all share it would be far too large to send. */
    public boolean hasWideValue() {
        return rows().columns().stream()
                .anyMatch(column -> column instanceof ObjectVector(var _, Object[] values)
                        && Arrays.stream(values).anyMatch(value -> ObjectVector.widthOf(value) > WIDE_BYTES));
    }

    /** The distinct values of one key column. For a composite key, rows with these values are a superset of the matches. */
    public Vector distinct(int key) {
        Vector column = keyColumn(key);
        Vector values = keyCount() == column.size() ? column : column.gather(chains.first(), keyCount());
        if (chains.keys().size() == 1) {
            return values;
        }
        KeyIndex distinct = new KeyIndex(List.of(values.type()), 0);
        distinct.add(new Batch(values.size(), List.of(values)));
        return distinct.rows().column(0);
    }

    /** One row a key, and only the key columns: all that a worker needs if it filters but does not join. */
    public JoinTable keysOnly() {
        int[] next = new int[keyCount()];
        Arrays.fill(next, -1);
        List<Integer> keys = IntStream.range(0, chains.keys().size()).boxed().toList();
        return new JoinTable(new Chains(keyRows(), keys, Batches.range(0, keyCount()), next));
    }

    /** With its hash index, whether or not that is built yet. */
    public long sizeInBytes() {
        return bytes;
    }

    static long sizeInBytes(Batch rows, int keys) {
        return rows.sizeInBytes() + (BYTES_PER_ROW + BYTES_PER_FURTHER_KEY * Math.max(0, keys - 1)) * rows.rows();
    }

    /** For each of these keys, the first row that has it, or -1. */
    int[] firstMatches(Batch keys) {
        return finder().apply(keys);
    }

    private synchronized Function<Batch, int[]> finder() {
        if (finder == null) {
            Optional<DenseKeys> dense =
                    chains.keys().size() == 1 ? DenseKeys.of(keyColumn(0), chains.first()) : Optional.empty();
            finder = dense.isPresent() ? dense.get()::find : this::findByHash;
            index = dense.isPresent() ? null : index;
        }
        return finder;
    }

    private int[] findByHash(Batch keys) {
        int[] matches = Repeats.numbers(keys, index()::find);
        int[] first = chains.first();
        for (int i = 0; i < matches.length; i++) {
            matches[i] = matches[i] < 0 ? -1 : first[matches[i]];
        }
        return matches;
    }

    Vector keyColumn(int key) {
        return rows().column(chains.keys().get(key));
    }

    /** The first row that has the value at this place of {@link #distinct}, in a table with one key column. */
    int firstRowAt(int place) {
        return keyCount() == rows().rows() ? place : chains.first()[place];
    }

    int nextMatch(int row) {
        return chains.next()[row];
    }

    private Batch keyRows() {
        return Batches.columns(rows(), chains.keys()).gather(chains.first(), keyCount());
    }

    private synchronized KeyIndex index() {
        if (index == null) {
            index = CpuScheduler.keepingCore(this::buildIndex);
        }
        return index;
    }

    private KeyIndex buildIndex() {
        Batch keyRows = keyRows();
        KeyIndex built = new KeyIndex(Batches.types(keyRows), keyCount());
        built.add(keyRows);
        return built;
    }
}

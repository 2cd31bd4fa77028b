package io.cutline.exec.operator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.BitPacking;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import io.cutline.plan.physical.BuildKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The rows of a join's build side, chained by key. Thread-safe.
 *
 * <p>The chains travel with the rows, so a worker has the distinct keys without hashing, and in the same order as
 * every other node. That order is what gives a key batch the same meaning on each replica of a shard.
 */
public final class JoinTable extends InMemoryTable {
    public static final Codec<JoinTable> CODEC = new Codec<>() {
        private final Codec<Columns> columns = Codec.of(Columns.class);

        // Few rows have a next, so only those are written.
        @Override
        public void write(WireOut out, JoinTable table) {
            int[] next = table.chains.next();
            int[] chained = new int[next.length - table.keyCount()];
            int count = 0;
            for (int row = 0; row < next.length && count < chained.length; row++) {
                if (next[row] >= 0) {
                    chained[count++] = row;
                }
            }
            chained = Arrays.copyOf(chained, count);
            columns.write(out, new Columns(table.rows(), table.chains.keys()));
            BitPacking.writeInts(out, table.chains.first());
            BitPacking.writeInts(out, chained);
            BitPacking.writeInts(
                    out, Arrays.stream(chained).map(row -> next[row]).toArray());
        }

        @Override
        public JoinTable read(WireIn in) {
            Columns read = columns.read(in);
            int[] first = BitPacking.readInts(in);
            int[] chained = BitPacking.readInts(in);
            int[] successors = BitPacking.readInts(in);
            // Rows without columns take no bytes, but each is in a chain, having no key that could keep it out.
            long leftOut = (long) read.rows().rows() - first.length - chained.length;
            if (leftOut < 0 || (leftOut > 0 && read.rows().columns().isEmpty())) {
                throw new IllegalArgumentException("a table's chains do not fit its rows");
            }
            int[] next = new int[read.rows().rows()];
            Arrays.fill(next, -1);
            for (int i = 0; i < chained.length; i++) {
                if (i > 0 && chained[i] <= chained[i - 1]) {
                    throw new IllegalArgumentException("a table's chained rows do not rise");
                }
                next[chained[i]] = Objects.checkIndex(successors[i], next.length);
            }
            return new JoinTable(new Chains(read.rows(), read.keys(), first, next));
        }
    };

    record Columns(Batch rows, List<Integer> keys) {}

    /**
     * @param first for each distinct key, the first row that has it, in rising order. A key that can match nothing is left out
     * @param next for each row, another with the same key, or -1
     */
    private record Chains(Batch rows, List<Integer> keys, int[] first, int[] next) {}

    private static final int WIDE_BYTES = 4096;

    /** For the chains, and an index of one key. */
    private static final long BYTES_PER_ROW = 48;

    /** The index copies each key, and may have room for twice as many rows as there are. */
    private static final long BYTES_PER_FURTHER_KEY = 18;

    private final Chains chains;
    private final long bytes;
    /** For each key, the first row that has it, or -1. Null until it is needed, unless it came of making the chains. */
    private Function<Batch, int[]> hashed;

    private Function<Batch, int[]> finder;
    private Vector distinctKeys;

    private JoinTable(Chains chains) {
        this(chains, sizeInBytes(chains.rows(), chains.keys().size()), null);
    }

    private JoinTable(Chains chains, long bytes, Function<Batch, int[]> hashed) {
        this.chains = chains;
        this.bytes = bytes;
        this.hashed = hashed;
    }

    /** Chains the rows, and leaves the context's memory charged for the result. */
    public static JoinTable of(Batch rows, List<BuildKey> keys, Context context) {
        List<Integer> keyColumns = keys.stream().map(BuildKey::column).toList();
        Batch keyRows = Batches.columns(rows, keyColumns);
        long bytes = sizeInBytes(rows, keys.size());
        context.memory().set(bytes);
        int[] next = new int[rows.rows()];
        Arrays.fill(next, -1);
        if (keys.size() == 1 && rises(keyRows.column(0))) {
            return new JoinTable(new Chains(rows, keyColumns, Batches.range(0, rows.rows()), next), bytes, null);
        }

        CodedText coded = codedKey(keyRows);
        CodeIndex byCode = coded == null ? null : new CodeIndex(rows.rows());
        Utf8Text utf8 = keys.size() == 1 ? ObjectVector.utf8Of(keyRows.column(0)) : null;
        Utf8Index byBytes = utf8 == null ? null : new Utf8Index(keyRows.column(0), utf8);
        KeyIndex byValue = coded == null && utf8 == null ? new KeyIndex(Batches.types(keyRows), rows.rows()) : null;
        int[] first = new int[rows.rows()];
        int keyCount = 0;
        for (int from = 0; from < rows.rows(); from += Batch.TARGET_ROWS) {
            context.checkpoint().run();
            int[] picked = matchable(rows, keys, from, Math.min(rows.rows(), from + Batch.TARGET_ROWS));
            int[] found = coded != null
                    ? byCode.add(coded.codes(), picked)
                    : byBytes != null ? byBytes.add(picked) : byValue.add(keyRows.gather(picked, picked.length));
            for (int i = 0; i < picked.length; i++) {
                int head = byValue == null ? found[i] : found[i] < keyCount ? first[found[i]] : picked[i];
                if (head == picked[i]) {
                    first[keyCount++] = head;
                } else {
                    next[picked[i]] = next[head];
                    next[head] = picked[i];
                }
            }
        }
        Chains chains = new Chains(rows, keyColumns, Arrays.copyOf(first, keyCount), next);
        return new JoinTable(
                chains,
                bytes,
                coded != null
                        ? finderOf(byCode)
                        : byBytes != null ? finderOf(byBytes) : finderOf(byValue, chains.first()));
    }

    private static Function<Batch, int[]> finderOf(CodeIndex index) {
        return keys -> index.find(ObjectVector.codesOf(keys.column(0)).codes());
    }

    private static Function<Batch, int[]> finderOf(Utf8Index index) {
        return keys -> Repeats.numbers(keys, some -> index.find(some.column(0)));
    }

    /** @param first the first row of each of the index's keys */
    private static Function<Batch, int[]> finderOf(KeyIndex index, int[] first) {
        return keys -> {
            int[] matches = Repeats.numbers(keys, index::find);
            for (int i = 0; i < matches.length; i++) {
                matches[i] = matches[i] < 0 ? -1 : first[matches[i]];
            }
            return matches;
        };
    }

    /** Whether it has whole numbers that rise, as tags do. No two are then equal. */
    private static boolean rises(Vector column) {
        if (!(column instanceof LongVector(var _, long[] values, boolean[] nulls)) || nulls != null) {
            return false;
        }
        int row = 1;
        while (row < values.length && values[row - 1] < values[row]) {
            row++;
        }
        return row >= values.length;
    }

    /** Null unless there is one key column, and that is coded text. */
    private static CodedText codedKey(Batch keyRows) {
        return keyRows.columns().size() == 1 ? ObjectVector.codesOf(keyRows.column(0)) : null;
    }

    /** Keys as {@link DenseKeys} takes them. */
    private static Batch comparable(Batch keyRows) {
        CodedText coded = codedKey(keyRows);
        return coded == null ? keyRows : new Batch(keyRows.rows(), List.of(Batches.asNumbers(coded.codes())));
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
    public void replay(Context context, Sink sink) {
        context.emit(rows(), sink);
    }

    @Override
    public int width() {
        return rows().columns().size();
    }

    public Batch rows() {
        return chains.rows();
    }

    @Override
    public int keyCount() {
        return chains.first().length;
    }

    @Override
    public IntStream rowsOfRepeatedKeys() {
        IntStream.Builder lengths = IntStream.builder();
        int[] next = chains.next();
        for (int first : chains.first()) {
            if (next[first] >= 0) {
                int length = 0;
                for (int row = first; row >= 0; row = next[row]) {
                    length++;
                }
                lengths.add(length);
            }
        }
        return lengths.build();
    }

    @Override
    public boolean hasWideValue() {
        return rows().columns().stream().anyMatch(JoinTable::hasWideValue);
    }

    static boolean hasWideValue(Vector column) {
        return column instanceof ObjectVector objects
                && !objects.isNarrow()
                && Arrays.stream(objects.values()).anyMatch(value -> ObjectVector.widthOf(value) > WIDE_BYTES);
    }

    @Override
    List<Type> types() {
        return Batches.types(rows());
    }

    @Override
    Batch rowsAt(int[] rows, Batch keys) {
        return rows().gather(rows, keys.rows());
    }

    /** All but one key column. */
    public List<Vector> columnsBeside(int key) {
        return IntStream.range(0, width())
                .filter(column -> column != chains.keys().get(key))
                .mapToObj(rows()::column)
                .toList();
    }

    public boolean hasSingleKey() {
        return chains.keys().size() == 1;
    }

    /** The distinct values of one key column. For a composite key, rows with these values are a superset of the matches. */
    public Vector distinct(int key) {
        if (hasSingleKey()) {
            return distinctKeys();
        }
        GroupKeys distinct = new GroupKeys(List.of(keyColumn(key).type()));
        distinct.add(new Batch(keyCount(), List.of(keyColumn(key).gather(chains.first(), keyCount()))));
        return distinct.rows().column(0);
    }

    private synchronized Vector distinctKeys() {
        if (distinctKeys == null) {
            Vector column = keyColumn(0);
            distinctKeys = keyCount() == column.size() ? column : column.gather(chains.first(), keyCount());
        }
        return distinctKeys;
    }

    /** The rows whose key another table has too, and perhaps those whose key is repeated. Both tables have one key column. */
    public Batch rowsWith(JoinTable keys, boolean orRepeated) {
        int[] matches = keys.firstMatches(keyRows());
        IntStream.Builder picked = IntStream.builder();
        for (int place = 0; place < matches.length; place++) {
            int first = chains.first()[place];
            if (matches[place] >= 0 || (orRepeated && nextMatch(first) >= 0)) {
                for (int row = first; row >= 0; row = nextMatch(row)) {
                    picked.add(row);
                }
            }
        }
        int[] rows = picked.build().sorted().toArray();
        return rows().gather(rows, rows.length);
    }

    /** One row a key, and only the key columns: all that a worker needs if it filters but does not join. */
    public JoinTable keysOnly() {
        int[] next = new int[keyCount()];
        Arrays.fill(next, -1);
        List<Integer> keys = IntStream.range(0, chains.keys().size()).boxed().toList();
        return new JoinTable(new Chains(keyRows(), keys, Batches.range(0, keyCount()), next));
    }

    @Override
    public long sizeInBytes() {
        return bytes;
    }

    static long sizeInBytes(Batch rows, int keys) {
        long perRow = BYTES_PER_ROW + BYTES_PER_FURTHER_KEY * Math.max(0, keys - 1);
        return rows.sizeInBytes() + perRow * rows.rows();
    }

    @Override
    int[] firstMatches(Batch keys) {
        CodedText own = hasSingleKey() ? ObjectVector.codesOf(keyColumn(0)) : null;
        if (own == null) {
            return finder().apply(keys);
        }
        var alike = new CodedText(own.dictionary(), codesIn(own.dictionary(), (ObjectVector) keys.column(0)));
        return finder().apply(keys.with(0, new ObjectVector(alike)));
    }

    /** A text that the dictionary lacks gets a code that neither a text nor NULL has. */
    private static int[] codesIn(TextDictionary dictionary, ObjectVector keys) {
        CodedText coded = ObjectVector.codesOf(keys);
        if (coded != null && coded.dictionary().equals(dictionary)) {
            return coded.codes();
        }
        Object[] texts = keys.values().clone();
        Arrays.setAll(texts, row -> keys.isNull(row) ? "" : texts[row]);
        int[] codes = dictionary.findEach(texts);
        Arrays.setAll(
                codes,
                row -> keys.isNull(row)
                        ? TextDictionary.NONE
                        : codes[row] == TextDictionary.NONE ? TextDictionary.NONE - 1 : codes[row]);
        return codes;
    }

    private synchronized Function<Batch, int[]> finder() {
        if (finder == null) {
            Batch keyRows = Batches.columns(rows(), chains.keys());
            boolean coded = codedKey(keyRows) != null;
            // Codes are close together only if the table has much of their dictionary.
            boolean mayBeDense = hasSingleKey()
                    && (!coded
                            || hashed == null
                            || codedKey(keyRows).dictionary().size() / DenseKeys.MOST_RANGE_PER_KEY < keyCount());
            DenseKeys dense = mayBeDense
                    ? DenseKeys.of(comparable(keyRows).column(0), chains.first())
                            .orElse(null)
                    : null;
            if (dense != null) {
                finder = coded ? keys -> dense.find(comparable(keys)) : dense::find;
            } else {
                finder = hashed != null ? hashed : CpuScheduler.keepingCore(this::buildIndex);
            }
            hashed = null;
        }
        return finder;
    }

    private Vector keyColumn(int key) {
        return rows().column(chains.keys().get(key));
    }

    /** As {@link #firstMatches}, for places in {@link #distinct}. The table has one key column. */
    int[] firstRowsAt(LongVector places) {
        int[] first = chains.first();
        long[] values = places.values();
        int[] matches = new int[values.length];
        for (int row = 0; row < matches.length; row++) {
            matches[row] = places.isNull(row) ? -1 : first[(int) values[row]];
        }
        return matches;
    }

    /** For each distinct key, the first row that has it. */
    int[] firstRows() {
        return chains.first();
    }

    @Override
    int nextMatch(int row) {
        return chains.next()[row];
    }

    private Batch keyRows() {
        return hasSingleKey()
                ? new Batch(keyCount(), List.of(distinctKeys()))
                : Batches.columns(rows(), chains.keys()).gather(chains.first(), keyCount());
    }

    private Function<Batch, int[]> buildIndex() {
        CodedText coded = codedKey(Batches.columns(rows(), chains.keys()));
        if (coded != null) {
            CodeIndex byCode = new CodeIndex(keyCount());
            byCode.add(coded.codes(), chains.first());
            return finderOf(byCode);
        }
        Batch keyRows = keyRows();
        KeyIndex byValue = new KeyIndex(Batches.types(keyRows), keyCount());
        byValue.add(keyRows);
        return finderOf(byValue, chains.first());
    }
}

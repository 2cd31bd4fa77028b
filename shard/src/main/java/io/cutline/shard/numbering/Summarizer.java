package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.shard.numbering.RecentChanges.Coded;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.BytesRef;

/** Makes one {@link ClassSummary}. For one thread. */
final class Summarizer {
    /** Every cut sends all of a column's values, and joins by other columns wait for that too. */
    private static final Knob MOST_CODES = new Knob("summarizer.most_codes", 1024, 8);

    private final RecentChanges changes;
    private final Map<Column, Coded> columns = new LinkedHashMap<>();
    private final Map<List<Column>, ClassSummary.Counts> counts = new LinkedHashMap<>();

    Summarizer(RecentChanges changes) {
        this.changes = changes;
    }

    void add(Column column, Coded coded) {
        if (coded.size() <= MOST_CODES.value()) {
            columns.putIfAbsent(column, coded);
        }
    }

    /** Counts the rows by these columns, if it has them all and their classes are few. */
    void count(List<Column> by, Function<Numbering, ClassCounts> countsOf) {
        if (!columns.keySet().containsAll(by)) {
            return;
        }
        List<Coded> coded = by.stream().map(columns::get).toList();
        changes.census(by, coded, countsOf)
                // Another thread may have taken it, of a column that it had read a moment apart.
                .filter(census -> Arrays.equals(
                        census.sizes(), coded.stream().mapToInt(Coded::size).toArray()))
                .ifPresent(census -> counts.put(by, new ClassSummary.Counts(by, census.rows())));
    }

    /**
     * Empty if an epoch has been dropped.
     *
     * @param lastKeys as {@link RecentChanges#keysOf(int[], Column, Map)} takes them
     */
    Optional<ClassSummary> build(Column key, Map<Numbering, IntObjectHashMap<BytesRef>> lastKeys) {
        int[] kept = IntStream.range(0, changes.count()).filter(this::matters).toArray();
        List<ClassSummary.Codes> codes = columns.entrySet().stream()
                .map(column -> codesOf(column.getKey(), column.getValue(), kept))
                .toList();
        byte[] existed = new byte[kept.length];
        for (int row = 0; row < kept.length; row++) {
            existed[row] = (byte) ((changes.hadRow(kept[row]) ? ClassSummary.AT_BASE : 0)
                    | (changes.hasRow(kept[row]) ? ClassSummary.AT_CUT : 0));
        }
        return changes.keysOf(kept, key, lastKeys)
                .map(keys -> new ClassSummary(
                        changes.shardNumbers(),
                        changes.baseSeqNos(),
                        keys,
                        existed,
                        codes,
                        List.copyOf(counts.values())));
    }

    /** A write to other columns moves no member. */
    private boolean matters(int change) {
        boolean moved = changes.hadRow(change) != changes.hasRow(change);
        for (Coded column : columns.values()) {
            moved |= column.before()[change] != column.after()[change];
        }
        return moved;
    }

    private ClassSummary.Codes codesOf(Column column, Coded coded, int[] kept) {
        int[] before = Arrays.stream(kept).map(change -> coded.before()[change]).toArray();
        int[] after = Arrays.stream(kept).map(change -> coded.after()[change]).toArray();
        List<ClassCode> codes = IntStream.range(0, coded.size())
                .mapToObj(coded.values()::classCode)
                .toList();
        return new ClassSummary.Codes(column, codes, before, after);
    }
}

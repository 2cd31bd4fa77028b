package io.cutline.joinindex.scan;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.joinindex.build.Need;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.slab.SectionTotals;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.scan.CodeCondition;
import io.cutline.shard.scan.Condition;
import io.cutline.shard.scan.InList;
import io.cutline.shard.scan.InRanges;
import io.cutline.shard.scan.IsNull;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * What a scan does with the rows that its keys lead to in a projection.
 *
 * @param conditions those that are tested by codes, apart from any list that names the keys
 * @param fields gives the field at a position of the spec's columns
 * @param tags for each column of the output, which join's tags stand there, {@link #STORED} or {@link #KEY}. A list is the join 0
 * @param givesPlaces whether the tags of the join 0 are places
 *
 */
record SlabQuery(
        List<CodeCondition> conditions,
        List<Expr> residue,
        IntFunction<SharedField> fields,
        List<SharedField> output,
        List<Integer> tags,
        boolean givesPlaces,
        Amount amount) {
    enum Amount {
        ALL_ROWS,
        /** One row for each key. No two members have the same. */
        ONE_ROW_EACH,
        /** Only the tag of each member that has a row. */
        MEMBERS
    }

    static final int STORED = -1;

    static final int KEY = -2;

    /** {@link #KEY} if a row's home says what it has in this field. The two zeros are one key, so only a row can say which it has. */
    static int sourceOf(SharedField field, SharedField key) {
        return field.equals(key) && key.column().type() != Type.DOUBLE ? KEY : STORED;
    }

    boolean oneRowEach() {
        return amount != Amount.ALL_ROWS;
    }

    /** @param more fields that are read besides */
    Need need(SharedField key, List<SharedField> more, List<SharedField> sortedBy, long rows, double cost) {
        Set<SharedField> read = new HashSet<>(more);
        Set<SharedField> filtered = new HashSet<>(sortedBy);
        for (CodeCondition condition : conditions) {
            read.add(condition.field());
            if (condition instanceof InRanges
                    || (condition instanceof InList list && list.values().size() == 1)) {
                filtered.add(condition.field());
            }
        }
        residue.forEach(
                conjunct -> Exprs.columns(conjunct).stream().mapToObj(fields).forEach(read::add));
        for (int column = 0; column < output.size(); column++) {
            if (tags.get(column) == STORED) {
                read.add(output.get(column));
            }
        }

        return new Need(key, read, filtered, rows, cost);
    }

    /** Whether every row of a projection by this key passes the condition. */
    static boolean isImplied(Condition condition, SharedField key) {
        return condition.equals(new IsNull(key, false));
    }

    /** A keyword has no codes once its dictionary is full. */
    List<CodeCondition> untestable(ProjectedRows projected) {
        return conditions.stream()
                .filter(condition -> projected.columns().get(condition.field()).isText())
                .toList();
    }

    /** Of its first condition, if that is one range of codes. */
    Optional<SectionTotals.Range> range(Map<SharedField, Stored> columns) {
        return conditions.stream()
                .findFirst()
                .filter(condition -> !isNegated(condition))
                .map(condition -> rangeOf(condition, columns.get(condition.field())));
    }

    /** The codes that it passes or, if it is negated, those that it fails. Null unless they are one range. */
    static SectionTotals.Range rangeOf(CodeCondition condition, Stored column) {
        if (condition instanceof InRanges(var _, long[] lows, long[] highs) && lows.length == 1 && !column.isText()) {
            return new SectionTotals.Range(column, lows[0], highs[0]);
        }
        if (condition instanceof InList list && list.values().size() == 1 && !column.isText()) {
            long[] codes = list.values().in(column.dictionary()).codes();
            return codes.length == 1 ? new SectionTotals.Range(column, codes[0], codes[0]) : null;
        }
        return null;
    }

    static boolean isNegated(CodeCondition condition) {
        return condition instanceof InList list && list.negated();
    }
}

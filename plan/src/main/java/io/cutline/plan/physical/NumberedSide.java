package io.cutline.plan.physical;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.shard.join.IndexJoin;
import java.util.List;

/**
 * A table whose rows are selected as numbers. They are its <i>members</i>, and the scan that they join gives a member's tag in the
 * place of its own key. So the table is keyed by tag, and members that agree in all else may share a tag, and a row.
 *
 * @param column the key among the columns of the scan that it joins
 * @param origin gives the members' values. The last is the key itself, if {@code spelled}
 * @param byPlace whether each member needs a tag of its own
 * @param steps make the table's rows, of these {@code types}, from the values and the tag after them. None if no step reads the table
 */
public record NumberedSide(
        int table,
        int column,
        IndexJoin.Match match,
        boolean byPlace,
        Column key,
        Pipeline.Scan origin,
        boolean spelled,
        List<Step> steps,
        List<Type> types,
        int tagColumn) {

    /** In place of a table, for a side that only filters. */
    public static final int NO_TABLE = -1;

    static NumberedSide filtering(int column, Column key, Pipeline.Scan origin) {
        return new NumberedSide(
                NO_TABLE,
                column,
                IndexJoin.Match.ROW_ONCE,
                false,
                key,
                origin.giving(List.of()),
                false,
                List.of(),
                List.of(),
                0);
    }

    /** The same members, by place and with no values. */
    public NumberedSide placesOnly() {
        return placesOnly(match);
    }

    NumberedSide placesOnly(IndexJoin.Match how) {
        return new NumberedSide(
                table, column, how, true, key, origin.giving(List.of()), false, List.of(), List.of(), 0);
    }

    public List<Type> valueTypes() {
        return origin.types();
    }
}

package io.cutline.core.expr;

import io.cutline.core.data.Type;
import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * One window function of a query.
 *
 * @param args the input's columns. {@code lag} and {@code lead} always have three
 * @param aggregate present for {@link Kind#AGGREGATE}, in place of {@code args}
 */
public record WindowCall(Kind kind, Type type, List<Integer> args, Optional<AggregateCall> aggregate, Frame frame) {
    public enum Kind {
        @Tag(0)
        ROW_NUMBER,
        @Tag(1)
        RANK,
        @Tag(2)
        DENSE_RANK,
        @Tag(3)
        PERCENT_RANK,
        @Tag(4)
        CUME_DIST,
        @Tag(5)
        NTILE,
        @Tag(6)
        LAG,
        @Tag(7)
        LEAD,
        @Tag(8)
        FIRST_VALUE,
        @Tag(9)
        LAST_VALUE,
        @Tag(10)
        NTH_VALUE,
        @Tag(11)
        AGGREGATE;

        /** Whether it counts the rows before this one, and needs no others. */
        public boolean isRank() {
            return this == ROW_NUMBER || this == RANK || this == DENSE_RANK;
        }
    }

    /** The columns that it reads. */
    public List<Integer> columns() {
        return Stream.of(
                        args,
                        aggregate.map(AggregateCall::columns).orElse(List.of()),
                        frame.start().columns(),
                        frame.end().columns())
                .flatMap(List::stream)
                .toList();
    }

    public WindowCall moved(IntUnaryOperator to) {
        return new WindowCall(
                kind,
                type,
                args.stream().map(to::applyAsInt).toList(),
                aggregate.map(call -> call.moved(to)),
                new Frame(frame.unit(), frame.start().moved(to), frame.end().moved(to), frame.exclusion()));
    }

    /** The rows of its partition that a row's result is made from. */
    public record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
        public enum Unit {
            @Tag(0)
            ROWS,
            @Tag(1)
            RANGE,
            @Tag(2)
            GROUPS
        }

        public enum Exclusion {
            @Tag(0)
            NONE,
            @Tag(1)
            CURRENT_ROW,
            @Tag(2)
            GROUP,
            @Tag(3)
            TIES
        }
    }

    /**
     * One end of a frame.
     *
     * @param columns none if it has no offset. Otherwise the count of rows or groups, which is not negative. Or, for a range, the
     *     row's sort key and then that key moved by the offset, both of one type
     */
    public record Bound(Side side, List<Integer> columns) {
        /** In the order of the partition. */
        public enum Side {
            @Tag(0)
            UNBOUNDED_PRECEDING,
            @Tag(1)
            PRECEDING,
            @Tag(2)
            CURRENT_ROW,
            @Tag(3)
            FOLLOWING,
            @Tag(4)
            UNBOUNDED_FOLLOWING
        }

        Bound moved(IntUnaryOperator to) {
            return new Bound(side, columns.stream().map(to::applyAsInt).toList());
        }
    }
}

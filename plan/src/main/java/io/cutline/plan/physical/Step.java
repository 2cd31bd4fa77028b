package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.wire.Tag;
import io.cutline.plan.logical.Plan;
import java.util.List;

/** One operator, with its parameters bound. {@code types} are always those of its input. */
public sealed interface Step {
    /** No limit on a count of rows. */
    long ALL = Long.MAX_VALUE;

    @Tag(0)
    record Filter(Expr condition) implements Step {}

    @Tag(1)
    record Project(List<Expr> columns) implements Step {}

    /** Replaces its one column by that column's hashes. */
    @Tag(2)
    record Hash() implements Step {}

    /** Joins its input to a table. The output and the residual have the left's columns first, whichever side that is. */
    @Tag(3)
    record Probe(
            int table, boolean tableIsLeft, Plan.Join.Kind kind, List<Type> types, List<Integer> keys, Expr residual)
            implements Step {

        /** Whether the output depends on which of the table's rows matched, which only the whole input shows. */
        public boolean tracksTable() {
            return kind == Plan.Join.Kind.FULL || (tableIsLeft && kind != Plan.Join.Kind.INNER);
        }

        /** Whether an input row that has no match is in the output. If so, keys must not filter the input. */
        public boolean keepsUnmatchedInput() {
            return switch (kind) {
                case FULL -> true;
                case LEFT, ANTI -> !tableIsLeft;
                case INNER, SEMI -> false;
            };
        }

        /** Whether the output has the columns of both sides. */
        public boolean pairs() {
            return kind != Plan.Join.Kind.SEMI && kind != Plan.Join.Kind.ANTI;
        }
    }

    /** In a phase that takes states, {@code types} and {@code groupBy} still describe the input of the partial phase. */
    @Tag(4)
    record Aggregate(Phase phase, List<Type> types, List<Integer> groupBy, List<AggregateCall> calls) implements Step {
        public enum Phase {
            @Tag(0)
            WHOLE,
            /** Gives each group's columns and the states of its aggregates. */
            @Tag(1)
            PARTIAL,
            /** Merges those into fewer. */
            @Tag(2)
            MERGE,
            /** Merges them into results. */
            @Tag(3)
            FINAL;

            public boolean takesStates() {
                return this == MERGE || this == FINAL;
            }

            public boolean givesStates() {
                return this == PARTIAL || this == MERGE;
            }
        }

        /** The step that gives what this one gives, but from partial states. */
        public Aggregate fromStates() {
            return in(phase.givesStates() ? Phase.MERGE : Phase.FINAL);
        }

        public Aggregate in(Phase other) {
            return new Aggregate(other, types, groupBy, calls);
        }
    }

    /** The first {@code keep} rows in order, or with no keys any rows. */
    @Tag(5)
    record Sort(List<Type> types, List<SortKey> keys, long keep) implements Step {}

    @Tag(6)
    record Limit(long offset, long count) implements Step {
        /** How many rows it reads at most. */
        public long end() {
            return count > ALL - offset ? ALL : offset + count;
        }
    }

    /** A {@link Limit} on each group. A group's rows must arrive together, and in order. */
    @Tag(7)
    record GroupLimit(List<Integer> groupBy, Limit limit) implements Step {}
}

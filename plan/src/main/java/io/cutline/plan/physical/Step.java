package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Tag;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One operator, with its parameters bound. {@code types} are always those of its input. */
public sealed interface Step {
    /** No limit on a count of rows. */
    long ALL = Long.MAX_VALUE;

    /** The same step, with each of its expressions over rows replaced. */
    default Step mapping(UnaryOperator<Expr> change) {
        return switch (this) {
            case Filter filter -> new Filter(change.apply(filter.condition()));
            case Project project -> new Project(Lists.map(project.columns(), change));
            case Probe probe ->
                new Probe(
                        probe.table(),
                        probe.tableIsLeft(),
                        probe.kind(),
                        probe.types(),
                        probe.keys(),
                        change.apply(probe.residual()),
                        probe.byPlace(),
                        probe.lookups());
            default -> this;
        };
    }

    /** Whether it holds a value that may have come from a query or from its rows. */
    default boolean hasConstants() {
        return switch (this) {
            case Filter filter -> hasConstants(List.of(filter.condition()));
            case Project project -> hasConstants(project.columns());
            case Probe probe -> !probe.residual().equals(Expr.TRUE) && hasConstants(List.of(probe.residual()));
            case Expand _, Window _ -> true;
            default -> false;
        };
    }

    private static boolean hasConstants(List<Expr> exprs) {
        for (Expr expr : exprs) {
            if (Exprs.anyMatch(expr, Expr.Literal.class::isInstance)) {
                return true;
            }
        }
        return false;
    }

    @Tag(0)
    record Filter(Expr condition) implements Step {}

    @Tag(1)
    record Project(List<Expr> columns) implements Step {
        /** Leaves rows of these types as they are. */
        public static Project identity(List<Type> types) {
            return new Project(IntStream.range(0, types.size())
                    .<Expr>mapToObj(column -> new Expr.Ref(column, types.get(column)))
                    .toList());
        }
    }

    /** Replaces its one column by that column's hashes. */
    @Tag(2)
    record Hash() implements Step {}

    /** Replaces a place among a table's distinct keys by that key. See {@link LateKey}. */
    @Tag(20)
    record KeyAtPlace(int table, int column) implements Step {}

    /**
     * Gives each place that one column has, once and in rising order, in which they pack into a few bits each.
     *
     * @param asWords whether to give a bitmap of them instead: a row for each word, with its number and its bits
     * @param fromWords whether its input is such rows too
     */
    @Tag(30)
    record DistinctPlaces(
            int column,
            @Added(tag = 0) boolean asWords,
            @Added(tag = 1) boolean fromWords) implements Step {
        public DistinctPlaces(int column) {
            this(column, false, false);
        }

        /** The step that makes one such output of several. */
        public DistinctPlaces ofItsOutput() {
            return new DistinctPlaces(0, asWords, asWords);
        }
    }

    /**
     * Joins its input to a table. The output and the residual have the left's columns first, whichever side that is.
     *
     * @param byPlace whether the input has places among the table's distinct keys instead of its key
     * @param lookups a guess at the rows of the input if this {@link #isLookup}, and otherwise 0
     */
    @Tag(3)
    record Probe(
            int table,
            boolean tableIsLeft,
            Plan.Join.Kind kind,
            List<Type> types,
            List<Integer> keys,
            Expr residual,
            boolean byPlace,
            @Added(tag = 0, skippable = true) long lookups)
            implements Step {
        public Probe(
                int table,
                boolean tableIsLeft,
                Plan.Join.Kind kind,
                List<Type> types,
                List<Integer> keys,
                Expr residual) {
            this(table, tableIsLeft, kind, types, keys, residual, false, 0);
        }

        /** Whether the table is large and filters no scan, so that only this step drops the rows that it lacks. */
        public boolean isLookup() {
            return lookups > 0;
        }

        Probe asLookup(double rows) {
            return new Probe(table, tableIsLeft, kind, types, keys, residual, byPlace, Math.max(1, (long) rows));
        }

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

    /**
     * Bounds each key's sum over any share of the rows. It gives a key, a range and a double. The {@code keep} largest sums are
     * given by how far they exceed a threshold, which no other sum does and which is never negative. The threshold itself is
     * given under the key NULL, once for each range of places that has keys, or else always once.
     *
     * @param sums one sum of integers, or count, by the first column
     * @param nullsFirst whether a sum of NULL counts as infinite, or else as 0
     * @param byPlace whether the keys are places, which fall in ranges as they do in key batches. Other keys are all in range 0
     */
    @Tag(21)
    record LargestGroups(Aggregate sums, int keep, boolean nullsFirst, int placesInRange, boolean byPlace)
            implements Step {}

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

    /** As {@link Plan.Expand}. */
    @Tag(8)
    record Expand(List<Expr.Call> calls) implements Step {}

    /** Adds a column for each call. A partition's rows must arrive together, and in order. */
    @Tag(9)
    record Window(List<Type> types, List<Integer> partition, List<SortKey> order, List<WindowCall> calls)
            implements Step {}

    /** A {@link Window} of ranks alone, which holds no rows. It drops those whose rank of the {@code limited} kind is above {@code most}. */
    @Tag(10)
    record Rank(
            List<Integer> partition,
            List<SortKey> order,
            List<WindowCall.Kind> ranks,
            WindowCall.Kind limited,
            long most)
            implements Step {}
}

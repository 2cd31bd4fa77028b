package io.cutline.plan.logical;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A query as relational algebra. Columns are known by position.
 *
 * <p>Filters are already pushed down and unused columns trimmed. The plan says nothing of which side of a join is built, or
 * where an operator runs: the engine decides that from live counts, so one plan serves every run of a statement.
 */
public sealed interface Plan {
    List<Type> types();

    /** The rows of an index that pass {@code filter}. The filter and {@code output} refer to {@code columns}. */
    @Tag(0)
    record Scan(String index, List<Column> columns, Expr filter, List<Integer> output) implements Plan {
        @Override
        public List<Type> types() {
            Effort.spend(output.size());
            return output.stream().map(column -> columns.get(column).type()).toList();
        }
    }

    /** Rows of expressions that refer to no column. */
    @Tag(1)
    record Values(List<Type> types, List<List<Expr>> rows) implements Plan {}

    @Tag(2)
    record Filter(Plan input, Expr condition) implements Plan {
        @Override
        public List<Type> types() {
            return input.types();
        }
    }

    @Tag(3)
    record Project(Plan input, List<Expr> columns) implements Plan {
        @Override
        public List<Type> types() {
            Effort.spend(columns.size());
            return columns.stream().map(Expr::type).toList();
        }
    }

    /** Two rows match if all keys are equal and {@code residual}, over the left's columns and then the right's, is true. */
    @Tag(4)
    record Join(Join.Kind kind, Plan left, Plan right, List<Key> keys, Expr residual) implements Plan {
        public enum Kind {
            @Tag(0)
            INNER,
            @Tag(1)
            LEFT,
            @Tag(2)
            FULL,
            /** Left rows that have a match. */
            @Tag(3)
            SEMI,
            /** Left rows that have none. */
            @Tag(4)
            ANTI
        }

        /** A column of each side, both of one type. NULL equals NULL only if {@code nullsMatch}. */
        public record Key(int left, int right, boolean nullsMatch) {}

        /** The right side of such a join is read up to its first row, and without one the left must not run: it may fail. */
        public boolean isGate() {
            return kind == Join.Kind.SEMI && keys.isEmpty() && residual.equals(Expr.TRUE);
        }

        @Override
        public List<Type> types() {
            Effort.step();
            return kind == Join.Kind.SEMI || kind == Join.Kind.ANTI
                    ? left.types()
                    : Stream.concat(left.types().stream(), right.types().stream())
                            .toList();
        }
    }

    /** The group's columns, then the aggregates. With no group columns it gives one row, even of no input. */
    @Tag(5)
    record Aggregate(Plan input, List<Integer> groupBy, List<AggregateCall> calls) implements Plan {
        @Override
        public List<Type> types() {
            return Stream.concat(
                            groupBy.stream().map(input.types()::get),
                            calls.stream().map(AggregateCall::type))
                    .toList();
        }
    }

    /** ORDER BY, OFFSET and LIMIT, each optional. The last two are BIGINT and refer to no column; NULL means none. */
    @Tag(6)
    record Sort(Plan input, List<SortKey> keys, Expr offset, Expr limit) implements Plan {
        @Override
        public List<Type> types() {
            return input.types();
        }
    }

    /** As {@link Sort}, within each group of rows. NULLs group together, and the output is in no order. */
    @Tag(7)
    record GroupLimit(Plan input, List<Integer> groupBy, List<SortKey> keys, Expr offset, Expr limit) implements Plan {
        @Override
        public List<Type> types() {
            return input.types();
        }
    }

    /**
     * The top of a plan that has parts of its own. Each part runs at most once, and may read those before it in its list.
     *
     * @param subqueries each gives one row, for {@code Expr.Subresult}s anywhere in the plan, and reads no shared plan
     * @param shared what {@link Shared} refers to
     * @param routines what {@link Apply} and {@link Held} refer to, and may run many times. Only the outermost has any
     */
    @Tag(8)
    record With(
            List<Plan> subqueries,
            List<Plan> shared,
            Plan body,
            @Added(tag = 0) List<Plan> routines) implements Plan {
        public With(List<Plan> subqueries, List<Plan> shared, Plan body) {
            this(subqueries, shared, body, List.of());
        }

        @Override
        public List<Type> types() {
            return body.types();
        }
    }

    /** The rows of the plan at this position in the {@link With}. Every occurrence gives the same rows. */
    @Tag(9)
    record Shared(int id, List<Type> types) implements Plan {}

    /** Inputs of the same types, one after another. */
    @Tag(10)
    record UnionAll(List<Plan> inputs) implements Plan {
        @Override
        public List<Type> types() {
            return inputs.getFirst().types();
        }
    }

    /**
     * Each row once for each value that some functions give for it. They go in step, and one that has ended gives NULL. The output is
     * the input's columns, then a value of each call, and then the count of rows so far for this input row.
     *
     * @param calls each of a function that returns a set
     */
    @Tag(11)
    record Expand(Plan input, List<Expr> calls) implements Plan {
        @Override
        public List<Type> types() {
            return Stream.of(input.types().stream(), calls.stream().map(Expr::type), Stream.of(Type.BIGINT))
                    .flatMap(types -> types)
                    .toList();
        }
    }

    /** The input's columns, then the calls' results. The output is in no order. */
    @Tag(12)
    record Window(
            Plan input, List<Integer> partition, List<SortKey> order, List<WindowCall> calls, Optional<Cutoff> cutoff)
            implements Plan {
        /** Rows whose rank of this kind is above a BIGINT that refers to no column may be left out. All the calls are then ranks. */
        public record Cutoff(WindowCall.Kind kind, Expr most) {}

        @Override
        public List<Type> types() {
            return Stream.concat(input.types().stream(), calls.stream().map(WindowCall::type))
                    .toList();
        }
    }

    /**
     * The rows of the seed, and of the step again and again, until it gives none.
     *
     * @param distinct whether a row that was given before is dropped
     */
    @Tag(13)
    record Recursive(int id, Plan seed, Plan step, boolean distinct) implements Plan {
        @Override
        public List<Type> types() {
            return seed.types();
        }
    }

    /** Within the step of the {@link Recursive} that has this id, the rows that it gave last. */
    @Tag(14)
    record WorkTable(int id, List<Type> types) implements Plan {}

    /**
     * Runs a subquery for just those rows for which {@code reached} is true. The output is the input's columns, then the subquery's.
     *
     * @param values of the call's variables, and then whatever else tells them apart. None can fail
     */
    @Tag(15)
    record Apply(Plan input, Expr reached, List<Expr> values, Call call) implements Plan {
        /** An {@link Expr.Subresult} of this number is the outer row's value of the variable that its column names. */
        public static final int OUTER_ROW = -1;

        public enum Use {
            /** The subquery gives one row. A row that does not reach it gets NULLs. */
            @Tag(0)
            VALUE,
            @Tag(1)
            INNER,
            @Tag(2)
            LEFT
        }

        /**
         * @param forOne the routine that gives the subquery's rows for one outer row. It alone says whether the subquery fails
         * @param forMany the routine that gives them for all that are {@link Given}, each followed by its outer row's number
         */
        public record Call(
                Apply.Use kind, List<Integer> variables, int forOne, Optional<Integer> forMany, List<Type> types) {}

        @Override
        public List<Type> types() {
            Effort.step();
            return Stream.concat(input.types().stream(), call.types().stream()).toList();
        }
    }

    /** The rows of a routine, which is run when they are first read, and again only once one of these variables has changed. */
    @Tag(16)
    record Held(int routine, List<Integer> variables, List<Type> types) implements Plan {}

    /** Within a routine that an {@link Apply} runs for many outer rows, their values of its variables, and a number for each. */
    @Tag(17)
    record Given(List<Type> types) implements Plan {}
}

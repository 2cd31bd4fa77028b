package io.cutline.plan.physical;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.wire.Tag;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ScanSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Rows from a source, passed through steps. */
public record Pipeline(Source source, List<Step> steps) {
    public sealed interface Source permits Scan, Values, Union, Replay, TopNPushdown, Recursion, Apply, Held, Given {}

    /**
     * @param keys filters that may be left out, since the joins that they come from compare the real keys
     * @param extent present if only a part of the index is read, for one task of a {@link PartitionedJoin}
     */
    @Tag(0)
    public record Scan(
            String index, ScanSpec spec, List<KeyFilter> keys, Optional<Estimate> estimate, Optional<Extent> extent)
            implements Source {
        public List<Type> types() {
            return Lists.map(spec.output(), column -> spec.columns().get(column).type());
        }

        /** The same rows, in other columns. */
        public Scan giving(List<Integer> output) {
            var other = new ScanSpec(spec.columns(), spec.filter(), spec.terms(), spec.bloomPredicates(), output);
            return new Scan(index, other, keys, estimate, extent);
        }

        public Scan withKeys(List<KeyFilter> others) {
            return new Scan(index, spec, others, estimate, extent);
        }
    }

    public sealed interface Extent {}

    /** Those from {@code from}, and below {@code to}. */
    @Tag(0)
    public record Shards(int from, int to) implements Extent {
        public boolean has(int shard) {
            return shard >= from && shard < to;
        }
    }

    /**
     * What lies beyond these cursors. They come from another scan, perhaps another node's. So its keys
     * travel only as filters: which batch a key falls in depends on the order in which its table was filled.
     */
    @Tag(1)
    public record Rest(List<ShardCursor> cursors) implements Extent {}

    @Tag(1)
    public record Values(Batch rows) implements Source {}

    @Tag(2)
    public record Union(List<Pipeline> inputs) implements Source {}

    /** The rows of a table. */
    @Tag(3)
    public record Replay(int table) implements Source {}

    /** As {@link Plan.Recursive}. The table's pipeline is the seed, and the step reads the last round's rows as that table. */
    @Tag(10)
    public record Recursion(int table, Pipeline step, boolean distinct) implements Source {}

    /** As {@link Plan.Apply}. The input gives so many columns of its own, then whether the row reaches the subquery, then its values. */
    @Tag(11)
    public record Apply(Pipeline input, int width, Plan.Apply.Call call) implements Source {}

    @Tag(12)
    public record Held(Plan.Held rows) implements Source {}

    @Tag(13)
    public record Given(Plan.Given rows) implements Source {}

    Pipeline(Source source) {
        this(source, List.of());
    }

    /** Whether it is a scan that no join filters or follows. */
    public boolean needsNoTable() {
        return source instanceof Scan scan
                && scan.keys().isEmpty()
                && steps.stream().allMatch(StageSplit::isLocal);
    }

    /** A projection takes in one before it that only moves columns. */
    Pipeline then(Step step) {
        if (step instanceof Step.Project(List<Expr> columns)
                && !steps.isEmpty()
                && steps.getLast() instanceof Step.Project(List<Expr> moved)
                && moved.stream().allMatch(Expr.Ref.class::isInstance)) {
            return new Pipeline(source, steps.subList(0, steps.size() - 1))
                    .then(List.of(new Step.Project(Lists.map(columns, column -> Exprs.substitute(column, moved)))));
        }
        return then(List.of(step));
    }

    /** What shrinks the rows of a union is also done within each of its inputs, where the workers can do it. */
    Pipeline then(List<Step> more) {
        List<Step> longer = Stream.concat(steps.stream(), more.stream()).toList();
        if (source instanceof Union union && steps.stream().allMatch(StageSplit::isLocal)) {
            Optional<StageSplit> halves = StageSplit.before(longer, steps.size());
            if (halves.isPresent()) {
                List<Pipeline> inputs = union.inputs().stream()
                        .map(input -> input.then(halves.get().onWorkers()))
                        .toList();
                return new Pipeline(new Union(inputs), halves.get().onCoordinator());
            }
        }
        return new Pipeline(source, longer);
    }
}

package io.cutline.view;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.expr.Expr;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireOut;
import io.cutline.exec.Engine;
import io.cutline.exec.task.Fragment;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.Binding;
import io.cutline.view.operator.MaterializedView;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** A query whose plan has constants in place of its parameters and of {@code now()}. */
record BoundQuery(Engine.Query query) {
    private static final long MOST_KEY_BYTES = 8 << 20;

    /** Empty if its plan is of a kind whose answer cannot be kept, or would make too long a key. */
    static Optional<BoundQuery> of(Engine.Query query) {
        Binding binding = new Binding(query.params(), TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        KeySize size = new KeySize();
        Plan plan = bind(query.plan(), expr -> size.add(binding.bind(expr)));
        return size.fits() && MaterializedView.supports(plan)
                ? Optional.of(new BoundQuery(with(query, plan)))
                : Optional.empty();
    }

    /** About how long the key would be. A plan shares a constant among its uses, but a key writes out each. */
    private static final class KeySize {
        private long bytes;

        Expr add(Expr expr) {
            bytes += Long.BYTES + (expr instanceof Expr.Literal literal ? ObjectVector.widthOf(literal.value()) : 0);
            if (fits() && expr instanceof Expr.Call call) {
                call.args().forEach(this::add);
            }
            return expr;
        }

        boolean fits() {
            return bytes <= MOST_KEY_BYTES;
        }
    }

    /** Cheaper than the key, but it means nothing on another node. */
    int localHash() {
        int hash = query.plan().hashCode();
        for (IndexInfo index : query.indices().values()) {
            hash += index.uuid().hashCode();
        }
        return hash;
    }

    /** Equal, on any node, exactly for queries that have the same plan and constants over the same indices in the same epochs. */
    ByteBuffer key() {
        WireOut out = new WireOut();
        Codec.of(Plan.class).write(out, query.plan());
        new TreeMap<>(query.indices())
                .values()
                .forEach(index -> Codec.of(Fragment.Target.class).write(out, new Fragment.Target(index)));
        return ByteBuffer.wrap(out.toBytes());
    }

    /** Another plan without parameters, over the same indices at the same cut. */
    static Engine.Query with(Engine.Query query, Plan plan) {
        return new Engine.Query(plan, List.of(), query.indices(), query.cut(), false, query.dynamicFilterMode());
    }

    private static Plan bind(Plan plan, UnaryOperator<Expr> binding) {
        UnaryOperator<Plan> below = input -> bind(input, binding);
        UnaryOperator<List<Expr>> each = exprs -> exprs.stream().map(binding).toList();
        return switch (plan) {
            case Plan.Scan scan ->
                new Plan.Scan(scan.index(), scan.columns(), binding.apply(scan.filter()), scan.output());
            case Plan.Values values ->
                new Plan.Values(values.types(), values.rows().stream().map(each).toList());
            case Plan.Filter filter -> new Plan.Filter(below.apply(filter.input()), binding.apply(filter.condition()));
            case Plan.Project project -> new Plan.Project(below.apply(project.input()), each.apply(project.columns()));
            case Plan.Join join ->
                new Plan.Join(
                        join.kind(),
                        below.apply(join.left()),
                        below.apply(join.right()),
                        join.keys(),
                        binding.apply(join.residual()));
            case Plan.Aggregate aggregate ->
                new Plan.Aggregate(below.apply(aggregate.input()), aggregate.groupBy(), aggregate.calls());
            case Plan.Sort sort ->
                new Plan.Sort(
                        below.apply(sort.input()),
                        sort.keys(),
                        binding.apply(sort.offset()),
                        binding.apply(sort.limit()));
            case Plan.UnionAll union ->
                new Plan.UnionAll(union.inputs().stream().map(below).toList());
            // No answer is kept of any other kind, so it need not be bound.
            default -> plan;
        };
    }
}

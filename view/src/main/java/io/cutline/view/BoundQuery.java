package io.cutline.view;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.expr.Expr;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireOut;
import io.cutline.exec.Engine;
import io.cutline.exec.task.Fragment;
import io.cutline.net.state.IndexInfo;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.PlanSize;
import io.cutline.plan.physical.Binding;
import io.cutline.view.operator.MaterializedView;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/** A query whose plan has constants in place of its parameters and of {@code now()}. */
record BoundQuery(Engine.Query query) {
    private static final long MOST_KEY_BYTES = 8 << 20;

    /** In a buffer that doubles, and then copied or sent. */
    private static final long COPIES_WHEN_WRITTEN = 4;

    private static final long BYTES_PER_FIELD = 64;

    /** Empty if its plan is of a kind whose answer cannot be kept, or would make too long a key, or finds no room. */
    static Optional<BoundQuery> of(Engine.Query query, LongPredicate hasRoom) {
        PlanSize size = PlanSize.of(query.plan(), query.params());
        if (size.writtenBytes() > MOST_KEY_BYTES || !hasRoom.test(size.heapBytes())) {
            return Optional.empty();
        }
        Binding binding = new Binding(query.params(), TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        Plan plan;
        try {
            plan = bind(query.plan(), binding::bind);
        } catch (CutlineException e) {
            if (e.code() != ErrorCode.OUT_OF_MEMORY && e.code() != ErrorCode.TOO_COMPLEX) {
                throw e;
            }
            // Its arrays are too long, or too slow to compute, to be kept as lists.
            return Optional.empty();
        }
        return MaterializedView.supports(plan) ? Optional.of(new BoundQuery(with(query, plan))) : Optional.empty();
    }

    /** What its plan takes on the owner, where it shares nothing. */
    long decodedBytes() {
        return PlanSize.of(query.plan(), List.of()).decodedBytes();
    }

    /** The most that either end holds while the query is keyed and sent. Its indices' mappings travel with it. */
    long bytesInTransit() {
        PlanSize size = PlanSize.of(query.plan(), List.of());
        long writtenBytes = size.writtenBytes();
        for (IndexInfo index : query.indices().values()) {
            for (Mapping.Field field : index.mapping().fields()) {
                writtenBytes += BYTES_PER_FIELD + ObjectVector.widthOf(field.name());
            }
        }
        return size.decodedBytes() + COPIES_WHEN_WRITTEN * writtenBytes;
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

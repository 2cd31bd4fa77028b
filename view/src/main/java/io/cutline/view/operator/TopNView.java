package io.cutline.view.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.RowOrder;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Memory;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The first rows of a view in some order, or all of them. It holds more than are needed, so that it can lose some, and reads the
 * view again only when the spare ones run out.
 *
 * <p>Every row held is in the view, and sorts no later than the {@code bound}. Every row that is not held sorts no earlier.
 */
final class TopNView {
    private static final int LEAST_SPARE = 8;

    private final Plan plan;
    private final View view;
    private final RowOrder order;
    private final long needed;
    private final long capacity;
    private final Memory memory;
    private Bag rows;

    /** One row, or null while all the view's rows are held. */
    private Batch bound;

    TopNView(Plan plan, List<SortKey> keys, long needed, Views views) {
        this.plan = plan;
        this.needed = needed;
        view = views.of(plan);
        order = new RowOrder(keys);
        capacity = needed < Integer.MAX_VALUE ? 2 * needed + LEAST_SPARE : Step.ALL;
        memory = views.memory().part();
        load(views.pass());
    }

    /** In no order, each as often as it occurs. */
    Batch rows(Pass pass) {
        pass.handle(rows.total());
        Changes.Builder all = new Changes.Builder(plan.types());
        rows.weights().forEach((row, weight) -> LongStream.range(0, weight).forEach(_ -> all.add(row, 1)));
        return all.build().rows();
    }

    /** Says whether anything changed. */
    boolean advance(Pass pass) {
        Bag difference = new Bag();
        for (Changes changes : view.advance(pass, new Interest(mayLead()))) {
            pass.handle(changes.size());
            for (int row = 0; row < changes.size(); row++) {
                if (bound == null || order.compare(changes.rows(), row, bound, 0) <= 0) {
                    difference.add(changes.row(row), changes.weights()[row]);
                }
            }
        }
        difference.weights().forEach((row, weight) -> {
            // A row that ties with the bound may vanish without having been held.
            long applied = Math.max(weight, -rows.weights().getOrDefault(row, 0L));
            if (applied != 0) {
                rows.add(row, applied);
            }
        });
        if (bound != null && rows.total() < needed) {
            load(pass);
        } else if (rows.total() / 2 > capacity) {
            keepFirst(rows.toChanges(plan.types()));
        }
        memory.set(rows.sizeInBytes());
        return !difference.isEmpty();
    }

    private void load(Pass pass) {
        Changes loaded = view.held(pass).orElseGet(() -> {
            Expr limit = new Expr.Literal(Type.BIGINT, capacity);
            Plan first = capacity == Step.ALL
                    ? plan
                    : new Plan.Sort(plan, order.keys(), new Expr.Literal(Type.BIGINT, null), limit);
            return Changes.appearing(Batch.concat(plan.types(), pass.run(first)));
        });
        pass.handle(loaded.size());
        bound = null;
        keepFirst(loaded);
        memory.set(rows.sizeInBytes());
    }

    private void keepFirst(Changes all) {
        rows = new Bag();
        if (capacity == Step.ALL) {
            rows.add(all);
            return;
        }
        List<Integer> sorted = IntStream.range(0, all.size())
                .boxed()
                .sorted((a, b) -> order.compare(all.rows(), a, all.rows(), b))
                .toList();
        long room = capacity;
        for (int i = 0; i < sorted.size() && room > 0; i++) {
            int row = sorted.get(i);
            long taken = Math.min(room, all.weights()[row]);
            rows.add(all.row(row), taken);
            room -= taken;
            if (room == 0) {
                bound = all.rows().gather(new int[] {row}, 1);
            }
        }
    }

    /** True at least of the rows that sort no later than the bound. */
    private Expr mayLead() {
        if (bound == null || order.keys().isEmpty()) {
            return Expr.TRUE;
        }
        SortKey key = order.keys().getFirst();
        Expr.Literal last = new Expr.Literal(bound.column(key.column()));
        if (last.value() == null) {
            return Expr.TRUE;
        }
        Expr column = new Expr.Ref(key.column(), last.type());
        Expr within = Exprs.compare(key.descending() ? Op.GE : Op.LE, column, last);
        return key.nullsFirst() ? Exprs.or(List.of(within, Exprs.call(Op.IS_NULL, Type.BOOLEAN, column))) : within;
    }
}

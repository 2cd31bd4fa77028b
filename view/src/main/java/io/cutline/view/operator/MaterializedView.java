package io.cutline.view.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.Binding;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rows of a whole query at one cut, with what it takes to bring them to another. */
public final class MaterializedView {
    /** A plan, divided at its lowest sort. What lies above has few rows, so ordinary operators run it afresh. */
    private record Shape(Plan input, List<SortKey> keys, long needed, List<Step> finish) {
        private static final Binding NO_PARAMETERS = new Binding(List.of(), 0);

        static Shape of(Plan plan) {
            return sorted(plan).orElseGet(() -> new Shape(plan, List.of(), Step.ALL, List.of()));
        }

        private static Optional<Shape> sorted(Plan plan) {
            return switch (plan) {
                case Plan.Project project ->
                    sorted(project.input()).map(shape -> shape.then(List.of(new Step.Project(project.columns()))));
                case Plan.Filter filter ->
                    sorted(filter.input()).map(shape -> shape.then(List.of(new Step.Filter(filter.condition()))));
                case Plan.Sort sort -> {
                    Step.Limit limit = NO_PARAMETERS.bind(sort.offset(), sort.limit());
                    Shape below = sorted(sort.input())
                            .orElseGet(() -> new Shape(sort.input(), sort.keys(), limit.end(), List.of()));
                    boolean sorts = !sort.keys().isEmpty() && limit.count() > 0;
                    yield Optional.of(below.then(
                            sorts
                                    ? List.of(new Step.Sort(sort.types(), sort.keys(), limit.end()), limit)
                                    : List.of(limit)));
                }
                default -> Optional.empty();
            };
        }

        private Shape then(List<Step> more) {
            return new Shape(
                    input,
                    keys,
                    needed,
                    Stream.concat(finish.stream(), more.stream()).toList());
        }
    }

    private final List<Step> finish;
    private final TopNView leaders;
    private final Memory memory;
    private List<Batch> rows;

    /**
     * Computes it at the pass's cut.
     *
     * @param plan one without parameters, that it {@link #supports}
     * @param memory is charged for all that it keeps
     */
    public MaterializedView(Plan plan, Pass pass, Memory memory) {
        Shape shape = Shape.of(plan);
        this.memory = memory.part();
        finish = shape.finish();
        leaders = new TopNView(shape.input(), shape.keys(), shape.needed(), new Views(pass, memory));
        finish(pass);
    }

    public static boolean supports(Plan plan) {
        return Views.supports(Shape.of(plan).input());
    }

    public List<Batch> rows() {
        return rows;
    }

    public void advance(Pass pass) {
        if (leaders.advance(pass)) {
            finish(pass);
        }
    }

    private void finish(Pass pass) {
        memory.set(0);
        Context context = new Context(memory, () -> {}, List.<BuildSide>of()::get, Optional.empty());
        RowCollector output = new RowCollector(memory);
        Sink first = context.open(finish, output);
        context.emit(leaders.rows(pass), first);
        first.finish();
        rows = List.copyOf(output.batches());
    }
}

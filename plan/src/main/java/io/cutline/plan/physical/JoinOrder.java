package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Changes the written order of inner joins in the one case that keys cannot mend. Where the equalities form a cycle, an input
 * may be joined early by a column that both sides repeat, such as a country, when it could be joined later by a key.
 */
final class JoinOrder {
    private static final double MANY_MATCHES = 8;

    /** Its columns are those from {@code start} among the columns of all the inputs. */
    private record Input(Plan plan, int start) {
        boolean has(int column) {
            return column >= start && column < start + plan.types().size();
        }
    }

    private final Estimates estimates;
    private final List<Input> inputs = new ArrayList<>();
    private final List<Plan.Join.Key> equalities = new ArrayList<>();
    private final List<Expr> residuals = new ArrayList<>();

    private JoinOrder(Estimates estimates) {
        this.estimates = estimates;
    }

    /** A plan that gives the same rows and columns, or empty if the written order will do. */
    static Optional<Plan> improve(Plan.Join join, Estimates estimates) {
        JoinOrder nest = new JoinOrder(estimates);
        nest.gather(join, 0);
        if (!nest.hasCycle()) {
            return Optional.empty();
        }
        List<Input> order = nest.order();
        return order.equals(nest.inputs) ? Optional.empty() : Optional.of(nest.joined(order, join.types()));
    }

    /** Gives the column after the plan's last. To ask each join of a long nest for its types would take seconds. */
    private int gather(Plan plan, int start) {
        if (plan instanceof Plan.Join join && join.kind() == Kind.INNER) {
            int middle = gather(join.left(), start);
            int end = gather(join.right(), middle);
            join.keys()
                    .forEach(key -> equalities.add(
                            new Plan.Join.Key(start + key.left(), middle + key.right(), key.nullsMatch())));
            residuals.add(Exprs.remap(join.residual(), column -> start + column));
            return end;
        }
        inputs.add(new Input(plan, start));
        return start + plan.types().size();
    }

    private boolean hasCycle() {
        return equalities.size() >= inputs.size()
                && equalities.stream()
                                .map(key -> List.of(
                                        inputOf(key.left()).start(),
                                        inputOf(key.right()).start()))
                                .distinct()
                                .count()
                        >= inputs.size();
    }

    /** As written, except that an input waits while joining it would multiply the rows. */
    private List<Input> order() {
        List<Input> waiting = new ArrayList<>(inputs);
        List<Input> order = new ArrayList<>(List.of(waiting.removeFirst()));
        while (!waiting.isEmpty()) {
            List<Input> tied = waiting.stream()
                    .filter(input -> !ties(order, input).isEmpty())
                    .toList();
            Input next = tied.size() > 1 ? best(order, tied) : (tied.isEmpty() ? waiting : tied).getFirst();
            waiting.remove(next);
            order.add(next);
        }
        return order;
    }

    /** The equalities between some inputs and one more, whose column comes second in each. */
    private List<Plan.Join.Key> ties(List<Input> joined, Input next) {
        return equalities.stream()
                .map(key -> next.has(key.left())
                        ? new Plan.Join.Key(/* left= */ key.right(), /* right= */ key.left(), key.nullsMatch())
                        : key)
                .filter(key -> next.has(key.right()) && joined.stream().anyMatch(input -> input.has(key.left())))
                .toList();
    }

    private Input best(List<Input> joined, List<Input> candidates) {
        Input best = candidates.getFirst();
        double least = Double.POSITIVE_INFINITY;
        for (int i = 0; i < candidates.size() && least >= MANY_MATCHES; i++) {
            double matches = matches(joined, candidates.get(i));
            if (matches < least) {
                best = candidates.get(i);
                least = matches;
            }
        }
        return best;
    }

    /** About how many of an input's rows one joined row would meet. */
    private double matches(List<Input> joined, Input next) {
        double matches = estimates.of(next.plan(), List.of()).rows();
        for (Plan.Join.Key key : ties(joined, next)) {
            matches /= Math.max(valuesOf(key.left()), valuesOf(key.right()));
        }
        return matches;
    }

    private double valuesOf(int column) {
        Input input = inputOf(column);
        return estimates.values(input.plan(), column - input.start());
    }

    private Input inputOf(int column) {
        return inputs.stream().filter(input -> input.has(column)).findFirst().orElseThrow();
    }

    /** Other conditions are tested last, in their order, so that none meets a row that it did not meet before. */
    private Plan joined(List<Input> order, List<Type> types) {
        List<Integer> columns = order.stream()
                .flatMap(input -> IntStream.range(
                                input.start(),
                                input.start() + input.plan().types().size())
                        .boxed())
                .toList();
        Plan joined = order.getFirst().plan();
        for (int i = 1; i < order.size(); i++) {
            Input next = order.get(i);
            List<Plan.Join.Key> keys = ties(order.subList(0, i), next).stream()
                    .map(key -> new Plan.Join.Key(
                            columns.indexOf(key.left()), key.right() - next.start(), key.nullsMatch()))
                    .toList();
            Expr residual = i + 1 < order.size() ? Expr.TRUE : Exprs.remap(Exprs.and(residuals), columns::indexOf);
            joined = new Plan.Join(Kind.INNER, joined, next.plan(), keys, residual);
        }
        return new Plan.Project(
                joined,
                IntStream.range(0, types.size())
                        .<Expr>mapToObj(column -> new Expr.Ref(columns.indexOf(column), types.get(column)))
                        .toList());
    }
}

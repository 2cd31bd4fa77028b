package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Late materialization of a join key. A scan that is filtered by a table's keys knows each row's <em>place</em> among them, and gives
 * that instead of the text. Steps carry the place along, group by it and join by it, and it is what workers send back. It becomes
 * text only before the first step that reads it, if there is one.
 */
public final class LateKey {
    private static final int GONE = -1;
    private static final int NO_TABLE = -1;

    private final int table;
    private final IntUnaryOperator tableWidths;

    /** Where the place stands in the rows so far. */
    private int column;

    private LateKey(int column, int table, IntUnaryOperator tableWidths) {
        this.column = column;
        this.table = table;
        this.tableWidths = tableWidths;
    }

    /**
     * Steps that give the same rows from a scan that has places in one column.
     *
     * @param table has a single key, whose distinct values the places count
     */
    public static StageSplit rewrite(StageSplit split, int column, int table, IntUnaryOperator tableWidths) {
        LateKey key = new LateKey(column, table, tableWidths);
        List<Step> onWorkers = key.carryThrough(split.onWorkers());
        List<Step> onCoordinator = key.carryThrough(split.onCoordinator());
        key.spell(onCoordinator);
        return new StageSplit(onWorkers, onCoordinator);
    }

    /** @param column where the integer stands after the steps, or a negative number if they have dropped it */
    public record Carried(List<Step> steps, int column) {}

    /**
     * The steps for rows that have an integer in the place of a key. Empty if one of them needs the key itself.
     *
     * @param mayGroup whether they may group by the integer instead
     */
    public static Optional<Carried> carry(
            List<Step> steps, int column, boolean mayGroup, IntUnaryOperator tableWidths) {
        LateKey key = new LateKey(column, NO_TABLE, tableWidths);
        List<Step> rewritten = new ArrayList<>();
        for (Step step : steps) {
            Optional<Step> carrying = key.column == GONE ? Optional.of(step) : key.carry(step);
            if (carrying.isEmpty() || (!mayGroup && step instanceof Step.Aggregate && key.column != GONE)) {
                return Optional.empty();
            }
            rewritten.add(carrying.get());
        }
        return Optional.of(new Carried(rewritten, key.column));
    }

    private List<Step> carryThrough(List<Step> steps) {
        List<Step> rewritten = new ArrayList<>();
        for (Step step : steps) {
            Optional<Step> carrying = column == GONE ? Optional.of(step) : carry(step);
            if (carrying.isEmpty()) {
                spell(rewritten);
            }
            rewritten.add(carrying.orElse(step));
        }
        return rewritten;
    }

    private void spell(List<Step> steps) {
        if (column != GONE) {
            steps.add(new Step.KeyAtPlace(table, column));
            column = GONE;
        }
    }

    /** Empty if the step needs the text. */
    private Optional<Step> carry(Step step) {
        return switch (step) {
            case Step.Filter filter -> reads(filter.condition(), column) ? Optional.empty() : Optional.of(step);
            case Step.Limit _ -> Optional.of(step);
            case Step.Project project -> carry(project);
            case Step.Probe probe -> carry(probe);
            case Step.Aggregate aggregate
            when table != NO_TABLE
                    && aggregate.calls().isEmpty()
                    && aggregate.groupBy().size() == 1 -> {
                int input = column;
                yield carry(aggregate).map(carried -> column == 0 ? new Step.DistinctPlaces(input) : carried);
            }
            case Step.Aggregate aggregate -> carry(aggregate);
            case Step.LargestGroups groups
            when column == 0 ->
                carry(groups.sums())
                        .map(sums -> new Step.LargestGroups(
                                (Step.Aggregate) sums,
                                groups.keep(),
                                groups.nullsFirst(),
                                groups.placesInRange(),
                                true));
            // A whole sort may be followed by a step that a relay repeats with it, and nothing must come between them.
            case Step.Sort sort
            when (sort.keep() < Step.ALL || table == NO_TABLE)
                    && sort.keys().stream().noneMatch(key -> key.column() == column) ->
                Optional.of(new Step.Sort(withPlace(sort.types(), column), sort.keys(), sort.keep()));

            default -> Optional.empty();
        };
    }

    private Optional<Step> carry(Step.Project project) {
        List<Expr> columns = new ArrayList<>(project.columns());
        int copy = GONE;
        for (int i = 0; i < columns.size(); i++) {
            if (reads(columns.get(i), column)) {
                if (copy != GONE || !(Exprs.withoutWidening(columns.get(i)) instanceof Expr.Ref)) {
                    return Optional.empty();
                }
                copy = i;
                columns.set(i, new Expr.Ref(column, Type.INTEGER));
            }
        }
        column = copy;
        return Optional.of(new Step.Project(columns));
    }

    private Optional<Step> carry(Step.Probe probe) {
        int joined = column + (probe.tableIsLeft() ? tableWidths.applyAsInt(probe.table()) : 0);
        boolean byPlace = probe.table() == table && probe.keys().equals(List.of(column));
        if (reads(probe.residual(), joined) || (probe.keys().contains(column) && !byPlace)) {
            return Optional.empty();
        }
        List<Type> types = withPlace(probe.types(), column);
        column = probe.pairs() || !probe.tableIsLeft() ? joined : GONE;
        return Optional.of(new Step.Probe(
                probe.table(),
                probe.tableIsLeft(),
                probe.kind(),
                types,
                probe.keys(),
                probe.residual(),
                byPlace,
                probe.lookups()));
    }

    /** States begin with their groups' columns. An aggregate's own state is never a place. */
    private Optional<Step> carry(Step.Aggregate aggregate) {
        List<Integer> groupBy = aggregate.groupBy();
        if (aggregate.phase().takesStates() && column >= groupBy.size()) {
            return Optional.empty();
        }
        int input = aggregate.phase().takesStates() ? groupBy.get(column) : column;
        if (groupBy.indexOf(input) != groupBy.lastIndexOf(input)
                || aggregate.calls().stream().anyMatch(call -> call.columns().contains(input))) {
            return Optional.empty();
        }
        column = groupBy.indexOf(input);
        return Optional.of(
                new Step.Aggregate(aggregate.phase(), withPlace(aggregate.types(), input), groupBy, aggregate.calls()));
    }

    private static boolean reads(Expr expr, int column) {
        return Exprs.columns(expr).get(column);
    }

    private static List<Type> withPlace(List<Type> types, int column) {
        List<Type> changed = new ArrayList<>(types);
        changed.set(column, Type.INTEGER);
        return changed;
    }
}

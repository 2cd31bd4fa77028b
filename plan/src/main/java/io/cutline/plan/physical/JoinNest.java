package io.cutline.plan.physical;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A tree of inner joins, taken apart so that it can be put together in any order. Any other join is one of its inputs, and so keeps
 * its meaning.
 *
 * <p>A set of inputs is a long, with a bit for each. The columns of all the inputs are numbered, and called variables.
 */
final class JoinNest {
    /** It leaves bits for {@link JoinGraph} to give to dynamic filters. */
    private static final int MOST_INPUTS = 40;

    /** A value that is computed at its input is carried through every join, so a nest ends where it would have more. */
    private static final int MOST_COMPUTED = 2 * MOST_INPUTS;

    /** @param value over the input's columns: one of them, or a key that is computed from them */
    record Variable(int input, Expr value) {}

    /** Variables that must all be equal, in rising order. */
    record Equal(List<Integer> variables, boolean nullsMatch) {}

    /** @param inputs those that must have been joined before it is tested */
    record Condition(Expr overVariables, long inputs) {}

    /** A plan for some of the inputs, and the variable in each of its columns. */
    record Part(long inputs, Plan plan, List<Integer> variables) {}

    /** How the inputs were joined as written. */
    record Written(long left, long right) {}

    private final List<Plan> inputs = new ArrayList<>();
    private final List<Variable> variables = new ArrayList<>();
    private final List<Plan.Join.Key> keys = new ArrayList<>();
    private final List<Expr> residuals = new ArrayList<>();
    private final List<Written> written = new ArrayList<>();
    private final List<Integer> output;
    private final List<Equal> equals;
    private final List<Condition> conditions;

    /** Of a join that is not inner, it describes the pairs of rows that match, and cannot be put together again. */
    JoinNest(Plan.Join join) {
        output = gather(join, join.kind() == Kind.INNER ? MOST_INPUTS : 2);
        equals = closure();
        // A division may count on any of the other conditions and keys as its guard.
        conditions =
                Lists.map(residuals, each -> new Condition(each, Terms.isFragile(each) ? all() : inputsRead(each)));
    }

    /** Whether there may be more than one order. */
    static boolean hasSeveralJoins(Plan.Join join) {
        return join.kind() == Kind.INNER && (nests(join.left()) || nests(join.right()));
    }

    private static boolean nests(Plan plan) {
        return plan instanceof Plan.Project project
                ? nests(project.input())
                : plan instanceof Plan.Join join && join.kind() == Kind.INNER;
    }

    /**
     * Gives the variable of each column of both sides.
     *
     * @param room how many inputs it may add
     */
    private List<Integer> gather(Plan.Join join, int room) {
        long before = all();
        int first = inputs.size();
        List<Integer> left = gather(join.left(), Lists.map(join.keys(), Plan.Join.Key::left), room - 1);
        long middle = all();
        List<Integer> right =
                gather(join.right(), Lists.map(join.keys(), Plan.Join.Key::right), room - (inputs.size() - first));
        for (Plan.Join.Key key : join.keys()) {
            keys.add(new Plan.Join.Key(left.get(key.left()), right.get(key.right()), key.nullsMatch()));
        }
        List<Integer> both = Lists.concat(left, right);
        residuals.addAll(Exprs.conjuncts(Exprs.remap(join.residual(), both::get)));
        written.add(new Written(middle & ~before, all() & ~middle));
        return both;
    }

    private List<Integer> gather(Plan plan, List<Integer> keyColumns, int room) {
        if (room > 1 && nests(plan)) {
            Optional<List<Integer>> columns = plan instanceof Plan.Project project
                    ? gather(project, keyColumns, room)
                    : Optional.of(gather((Plan.Join) plan, room));
            if (columns.isPresent()) {
                return columns.get();
            }
        }
        List<Integer> columns = new ArrayList<>();
        for (Type type : plan.types()) {
            variables.add(new Variable(inputs.size(), new Expr.Ref(columns.size(), type)));
            columns.add(variables.size() - 1);
        }
        inputs.add(plan);
        return columns;
    }

    /** Moves what a projection computes down to the inputs. If it cannot, it gathers nothing. */
    private Optional<List<Integer>> gather(Plan.Project project, List<Integer> keyColumns, int room) {
        List<List<?>> lists = List.of(inputs, variables, keys, residuals, written);
        List<Integer> sizes = Lists.map(lists, List::size);
        List<Integer> below = gather(project.input(), List.of(), room);
        List<Integer> columns = new ArrayList<>();
        for (Expr column : project.columns()) {
            Expr value = Exprs.remap(column, below::get);
            if (value instanceof Expr.Ref ref) {
                columns.add(ref.index());
            } else if (canSink(value, keyColumns.contains(columns.size()))) {
                int input = Long.numberOfTrailingZeros(inputsRead(value));
                variables.add(new Variable(input, Exprs.substitute(value, Lists.map(variables, Variable::value))));
                columns.add(variables.size() - 1);
            } else {
                for (int i = 0; i < lists.size(); i++) {
                    lists.get(i).subList(sizes.get(i), lists.get(i).size()).clear();
                }
                return Optional.empty();
            }
        }
        return Optional.of(columns);
    }

    /** Below the joins it meets more rows. PostgreSQL may compute a key on those too, but no other value. */
    private boolean canSink(Expr value, boolean isKey) {
        return Long.bitCount(inputsRead(value)) == 1
                && variables.stream()
                                .filter(each -> !(each.value() instanceof Expr.Ref))
                                .count()
                        < MOST_COMPUTED
                && !(isKey ? Terms.isFragile(value) : Exprs.canFail(value))
                && Exprs.columns(value).stream()
                        .allMatch(variable -> variables.get(variable).value() instanceof Expr.Ref);
    }

    private long inputsRead(Expr overVariables) {
        return Exprs.columns(overVariables).stream().mapToLong(this::bitOf).reduce(0, (a, b) -> a | b);
    }

    /** From {@code a = b} and {@code b = c} follows {@code a = c}. If one of them refuses NULL, none can be NULL. */
    private List<Equal> closure() {
        List<BitSet> sets = new ArrayList<>();
        BitSet refusingNull = new BitSet();
        for (Plan.Join.Key key : keys) {
            Effort.spend(sets.size());
            BitSet merged = new BitSet();
            merged.set(key.left());
            merged.set(key.right());
            if (!key.nullsMatch()) {
                refusingNull.set(key.left());
            }
            for (int i = sets.size() - 1; i >= 0; i--) {
                if (sets.get(i).intersects(merged)) {
                    merged.or(sets.remove(i));
                }
            }
            sets.add(merged);
        }
        return Lists.map(sets, set -> new Equal(set.stream().boxed().toList(), !set.intersects(refusingNull)));
    }

    List<Plan> inputs() {
        return inputs;
    }

    long all() {
        return (1L << inputs.size()) - 1;
    }

    Variable variable(int number) {
        return variables.get(number);
    }

    private long bitOf(int variable) {
        return 1L << variables.get(variable).input();
    }

    List<Equal> equalities() {
        return equals;
    }

    List<Condition> conditions() {
        return conditions;
    }

    List<Written> written() {
        return written;
    }

    /** The first of the variables that equal this column of the nest. Keys are made of those, so a dynamic filter on it reaches all. */
    int variableFor(int column) {
        return equalityOf(output.get(column))
                .map(equal -> equal.variables().getFirst())
                .orElse(output.get(column));
    }

    Optional<Equal> equalityOf(int variable) {
        Effort.spend(equals.size());
        return equals.stream()
                .filter(equal -> equal.variables().contains(variable))
                .findFirst();
    }

    /** A column of the part that a key makes equal to this variable. */
    Optional<Integer> columnEqualTo(int variable, Part part) {
        return equalityOf(variable)
                .flatMap(equal -> stillToCompare(equal, part).stream().findFirst());
    }

    Part part(int input) {
        List<Integer> own = new ArrayList<>();
        for (int variable = 0; variable < variables.size(); variable++) {
            if (variables.get(variable).input() == input) {
                own.add(variable);
            }
        }
        List<Expr> values = Lists.map(own, variable -> variables.get(variable).value());
        boolean computes = !values.isEmpty() && !(values.getLast() instanceof Expr.Ref);
        return new Part(1L << input, computes ? new Plan.Project(inputs.get(input), values) : inputs.get(input), own);
    }

    /** Tests every key and condition that reads both parts and no other input. */
    Part join(Part left, Part right) {
        List<Plan.Join.Key> between = new ArrayList<>();
        for (Equal equal : equals) {
            List<Integer> ours = stillToCompare(equal, left);
            List<Integer> theirs = stillToCompare(equal, right);
            for (int i = 0; i < ours.size(); i++) {
                for (int j = 0; j < theirs.size() && (i == 0 || j == 0); j++) {
                    between.add(new Plan.Join.Key(ours.get(i), theirs.get(j), equal.nullsMatch()));
                }
            }
        }
        long both = left.inputs() | right.inputs();
        List<Integer> columns = Lists.concat(left.variables(), right.variables());
        List<Expr> due = new ArrayList<>();
        for (Condition condition : conditions) {
            if (covers(both, condition) && !covers(left.inputs(), condition) && !covers(right.inputs(), condition)) {
                due.add(Exprs.remap(condition.overVariables(), columns::indexOf));
            }
        }
        return new Part(both, new Plan.Join(Kind.INNER, left.plan(), right.plan(), between, Exprs.and(due)), columns);
    }

    /** Whether the joins of these inputs test it. One input alone has no join. */
    static boolean covers(long inputs, Condition condition) {
        return Long.bitCount(inputs) > 1 && (condition.inputs() & ~inputs) == 0;
    }

    /** Columns of a part. Once a join has compared its members, the first stands for them all. */
    private List<Integer> stillToCompare(Equal equal, Part part) {
        Effort.spend(part.variables().size());
        List<Integer> columns = new ArrayList<>();
        long owners = 0;
        for (int variable : equal.variables()) {
            if ((bitOf(variable) & part.inputs()) != 0) {
                columns.add(part.variables().indexOf(variable));
                owners |= bitOf(variable);
            }
        }
        return Long.bitCount(owners) > 1 ? columns.subList(0, 1) : columns;
    }

    /** What makes the nest's own columns from those of a join of all its inputs. Empty if they are the same. */
    Optional<List<Expr>> projection(Part whole) {
        return whole.variables().equals(output)
                ? Optional.empty()
                : Optional.of(Lists.map(
                        output,
                        variable -> new Expr.Ref(
                                whole.variables().indexOf(variable),
                                variables.get(variable).value().type())));
    }
}

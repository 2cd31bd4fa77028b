package io.cutline.plan.physical;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The sizes of the joins of any inputs of a {@link JoinNest}, whatever their order.
 *
 * <p>A join's rows also depend on the inputs that were read <em>earlier</em>, whose keys filter its scans.
 */
final class JoinGraph {
    private static final double SHARE_PASSING_CONDITION = 0.5;

    /** The columns of an equivalence class: at most one of each input, and then those of dynamic filters from outside the nest. */
    static final class Edge {
        final EquivalenceClass values;
        /** For each member, its input's bit, or 0. */
        final long[] owners;
        /** For each member that has an owner, its variable in the nest. */
        final int[] variables;
        /** For each member, the rows whose keys filter the others whatever the order, or infinity. */
        final double[] offered;

        private final Estimates.KeyColumn[] columns;
        private final long inputs;
        /** For each member that has an owner, a number for the columns that it is computed from. */
        private final int[] bases;

        private Edge(List<Member> members) {
            int size = members.size();
            owners = new long[size];
            variables = new int[size];
            bases = new int[size];
            offered = new double[size];
            columns = new Estimates.KeyColumn[size];
            List<ColumnStatistics> statistics = new ArrayList<>();
            long all = 0;
            for (int i = 0; i < size; i++) {
                Member member = members.get(i);
                owners[i] = member.owner();
                variables[i] = member.variable();
                bases[i] = member.base();
                offered[i] = member.owner() == 0 ? member.column().rows() : Double.POSITIVE_INFINITY;
                columns[i] = member.column();
                statistics.add(member.column().statistics());
                all |= member.owner();
            }
            inputs = all;
            values = new EquivalenceClass(statistics);
        }

        private long membersIn(long set) {
            Effort.step();
            long members = 0;
            for (int i = 0; i < owners.length; i++) {
                members |= (owners[i] & set) == 0 ? 0 : 1L << i;
            }
            return members;
        }

        /**
         * An equality between columns that earlier ones have tied together, as {@code a + 1 = c + 1} is after {@code a = b} and
         * {@code b = c}, is taken to say nothing new.
         *
         * @param tied for each base, another to which it is tied, or itself. These members are tied too
         */
        private double selectivity(long members, int[] tied) {
            boolean saysMore = false;
            int first = -1;
            for (long rest = members; rest != 0; rest &= rest - 1) {
                int root = bases[Long.numberOfTrailingZeros(rest)];
                while (tied[root] != root) {
                    tied[root] = tied[tied[root]];
                    root = tied[root];
                }
                first = first < 0 ? root : first;
                saysMore |= root != first;
                tied[root] = first;
            }
            return saysMore ? values.selectivity(members) : 1;
        }

        /** The share of a member's rows that the keys of so many rows of another leave. */
        double passing(int member, int source, double rows) {
            Effort.step();
            return columns[member].takesKeys() && Double.isFinite(rows)
                    ? values.passing(member, source, Math.min(rows, columns[source].rows()))
                    : 1;
        }
    }

    private record Member(long owner, int variable, int base, Estimates.KeyColumn column) {}

    /** Two inputs that are joined on several columns have this many times the rows that independent columns would give. */
    private record CompositeKey(long first, long second, double factor) {}

    /** Any join of all these inputs has this many times the rows that the statistics say. */
    private record Correction(long inputs, double factor) {}

    private final JoinNest nest;
    private final double[] rows;
    private final long[] neighbours;
    private final List<Edge> edges = new ArrayList<>();
    private final List<CompositeKey> compositeKeys = new ArrayList<>();
    private final List<Correction> corrections = new ArrayList<>();
    private final Map<List<Integer>, Integer> bases = new HashMap<>();
    private final Map<Long, Double> joined = new HashMap<>();
    /** Of one walk over the graph. */
    private long visited;

    /** @param dynamicFilters on the nest's columns */
    JoinGraph(JoinNest nest, List<DynamicFilter> dynamicFilters, Estimates estimates) {
        this.nest = nest;
        List<Plan> inputs = nest.inputs();
        rows = new double[inputs.size()];
        neighbours = new long[inputs.size()];
        Arrays.setAll(rows, input -> Math.max(1, estimates.of(inputs.get(input)).rows()));
        List<List<Integer>> classes = new ArrayList<>();
        nest.equalities().forEach(equal -> classes.add(equal.variables()));
        for (DynamicFilter filter : dynamicFilters) {
            Integer variable = nest.variableFor(filter.column());
            if (classes.stream().noneMatch(variables -> variables.contains(variable))) {
                classes.add(List.of(variable));
            }
        }
        classes.forEach(variables -> addEdge(variables, dynamicFilters, estimates));
        if (edges.size() > 1) {
            findCompositeKeys();
        }
        for (Estimates.Correction correction : estimates.corrections()) {
            long set = correction.among(inputs);
            if (Long.bitCount(set) > 1) {
                corrections.add(new Correction(set, correction.factor()));
            }
        }
        nest.conditions().forEach(condition -> connect(condition.inputs()));
        connect(nest.all());
    }

    private void addEdge(List<Integer> variables, List<DynamicFilter> dynamicFilters, Estimates estimates) {
        List<Member> members = new ArrayList<>();
        long owners = 0;
        for (int number : variables) {
            JoinNest.Variable variable = nest.variable(number);
            long owner = 1L << variable.input();
            if ((owners & owner) == 0) {
                Expr value = variable.value();
                List<Integer> path = new ArrayList<>(List.of(variable.input()));
                trace(nest.inputs().get(variable.input()), value, path);
                int base = bases.computeIfAbsent(path, _ -> bases.size());
                members.add(new Member(
                        owner, number, base, estimates.key(nest.inputs().get(variable.input()), value)));
            }
            owners |= owner;
        }
        for (DynamicFilter filter : dynamicFilters) {
            if (nest.variableFor(filter.column()) == variables.getFirst() && members.size() < Long.SIZE) {
                members.add(new Member(0, -1, -1, estimates.key(filter)));
            }
        }
        edges.add(new Edge(members));
        link(owners);
    }

    /** Adds the way down to the one column that a value is computed from, or to the place where it needs several. */
    private static void trace(Plan plan, Expr value, List<Integer> path) {
        BitSet columns = Exprs.columns(value);
        int column = columns.nextSetBit(0);
        Effort.step();
        switch (columns.cardinality() == 1 ? plan : null) {
            case Plan.Project project ->
                trace(project.input(), project.columns().get(column), path);
            case Plan.Filter filter -> trace(filter.input(), value, path);
            case Plan.Join join -> {
                int width = join.left().types().size();
                int offset = column < width ? 0 : width;
                path.add(~offset);
                trace(column < width ? join.left() : join.right(), Exprs.remap(value, at -> at - offset), path);
            }
            case null, default -> columns.stream().forEach(path::add);
        }
    }

    private void link(long inputs) {
        for (long rest = inputs; rest != 0; rest &= rest - 1) {
            neighbours[Long.numberOfTrailingZeros(rest)] |= inputs;
        }
    }

    /** Allows a join without keys, but only between inputs that no keys connect. It is made between the smallest of each side. */
    private void connect(long inputs) {
        long ends = 0;
        for (long rest = inputs; rest != 0; ) {
            long component = reach(Long.lowestOneBit(rest), nest.all());
            long smallest = Long.lowestOneBit(rest);
            for (long each = component & inputs; each != 0; each &= each - 1) {
                long input = Long.lowestOneBit(each);
                smallest = rowsOf(input) < rowsOf(smallest) ? input : smallest;
            }
            ends |= smallest;
            rest &= ~component;
        }
        link(ends);
    }

    /** Columns that are joined together seldom vary independently. They have no more combinations than the smaller index has rows. */
    private void findCompositeKeys() {
        for (long second = 2; second <= nest.all(); second <<= 1) {
            for (long first = 1; first < second; first <<= 1) {
                double independent = 1;
                double strictest = 1;
                double combinations = Double.POSITIVE_INFINITY;
                int[] tied = untied();
                for (Edge edge : edges) {
                    if ((edge.inputs & first) != 0 && (edge.inputs & second) != 0) {
                        long pair = edge.membersIn(first | second);
                        double selectivity = edge.selectivity(pair, tied);
                        independent *= selectivity;
                        strictest = Math.min(strictest, selectivity);
                        for (; pair != 0; pair &= pair - 1) {
                            var column = edge.columns[Long.numberOfTrailingZeros(pair)];
                            combinations =
                                    Math.min(combinations, column.statistics().rows());
                        }
                    }
                }
                double factor = Math.min(strictest, 1 / combinations) / independent;
                if (factor > 1 && independent > 0) {
                    compositeKeys.add(new CompositeKey(first, second, factor));
                }
            }
        }
    }

    private int[] untied() {
        return IntStream.range(0, bases.size()).toArray();
    }

    List<Edge> edges() {
        return edges;
    }

    long neighbours(long inputs) {
        long all = 0;
        for (long rest = inputs; rest != 0; rest &= rest - 1) {
            all |= neighbours[Long.numberOfTrailingZeros(rest)];
        }
        return all & ~inputs;
    }

    /** Some inputs, and all that can be reached from them by way of some others. */
    long reach(long from, long within) {
        long reached = from;
        for (long more = from; more != 0; reached |= more) {
            more = neighbours(more) & within & ~reached;
        }
        return reached;
    }

    boolean haveKeys(long some, long others) {
        for (Edge edge : edges) {
            if ((edge.inputs & some) != 0 && (edge.inputs & others) != 0) {
                return true;
            }
        }
        return false;
    }

    boolean haveTextKey(long some, long others) {
        for (Edge edge : edges) {
            if ((edge.inputs & some) != 0 && (edge.inputs & others) != 0) {
                return nest.variable(edge.variables[0]).value().type() == Type.TEXT;
            }
        }
        return false;
    }

    private double rowsOf(long input) {
        return rows[Long.numberOfTrailingZeros(input)];
    }

    /** The rows of the join of these inputs, if no keys from elsewhere filter it. */
    double rows(long inputs) {
        return joined.computeIfAbsent(inputs, _ -> {
            double product = 1;
            for (long rest = inputs; rest != 0; rest &= rest - 1) {
                product *= rowsOf(rest);
            }
            int[] tied = untied();
            for (Edge edge : edges) {
                product *= edge.selectivity(edge.membersIn(inputs), tied);
            }
            long paired = 0;
            for (CompositeKey key : compositeKeys) {
                if ((key.first & inputs) != 0 && (key.second & inputs & ~paired) != 0) {
                    product *= key.factor;
                    paired |= key.second;
                }
            }
            for (JoinNest.Condition condition : nest.conditions()) {
                product *= JoinNest.covers(inputs, condition) ? SHARE_PASSING_CONDITION : 1;
            }
            for (Correction correction : corrections) {
                product *= (correction.inputs & ~inputs) == 0 ? correction.factor : 1;
            }
            return product > 1 ? Math.min(product, Estimates.MOST_ROWS) : 1;
        });
    }

    /** The share of those rows that is left once the keys of the earlier inputs, and all that are offered, have filtered the scans. */
    double share(long inputs, long earlier) {
        visited = inputs;
        double share = share(inputs, earlier, null);
        for (Correction correction : corrections) {
            boolean applies = (correction.inputs & ~(inputs | earlier)) == 0 && (correction.inputs & earlier) != 0;
            if (applies) {
                share = Math.min(share * correction.factor, (correction.inputs & inputs) == 0 ? 1 : Double.MAX_VALUE);
            }
        }
        return share;
    }

    /** The rows of a member's input that pass the keys which are offered on its other edges. */
    double rowsBeside(Edge edge, int member) {
        visited = edge.owners[member];
        return Math.max(1, rowsOf(visited) * share(visited, 0, edge));
    }

    /** Walks outwards, since an earlier input has itself been filtered by those beyond it. A cycle is cut where it closes. */
    private double share(long inputs, long earlier, Edge except) {
        Effort.spend(edges.size());
        double share = 1;
        for (Edge edge : edges) {
            if ((edge.inputs & inputs) == 0 || edge.equals(except)) {
                continue;
            }
            long fresh = edge.inputs & earlier & ~visited;
            visited |= fresh;
            long own = edge.membersIn(inputs);
            double least = 1;
            for (int source = 0; source < edge.owners.length; source++) {
                long owner = edge.owners[source];
                if ((owner & inputs) == 0) {
                    double keys = edge.offered[source];
                    if ((owner & fresh) != 0) {
                        keys = Math.min(keys, Math.max(1, rowsOf(owner) * share(owner, earlier, edge)));
                    }
                    least = Math.min(least, passing(edge, own, source, keys));
                }
            }
            share *= least;
        }
        return share;
    }

    /** A join has only the values that all its members have, and their common ones most of all. So the largest share is nearest. */
    private static double passing(Edge edge, long members, int source, double keys) {
        double most = 0;
        for (long rest = members; rest != 0; rest &= rest - 1) {
            most = Math.max(most, edge.passing(Long.numberOfTrailingZeros(rest), source, keys));
        }
        return most;
    }
}

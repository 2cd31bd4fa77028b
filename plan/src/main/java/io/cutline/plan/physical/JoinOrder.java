package io.cutline.plan.physical;

import io.cutline.core.cpu.Effort;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the cheapest tree for a {@link JoinNest}, and the semi-joins that are to reduce its inputs first.
 *
 * <p>A build side is read before its probe side, and its keys filter the scans there. So the best tree for some inputs depends on
 * which were read earlier, and the search goes from the top down, with a memo for each pair of those two sets. At first it tries only
 * the most promising split of each set, which is greedy. It then tries more and more, until it has tried all or has used a small
 * share of the time that the best tree would take.
 */
final class JoinOrder {
    /** Another tree must be this much cheaper than the written one, or noise in the samples would choose. */
    private static final double WORTH_CHANGING = 0.85;

    /** A tree that costs less than so many stages is not worth a search for semi-joins. */
    private static final double STAGES_WORTH_REDUCING = 10;

    private static final double SHARE_FOR_SEARCH = 0.02;
    private static final int LEAST_STEPS = 200;
    private static final int MOST_STEPS = 50_000;

    /** Beyond either of these, only the splits that one input's removal makes are tried. */
    private static final int MOST_SEARCHED_INPUTS = 12;

    private static final int MOST_SPLITS = 64;

    /** The sides are null for a single input. */
    record Tree(long inputs, Tree build, Tree probe) {
        boolean isLeaf() {
            return build == null;
        }
    }

    /** The distinct values of one member of an edge are read beforehand, and filter the others. */
    record Reduction(JoinGraph.Edge edge, int member) {
        int variable() {
            return edge.variables[member];
        }
    }

    private record State(long inputs, long earlier) {}

    private record Priced(Tree tree, double cost) {}

    /** @param cost of this join alone */
    private record Split(long build, double cost) {}

    private final JoinNest nest;
    private final JoinGraph graph;
    private final double[] scanCosts;
    private final double[] documents;
    private final Map<State, Double> shares = new HashMap<>();
    private final Map<State, List<Split>> splits = new HashMap<>();
    private final Map<State, Priced> memo = new HashMap<>();
    private final List<Reduction> reductions = new ArrayList<>();
    private Priced best;
    private int width;
    private boolean triedAll;
    private long stepsLeft;

    /** @param forced whether to use every reduction that there is, as tests want */
    JoinOrder(JoinNest nest, JoinGraph graph, Estimates estimates, boolean forced) {
        this.nest = nest;
        this.graph = graph;
        scanCosts = nest.inputs().stream().mapToDouble(estimates::scanCost).toArray();
        documents = nest.inputs().stream()
                .mapToDouble(input -> estimates.of(input).documents())
                .toArray();
        Tree written = written(nest.all(), 0);
        best = new Priced(written, WORTH_CHANGING * cost(written, 0));
        if (forced) {
            reductions.addAll(worthwhile(Double.POSITIVE_INFINITY));
        }
        search();
        if (!forced) {
            reduce();
        }
    }

    Tree tree() {
        return best.tree();
    }

    /** Each may be filtered by those before it. */
    List<Reduction> reductions() {
        return reductions;
    }

    double rows(long inputs, long earlier) {
        return Math.max(1, graph.rows(inputs) * share(inputs, earlier));
    }

    /** The inputs that the rows of these depend on. */
    List<Plan> basis(long inputs, long earlier) {
        return BitSet.valueOf(new long[] {graph.reach(inputs, earlier)}).stream()
                .mapToObj(nest.inputs()::get)
                .toList();
    }

    private double share(long inputs, long earlier) {
        Effort.step();
        return shares.computeIfAbsent(state(inputs, earlier), state -> graph.share(inputs, state.earlier()));
    }

    /** Leaves out the earlier inputs whose keys cannot get here. */
    private State state(long inputs, long earlier) {
        return new State(inputs, graph.reach(inputs, earlier) & ~inputs);
    }

    /** With the smaller side of each join as its build side. */
    private Tree written(long inputs, long earlier) {
        for (JoinNest.Written join : nest.written()) {
            if ((join.left() | join.right()) == inputs) {
                long build = rows(join.left(), earlier) < rows(join.right(), earlier) ? join.left() : join.right();
                return new Tree(inputs, written(build, earlier), written(inputs & ~build, earlier | build));
            }
        }
        return new Tree(inputs, null, null);
    }

    private double cost(Tree tree, long earlier) {
        if (tree.isLeaf()) {
            return scanCosts[Long.numberOfTrailingZeros(tree.inputs())] * share(tree.inputs(), earlier);
        }
        long build = tree.build().inputs();
        return joinCost(tree.inputs(), build, earlier)
                + cost(tree.build(), earlier)
                + cost(tree.probe(), earlier | build);
    }

    private double joinCost(long inputs, long build, long earlier) {
        long probe = inputs & ~build;
        double built = rows(build, earlier);
        double probing = rows(probe, earlier | build);
        // Every tree makes the rows of the whole nest, so those would only blur the differences.
        double joined = inputs == nest.all() ? 0 : rows(inputs, earlier);
        double pairs = graph.haveKeys(build, probe) ? joined : built * probing;
        return Costs.ofTable(built, graph.haveTextKey(build, probe), documents(build) > documents(probe))
                + Costs.PER_PROBE * probing
                + Costs.PER_JOINED_ROW * pairs;
    }

    /** Of the largest index among these inputs. */
    private double documents(long inputs) {
        double most = 0;
        for (long rest = inputs; rest != 0; rest &= rest - 1) {
            most = Math.max(most, documents[Long.numberOfTrailingZeros(rest)]);
        }
        return most;
    }

    private void search() {
        splits.clear();
        triedAll = false;
        long allowed = 0;
        for (width = 1; !triedAll && (width == 1 || stepsLeft > 0); width *= 2) {
            memo.clear();
            triedAll = true;
            Priced found = best(nest.all(), 0);
            best = found.cost() < best.cost() ? found : best;
            long affordable = Math.clamp(
                    (long) (SHARE_FOR_SEARCH * best.cost() / Costs.PER_SEARCH_STEP), LEAST_STEPS, MOST_STEPS);
            stepsLeft = (width == 1 ? 0 : stepsLeft) + affordable - allowed;
            allowed = affordable;
        }
    }

    private Priced best(long inputs, long earlier) {
        if (Long.bitCount(inputs) == 1) {
            Tree leaf = new Tree(inputs, null, null);
            return new Priced(leaf, cost(leaf, earlier));
        }
        State state = state(inputs, earlier);
        Priced cheapest = memo.get(state);
        if (cheapest != null) {
            return cheapest;
        }
        int tried = 0;
        for (Split split : splits.computeIfAbsent(state, this::splitsOf)) {
            if (cheapest != null && split.cost() >= cheapest.cost()) {
                break;
            } else if (cheapest != null && (tried == width || stepsLeft <= 0)) {
                triedAll = false;
                break;
            }
            tried++;
            stepsLeft--;
            Priced build = best(split.build(), earlier);
            Priced probe = best(inputs & ~split.build(), earlier | split.build());
            double cost = split.cost() + build.cost() + probe.cost();
            if (cheapest == null || cost < cheapest.cost()) {
                cheapest = new Priced(new Tree(inputs, build.tree(), probe.tree()), cost);
            }
        }
        memo.put(state, cheapest);
        return cheapest;
    }

    /** The cheapest first. */
    private List<Split> splitsOf(State state) {
        long inputs = state.inputs();
        List<Long> sides = new ArrayList<>();
        if (Long.bitCount(inputs) <= MOST_SEARCHED_INPUTS) {
            addSides(inputs, Long.lowestOneBit(inputs), 0, sides);
        }
        if (sides.isEmpty() || sides.size() >= MOST_SPLITS) {
            for (long rest = inputs; rest != 0; rest &= rest - 1) {
                long others = inputs & ~Long.lowestOneBit(rest);
                for (long left = others; left != 0; ) {
                    long component = graph.reach(Long.lowestOneBit(left), others);
                    sides.add(component);
                    left &= ~component;
                }
            }
        }
        List<Split> all = new ArrayList<>();
        for (long side : sides) {
            all.add(new Split(side, joinCost(inputs, side, state.earlier())));
            all.add(new Split(inputs & ~side, joinCost(inputs, inputs & ~side, state.earlier())));
        }
        stepsLeft -= all.size();
        all.sort(Comparator.comparingDouble(Split::cost));
        return all;
    }

    /**
     * Adds each connected set of inputs that holds {@code side}, none of {@code barred}, and leaves a rest that is connected too. This
     * is Fender and Moerkotte's conservative partitioning: where the rest falls apart, the side takes all of its pieces but one.
     */
    private void addSides(long inputs, long side, long barred, List<Long> sides) {
        for (long rest = inputs & ~side; rest != 0 && sides.size() < MOST_SPLITS; ) {
            long other = graph.reach(Long.lowestOneBit(rest), rest);
            rest &= ~other;
            long grown = inputs & ~other;
            if ((grown & barred) == 0) {
                sides.add(grown);
                long tried = barred;
                for (long next = graph.neighbours(grown) & other & ~barred; next != 0; next &= next - 1) {
                    addSides(inputs, grown | Long.lowestOneBit(next), tried, sides);
                    tried |= Long.lowestOneBit(next);
                }
            }
        }
    }

    /**
     * A tree sends keys only from a build side to its probe side. Where one selective input must reach several others that each
     * multiply its rows, no tree is good. Reading keys alone beforehand, as in Yannakakis's algorithm, mends that.
     */
    private void reduce() {
        Priced plain = best;
        if (plain.cost() < STAGES_WORTH_REDUCING * Costs.PER_STAGE) {
            return;
        }
        List<Reduction> all = worthwhile(plain.cost() / nest.inputs().size());
        if (!all.isEmpty()) {
            double fixed = offer(all);
            best = new Priced(plain.tree(), cost(plain.tree(), 0));
            search();
            double least = fixed + best.cost();
            for (Reduction reduction : List.copyOf(all).reversed()) {
                List<Reduction> fewer = new ArrayList<>(all);
                fewer.remove(reduction);
                double cost = offer(fewer) + cost(best.tree(), 0);
                if (cost <= least) {
                    all = fewer;
                    least = cost;
                }
            }
            if (least < plain.cost() / 2) {
                reductions.addAll(all);
            } else {
                best = plain;
            }
        }
        offer(reductions);
    }

    /** Those that at least halve some other input, the smallest first. */
    private List<Reduction> worthwhile(double mostCost) {
        List<Reduction> chosen = new ArrayList<>();
        while (true) {
            Reduction next = null;
            for (JoinGraph.Edge edge : graph.edges()) {
                for (int member = 0; member < edge.owners.length; member++) {
                    Reduction each = new Reduction(edge, member);
                    if (edge.offered[member] == Double.POSITIVE_INFINITY
                            && isScan(nest.inputs().get(Long.numberOfTrailingZeros(edge.owners[member])))
                            && !nest.variable(edge.variables[member])
                                    .value()
                                    .type()
                                    .isArray()
                            && cost(each) < (next == null ? mostCost : cost(next))
                            && halvesAnother(edge, member)) {
                        next = each;
                    }
                }
            }
            if (next == null) {
                return chosen;
            }
            next.edge().offered[next.member()] = graph.rowsBeside(next.edge(), next.member());
            chosen.add(next);
        }
    }

    /** Nothing else is sure to give the same rows when it is read twice, and to be cheap. */
    static boolean isScan(Plan input) {
        return input instanceof Plan.Project project ? isScan(project.input()) : input instanceof Plan.Scan;
    }

    private boolean halvesAnother(JoinGraph.Edge edge, int source) {
        double rows = graph.rowsBeside(edge, source);
        for (int member = 0; member < edge.owners.length; member++) {
            double now = 1;
            for (int other = 0; other < edge.owners.length; other++) {
                now = other == member ? now : Math.min(now, edge.passing(member, other, edge.offered[other]));
            }
            if (member != source && edge.owners[member] != 0 && edge.passing(member, source, rows) < now / 2) {
                return true;
            }
        }
        return false;
    }

    private double cost(Reduction reduction) {
        long input = reduction.edge().owners[reduction.member()];
        double rows = graph.rowsBeside(reduction.edge(), reduction.member());
        return Costs.PER_STAGE
                + Costs.PER_TABLE_ROW * rows
                + scanCosts[Long.numberOfTrailingZeros(input)] * rows / graph.rows(input);
    }

    /** Makes the graph reckon with these reductions and no others, and gives their cost. */
    private double offer(List<Reduction> some) {
        shares.clear();
        for (JoinGraph.Edge edge : graph.edges()) {
            Arrays.setAll(edge.offered, i -> edge.owners[i] == 0 ? edge.offered[i] : Double.POSITIVE_INFINITY);
        }
        double cost = 0;
        for (Reduction reduction : some) {
            cost += cost(reduction);
            reduction.edge().offered[reduction.member()] = graph.rowsBeside(reduction.edge(), reduction.member());
        }
        return cost;
    }
}

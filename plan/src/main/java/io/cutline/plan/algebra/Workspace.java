package io.cutline.plan.algebra;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The variables of one statement, and its subqueries. Until it is joined, a subquery is a variable in an expression. */
public final class Workspace {
    private static final int MAX_VARIABLES = 200_000;
    private static final int MAX_OUTER_READS = 4_000_000;

    /** With its places in the scopes, the layouts and the plan. */
    private static final long BYTES_PER_VARIABLE = 200;

    private final MemoryAccount memory;
    private final boolean rowByRow;
    private final boolean inOrder;
    private final List<Node> laterals = new ArrayList<>();
    private final Map<Integer, Subquery> subqueries = new HashMap<>();
    private final IdentityHashMap<Node, int[]> reads = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Boolean> fragile = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Boolean> repeatable = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Boolean> endless = new IdentityHashMap<>();
    private final Set<Node> pinned = Collections.newSetFromMap(new IdentityHashMap<>());
    private final IdentityHashMap<Node, List<SortKey>> lateralOrders = new IdentityHashMap<>();
    private final IdentityHashMap<Node, PassedOrder> passedOrders = new IdentityHashMap<>();
    private final BitSet arrivals = new BitSet();
    private int variables;
    private int literals;
    private long outerReads;
    private boolean lostRounds;
    private boolean hasRecursion;

    /**
     * @param rowByRow whether subqueries are to run only for the rows that reach them, and not as joins
     * @param inOrder whether those over ordered rows are to run so, which keeps the order without a sort
     */
    public Workspace(MemoryAccount memory, boolean rowByRow, boolean inOrder) {
        this.inOrder = inOrder;
        this.memory = memory;
        this.rowByRow = rowByRow;
    }

    boolean isRowByRow() {
        return rowByRow;
    }

    /** Whether the subqueries over these rows must hand them on in their order, as they come. */
    boolean keepsOrderOf(Node rows) {
        return (hasRecursion && passesOnEndlessRows(rows))
                || (inOrder && Ordering.withRounds(this, rows).isPresent());
    }

    /** Notes a LIMIT or OFFSET over rows that are not sorted for it. If they stem from a recursion they cannot be, since it may be endless. */
    public void noteUnsortedCut(Node rows) {
        lostRounds |= Ordering.withRounds(this, rows)
                .filter(order -> order.isLost() || sharesARecursion(rows))
                .isPresent();
    }

    private boolean sharesARecursion(Node rows) {
        return hasRecursion
                && Trees.nodesOf(List.of(rows)).stream()
                        .anyMatch(node -> node instanceof Node.Recursive && isPinned(node));
    }

    /** Whether a subquery reads both an outer row and an endless recursion. Only a run for one outer row can then stop early. */
    public boolean endsOnlyRowByRow(Node rows) {
        return hasRecursion
                && passesOnEndlessRows(rows)
                && isCorrelated(rows)
                && Trees.nodesOf(List.of(rows)).stream()
                        .noneMatch(node -> node instanceof Node.WorkTable own
                                && reads(rows).get(own.id()));
    }

    private boolean passesOnEndlessRows(Node node) {
        Boolean known = endless.get(node);
        if (known == null) {
            known = switch (node) {
                case Node.Recursive recursive -> recursive.isEndless();
                case Node.Sort _, Node.Aggregate _ -> false;
                case Node.Gate gate -> passesOnEndlessRows(gate.input());
                case Node.Join join when join.kind() != Kind.INNER -> passesOnEndlessRows(join.left());
                default -> node.inputs().stream().anyMatch(this::passesOnEndlessRows);
            };
            endless.put(node, known);
        }
        return known;
    }

    /** Whether that is so of any part of a subquery. */
    boolean needsOneOuterRow(Node subquery) {
        return hasRecursion && Trees.nodesOf(List.of(subquery)).stream().anyMatch(this::endsOnlyRowByRow);
    }

    /** Notes that only the first of these rows is needed. */
    public void noteExists(Node rows) {
        if (hasRecursion && !Ordering.of(this, rows).whole()) {
            noteUnsortedCut(rows);
        }
    }

    /** Where a LIMIT is to end it, each use runs its own, provided that all would get the same rows. */
    public Node recursion(int id, Node seed, Node step, boolean dropsRepeats) {
        hasRecursion = true;
        List<Ref> columns = fresh(seed.columns());
        Node once = new Node.Recursive(id, columns, seed, step, dropsRepeats, false);
        boolean mayBeCopied = inOrder
                && !isCorrelated(once)
                && once.inputs().stream().allMatch(this::isRepeatable)
                && (!dropsRepeats || once.distinct().isRepeatable());
        return mayBeCopied ? new Node.Recursive(id, columns, seed, step, dropsRepeats, true) : once;
    }

    /** Once the statement is bound: whether it must be bound again, with {@code inOrder}. */
    public boolean needsOrderKept() {
        return lostRounds && !inOrder;
    }

    void noteLateral(Node subquery) {
        laterals.add(subquery);
    }

    /** Once the statement is bound. */
    public SubqueryRisk subqueryRisk() {
        List<Node> inExpressions = Lists.map(
                List.copyOf(subqueries.values()),
                each -> each instanceof Subquery.Any any ? any.rows().where(any.comparisons()) : each.rows());
        return SubqueryRisk.of(Lists.concat(inExpressions, laterals));
    }

    /** Counts literals that the plan will hold although the statement does not spell them out. */
    public void noteLiterals(int count) {
        literals += count;
        if (literals > MAX_VARIABLES) {
            throw ErrorCode.TOO_COMPLEX.error(
                    "the statement's grouping sets have more than ", MAX_VARIABLES, " columns in all");
        }
        memory.add(BYTES_PER_VARIABLE * count);
    }

    public Ref fresh(Type type) {
        if (variables == MAX_VARIABLES) {
            throw ErrorCode.TOO_COMPLEX.error("the statement computes more than ", MAX_VARIABLES, " columns");
        }
        memory.add(BYTES_PER_VARIABLE);
        return new Ref(variables++, type);
    }

    /** A variable to hold this value. */
    public Ref fresh(Expr value) {
        return fresh(value.type());
    }

    public List<Ref> fresh(List<? extends Expr> like) {
        return Lists.map(like, this::fresh);
    }

    /** Computes these values, each into a new variable. */
    public Node.Project project(Node input, List<? extends Expr> values) {
        return new Node.Project(input, fresh(values), List.copyOf(values));
    }

    /** The variable that stands for this subquery's value: the same one each time. */
    public Ref standIn(Subquery subquery) {
        List<Ref> columns = subquery instanceof Subquery.Scalar(Node rows, int column)
                ? List.of(rows.columns().get(column))
                : subquery.rows().columns();
        Type type = subquery instanceof Subquery.Scalar ? columns.getFirst().type() : Type.BOOLEAN;
        for (Map.Entry<Integer, Subquery> known : subqueries.entrySet()) {
            Effort.step();
            if (known.getValue().equals(subquery)) {
                return new Ref(known.getKey(), type);
            }
        }
        Ref variable = fresh(type);
        subqueries.put(variable.index(), subquery);
        return variable;
    }

    public Optional<Subquery> subquery(Expr expr) {
        return expr instanceof Ref ref ? Optional.ofNullable(subqueries.get(ref.index())) : Optional.empty();
    }

    public boolean hasSubquery(Expr expr) {
        return Exprs.anyMatch(expr, node -> subquery(node).isPresent());
    }

    /** The variables that these read, by way of their subqueries too. */
    public BitSet reads(List<? extends Expr> exprs) {
        BitSet direct = Terms.variables(exprs);
        BitSet all = (BitSet) direct.clone();
        direct.stream()
                .filter(subqueries::containsKey)
                .mapToObj(subqueries::get)
                .forEach(subquery -> {
                    all.or(reads(subquery.rows()));
                    if (subquery instanceof Subquery.Any any) {
                        all.or(reads(Lists.concat(any.comparisons(), List.of(any.outerNull()))));
                    }
                });
        return all;
    }

    /** Whether any expression in a tree is {@linkplain Terms#isFragile fragile}. */
    boolean isFragile(Node node) {
        Boolean known = fragile.get(node);
        if (known == null) {
            known = node.expressions().stream().anyMatch(Terms::isFragile)
                    || (node instanceof Node.Window window && window.isFragile())
                    || node.inputs().stream().anyMatch(this::isFragile);
            fragile.put(node, known);
        }
        return known;
    }

    /** Whether a subquery in it, or what leads up to one, can fail on a row for which its value is not used. */
    boolean hasFragileSubquery(Expr expr) {
        return rowByRow
                || Terms.isFragile(expr)
                || Exprs.anyMatch(
                        expr,
                        node -> subquery(node)
                                .filter(subquery -> isFragile(subquery.rows())
                                        || (subquery instanceof Subquery.Any any
                                                && any.comparisons().stream()
                                                        .anyMatch(each -> Terms.isFragile(each) || hasSubquery(each))))
                                .isPresent());
    }

    /** Whether a tree reads a variable of an enclosing query. */
    public boolean isCorrelated(Node node) {
        return listOfReads(node).length > 0;
    }

    /** A variable for numbers that rise in the order in which rows arrive. They may have gaps, so one count serves all outer rows. */
    Ref freshArrival() {
        Ref number = fresh(Type.BIGINT);
        arrivals.set(number.index());
        return number;
    }

    boolean isArrival(Ref variable) {
        return arrivals.get(variable.index());
    }

    record PassedOrder(Node input, Ordering order) {}

    /** Says that a window, which is the order's rows, sorts nothing, and so hands on the order of this input. */
    public void notePassedOrder(Node input, Ordering order) {
        passedOrders.put(order.rows(), new PassedOrder(input, order));
    }

    Optional<PassedOrder> passedOrder(Node window) {
        return Optional.ofNullable(passedOrders.get(window));
    }

    /** Says that a join was LATERAL, and in which order its right side gave the rows for one on the left. */
    void noteLateralOrder(Node join, List<SortKey> keys) {
        lateralOrders.put(join, keys);
    }

    Optional<List<SortKey>> lateralOrder(Node join) {
        return Optional.ofNullable(lateralOrders.get(join));
    }

    /** Whether every run of a tree gives the very same rows. */
    boolean isRepeatable(Node node) {
        Boolean known = repeatable.get(node);
        if (known == null) {
            known = node.isRepeatable() && node.inputs().stream().allMatch(this::isRepeatable);
            repeatable.put(node, known);
        }
        return known;
    }

    /** Gives a tree for these rows, all of whose uses see the same ones, wherever in the statement they are. */
    public Node pinned(Node rows) {
        if (rowByRow || (inOrder && !isCorrelated(rows))) {
            return new RowByRow(this).stable(rows);
        }
        pin(rows);
        return rows;
    }

    private void pin(Node node) {
        if (!isRepeatable(node) && pinned.add(node)) {
            node.inputs().forEach(this::pin);
        }
    }

    /** Whether a copy that was rewritten for one use might disagree with the other uses. */
    boolean isPinned(Node node) {
        return pinned.contains(node);
    }

    /** The variables of enclosing queries that a tree reads. */
    public BitSet reads(Node node) {
        BitSet read = new BitSet();
        for (int variable : listOfReads(node)) {
            read.set(variable);
        }
        return read;
    }

    /** Kept as a list, since a set takes a bit for each variable below its last, however few it holds. */
    private int[] listOfReads(Node node) {
        int[] known = reads.get(node);
        if (known == null) {
            BitSet read = Terms.variables(node.expressions());
            for (Node input : node.inputs()) {
                read.andNot(Terms.variables(input.columns()));
            }
            for (Node input : node.inputs()) {
                Arrays.stream(listOfReads(input)).forEach(read::set);
            }
            if (node instanceof Node.Recursive recursive) {
                read.clear(recursive.id());
            }
            known = read.stream().toArray();
            outerReads += known.length;
            if (outerReads > MAX_OUTER_READS) {
                throw ErrorCode.TOO_COMPLEX.error(
                        "the steps of the statement's subqueries read more than ",
                        MAX_OUTER_READS,
                        " outer columns in all");
            }
            reads.put(node, known);
        }
        return known;
    }
}

package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.expr.WindowCall.Bound.Side;
import io.cutline.core.expr.WindowCall.Frame;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Ordering;
import io.cutline.plan.algebra.Projection;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** The window functions of one SELECT. Until they are computed, each is a variable. */
final class Windows {
    /** A call and its window, whose columns are positions in {@code inputs}. */
    record Use(List<Expr> inputs, List<Integer> partition, List<SortKey> order, WindowCall call) {
        /** Whether it has no ORDER BY, and yet its result depends on the order of the rows. */
        boolean followsInput() {
            return order.isEmpty()
                    && switch (call.kind()) {
                        case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
                        case ROW_NUMBER, NTILE, LAG, LEAD -> true;
                        case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> keepsPeers();
                        case AGGREGATE ->
                            keepsPeers()
                                    && (call.frame().unit() == Frame.Unit.ROWS
                                            || call.aggregate().orElseThrow().kind() == AggregateCall.Kind.ARRAY_AGG);
                    };
        }

        private boolean keepsPeers() {
            return call.frame().exclusion() == Frame.Exclusion.NONE
                    || call.frame().exclusion() == Frame.Exclusion.CURRENT_ROW;
        }

        /** The call, for rows that are given an order. Without one all are peers, so any range is the whole partition. */
        WindowCall byRows() {
            Frame all = new Frame(
                    Frame.Unit.ROWS,
                    new WindowCall.Bound(Side.UNBOUNDED_PRECEDING, List.of()),
                    new WindowCall.Bound(Side.UNBOUNDED_FOLLOWING, List.of()),
                    call.frame().exclusion());
            return call.frame().unit() == Frame.Unit.ROWS
                    ? call
                    : new WindowCall(call.kind(), call.type(), call.args(), call.aggregate(), all);
        }
    }

    /** Calls that have the same one share a sort. */
    private record Arrangement(List<Ref> partition, List<SortKey> order) {}

    private final Workspace workspace;
    private final Map<String, Query.Window> named = new HashMap<>();
    private final Map<Use, Ref> uses = new LinkedHashMap<>();

    Windows(Workspace workspace) {
        this.workspace = workspace;
    }

    void define(Query.NamedWindow definition) {
        if (named.put(definition.name(), resolve(definition.window())) != null) {
            throw new SqlException(
                    ErrorCode.WINDOWING_ERROR,
                    "window \"" + definition.name() + "\" is already defined",
                    definition.window().at());
        }
    }

    /** The window with what it takes from the one that it names. */
    Query.Window resolve(Query.Window window) {
        if (window.base() == null) {
            return window;
        }
        Query.Window base = named.get(window.base());
        if (base == null) {
            throw new SqlException(
                    ErrorCode.UNDEFINED_WINDOW, "window \"" + window.base() + "\" does not exist", window.at());
        } else if (window.bare()) {
            return base;
        } else if (!window.partition().isEmpty()
                || base.frame() != null
                || (!window.order().isEmpty() && !base.order().isEmpty())) {
            throw new SqlException(
                    ErrorCode.WINDOWING_ERROR,
                    "cannot override the clauses of window \"" + window.base() + '"',
                    window.at());
        }
        return new Query.Window(
                null, false, base.partition(), Lists.concat(base.order(), window.order()), window.frame(), window.at());
    }

    Ref add(Use use) {
        return uses.computeIfAbsent(use, _ -> workspace.fresh(use.call().type()));
    }

    boolean areReadBy(List<Expr> values) {
        return !uses.isEmpty() && workspace.reads(values).intersects(Terms.variables(List.copyOf(uses.values())));
    }

    /** Every value that the functions read. */
    List<Expr> inputs() {
        return uses.keySet().stream().flatMap(use -> use.inputs().stream()).toList();
    }

    /** @param overRows makes an input a value over these rows */
    Node compute(Node rows, UnaryOperator<Expr> overRows) {
        if (uses.isEmpty()) {
            return rows;
        }
        Optional<Ordering> given = uses.keySet().stream()
                .filter(use -> use.order().isEmpty())
                .findAny()
                .map(_ -> Ordering.under(workspace, rows, Lists.map(inputs(), overRows)));
        boolean partitions = workspace.isCorrelated(rows)
                || uses.keySet().stream()
                        .anyMatch(use -> use.followsInput() && !use.partition().isEmpty());
        Optional<Ordering> implied = given.filter(_ -> !workspace.endsOnlyRowByRow(rows))
                .filter(order -> order.isLost() || (partitions && !order.keys().isEmpty()));
        Node source = given.map(Ordering::rows).orElse(rows);
        Projection columns = new Projection(workspace).keep(source.columns());
        Map<Arrangement, Map<Ref, WindowCall>> arranged = new LinkedHashMap<>();
        uses.forEach((use, result) -> {
            List<Ref> inputs = Lists.map(use.inputs(), input -> columns.add(overRows.apply(input)));
            IntUnaryOperator variable = position -> inputs.get(position).index();
            boolean follows = implied.isPresent() && use.followsInput();
            var arrangement = new Arrangement(
                    Lists.map(use.partition(), inputs::get),
                    follows ? implied.get().keys() : Lists.map(use.order(), key -> key.moved(variable)));
            arranged.computeIfAbsent(arrangement, _ -> new LinkedHashMap<>())
                    .put(result, (follows ? use.byRows() : use.call()).moved(variable));
        });
        boolean sorts = uses.keySet().stream()
                .anyMatch(use -> !use.partition().isEmpty() || !use.order().isEmpty());
        List<SortKey> passedKeys = given.map(Ordering::keys).orElse(List.of());
        if (!sorts && !passedKeys.isEmpty() && uses.keySet().stream().anyMatch(Use::followsInput)) {
            // The results show in which order the rows that tie came, so a later sort must not choose another.
            passedKeys =
                    counting(arranged.get(new Arrangement(List.of(), implied.isPresent() ? passedKeys : List.of())));
        }
        Node computed = columns.over(source);
        for (var each : arranged.entrySet()) {
            computed = new Node.Window(
                    computed,
                    each.getKey().partition(),
                    each.getKey().order(),
                    List.copyOf(each.getValue().values()),
                    List.copyOf(each.getValue().keySet()));
        }
        if (!sorts) {
            Ordering order = given.orElseThrow();
            workspace.notePassedOrder(rows, new Ordering(computed, passedKeys, order.whole(), order.kept()));
        }
        return computed;
    }

    /** Adds a call that counts the rows as these calls see them, and gives it as a key. */
    private List<SortKey> counting(Map<Ref, WindowCall> calls) {
        Ref number = workspace.fresh(Type.BIGINT);
        calls.put(number, Ordering.ranking(WindowCall.Kind.ROW_NUMBER));
        return List.of(new SortKey(number.index(), false, false));
    }
}

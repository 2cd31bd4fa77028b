package io.cutline.sql.session;

import static io.cutline.sql.session.NodeTables.bigint;
import static io.cutline.sql.session.NodeTables.row;
import static io.cutline.sql.session.NodeTables.text;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.session.StatementCosts.Cost;
import io.cutline.sql.session.StatementCosts.OfShape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Adds up the nodes' {@link StatementCosts} as they arrive. A shape is listed with all its calls, or not at all. Thread-safe. */
final class CostTotals {
    static final int MOST_SHAPES = 10_000;

    static final List<Column> COLUMNS = Lists.concat(
            List.of(
                    text("query"),
                    text("user_name"),
                    bigint("shape"),
                    bigint("calls"),
                    bigint("errors"),
                    bigint("rows")),
            Lists.map(
                    List.of("elapsed_ms", "least_ms", "most_ms", "cpu_ms", "wait_ms"),
                    name -> new Column(name, Type.DOUBLE)));

    private static final double NANOS_PER_MILLI = 1e6;

    private record Key(String user, long shape) {}

    private final Map<Key, OfShape> shapes = new LinkedHashMap<>();

    /** What to tell the reader in place of what is missing. */
    private final Set<String> gaps = new TreeSet<>();

    synchronized void add(StatementCosts.OfNode node) {
        if (!node.answered()) {
            gaps.add(node.node() + ": " + ClusterActivity.SILENT);
        }
        for (OfShape shape : node.shapes()) {
            Key key = new Key(shape.user(), shape.shape());
            if (shapes.size() < MOST_SHAPES || shapes.containsKey(key)) {
                shapes.merge(
                        key,
                        shape,
                        (all, more) -> new OfShape(
                                all.user(), all.shape(), all.sql(), all.cost().plus(more.cost())));
            } else {
                gaps.add("more statements are not listed");
            }
        }
    }

    synchronized List<List<Object>> rows() {
        List<List<Object>> rows = new ArrayList<>();
        for (String gap : gaps) {
            List<Object> row = new ArrayList<>(Collections.nCopies(COLUMNS.size(), null));
            row.set(0, gap);
            rows.add(row);
        }
        for (OfShape shape : shapes.values()) {
            Cost cost = shape.cost();
            rows.add(row(
                    shape.sql(),
                    shape.user(),
                    shape.shape(),
                    cost.calls(),
                    cost.errors(),
                    cost.rows(),
                    cost.elapsedNanos() / NANOS_PER_MILLI,
                    cost.leastNanos() / NANOS_PER_MILLI,
                    cost.mostNanos() / NANOS_PER_MILLI,
                    cost.cpuNanos() / NANOS_PER_MILLI,
                    cost.waitNanos() / NANOS_PER_MILLI));
        }
        return rows;
    }
}

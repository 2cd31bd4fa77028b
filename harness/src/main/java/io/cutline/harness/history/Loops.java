package io.cutline.harness.history;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.history.Versions.Buyer;
import io.cutline.harness.history.Versions.Order;
import io.cutline.harness.history.Versions.Supplier;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.Table;
import io.cutline.tools.client.Json;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Answers the workload's queries with a handwritten loop each, which is fast enough for every answer of a long run. It
 * must equal {@link Replay}, which runs their SQL.
 */
public final class Loops implements Oracle {
    private static final int LATEST_ROWS = 100;
    private static final int TOP_ROWS = 20;
    private static final String GERMANY = "DE";
    private static final Comparator<Pair> NEWEST_FIRST = Comparator.<Pair>comparingLong(
                    pair -> -pair.order().created())
            .thenComparing(pair -> String.valueOf(pair.order().id()))
            .thenComparing(pair -> String.valueOf(pair.supplier().id()));

    private final Versions versions;
    private final Map<String, At> cuts = new ConcurrentHashMap<>();

    private record Pair(Order order, Supplier supplier) {}

    /** A cut's numbers for each index; none for an index that the query does not name. */
    private record At(long[] orders, long[] suppliers, long[] buyers) {
        static At parse(String seqNos) {
            JsonNode cut = Json.parse(seqNos);
            return new At(of(Table.ORDERS, cut), of(Table.SUPPLIERS, cut), of(Table.BUYERS, cut));
        }

        private static long[] of(Table table, JsonNode cut) {
            return cut.path(table.index())
                    .valueStream()
                    .mapToLong(JsonNode::asLong)
                    .toArray();
        }
    }

    private static final class Totals {
        private final Map<String, long[]> groups = new HashMap<>();

        void add(String group, Order order) {
            long[] totals = groups.computeIfAbsent(group, _ -> new long[2]);
            totals[0]++;
            totals[1] += order.cents();
        }

        /** Each group's name, count and sum. */
        List<List<Object>> rows() {
            return groups.entrySet().stream()
                    .map(group -> row(group.getKey(), group.getValue()[0], group.getValue()[1]))
                    .toList();
        }
    }

    public Loops(Replay replay) throws SQLException {
        versions = new Versions(replay, replay.tables());
    }

    @Override
    public Digest answer(Query query, String seqNos) {
        At at = cuts.computeIfAbsent(seqNos, At::parse);
        List<Object> p = query.parameters();
        List<List<Object>> rows = switch (query.kind()) {
            case LATEST -> latest(rated(p.get(0), p.get(1), at), at);
            case SPEND -> spend(rated(p.get(0), p.get(1), at), millis(p.get(2)), at);
            case TOP -> top((String) p.get(0), at);
            case BUYER -> buyer((Long) p.get(0), millis(p.get(1)), at);
            case SEARCH -> search((String) p.get(0), at);
            case THREEWAY -> threeWay(rated(p.get(0), p.get(1), at), (String) p.get(2), millis(p.get(3)), at);
            case IDLE -> idle((String) p.get(0), millis(p.get(1)), at);
            case EXPORT -> export(rated(GERMANY, 4.0, at), at);
            case AGGREGATE -> spend(rated(GERMANY, 4.0, at), Long.MIN_VALUE, at);
        };
        return Digest.of(rows, query.kind().isOrdered());
    }

    private List<Supplier> rated(Object country, Object rating, At at) {
        double least = (Double) rating;
        return live(versions.suppliersByCountry.get((String) country), at)
                .filter(supplier -> supplier.rating() >= least)
                .toList();
    }

    private static List<List<Object>> latest(List<Supplier> suppliers, At at) {
        Queue<Pair> newest = new PriorityQueue<>(NEWEST_FIRST.reversed());
        join(suppliers, at, (order, supplier) -> {
            if (newest.size() < LATEST_ROWS
                    || order.created() >= newest.element().order().created()) {
                newest.add(new Pair(order, supplier));
            }
            if (newest.size() > LATEST_ROWS) {
                newest.remove();
            }
        });
        return newest.stream()
                .sorted(NEWEST_FIRST)
                .map(pair -> row(
                        String.valueOf(pair.order().id()),
                        pair.order().cents(),
                        pair.order().created(),
                        pair.supplier().name()))
                .toList();
    }

    private static List<List<Object>> spend(List<Supplier> suppliers, long since, At at) {
        var totals = new Totals();
        join(suppliers, at, (order, supplier) -> {
            if (order.created() >= since) {
                totals.add(supplier.category(), order);
            }
        });
        return totals.rows();
    }

    private List<List<Object>> top(String category, At at) {
        var totals = new Totals();
        List<Supplier> verified = live(versions.suppliersByCategory.get(category), at)
                .filter(Supplier::verified)
                .toList();
        join(verified, at, (order, supplier) -> {
            if (order.status().equals("open")) {
                totals.add(supplier.domain().name, order);
            }
        });
        return totals.rows().stream()
                .map(group -> row(group.getFirst(), group.getLast()))
                .sorted(Comparator.<List<Object>>comparingLong(group -> -(Long) group.getLast())
                        .thenComparing(group -> (String) group.getFirst()))
                .limit(TOP_ROWS)
                .toList();
    }

    private List<List<Object>> buyer(long buyer, long since, At at) {
        List<List<Object>> rows = new ArrayList<>();
        for (Order order : versions.ordersByBuyer.get(buyer)) {
            if (order.created() >= since && order.isIn(at.orders())) {
                String id = String.valueOf(order.id());
                List<Supplier> matches = live(order.domain().suppliers, at).toList();
                matches.forEach(supplier -> rows.add(row(id, order.status(), supplier.name(), supplier.rating())));
                if (matches.isEmpty()) {
                    rows.add(row(id, order.status(), null, null));
                }
            }
        }
        return rows;
    }

    private List<List<Object>> search(String word, At at) {
        var totals = new Totals();
        join(live(versions.suppliersByWord.get(word), at).toList(), at, (order, _) -> {
            if (!order.status().equals("cancelled")) {
                totals.add(word, order);
            }
        });
        return List.of(
                totals.rows().isEmpty()
                        ? row(0L, null)
                        : totals.rows().getFirst().subList(1, 3));
    }

    private List<List<Object>> threeWay(List<Supplier> suppliers, String tier, long since, At at) {
        var totals = new Totals();
        join(suppliers, at, (order, _) -> {
            if (order.created() >= since) {
                for (Buyer buyer : versions.buyersById.get(order.buyer())) {
                    if (buyer.isIn(at.buyers()) && buyer.tier().equals(tier)) {
                        totals.add(buyer.region(), order);
                    }
                }
            }
        });
        return totals.rows();
    }

    private List<List<Object>> idle(String country, long since, At at) {
        return List.of(row(live(versions.suppliersByCountry.get(country), at)
                .filter(supplier -> supplier.domain().orders.stream()
                        .noneMatch(order -> order.created() >= since && order.isIn(at.orders())))
                .count()));
    }

    private static List<List<Object>> export(List<Supplier> suppliers, At at) {
        List<List<Object>> rows = new ArrayList<>();
        join(
                suppliers,
                at,
                (order, supplier) -> rows.add(row(
                        String.valueOf(order.id()),
                        order.cents(),
                        order.status(),
                        supplier.name(),
                        supplier.rating())));
        return rows;
    }

    private static void join(List<Supplier> suppliers, At at, BiConsumer<Order, Supplier> match) {
        for (Supplier supplier : suppliers) {
            for (Order order : supplier.domain().orders) {
                if (order.isIn(at.orders())) {
                    match.accept(order, supplier);
                }
            }
        }
    }

    private static Stream<Supplier> live(List<Supplier> suppliers, At at) {
        return suppliers.stream().filter(supplier -> supplier.isIn(at.suppliers()));
    }

    private static long millis(Object time) {
        return ((LocalDateTime) time).toInstant(ZoneOffset.UTC).toEpochMilli();
    }

    private static List<Object> row(Object... cells) {
        return Arrays.asList(cells);
    }
}

package io.cutline.harness.history;

import static io.cutline.harness.history.Partial.row;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.history.Versions.Order;
import io.cutline.harness.history.Versions.Supplier;
import io.cutline.harness.history.Versions.Version;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.Share;
import io.cutline.harness.workload.Table;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers the workload's queries with a handwritten loop each, which is fast enough for every answer of a long run. It
 * must equal {@link Replay}, which runs their SQL. Data that is too large for one machine is checked in {@link Parts}.
 */
public final class Loops implements Oracle {
    private static final String GERMANY = "DE";

    private final Dataset data;
    private final Versions versions;
    private final Map<String, At> cuts = new ConcurrentHashMap<>();

    /** A cut's numbers for orders and suppliers; none for an index that the query does not name. */
    private record At(long[] orders, long[] suppliers) {
        static At parse(String seqNos) {
            JsonNode cut = Json.parse(seqNos);
            return new At(of(Table.ORDERS, cut), of(Table.SUPPLIERS, cut));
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

    /** The digest of rows in no order, without keeping them. */
    private static final class Unordered {
        private long count;
        private long hash;

        void add(Object... cells) {
            count++;
            hash += Digest.of(List.of(row(cells)), false).hash();
        }

        List<List<Object>> rows() {
            return List.of(row(count, hash));
        }
    }

    /**
     * Reads one of the {@link Parts} of a history into memory.
     *
     * @param queries all that will be asked
     */
    public Loops(Dataset data, Path logs, Share part, List<Query> queries) throws IOException {
        this.data = data;
        Set<Object> buyers = queries.stream()
                .filter(query -> query.kind() == QueryKind.BUYER)
                .map(query -> query.parameters().getFirst())
                .collect(Collectors.toSet());
        versions = new Versions(data, logs, part, buyers);
    }

    private Loops(Dataset data, Versions versions) {
        this.data = data;
        this.versions = versions;
    }

    /** Loops that are right only at these answers' cuts. They pass over no version that none of those holds, as most are in a long run. */
    Loops narrowedTo(List<Answer> answers) {
        List<At> all =
                answers.stream().map(Answer::seqNos).distinct().map(At::parse).toList();
        return new Loops(
                data,
                new Versions(
                        versions,
                        mayBeInAny(all, At::orders, Table.ORDERS),
                        mayBeInAny(all, At::suppliers, Table.SUPPLIERS)));
    }

    private Predicate<Version> mayBeInAny(List<At> all, Function<At, long[]> numbers, Table table) {
        var byShard = new LongSummaryStatistics[data.profile().shards(table)];
        Arrays.setAll(
                byShard,
                shard -> all.stream()
                        .map(numbers)
                        .filter(cut -> shard < cut.length)
                        .mapToLong(cut -> cut[shard])
                        .summaryStatistics());
        return version -> version.first() <= byShard[version.shard()].getMax()
                && byShard[version.shard()].getMin() <= version.last();
    }

    /** Right only if this part is the whole. */
    @Override
    public Digest answer(Query query, String seqNos) {
        return Partial.merge(query.kind(), List.of(partial(query, seqNos)));
    }

    public Partial partial(Query query, String seqNos) {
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
            default -> throw new IllegalArgumentException("no loop answers " + query.kind());
        };
        return new Partial(rows);
    }

    private List<Supplier> rated(Object country, Object rating, At at) {
        double least = (Double) rating;
        return live(versions.suppliersByCountry.get((String) country), at)
                .filter(supplier -> supplier.rating() >= least)
                .toList();
    }

    private static List<List<Object>> latest(List<Supplier> suppliers, At at) {
        Queue<List<Object>> newest = new PriorityQueue<>(Partial.NEWEST_FIRST.reversed());
        join(suppliers, at, (order, supplier) -> {
            if (newest.size() < Partial.LATEST_ROWS
                    || order.created() >= (Long) newest.element().get(2)) {
                newest.add(row(
                        String.valueOf(order.id()),
                        order.cents(),
                        order.created(),
                        supplier.name(),
                        String.valueOf(supplier.id())));
            }
            if (newest.size() > Partial.LATEST_ROWS) {
                newest.remove();
            }
        });
        return List.copyOf(newest);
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
                .sorted(Partial.LARGEST_FIRST)
                .limit(Partial.TOP_ROWS)
                .toList();
    }

    private List<List<Object>> buyer(long buyer, long since, At at) {
        var found = new Unordered();
        for (Order order : versions.ordersByBuyer.get(buyer)) {
            if (order.created() >= since && order.isIn(at.orders())) {
                String id = String.valueOf(order.id());
                List<Supplier> matches = live(order.domain().suppliers, at).toList();
                matches.forEach(supplier -> found.add(id, order.status(), supplier.name(), supplier.rating()));
                if (matches.isEmpty()) {
                    found.add(id, order.status(), null, null);
                }
            }
        }
        return found.rows();
    }

    private List<List<Object>> search(String word, At at) {
        var totals = new Totals();
        join(live(versions.suppliersByWord.get(word), at).toList(), at, (order, _) -> {
            if (!order.status().equals("cancelled")) {
                totals.add(word, order);
            }
        });
        return totals.rows();
    }

    /** Buyers are never written, so each is as it was loaded. */
    private List<List<Object>> threeWay(List<Supplier> suppliers, String tier, long since, At at) {
        var totals = new Totals();
        join(suppliers, at, (order, _) -> {
            if (order.created() >= since) {
                List<Object> buyer = data.document(Table.BUYERS, order.buyer()).values();
                if (buyer.get(2).equals(tier)) {
                    totals.add((String) buyer.get(1), order);
                }
            }
        });
        return totals.rows();
    }

    private List<List<Object>> idle(String country, long since, At at) {
        return List.of(row(
                country,
                live(versions.suppliersByCountry.get(country), at)
                        .filter(supplier -> supplier.domain().orders.stream()
                                .noneMatch(order -> order.created() >= since && order.isIn(at.orders())))
                        .count()));
    }

    private static List<List<Object>> export(List<Supplier> suppliers, At at) {
        var found = new Unordered();
        join(
                suppliers,
                at,
                (order, supplier) -> found.add(
                        String.valueOf(order.id()), order.cents(), order.status(), supplier.name(), supplier.rating()));
        return found.rows();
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
}

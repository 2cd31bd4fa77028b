package io.cutline.harness.history;

import io.cutline.harness.workload.Table;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Every version of every document, on the heap, grouped by what the workload's queries look up. Immutable once read. */
final class Versions {
    /** A document as it was from one number of its shard up to another. */
    interface Version {
        int shard();

        long first();

        long last();

        /** @param cut the last number included from each shard of this document's index */
        default boolean isIn(long[] cut) {
            return first() <= cut[shard()] && cut[shard()] <= last();
        }
    }

    /** All that was ever filed under one join key. Each document without a key has one to itself, so it meets no other. */
    static final class Domain {
        final String name;
        final List<Order> orders = new ArrayList<>(0);
        final List<Supplier> suppliers = new ArrayList<>(0);

        private Domain(String name) {
            this.name = name;
        }
    }

    record Order(
            int shard,
            long first,
            long last,
            int id,
            Domain domain,
            long buyer,
            String status,
            long cents,
            long created)
            implements Version {}

    record Supplier(
            int shard,
            long first,
            long last,
            int id,
            Domain domain,
            String name,
            double rating,
            String category,
            boolean verified)
            implements Version {}

    record Buyer(int shard, long first, long last, String region, String tier) implements Version {}

    final Groups<Long, Order> ordersByBuyer = new Groups<>();
    final Groups<String, Supplier> suppliersByCountry = new Groups<>();
    final Groups<String, Supplier> suppliersByCategory = new Groups<>();
    final Groups<String, Supplier> suppliersByWord = new Groups<>();
    final Groups<Long, Buyer> buyersById = new Groups<>();
    private final Map<String, Domain> domains = new HashMap<>();

    static final class Groups<K, V extends Version> {
        private final Map<K, List<V>> groups = new HashMap<>();

        private void add(K key, V version) {
            groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(version);
        }

        List<V> get(K key) {
            return groups.getOrDefault(key, List.of());
        }
    }

    Versions(Replay replay, List<Table> tables) throws SQLException {
        // In the order of the key, so that a domain's orders lie side by side in memory.
        replay.forEachVersion(
                Table.ORDERS,
                "_id::INTEGER, domain, buyer_id, status, amount_cents, epoch_ms(created_at)",
                "domain",
                this::addOrder);
        replay.forEachVersion(
                Table.SUPPLIERS,
                "_id::INTEGER, domain, name, rating, category, verified, country",
                "country",
                this::addSupplier);
        if (tables.contains(Table.BUYERS)) {
            replay.forEachVersion(Table.BUYERS, "region, tier, buyer_id", "buyer_id", this::addBuyer);
        }
    }

    private void addOrder(ResultSet row) throws SQLException {
        var order = new Order(
                row.getInt(1),
                row.getLong(2),
                row.getLong(3),
                row.getInt(4),
                domain(row.getString(5)),
                row.getLong(6),
                row.getString(7).intern(),
                row.getLong(8),
                row.getLong(9));
        order.domain().orders.add(order);
        ordersByBuyer.add(order.buyer(), order);
    }

    private void addSupplier(ResultSet row) throws SQLException {
        var supplier = new Supplier(
                row.getInt(1),
                row.getLong(2),
                row.getLong(3),
                row.getInt(4),
                domain(row.getString(5)),
                row.getString(6),
                row.getDouble(7),
                row.getString(8).intern(),
                row.getBoolean(9));
        supplier.domain().suppliers.add(supplier);
        suppliersByCountry.add(row.getString(10), supplier);
        suppliersByCategory.add(supplier.category(), supplier);
        Stream.of(supplier.name().split(" ")).distinct().forEach(word -> suppliersByWord.add(word, supplier));
    }

    private void addBuyer(ResultSet row) throws SQLException {
        buyersById.add(
                row.getLong(6),
                new Buyer(row.getInt(1), row.getLong(2), row.getLong(3), row.getString(4), row.getString(5)));
    }

    private Domain domain(String name) {
        return name == null ? new Domain(null) : domains.computeIfAbsent(name, Domain::new);
    }
}

package io.cutline.harness.history;

import io.cutline.harness.history.WriteLog.Entry;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Share;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Every version of every order and supplier in one of the {@link Parts}, on the heap, grouped by what the workload's queries
 * look up. It is made from the data set and the write logs on all cores, and is immutable afterwards.
 */
final class Versions {
    private static final long BEFORE_ALL = -1;
    private static final int IDS_PER_TASK = 1 << 16;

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

        private Domain with(Predicate<Version> keptOrders, Predicate<Version> keptSuppliers) {
            var copy = new Domain(name);
            orders.stream().filter(keptOrders).forEach(order -> copy.orders.add(order.under(copy)));
            suppliers.stream().filter(keptSuppliers).forEach(supplier -> copy.suppliers.add(supplier.under(copy)));
            return copy;
        }
    }

    record Order(
            int shard,
            long first,
            long last,
            long id,
            Domain domain,
            long buyer,
            String status,
            long cents,
            long created)
            implements Version {
        Order under(Domain other) {
            return new Order(shard, first, last, id, other, buyer, status, cents, created);
        }
    }

    record Supplier(
            int shard,
            long first,
            long last,
            long id,
            Domain domain,
            String name,
            double rating,
            String category,
            boolean verified)
            implements Version {
        Supplier under(Domain other) {
            return new Supplier(shard, first, last, id, other, name, rating, category, verified);
        }
    }

    /** Only of the buyers that were asked for. */
    final Groups<Long, Order> ordersByBuyer = new Groups<>();

    final Groups<String, Supplier> suppliersByCountry = new Groups<>();
    final Groups<String, Supplier> suppliersByCategory = new Groups<>();
    final Groups<String, Supplier> suppliersByWord = new Groups<>();
    private final Map<String, Domain> domains = new ConcurrentHashMap<>();
    private final Map<Object, String> sharedTexts = new ConcurrentHashMap<>();
    private final Parts parts;
    private final int part;
    private final Set<Object> buyers;

    static final class Groups<K, V> {
        private final Map<K, List<V>> groups = new ConcurrentHashMap<>();

        private void add(K key, V value) {
            append(groups.computeIfAbsent(key, _ -> new ArrayList<>()), value);
        }

        private void fillFrom(Groups<K, V> all, Predicate<? super V> kept, UnaryOperator<V> copy) {
            all.groups.entrySet().parallelStream()
                    .forEach(group -> groups.put(
                            group.getKey(),
                            group.getValue().stream().filter(kept).map(copy).toList()));
        }

        List<V> get(K key) {
            return groups.getOrDefault(key, List.of());
        }
    }

    private record Valid(Write write, int shard, long first, long last) {}

    /** @param logs must hold every write to each document that was ever in this part, and may hold others */
    Versions(Dataset data, Path logs, Share share, Set<Object> buyers) throws IOException {
        parts = new Parts(data, share.of());
        part = share.index();
        this.buyers = buyers;
        forEachVersion(Table.SUPPLIERS, logs, this::addSupplier);
        forEachVersion(Table.ORDERS, logs, this::addOrder);
    }

    /** A copy with only some of the versions, in which those of one domain lie together in memory. */
    Versions(Versions all, Predicate<Version> keptOrders, Predicate<Version> keptSuppliers) {
        parts = all.parts;
        part = all.part;
        buyers = all.buyers;
        all.domains.values().parallelStream()
                .forEach(domain -> domains.put(domain.name, domain.with(keptOrders, keptSuppliers)));
        UnaryOperator<Domain> copyOf =
                domain -> domain.name == null ? domain.with(keptOrders, keptSuppliers) : domains.get(domain.name);
        UnaryOperator<Supplier> moved = supplier -> supplier.under(copyOf.apply(supplier.domain()));
        ordersByBuyer.fillFrom(all.ordersByBuyer, keptOrders, order -> order.under(copyOf.apply(order.domain())));
        suppliersByCountry.fillFrom(all.suppliersByCountry, keptSuppliers, moved);
        suppliersByCategory.fillFrom(all.suppliersByCategory, keptSuppliers, moved);
        suppliersByWord.fillFrom(all.suppliersByWord, keptSuppliers, moved);
    }

    private void forEachVersion(Table table, Path logs, Consumer<Valid> visitor) throws IOException {
        var written = new Groups<Long, Entry>();
        WriteLog.forEach(logs, table, entry -> written.add(entry.write().id(), entry));
        written.groups.values().parallelStream().forEach(entries -> {
            entries.sort(Comparator.comparingLong(Entry::seqNo));
            for (int i = 0; i < entries.size(); i++) {
                Entry entry = entries.get(i);
                if (!entry.write().isDelete() && parts.of(entry.write()) == part) {
                    visitor.accept(new Valid(entry.write(), entry.shard(), entry.seqNo(), lastBefore(entries, i + 1)));
                }
            }
        });
        long loaded = parts.data().profile().documents(table);
        LongStream.range(0, Math.ceilDiv(loaded, IDS_PER_TASK)).parallel().forEach(task -> {
            for (long id = task * IDS_PER_TASK; id < Math.min(loaded, (task + 1) * IDS_PER_TASK); id++) {
                if (parts.of(table, id) == part) {
                    List<Entry> entries = written.get(id);
                    // A loaded document's shard matters, and is known, only once a write supersedes it.
                    int shard = entries.isEmpty() ? 0 : entries.getFirst().shard();
                    visitor.accept(
                            new Valid(parts.data().document(table, id), shard, BEFORE_ALL, lastBefore(entries, 0)));
                }
            }
        });
    }

    /** A write that was logged twice leaves its first copy valid at no number. */
    private static long lastBefore(List<Entry> entries, int next) {
        return next < entries.size() ? entries.get(next).seqNo() - 1 : Long.MAX_VALUE;
    }

    private void addOrder(Valid valid) {
        List<Object> values = valid.write().values();
        var order = new Order(
                valid.shard(),
                valid.first(),
                valid.last(),
                valid.write().id(),
                domain((String) values.get(0)),
                (Long) values.get(1),
                shared(values.get(2)),
                (Long) values.get(3),
                (Long) values.get(4));
        append(order.domain().orders, order);
        if (buyers.contains(values.get(1))) {
            ordersByBuyer.add(order.buyer(), order);
        }
    }

    private void addSupplier(Valid valid) {
        List<Object> values = valid.write().values();
        var supplier = new Supplier(
                valid.shard(),
                valid.first(),
                valid.last(),
                valid.write().id(),
                domain((String) values.get(0)),
                (String) values.get(1),
                (Double) values.get(3),
                shared(values.get(4)),
                (Boolean) values.get(6));
        append(supplier.domain().suppliers, supplier);
        suppliersByCountry.add((String) values.get(2), supplier);
        suppliersByCategory.add(supplier.category(), supplier);
        Stream.of(supplier.name().split(" ")).distinct().forEach(word -> suppliersByWord.add(word, supplier));
    }

    private Domain domain(String name) {
        return name == null ? new Domain(null) : domains.computeIfAbsent(name, Domain::new);
    }

    private String shared(Object text) {
        return sharedTexts.computeIfAbsent(text, String.class::cast);
    }

    private static <V> void append(List<V> list, V value) {
        synchronized (list) {
            list.add(value);
        }
    }
}

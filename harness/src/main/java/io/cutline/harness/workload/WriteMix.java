package io.cutline.harness.workload;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Draws writes: 35% new orders, 25% order updates, 35% order deletes, 5% supplier changes. Thread-safe.
 *
 * <p>An id is drawn again only after {@link #settled}. So an id has one write in flight at most, and one whose outcome
 * is unknown is left alone, for a {@code GET} to tell what became of it.
 */
public final class WriteMix {
    private static final int TRIES = 100;
    /** Most updates go to the newest twentieth of the orders. */
    private static final int RECENT_PART = 20;
    /** Inserts, deletes and changes of domain are each a fiftieth of the supplier changes. */
    private static final int RARE_PART = 50;

    private final Dataset data;
    private final Share share;
    private final RandomGenerator random;
    private final boolean unkind;
    private final long recentSlots;
    private final long supplierSlots;
    /** Of slots, as unsigned numbers. It grows with the deletes, and not with the orders. */
    private final RoaringBitmap deletedOrders = new RoaringBitmap();

    private final Set<Long> busyOrders = new HashSet<>();
    private final Set<Long> busySuppliers = new HashSet<>();
    private long oldestOrder;
    private long nextOrder;

    public WriteMix(Dataset data, Share share, RandomGenerator random) {
        this(data, share, random, false);
    }

    /** @param unkind whether updates go to orders of any age and may change their supplier, and half the new orders have old dates */
    public WriteMix(Dataset data, Share share, RandomGenerator random, boolean unkind) {
        this.unkind = unkind;
        this.data = data;
        this.share = share;
        this.random = random;
        nextOrder = share.slotsBelow(data.profile().documents(Table.ORDERS));
        recentSlots = nextOrder / RECENT_PART;
        supplierSlots = share.slotsBelow(data.profile().documents(Table.SUPPLIERS));
    }

    /** Takes note of an order that an earlier run wrote. */
    public synchronized void recall(long orderId, boolean deleted) {
        if (share.owns(orderId)) {
            nextOrder = Math.max(nextOrder, share.slot(orderId) + 1);
            if (deleted) {
                deletedOrders.add((int) share.slot(orderId));
            }
        }
    }

    public synchronized List<Write> draw(int count) {
        return draw(count, this::draw);
    }

    /** As {@link #draw(int)}, of the changes to suppliers alone. */
    public synchronized List<Write> drawSupplierChanges(int count) {
        return draw(count, this::freeSupplierChange);
    }

    private List<Write> draw(int count, Supplier<Optional<Write>> source) {
        while (isDeleted(oldestOrder)) {
            oldestOrder++;
        }
        List<Write> writes = new ArrayList<>(count);
        while (writes.size() < count) {
            source.get().ifPresent(write -> {
                busy(write).add(share.slot(write.id()));
                writes.add(write);
            });
        }
        return writes;
    }

    /** Frees the id of a write that is known to be applied, or known not to be. */
    public synchronized void settled(Write write, boolean applied) {
        long slot = share.slot(write.id());
        busy(write).remove(slot);
        if (applied && write.isDelete() && write.table() == Table.ORDERS) {
            deletedOrders.add((int) slot);
        }
    }

    private Optional<Write> draw() {
        double lot = random.nextDouble();
        if (lot < 0.35) {
            Write order = data.document(Table.ORDERS, share.id(nextOrder++));
            return Optional.of(
                    unkind && random.nextBoolean() ? order.with("created_at", Dataset.anyPastMillis(random)) : order);
        }
        if (lot < 0.60) {
            long from = !unkind && random.nextDouble() < 0.8 ? nextOrder - recentSlots : oldestOrder;
            return liveOrder(from)
                    .map(id -> data.document(Table.ORDERS, id).with("status", Terms.any(Terms.STATUSES, random)))
                    .map(order ->
                            unkind && random.nextBoolean() ? order.with("domain", data.anyDomain(random)) : order);
        }
        if (lot < 0.95) {
            return liveOrder(oldestOrder).map(id -> Write.delete(Table.ORDERS, id));
        }
        return freeSupplierChange();
    }

    private Optional<Write> freeSupplierChange() {
        return Optional.of(supplierChange()).filter(write -> !busySuppliers.contains(share.slot(write.id())));
    }

    private Optional<Long> liveOrder(long from) {
        for (int i = 0; i < TRIES && from < nextOrder; i++) {
            long slot = random.nextLong(from, nextOrder);
            if (!isDeleted(slot) && !busyOrders.contains(slot)) {
                return Optional.of(share.id(slot));
            }
        }
        return Optional.empty();
    }

    /** Each change starts from the supplier as loaded, so the data keeps its shape however long the writes go on. */
    private Write supplierChange() {
        Write loaded = data.document(Table.SUPPLIERS, share.id(random.nextLong(supplierSlots)));
        return switch (random.nextInt(RARE_PART)) {
            case 0 ->
                data.document(
                        Table.SUPPLIERS, share.id(supplierSlots + random.nextLong(supplierSlots / RARE_PART + 1)));
            case 1 -> Write.delete(Table.SUPPLIERS, loaded.id());
            case 2 -> loaded.with("domain", data.anyDomain(random));
            case 3, 4 -> loaded.with("country", Dataset.country(random));
            default -> loaded.with("rating", Dataset.rating(random));
        };
    }

    private boolean isDeleted(long slot) {
        return deletedOrders.contains((int) slot);
    }

    private Set<Long> busy(Write write) {
        return write.table() == Table.ORDERS ? busyOrders : busySuppliers;
    }
}

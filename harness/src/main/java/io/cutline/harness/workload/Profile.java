package io.cutline.harness.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/** A size at which the workload runs. */
public record Profile(
        String name, long orders, int orderShards, int suppliers, int supplierShards, int buyers, int buyerShards)
        implements Serializable {
    public static final Profile SMALL = new Profile("small", 200_000, 24, 3_000, 8, 1_000, 2);
    public static final Profile STANDARD = new Profile("standard", 4_000_000, 480, 60_000, 64, 20_000, 8);
    public static final Profile LARGE = new Profile("large", 40_000_000, 480, 600_000, 64, 200_000, 8);
    public static final Profile EXPLOSION = new Profile("explosion", 20_000_000, 480, 6_000_000, 64, 0, 0);
    public static final Profile SLICE = new Profile("slice", 33_000_000, 4, 3_750_000, 4, 0, 0);
    public static final Profile FULL = full(480);

    /** Shards of the real size, but half as many of each index. */
    public static final Profile HALF = new Profile("half", full(240).orders, 240, 30_000_000, 32, 10_000_000, 4);

    private static final int ORDERS_PER_BUYER = 200;

    /** So many of Harborline's 480 shards of orders, with all its suppliers and buyers. */
    public static Profile full(int orderShards) {
        if (orderShards < 1 || orderShards > 480) {
            throw new IllegalArgumentException("expected 1 to 480 shards of orders, not " + orderShards);
        }
        return new Profile("full", 8_333_333L * orderShards, orderShards, 60_000_000, 64, 20_000_000, 8);
    }

    /** So many of the shards of orders, each as large as before, with all the suppliers and buyers. */
    public Profile withOrderShards(int shards) {
        if (isFull()) {
            return new Profile(name, full(shards).orders, shards, suppliers, supplierShards, buyers, buyerShards);
        }
        if (shards < 1 || shards > orderShards) {
            throw new IllegalArgumentException("expected 1 to " + orderShards + " shards of orders, not " + shards);
        }
        return new Profile(
                name + "/" + shards,
                orders * shards / orderShards,
                shards,
                suppliers,
                supplierShards,
                buyers,
                buyerShards);
    }

    /** Reads what {@link #toString} gives. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Profile parse(String text) {
        int slash = text.indexOf('/');
        if (slash >= 0) {
            return parse(text.substring(0, slash)).withOrderShards(Integer.parseInt(text.substring(slash + 1)));
        }
        return Stream.of(SMALL, STANDARD, LARGE, EXPLOSION, SLICE, FULL, HALF)
                .filter(profile -> profile.name.equalsIgnoreCase(text))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("there is no profile " + text));
    }

    public boolean isFull() {
        return name.equals(FULL.name) || name.equals(HALF.name);
    }

    public List<Table> tables() {
        return Stream.of(Table.values()).filter(table -> documents(table) > 0).toList();
    }

    /** How many documents are loaded; their ids count from 0. */
    public long documents(Table table) {
        return switch (table) {
            case ORDERS -> orders;
            case SUPPLIERS -> suppliers;
            case BUYERS -> buyers;
        };
    }

    public long documents() {
        return orders + suppliers + buyers;
    }

    public int shards(Table table) {
        return switch (table) {
            case ORDERS -> orderShards;
            case SUPPLIERS -> supplierShards;
            case BUYERS -> buyerShards;
        };
    }

    /** Orders name buyers even where the profile has no index of them. */
    int buyerIds() {
        return buyers > 0 ? buyers : Math.toIntExact(orders / ORDERS_PER_BUYER);
    }

    @JsonValue
    @Override
    public String toString() {
        return isFull() ? name + "/" + orderShards : name;
    }
}

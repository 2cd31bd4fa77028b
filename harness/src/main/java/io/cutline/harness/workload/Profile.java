package io.cutline.harness.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The sizes at which the workload runs. */
public enum Profile {
    SMALL(200_000, 24, 3_000, 8, 1_000, 2),
    STANDARD(4_000_000, 480, 60_000, 64, 20_000, 8),
    LARGE(40_000_000, 480, 600_000, 64, 200_000, 8),
    EXPLOSION(20_000_000, 480, 6_000_000, 64, 0, 0),
    SLICE(33_000_000, 4, 3_750_000, 4, 0, 0);

    private static final int ORDERS_PER_BUYER = 200;

    private final int orders;
    private final int orderShards;
    private final int suppliers;
    private final int supplierShards;
    private final int buyers;
    private final int buyerShards;

    Profile(int orders, int orderShards, int suppliers, int supplierShards, int buyers, int buyerShards) {
        this.orders = orders;
        this.orderShards = orderShards;
        this.suppliers = suppliers;
        this.supplierShards = supplierShards;
        this.buyers = buyers;
        this.buyerShards = buyerShards;
    }

    public List<Table> tables() {
        return Stream.of(Table.values()).filter(table -> documents(table) > 0).toList();
    }

    /** How many documents are loaded; their ids count from 0. */
    public int documents(Table table) {
        return switch (table) {
            case ORDERS -> orders;
            case SUPPLIERS -> suppliers;
            case BUYERS -> buyers;
        };
    }

    public long documents() {
        return (long) orders + suppliers + buyers;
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
        return orders / ORDERS_PER_BUYER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

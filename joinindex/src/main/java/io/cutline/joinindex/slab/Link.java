package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Packing;
import io.cutline.shard.join.KeyIds;
import java.util.Arrays;

/** A column that is the key of a further join, and homes for its values in the order of that origin's keys. They never move. */
public final class Link {
    private final Stored column;
    private final KeyIds ids;
    private final Homes homes;
    final HomeZones zones;

    /** Stands for it, without holding it. */
    private final Object identity = new Object();

    private final Object predecessor;

    /** By the predecessor's slab and slot, the home here. */
    private final int[][] moves;

    /** Takes the predecessor's homes apart. It has none of them. */
    private final AddressTable earlierAddresses;

    /** @param earlier null, or one of the same column whose stored homes can be turned into these at little cost */
    public Link(Stored column, KeyIds ids, Homes homes, Link earlier) {
        this.column = column;
        this.ids = ids;
        this.homes = homes;
        zones = new HomeZones(homes);
        predecessor = earlier == null ? null : earlier.identity;
        moves = new int[earlier == null ? 0 : earlier.homes.slabs()][];
        earlierAddresses = new AddressTable(Math.max(1, moves.length));
        Arrays.setAll(moves, slab -> {
            Slots slots = earlier.homes.slots(slab);
            int[] moved = slots.ids(0, slots.size());
            homes.read(moved, moved.length, moved);
            return moved;
        });
    }

    public Stored column() {
        return column;
    }

    Object identity() {
        return identity;
    }

    public Homes homes() {
        return homes;
    }

    /** The bits that any home so far may have, plus one. An address leaves room for far more slots than a slab has. */
    long usedBits() {
        int bits = 0;
        for (int slab = 0; slab < homes.slabs(); slab++) {
            bits |= homes.address(slab, 0)
                    | ((1 << Packing.bitsFor(homes.slots(slab).size())) - 1);
        }
        return bits;
    }

    boolean succeeds(Link other) {
        return other.identity.equals(predecessor);
    }

    /** Turns homes by its predecessor, each plus one, into its own. One that it knows nothing of becomes {@link Homes#NONE}. */
    void inherit(long[] stored, int count) {
        for (int i = 0; i < count; i++) {
            int home = (int) stored[i] - 1;
            int[] moved = home == Homes.NONE ? null : moves[earlierAddresses.groupOf(home)];
            int slot = earlierAddresses.positionOf(home);
            stored[i] = moved == null || slot >= moved.length ? Homes.NONE : moved[slot];
        }
    }

    /** Writes each row's home, or {@link Homes#NONE}. */
    void readHomes(Rows source, int[] rows, int count, long[] into) {
        CodeReader codes = source.codes(column);
        codes.read(rows, count, into, 0);
        ids.findEach(into, count);
        for (int i = 0; i < count; i++) {
            into[i] = homes.of((int) into[i]);
        }
        for (int i = 0, end = codes.hasNulls() ? count : 0; i < end; i++) {
            into[i] = codes.isNull(rows[i]) ? Homes.NONE : into[i];
        }
    }
}

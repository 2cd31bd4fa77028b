package io.cutline.joinindex.build;

import io.cutline.core.knob.Knob;
import io.cutline.joinindex.slab.Aids;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.column.SharedField;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses a projection's running sums from what scans have asked for. Those that it has chosen stay for as long as they are asked for,
 * so a steady mix of any width comes to a steady choice. Thread-safe.
 */
final class WantedSums {
    /** Each takes about three bytes a row, and a sort whenever a slab is written. */
    private static final Knob MOST_ORDERS = new Knob("wanted_sums.most_orders", 2, 0);

    /** Each takes half a byte a row. */
    private static final int MOST_COLUMNS = 4;

    /** To make them costs about as much as so many scans of a good part of the rows. */
    private static final Knob LEAST_ASKS = new Knob("wanted_sums.least_asks", 16, 1);

    /** By the field that orders the rows, and by each that is summed, of which an empty one stands for the count. */
    private final Map<Optional<SharedField>, Map<Optional<SharedField>, Use>> uses = new HashMap<>();

    private volatile Set<Aids.Summed> chosen = Set.of();

    private final boolean allowed;
    private long refusedUntilTick;

    private static final class Use {
        int asks;
        long askedAtTick;
        boolean isChosen;
    }

    /** @param allowed false if it is never to choose any */
    WantedSums(boolean allowed) {
        this.allowed = allowed;
    }

    synchronized void ask(Optional<SharedField> by, List<SharedField> fields, long tick) {
        if (!allowed || tick < refusedUntilTick) {
            return;
        }
        Map<Optional<SharedField>, Use> own = uses.computeIfAbsent(by, _ -> new HashMap<>());
        boolean ordered = note(own, Optional.empty(), tick, by.isEmpty() || chosenOrders() < MOST_ORDERS.value());
        for (SharedField field : fields) {
            note(own, Optional.of(field), tick, ordered && countChosen(own) <= MOST_COLUMNS);
        }
    }

    /** Says whether it is chosen. */
    private boolean note(Map<Optional<SharedField>, Use> own, Optional<SharedField> field, long tick, boolean hasRoom) {
        Use use = own.computeIfAbsent(field, _ -> new Use());
        use.askedAtTick = tick;
        use.asks = Math.min(use.asks + 1, LEAST_ASKS.usual());
        if (!use.isChosen && hasRoom && use.asks >= LEAST_ASKS.value() && MOST_ORDERS.value() > 0) {
            use.isChosen = true;
            choose();
        }
        return use.isChosen;
    }

    private static int countChosen(Map<Optional<SharedField>, Use> own) {
        int count = 0;
        for (Use use : own.values()) {
            count += use.isChosen ? 1 : 0;
        }
        return count;
    }

    private int chosenOrders() {
        int count = 0;
        for (Aids.Summed summed : chosen) {
            count += summed.by().isPresent() ? 1 : 0;
        }
        return count;
    }

    /** Forgets what has not been asked for since a tick. */
    synchronized void forgetBefore(long tick) {
        uses.values().forEach(own -> own.values().removeIf(use -> use.askedAtTick < tick));
        uses.values().removeIf(Map::isEmpty);
        choose();
    }

    /** Gives them all up until a tick, and says whether there were any. */
    synchronized boolean refuseUntil(long tick) {
        boolean had = !chosen.isEmpty();
        refusedUntilTick = tick;
        forgetBefore(Long.MAX_VALUE);
        return had;
    }

    private void choose() {
        chosen = uses.entrySet().stream()
                .filter(own -> countChosen(own.getValue()) > 0)
                .map(own -> new Aids.Summed(
                        own.getKey().map(Stored::of),
                        own.getValue().entrySet().stream()
                                .filter(use -> use.getValue().isChosen)
                                .flatMap(use -> use.getKey().map(Stored::of).stream())
                                .collect(Collectors.toSet())))
                .collect(Collectors.toSet());
    }

    Set<Aids.Summed> chosen() {
        return chosen;
    }
}

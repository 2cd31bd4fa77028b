package io.cutline.joinindex.build;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.joinindex.slab.Homes;
import io.cutline.joinindex.slab.KeyOrder;
import io.cutline.joinindex.slab.Link;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.join.KeyIds;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps the {@link Link} for further joins by one column in about the order of that origin's keys. Thread-safe. */
final class LinkKeeper {
    private static final int KEYS_PER_SLAB = 1 << 22;

    private final Stored column;
    private final KeyIds ids;
    private final AtomicBoolean renewing = new AtomicBoolean();
    private volatile Link link;

    /** Whether every key that the origin had has had its home there. Only then does it pay to store rows' homes. */
    private volatile boolean filled;

    LinkKeeper(Stored column, KeyIds ids) {
        this.column = column;
        this.ids = ids;
        link = new Link(column, ids, new Homes(0, 1), null);
    }

    Link link() {
        return link;
    }

    Optional<Link> filledLink() {
        return filled ? Optional.of(link) : Optional.empty();
    }

    boolean isDue(KeyOrder order) {
        return isWorn(order) || link.homes().lagsBehind(order);
    }

    /** A link's homes never move, so only a new one is in order again. */
    private boolean isWorn(KeyOrder order) {
        return !filled || link.homes().isScatteredFor(order) || link.homes().isWorn();
    }

    /** Follows the classes, or makes a new link, which may take a second. It does nothing while another thread does this. */
    void renew(KeyOrder order) {
        if (renewing.compareAndSet(false, true)) {
            try {
                if (isWorn(order)) {
                    int slabs = (int) Math.ceilDiv(order.keys() + 1, KEYS_PER_SLAB);
                    Homes homes = Homes.inOrder(order, slabs, 1, false, CpuScheduler::checkpoint);
                    link = new Link(column, ids, homes, filledLink().orElse(null));
                    filled = true;
                }
                link.homes().follow(order, CpuScheduler::checkpoint);
            } finally {
                renewing.set(false);
            }
        }
    }
}
